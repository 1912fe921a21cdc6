# `fleet restart` took the old process for a new one

**How it showed.** A box missed the look before its command, which was `reboot` and returned at once. The tool called it back after 0.2 s, and rebooted the next. With three boxes that closed the vault.
An independent tester of the operator's tools found it.

**Cause.** Any incarnation differed from that of a box which had not answered.

**Fix.** A report has the age of its process. If the box was silent before, its process must be younger than the command. A silent box still needs no margin, only a majority without it, or a dead box could not be restarted.

**Cost.** Reports have one more field. A box that was silent, and comes back on a release without that field, is reported as not restarted.

**Test.** `a_process_that_was_silent_before_the_command_is_not_taken_for_a_new_one`.

**Review.** A second tester had a box crash just before its turn, and systemd's new process passed for the reboot. The tool cannot know who started a process, so [the procedure](../../docs/tpm.md#releases) now has the command stop the box before it returns.
A slow answer also made a process seem younger, so its age now counts from the question.
