"""AES-256-GCM, AES-256-GCM-SIV and X-Wing's encapsulation, from their standards. Slow and leaky, and for tests only."""

import hashlib
import struct
from functools import cache, reduce
from operator import itemgetter, xor

from exchange import P, little

DOUBLE = bytes((n << 1 ^ (0x11B if n & 0x80 else 0)) for n in range(256))
TRIPLE = bytes(DOUBLE[n] ^ n for n in range(256))


def substitutions():
    powers = [1]
    while len(powers) < 255:
        powers.append(TRIPLE[powers[-1]])
    inverses = [0] + [powers[-powers.index(n) % 255] for n in range(1, 256)]
    return bytes(reduce(xor, (n * 0x101 >> 8 - turn & 0xFF for turn in range(5)), 0x63) for n in inverses)


SBOX = substitutions()


def mix(*texts):
    """Their exclusive or, as long as the first."""
    return reduce(xor, (little(text[:len(texts[0])]) for text in texts)).to_bytes(len(texts[0]), "little")


@cache
def shifted(length, down):
    """Picks, for each byte, the one `down` rows below it after ShiftRows."""
    rows = ((at, (at + down) % 4) for at in range(length))
    return itemgetter(*(at - at % 16 + (at // 4 + row) % 4 * 4 + row for at, row in rows))


def aes(key, blocks):
    """FIPS 197, on all the blocks at once."""
    for step in range(52):
        word = key[-4:]
        if step % 8 == 0:
            word = mix((word[1:] + word[:1]).translate(SBOX), bytes([1 << step // 8]))
        elif step % 8 == 4:
            word = word.translate(SBOX)
        key += mix(word, key[-32:-28])
    first, *middle, last = (key[at:at + 16] * (len(blocks) // 16) for at in range(0, 240, 16))
    state = mix(blocks, first)
    for round_key in middle:
        state = state.translate(SBOX)
        a, b, c, d = (bytes(shifted(len(state), down)(state)) for down in range(4))
        state = mix(a.translate(DOUBLE), b.translate(TRIPLE), c, d, round_key)
    return mix(bytes(shifted(len(state), 0)(state.translate(SBOX))), last)


def field_hash(key, data, order):
    """GHASH if `order` is big, and POLYVAL if it is little: RFC 8452, appendix A."""
    multiples = [int.from_bytes(key, order)]
    while len(multiples) < 129:
        multiples.append(multiples[-1] >> 1 ^ (0xE1 << 120 if multiples[-1] & 1 else 0))
    multiples, total = multiples[order == "little":], 0
    for at in range(0, len(data), 16):
        bits = format(total ^ int.from_bytes(data[at:at + 16], order), "0128b")
        total = reduce(xor, (multiple for bit, multiple in zip(bits, multiples) if bit == "1"), 0)
    return total.to_bytes(16, order)


def gcm_seal(key, nonce, text):
    """Every text here is whole blocks."""
    stream = aes(key, bytes(16) + b"".join(nonce + struct.pack(">I", n) for n in range(1, len(text) // 16 + 2)))
    sealed = mix(text, stream[32:])
    return sealed + mix(field_hash(stream[:16], sealed + struct.pack(">2Q", 0, 8 * len(text)), "big"), stream[16:])


class Siv:
    """With the protocol's nonce of zeros."""

    def __init__(self, key):
        halves = aes(key, b"".join(n.to_bytes(16, "little") for n in range(6)))
        keys = b"".join(halves[at:at + 8] for at in range(0, 96, 16))
        self.hash_key, self.key = keys[:16], keys[16:]

    def tag(self, text, data):
        digest = field_hash(self.hash_key, data + text + struct.pack("<2Q", 8 * len(data), 8 * len(text)), "little")
        return aes(self.key, digest[:15] + bytes([digest[15] & 0x7F]))

    def stream(self, tag, text):
        rest = tag[4:15] + bytes([tag[15] | 0x80])
        counters = (struct.pack("<I", (little(tag[:4]) + n) % 2**32) + rest for n in range(len(text) // 16))
        return mix(text, aes(self.key, b"".join(counters)))

    def seal(self, text, data=b""):
        tag = self.tag(text, data)
        return self.stream(tag, text) + tag

    def open(self, sealed):
        text = self.stream(sealed[-16:], sealed[:-16])
        if self.tag(text, b"") != sealed[-16:]:
            raise ValueError("it was not sealed under this key")
        return text


def x25519(scalar, point):
    """RFC 7748's ladder. The caller clamps, if it wants to."""
    u = little(point) % 2**255
    low, high = (1, 0), (u, 1)
    for bit in bin(scalar)[2:]:
        (x, z), (other_x, other_z) = (high, low) if bit == "1" else (low, high)
        plus, minus = (x + z)**2 % P, (x - z)**2 % P
        left, right = (other_x - other_z) * (x + z) % P, (other_x + other_z) * (x - z) % P
        doubled = plus * minus % P, (plus - minus) * (plus + 121665 * (plus - minus)) % P
        added = (left + right)**2 % P, u * (left - right)**2 % P
        low, high = (added, doubled) if bit == "1" else (doubled, added)
    return (low[0] * pow(low[1], -1, P) % P).to_bytes(32, "little")


Q = 3329
# The transform of a polynomial is its remainders modulo X^2 - root, for these.
ROOTS = [pow(17, 2 * int(format(n, "07b")[::-1], 2) + 1, Q) for n in range(128)]


def unpack(data, bits):
    return [little(data) >> at & 2**bits - 1 for at in range(0, 8 * len(data), bits)]


def transform(poly):
    return [reduce(lambda total, c: (total * root + c) % Q, poly[odd::2][::-1]) for root in ROOTS for odd in (0, 1)]


def inverse_product(lefts, rights):
    """The polynomial whose transform is the inner product of these."""
    pairs = [(sum(a[2 * n] * b[2 * n] + a[2 * n + 1] * b[2 * n + 1] * root for a, b in zip(lefts, rights)),
              sum(a[2 * n] * b[2 * n + 1] + a[2 * n + 1] * b[2 * n] for a, b in zip(lefts, rights)))
             for n, root in enumerate(ROOTS)]
    return [sum(pair[at % 2] * pow(root, 256 - at // 2, Q) for pair, root in zip(pairs, ROOTS)) * pow(128, -1, Q)
            for at in range(256)]


def ml_kem_768(key, entropy):
    """FIPS 203's encapsulation, by the definitions and with no fast transform. Gives the secret and the ciphertext."""
    digest = hashlib.sha3_512(entropy + hashlib.sha3_256(key).digest()).digest()

    def noise(number):
        nibbles = unpack(hashlib.shake_256(digest[32:] + bytes([number])).digest(128), 4)
        return [(n & 3).bit_count() - (n >> 2).bit_count() for n in nibbles]

    def uniform(i, j):
        return [n for n in unpack(hashlib.shake_128(key[1152:] + bytes([i, j])).digest(840), 12) if n < Q][:256]

    def compressed(bits, *polys):
        rounded = (((sum(terms) % Q << bits) + Q // 2) // Q % 2**bits for terms in zip(*polys))
        return sum(n << bits * at for at, n in enumerate(rounded)).to_bytes(32 * bits, "little")

    y = [transform(noise(n)) for n in range(3)]
    u = (compressed(10, inverse_product([uniform(i, j) for j in range(3)], y), noise(3 + i)) for i in range(3))
    t = [unpack(key[at:at + 384], 12) for at in (0, 384, 768)]
    v = compressed(4, inverse_product(t, y), noise(6), [bit * (Q + 1) // 2 for bit in unpack(entropy, 1)])
    return digest[:32], b"".join(u) + v


def x_wing(key, lattice_half, scalar):
    """Gives the secret and the ciphertext, from a result of `ml_kem_768` and an X25519 scalar."""
    (secret, ciphertext), point = lattice_half, x25519(scalar, b"\x09")
    return hashlib.sha3_256(secret + x25519(scalar, key[1184:]) + point + key[1184:] + b"\\.//^\\").digest(), ciphertext + point
