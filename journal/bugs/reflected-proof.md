# A blank copy could link with its original by sending its proof back

**How it showed.** In a live attack on the hello. A box on a new chip dialled a peer's address, where a blank copy of that same chip answered, repeated the proof that it had just heard, and claimed a later tenure of the seat that was dialled.
It got a link with none of the fleet's secrets. Frames on a link are believed, and have no encryption but that of TLS.

**Cause.** A proof names the connection and the chip, and so was the same in both directions if both ends had one identity. The charter would have given that away, but a new chip's empty disk does not show it in any seat.

**Fix.** A box takes no proof from its own identity.

**Cost.** None.

**Test.** `a_new_chip_makes_no_link_with_a_blank_copy_that_sends_its_proof_back`. Beside it in `crates/platform/src/tests/hostile.rs` are the attacks that failed: a proof or a claim that is replayed, two handshakes spliced, hellos out of turn, and false lengths.

**Review.** An independent review read it, and found nothing. A proof names its chip, so only a peer with the same identity could reuse one.
