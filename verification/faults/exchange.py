"""The phone's side of the exchange, written from docs/protocol.md alone. No library has ristretto255, so that is here: slow, and for tests only."""

import hashlib
import hmac
import struct
from functools import lru_cache

from cryptography.hazmat.primitives.ciphers.aead import AESGCMSIV
from cryptography.hazmat.primitives.kdf.argon2 import Argon2id

P = 2**255 - 19
ORDER = 2**252 + 27742317777372353535851937790883648493
D = -121665 * pow(121666, -1, P) % P
SQRT_M1 = pow(2, (P - 1) // 4, P)
CHEAP = {"memory_kib": 8, "passes": 1, "lanes": 1}


def little(data):
    return int.from_bytes(data, "little")


def even(n):
    return P - n % P if n % P & 1 else n % P


def inverse_root(v):
    root = pow(v, 3, P) * pow(pow(v, 7, P), (P - 5) // 8, P) % P
    return even(root if v * root * root % P == 1 else root * SQRT_M1)


def decode(data):
    s = little(data)
    u1, u2 = 1 - s * s, 1 + s * s
    v = (-D * u1 * u1 - u2 * u2) % P
    root = inverse_root(v * u2 * u2 % P)
    x, y = even(2 * s * root * u2), u1 * root * root * u2 * v % P
    return x, y, 1, x * y % P


def encode(point):
    x, y, z, t = point
    u1, u2 = (z + y) * (z - y) % P, x * y % P
    root = inverse_root(u1 * u2 * u2 % P)
    denominator, z_inverse = root * u2, root * u1 * root * u2 * t
    if t * z_inverse % P & 1:
        x, y, denominator = y * SQRT_M1, x * SQRT_M1, root * u1 * inverse_root((-1 - D) % P)
    if x * z_inverse % P & 1:
        y = -y
    return even(denominator * (z - y)).to_bytes(32, "little")


def add(p, q):
    a, b = (p[1] - p[0]) * (q[1] - q[0]) % P, (p[1] + p[0]) * (q[1] + q[0]) % P
    c, d = 2 * D * p[3] * q[3] % P, 2 * p[2] * q[2] % P
    e, f, g, h = b - a, d - c, d + c, b + a
    return e * f % P, g * h % P, f * g % P, e * h % P


def times(scalar, point):
    total = (0, 1, 1, 0)
    for bit in bin(scalar % ORDER)[2:]:
        total = add(total, total)
        if bit == "1":
            total = add(total, point)
    return total


G = bytes.fromhex("e2f2ae0a6abc4e71a884a961c500515f58e30b6aa582dd8db6a65945e08d2d76")
M = bytes.fromhex("308d1f6c2ae5fe3b53833232da2172133c34d5ea7e28a372b04202923ec37b31")
N = bytes.fromhex("dc64b11fd21411bac1efaf6b5e69d43cbcb671e12b1a5ad8bf32ab40deb0fa2d")


def seal(key, message, data=None):
    return AESGCMSIV(key).encrypt(bytes(12), message, data)


def unseal(key, sealed):
    return AESGCMSIV(key).decrypt(bytes(12), sealed, None)


def mac(key, message):
    return hmac.digest(key, message, "sha256")


def kdf(key, info):
    secret = mac(bytes(32), key)
    first = mac(secret, info + b"\1")
    return first + mac(secret, first + info + b"\2")


def pepper_of(secret, fleet, account):
    return mac(secret, b"hushvault v3 pepper" + fleet + account.encode())


@lru_cache(maxsize=4096)
def stretch(secret, fleet, account, password):
    """Gives w0, w1 and the wrap key. `secret` is the account service's pepper secret."""
    pepper = pepper_of(secret, fleet, account)
    salt = mac(pepper, b"hushvault v3 salt" + fleet + account.encode())
    argon2id = Argon2id(salt=salt, length=32, memory_cost=CHEAP["memory_kib"], iterations=CHEAP["passes"], lanes=CHEAP["lanes"])
    stretched = mac(pepper, b"hushvault v3 stretched" + argon2id.derive(password.encode()))
    w0, w1, wrap = (kdf(stretched, b"hushvault v1 " + name) for name in (b"w0", b"w1", b"wrap"))
    return little(w0) % ORDER, little(w1) % ORDER, wrap[:32]


def share(secret, fleet, account, password, x):
    w0, _, _ = stretch(secret, fleet, account, password)
    return encode(add(times(x, decode(G)), times(w0, decode(M))))


def proofs(secret, fleet, account, password, x, ours, theirs):
    """The phone's proof, and what `backup_key` needs."""
    w0, w1, wrap = stretch(secret, fleet, account, password)
    bare = add(decode(theirs), times(-w0, decode(N)))
    fields = (b"hushvault v1 exchange", account.encode(), fleet, M, N, ours, theirs,
              encode(times(x, bare)), encode(times(w1, bare)), w0.to_bytes(32, "little"))
    transcript = b"".join(struct.pack("<Q", len(field)) + field for field in fields)
    main = hashlib.sha256(transcript).digest()
    keys = kdf(main, b"ConfirmationKeys")
    return mac(keys[:32], theirs), (mac(keys[32:], ours), kdf(main, b"SharedKey")[:32], wrap)


def backup_key(expected, proof, parcel):
    """In hex, or None if the box's proof is false."""
    true_proof, shared, wrap = expected
    return unseal(wrap, unseal(shared, parcel)).hex() if proof == true_proof else None
