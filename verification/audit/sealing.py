#!/usr/bin/env python3
"""Messages and envelopes, from sections 4 and 5 of docs/protocol.md. As a program, checks the audit's cryptography against the vectors."""

import json
import secrets
from functools import cache
from pathlib import Path

import exchange
from ciphers import Siv, gcm_seal, mix, ml_kem_768, x_wing
from exchange import little, mac

EXCHANGE, STATUS = 0, 2
ANSWERS = ("share", "ticket", "key", "wrong", "enrolled", "exists", "vacant", "changed", "active", "locked", "no_account",
           "again", "allowance_spent", "denied", "invalid")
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


@cache
def lattice_half(key, entropy):
    return ml_kem_768(key[:1184], entropy)


def seal_open(fleet, key, account, token, purpose, entropy=bytes(32), scalar=None):
    """Gives the call and its answer secret.

    The audit has no secrets, and Python is slow. So its calls share one ML-KEM ciphertext and have a short X25519 scalar.
    No two are equal, and each costs a box what any other does.
    """
    shared, encapsulated = x_wing(key, lattice_half(key, entropy), scalar or secrets.randbits(48) + 1)
    context = b"\0" + extract(b"", b"psk_id_hash", b"") + extract(b"", b"info_hash", b"hushvault v2 open" + fleet)
    secret = extract(shared, b"secret", b"")
    message = padded(text(account) + text(token) + bytes([purpose]))
    sealed = gcm_seal(expand(secret, b"key", context, 32), expand(secret, b"base_nonce", context, 12), message)
    return b"\1" + encapsulated + sealed, expand(expand(secret, b"exp", context, 32), b"sec", b"hushvault v2 answers", 32)


def seal_recovery(ticket, account, share, proof, salt, earlier=()):
    sealed, key = ticket[:320], ticket[320:]
    message = padded(b"\0" + text(account) + share + proof + b"\0" + varint(len(earlier)) + b"".join(earlier))
    call = b"\2" + sealed + salt + Siv(derive(key, b"hushvault v2 finish", salt)).seal(message, sealed)
    return call, derive(key, b"hushvault v2 answers", salt)


def open_answer(secret, answer):
    """An answer of another size, or one that does not open, stops the audit."""
    if len(answer) != 432:
        raise ValueError(f"an answer has {len(answer)} bytes")
    plain = Siv(derive(secret, b"hushvault v2 answer", answer[:16])).open(answer[16:])
    result, fields = ANSWERS[plain[0]], plain[1:]
    if result == "share":
        return {"result": result, "ticket": fields[:352], "share": fields[352:384], "version": read_varint(fields[384:])}
    if result == "key":
        return {"result": result, "proof": fields[:32].hex(), "guesses_left": fields[96]}
    return {"result": result, "guesses_left": fields[0]} if result in ("wrong", "enrolled", "active") else {"result": result}


def check_vectors():
    vectors = json.loads((Path(__file__).parents[2] / "docs/vectors.json").read_text())
    first, cheap = vectors["exchanges"][0], vectors["exchanges"][3]

    def sealed(name, of=vectors["sealed"]):
        return bytes.fromhex(of[name])

    entropy = sealed("open_entropy")
    clamped = little(entropy[32:]) & 2**254 - 8 | 2**254
    opening = seal_open(sealed("fleet", first), sealed("fleet_key"), "ana", vectors["tokens"]["valid"][0], EXCHANGE, entropy[:32], clamped)
    assert opening == (sealed("open_call"), sealed("open_answer_secret"))
    ticket = sealed("ticket") + sealed("ticket_key")
    opened = {"result": "share", "ticket": ticket, "share": sealed("box_share", first), "version": 300}
    assert open_answer(opening[1], sealed("open_answer")) == opened
    finishing = seal_recovery(ticket, "ana", sealed("client_share", first), sealed("client_proof", first), sealed("finish_salt"))
    assert finishing == (sealed("finish_call"), sealed("finish_answer_secret"))
    assert open_answer(finishing[1], sealed("finish_answer")) == {"result": "key", "proof": first["box_proof"], "guesses_left": 9}
    try:
        open_answer(finishing[1], mix(sealed("finish_answer"), bytes(100) + b"\1"))
        raise AssertionError("a damaged answer opened")
    except ValueError:
        pass

    who, x = (sealed("pepper_secret", cheap), sealed("fleet", cheap), "ana", cheap["password"]), little(sealed("client_entropy", cheap))
    assert exchange.share(*who, x) == sealed("client_share", cheap)
    proofs = exchange.proofs(*who, x, sealed("client_share", cheap), sealed("box_share", cheap))
    assert proofs == (sealed("client_proof", cheap), sealed("box_proof", cheap))
    print("the audit's client gives the published values")


if __name__ == "__main__":
    check_vectors()
