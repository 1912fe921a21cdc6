# The exchange's suite, key wrapping and normalisation

**The problem.** These choices are frozen once one person has enrolled, and no standard covers SPAKE2+ on ristretto255.

**Hash.** `pakery-spake2plus` ships ristretto255 with SHA-512, whose proofs have 64 bytes, and every try puts two proofs in
the log. We use its M and N with SHA-256, which gives 32 bytes without truncating. The crate is generic over its suite,
so the test still compares shares and both proofs with it, byte for byte.

**Wrapping.** The salt is fixed, so one password always gives one wrap key, and 48 bytes leave no room for a nonce.
AES-GCM with a fixed nonce would leak the XOR of two keys wrapped under one password. AES-GCM-SIV leaks only whether they
are equal. Node has no such cipher built in; `@noble/ciphers` does.

**Normalisation.** NFKC and not NFC, so that full-width digits from an East Asian keyboard on the new phone match
the ones typed on the old. That was not enough, and new passwords are now [folded further](password-spelling.md).

**Vectors.** `docs/vectors.json` was computed in JavaScript (`@noble`, Node's HKDF, `jsonwebtoken` and `jose`), so the
Rust is checked against a second implementation and not against its own output. Both had one author.

**A wrong guess.** We first accepted the identity as a share, for fear of any check near the `w0′·M` trap. The
specification requires refusing it, and that check reads only public bytes. Only `Z` must go unchecked. The regression
test shows that the probe does tell right from wrong against `pakery-spake2plus`, and gets nothing from us.

**Time**, on one core of a busy machine, best of 20 batches:

| | µs |
|---|---|
| box: `begin` | 28 |
| box: `begin`, `finish` and the release | 141 |
| client: share and proof | 136 |
| checking a token; minting one | 1.1; 2.0 |
| stretching: cheap; standard (one run) | 21; 150,000 |
