# A new process can spend a guess that the old one would have saved

This is open.

**How it showed.** An independent review wrote three tests, each with a call that ends as `unknown` and then a restart.

1. A gateway holds a typo back, `status` shows no loss, and the person makes the same typo again. Both are counted.
2. A reset has taken effect, and the new process tries the old password. It is counted.
3. A change has taken effect, and the new process repeats it without its receipt, as `change-password` does without `--after`. The old password is counted.

None breaks a promise: each count is of a wrong password that was typed anew. The second and the third go against what the guide and the command line say.
But the same `Account` would have spared the guess in all three, and with one left it is the key.

**Cause.** A process knows only what a receipt tells it. That has no `x`, which makes a retyped password the same try, and no reset, since no box can be asked about one.

**What was considered.** A stored `x` would let whoever reads it test passwords against `X`. To void a try in doubt, the fleet would have to remember tries that it has never seen.
A receipt for a reset needs a new kind of entry and of recall in every client, and was not built. The command line could keep receipts in a file, but it keeps no state, and a second machine would lack it.
The advice after `unknown` now names the first two.

**Test.** The last three in `crates/client/tests/virtual_time/repeats.rs`, which are expected to fail. TypeScript has the same three gaps, by reading.
