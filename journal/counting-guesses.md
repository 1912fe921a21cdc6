# How others count guesses, and why we do not use OPAQUE

**The problem.** We promise both that there is never an eleventh guess and that a right password never costs one,
even if the box or the phone dies midway. Who learns the verdict first decides whether both can hold.

| system | the password check | when a guess is charged | a right password, cut off midway |
|---|---|---|---|
| WhatsApp | OPAQUE with a vault of HSMs | before the verdict, since the client learns it first | looks like a wrong one |
| Juicebox | threshold OPRF over several realms | in `recover2`, with the OPRF's answer; `recover3` resets the count to 0 on proof of success | costs a guess until the next success |
| Signal SVR2 | the client sends a 32-byte value from the PIN into the enclave | when the request is applied from the Raft log, and only on a mismatch | costs nothing |

The Juicebox and SVR2 rows come from their source (the HSM's `recover2` and `recover3`; `DB2::Restore`). WhatsApp's is
not public: its row follows from its use of OPAQUE. Davies and others (CRYPTO 2023) found that a corrupted server
could get more guesses out of that protocol than had been thought.

**Why not OPAQUE (RFC 9807).** The server's second message lets the client open its envelope, so the client has a
verdict and may walk away. The box would have to charge first and refund later. That takes two commits, and a crash
between them burns the guess of someone who typed the right password. OPAQUE's advantage is a salt that stays secret,
so that nobody can compute guesses ahead of stealing a record. We give that up; our records never leave a box unsealed.

**What we took.** SVR2's order: commit, then compare as the command is applied. We differ in three ways.

- SVR2 stores the very value that it compares, and the value is the same every time. We store a SPAKE2+ verifier and
  compare proofs that are good for one exchange, and the key stays wrapped under the password.
- Its restore request has no id, so a retried wrong PIN is charged again. Our try id makes it cost one.
- A new backup resets its count, which needed a second phase to keep retries from handing out guesses. Nothing resets ours.

**The price.** RFC 9383 has the verifier prove first, and we have the client do so. Whoever chose the box's share can
test passwords against that proof, so the client's safety rests on the pinned root. The order has had no outside audit.
