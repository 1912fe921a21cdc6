# A box that ended just after its keeper made no last write

**How it showed.** With the tests' `advance_ms`, 4 of 11 kills of a keeper left the chip inexact. With default settings, a SIGINT just after the kill did so too.
An independent tester found this bug.

**Cause.** A box looks at its keeper every 100 ms, and makes the last write if that has died. If anything ended the box in between, nobody made it.

**Fix.** A box looks once more as it leaves its TPM, whatever ends it in an orderly way. If both processes are killed, or the keeper dies after that look, there is still nobody to write.

**Cost.** A box whose keeper has died waits for that write before it exits.

**Test.** `a_box_that_is_stopped_just_after_its_keeper_has_died_makes_the_last_write_too`.

**Review.** A second independent tester found that the fix had brought a bug: a box whose keeper was paused never ended, since that last look waited with no limit. It now has the same patience as the wait for the TPM: `a_box_whose_keeper_is_stuck_stops_when_it_is_told_to`.
A third tester saw that box end in 4.5 s, and one with a hung TPM too. By reading, the last write itself still has no limit.

## A keeper that is still dying

**How it showed.** The first test above failed now and then, and was given a longer wait.

**Cause.** A killed process cannot be reaped until its last thread has gone. Until then the box's last look found the keeper alive.

**Fix.** A box that stops closes its line to the keeper, and waits up to half a second for it to end. Unless the keeper says that it succeeded, the box writes. That also covers a keeper that dies in mid-write.

**Cost.** A stop takes as long as the keeper's write, up to that half second.

**Test.** `a_box_whose_keeper_dies_as_it_stops_makes_the_last_write_too`. The first test has its old timing back.
