# Curve arithmetic in vectors

Cryptography was 149 µs of a box's try, and 118 of that was curve arithmetic, against a roofline of 8 (earlier measurements).
`crates/curves` does that arithmetic with AVX-512 IFMA, and changes no byte of the protocol. On a busy shared machine the fastest
try took 72 µs alone and 34 in a batch of eight. **It is switched off until it has had an independent review.**
