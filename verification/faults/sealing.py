"""Messages and envelopes, from sections 4 and 5 of docs/protocol.md."""

import hashlib
import json
from pathlib import Path

import exchange
from cryptography.hazmat.primitives.asymmetric.mlkem import MLKEM768PrivateKey, MLKEM768PublicKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from exchange import little, mac, seal, unseal

EXCHANGE, STATUS = 0, 2
ANSWERS = ("share", "ticket", "key", "wrong", "enrolled", "exists", "vacant", "changed", "active", "locked", "no_account",
           "again", "allowance_spent", "denied", "invalid", "unseen")
SUITE = b"HPKE-v1" + b"HPKE" + bytes.fromhex("647a 0001 0002")


def varint(n):
    return bytes([n]) if n < 128 else bytes([n % 128 + 128]) + varint(n // 128)


def read_varint(data):
    length = next(at for at, byte in enumerate(data) if byte < 128) + 1
    return sum(byte % 128 << 7 * at for at, byte in enumerate(data[:length]))


def text(value):
    return varint(len(value.encode())) + value.encode()


def padded(message):
    return message + bytes(-len(message) % 256)


def derive(key, label, salt):
    return mac(mac(salt, key), label + b"\1")


def extract(salt, label, secret):
    return mac(salt, SUITE + label + secret)


def expand(secret, label, info, length):
    return mac(secret, length.to_bytes(2, "big") + SUITE + label + info + b"\1")[:length]


def seal_open(fleet, key, account, token, purpose, lattice=None, scalar=None):
    """Gives the call and its answer secret. The library's HPKE cannot export a secret, so X-Wing and the key schedule are spelled out."""
    lattice_secret, ciphertext = lattice or MLKEM768PublicKey.from_public_bytes(key[:1184]).encapsulate()
    ours = X25519PrivateKey.from_private_bytes(scalar) if scalar else X25519PrivateKey.generate()
    point, curve_secret = ours.public_key().public_bytes_raw(), ours.exchange(X25519PublicKey.from_public_bytes(key[1184:]))
    shared = hashlib.sha3_256(lattice_secret + curve_secret + point + key[1184:] + b"\\.//^\\").digest()
    context = b"\0" + extract(b"", b"psk_id_hash", b"") + extract(b"", b"info_hash", b"hushvault v2 open" + fleet)
    secret = extract(shared, b"secret", b"")
    message = padded(text(account) + text(token) + bytes([purpose]))
    sealed = AESGCM(expand(secret, b"key", context, 32)).encrypt(expand(secret, b"base_nonce", context, 12), message, None)
    return b"\1" + ciphertext + point + sealed, expand(expand(secret, b"exp", context, 32), b"sec", b"hushvault v2 answers", 32)


def seal_recovery(ticket, account, share, proof, salt, earlier=()):
    sealed, key = ticket[:320], ticket[320:]
    message = padded(b"\0" + text(account) + share + proof + b"\0" + varint(len(earlier)) + b"".join(earlier))
    call = b"\2" + sealed + salt + seal(derive(key, b"hushvault v2 finish", salt), message, sealed)
    return call, derive(key, b"hushvault v2 answers", salt)


def open_answer(secret, answer):
    """An answer of another size, or one that does not open, stops the audit."""
    if len(answer) != 432:
        raise ValueError(f"an answer has {len(answer)} bytes")
    plain = unseal(derive(secret, b"hushvault v2 answer", answer[:16]), answer[16:])
    result, fields = ANSWERS[plain[0]], plain[1:]
    if result == "share":
        return {"result": result, "ticket": fields[:352], "share": fields[352:384], "version": read_varint(fields[384:])}
    if result == "key":
        return {"result": result, "proof": fields[:32], "parcel": fields[32:96], "guesses_left": fields[96]}
    return {"result": result, "guesses_left": fields[0]} if result in ("wrong", "enrolled", "active") else {"result": result}


def check_vectors():
    vectors = json.loads((Path(__file__).parents[2] / "docs/vectors.json").read_text())
    first, cheap = vectors["exchanges"][0], vectors["exchanges"][3]

    def sealed(name, of=vectors["sealed"]):
        return bytes.fromhex(of[name])

    # The library chooses its own randomness for ML-KEM, so this takes the vector's ciphertext.
    ciphertext, seed = sealed("open_call")[1:1089], hashlib.shake_256(sealed("fleet_seed")).digest(64)
    lattice = MLKEM768PrivateKey.from_seed_bytes(seed).decapsulate(ciphertext), ciphertext
    opening = seal_open(sealed("fleet", first), sealed("fleet_key"), "ana", vectors["tokens"]["valid"][0], EXCHANGE, lattice, sealed("open_entropy")[32:])
    assert opening == (sealed("open_call"), sealed("open_answer_secret"))
    ticket = sealed("ticket") + sealed("ticket_key")
    opened = {"result": "share", "ticket": ticket, "share": sealed("box_share", first), "version": 300}
    assert open_answer(opening[1], sealed("open_answer")) == opened
    finishing = seal_recovery(ticket, "ana", sealed("client_share", first), sealed("client_proof", first), sealed("finish_salt"))
    assert finishing == (sealed("finish_call"), sealed("finish_answer_secret"))
    verdict = {"result": "key", "proof": sealed("box_proof", first), "parcel": sealed("parcel", first), "guesses_left": 9}
    assert open_answer(finishing[1], sealed("finish_answer")) == verdict

    who, x = (sealed("pepper_secret", cheap), sealed("fleet", cheap), "ana", cheap["password"]), little(sealed("client_entropy", cheap))
    assert exchange.share(*who, x) == sealed("client_share", cheap)
    proof, expected = exchange.proofs(*who, x, sealed("client_share", cheap), sealed("box_share", cheap))
    assert proof == sealed("client_proof", cheap)
    assert exchange.backup_key(expected, sealed("box_proof", cheap), sealed("parcel", cheap)) == cheap["backup_key"]
    print("the audit's client gives the published values")
