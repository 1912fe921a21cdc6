# Running the founding loop again overwrote the chips' identities

**How it showed.** After a failure on one machine, the loop made new chips for all. The installed machines refused them, but their `.id` files now named chips that no longer existed.
An independent review found this bug.

**Cause.** The loop wrote `$host.id` before it knew whether the machine needed a chip.

**Fix.** `deploy/provision` makes a chip only if there is no identity yet, and keeps that chip until it is installed. On TPMs, a failed `attest` no longer empties the file.

**Cost.** None.

**Test.** `the_founding_loop_may_be_run_again`.
