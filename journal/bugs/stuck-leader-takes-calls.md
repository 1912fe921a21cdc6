# A leader that could commit nothing took calls, and said that it was ready

**How it showed.** It began as a lead in an earlier review, and a developer reproduced it in the simulator. Two boxes of five were dead, and two were rebuilding. The fifth led, passed `/ready`, and told gateways that it had room.
So for as long as the rebuild lasted, a try was given up after 2.8 s and ended `unknown`, where promise 6 owes a prompt refusal.

**Cause.** A leader counts on every voter that answers its heartbeats. One that is fetching a snapshot answers them, and acknowledges no entry.

**Fix.** Once most logs have had entries to commit for 3 s, and have committed none, the box tells gateways that it has no majority, and fails `/ready`. That ends with the next commit.

**Cost.** Calls in those 3 s still wait, and so do those that need a stuck log while most logs commit. In an idle log they begin with the first call. `ready` in `/status` and in the metrics is the kernel's word, and stays true.
That does not mislead `fleet restart`, which needs a majority that is ready and whole, and a box that is fetching a snapshot is not whole.

**Test.** `a_leader_that_cannot_commit_refuses_calls_until_it_can` in `crates/sim/src/records/tests.rs`.

**Review.** An independent tester saw it work on real boxes, and clear in 0.3 s. But at first one stuck log was enough, and that closed the vault for the accounts of the other four: no right password of 239 got its key, where 276 of 314 had.
So it now takes most logs: `a_box_takes_calls_while_only_one_log_cannot_commit`.
