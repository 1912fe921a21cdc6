# A box whose log blocked swallowed every call

**How it showed.** Five boxes of 15 had a hung disk with their log on it, or a pipe for a log whose reader was paused. The other ten were well, yet 45 of 60 right passwords ended `refused` or `unknown`.
An independent tester of the core found it. With the log elsewhere, all 80 got their keys.

**Cause.** The vault's thread wrote its log lines itself, among them the one that [says that the disk is hung](hung-disk-swallows-calls.md). It stopped voting, and the other threads went on telling gateways that the box had room.

**Fix.** Boxes and gateways hand their lines to a thread of its own. A writer waits 50 ms for its line, and not at all while an earlier one is unwritten. 1,024 lines can wait, and later ones are dropped.
And a box whose vault's thread has been silent for 3 s, for any reason, says that it does not serve.

**Cost.** One more thread. Lines are lost if the log blocks for long, or if the process ends while they wait.

**Test.** `a_box_whose_log_nobody_reads_serves` in `crates/cli/tests/fleet/running_box.rs`, and the tests in `crates/link/src/log.rs` and `crates/host/src/admission_state.rs`.

**Review.** A second independent tester reran the script, and served calls with every log blocked from the start, and with two vaults' threads frozen. It found that a box which ended with an error never exited while its log was blocked.
The last error now gets 2 s: `a_server_that_fails_ends_though_nobody_reads_its_log`. So does a panic's report: `a_box_that_panics_ends_though_nobody_reads_its_log`.
