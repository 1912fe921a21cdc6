"""The phone's side of the exchange, written from docs/protocol.md alone. Slow, and for tests only."""

import hashlib
import hmac
import struct
from functools import lru_cache, reduce

P = 2**255 - 19
ORDER = 2**252 + 27742317777372353535851937790883648493
D = -121665 * pow(121666, -1, P) % P
SQRT_M1 = pow(2, (P - 1) // 4, P)
WORD, HALF = 2**64 - 1, 2**32 - 1
BLOCKS = 8
CHEAP = {"memory_kib": BLOCKS, "passes": 1, "lanes": 1}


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


class Issuer:
    """Signs tokens with Ed25519 (RFC 8032), on the same curve."""

    X = 15112221349535400772501151409588531511454012693041857206046113283949847762202
    Y = 4 * pow(5, -1, P) % P

    def __init__(self, seed):
        digest = hashlib.sha512(seed).digest()
        self.scalar, self.prefix = little(digest[:32]) & 2**254 - 8 | 2**254, digest[32:]
        self.doublings = [(self.X, self.Y, 1, self.X * self.Y % P)]
        while len(self.doublings) < ORDER.bit_length():
            self.doublings.append(add(self.doublings[-1], self.doublings[-1]))
        self.public = self.multiple(self.scalar % ORDER)

    def multiple(self, scalar):
        x, y, z, _ = reduce(add, (point for bit, point in enumerate(self.doublings) if scalar >> bit & 1))
        inverse = pow(z, -1, P)
        return (y * inverse % P | (x * inverse % P & 1) << 255).to_bytes(32, "little")

    def sign(self, message):
        nonce = little(hashlib.sha512(self.prefix + message).digest()) % ORDER
        commitment = self.multiple(nonce)
        challenge = little(hashlib.sha512(commitment + self.public + message).digest())
        return commitment + ((nonce + challenge * self.scalar) % ORDER).to_bytes(32, "little")


def long_hash(data, length):
    digest = hashlib.blake2b(struct.pack("<I", length) + data, digest_size=min(length, 64)).digest()
    out = b""
    while length - len(out) > 64:
        out, digest = out + digest[:32], hashlib.blake2b(digest).digest()
    return out + digest


def permute(v, places):
    columns = [(i, i + 4, i + 8, i + 12) for i in range(4)]
    diagonals = [(i, 4 + (i + 1) % 4, 8 + (i + 2) % 4, 12 + (i + 3) % 4) for i in range(4)]
    for quarter in columns + diagonals:
        a, b, c, d = (places[i] for i in quarter)
        for x, y, z, turn in (a, b, d, 32), (c, d, b, 24), (a, b, d, 16), (c, d, b, 63):
            v[x] = (v[x] + v[y] + 2 * (v[x] & HALF) * (v[y] & HALF)) & WORD
            mixed = v[z] ^ v[x]
            v[z] = (mixed >> turn | mixed << 64 - turn) & WORD


def compress(left, right):
    mixed = [a ^ b for a, b in zip(left, right)]
    v = mixed[:]
    for row in range(8):
        permute(v, range(16 * row, 16 * row + 16))
    for column in range(8):
        permute(v, [16 * (i // 2) + 2 * column + i % 2 for i in range(16)])
    return [a ^ b for a, b in zip(mixed, v)]


def cheap_argon2id(password, salt):
    """RFC 9106 at its least cost, which is what `--cheap-stretching` founds a fleet with."""
    sized = b"".join(struct.pack("<I", len(field)) + field for field in (password, salt, b"", b""))
    seed = hashlib.blake2b(struct.pack("<6I", 1, 32, BLOCKS, 1, 0x13, 2) + sized).digest()
    blocks = [struct.unpack("<128Q", long_hash(seed + struct.pack("<2I", i, 0), 1024)) for i in (0, 1)]
    zero = [0] * 128
    addresses = compress(zero, compress(zero, [0, 0, 1, BLOCKS, 1, 2, 1] + [0] * 121))
    for i in range(2, BLOCKS):
        dice = (addresses[i - 2] if i < 4 else blocks[-1][0]) & HALF
        blocks.append(compress(blocks[-1], blocks[i - 2 - ((i - 1) * (dice * dice >> 32) >> 32)]))
    return long_hash(struct.pack("<128Q", *blocks[-1]), 32)


def mac(key, message):
    return hmac.digest(key, message, "sha256")


def kdf(key, info):
    secret = mac(bytes(32), key)
    first = mac(secret, info + b"\1")
    return first + mac(secret, first + info + b"\2")


def pepper_of(secret, fleet, account):
    return mac(secret, b"hushvault v3 pepper" + fleet + account.encode())


@lru_cache(maxsize=4096)
def scalars(secret, fleet, account, password):
    """`secret` is the account service's pepper secret."""
    pepper = pepper_of(secret, fleet, account)
    salt = mac(pepper, b"hushvault v3 salt" + fleet + account.encode())
    stretched = mac(pepper, b"hushvault v3 stretched" + cheap_argon2id(password.encode(), salt))
    return [little(kdf(stretched, b"hushvault v1 " + name)) % ORDER for name in (b"w0", b"w1")]


def share(secret, fleet, account, password, x):
    w0, _ = scalars(secret, fleet, account, password)
    return encode(add(times(x, decode(G)), times(w0, decode(M))))


def proofs(secret, fleet, account, password, x, ours, theirs):
    """The phone's proof, and the one that it expects of the box."""
    w0, w1 = scalars(secret, fleet, account, password)
    bare = add(decode(theirs), times(-w0, decode(N)))
    fields = (b"hushvault v1 exchange", account.encode(), fleet, M, N, ours, theirs,
              encode(times(x, bare)), encode(times(w1, bare)), w0.to_bytes(32, "little"))
    transcript = b"".join(struct.pack("<Q", len(field)) + field for field in fields)
    keys = kdf(hashlib.sha256(transcript).digest(), b"ConfirmationKeys")
    return mac(keys[:32], theirs), mac(keys[32:], ours)
