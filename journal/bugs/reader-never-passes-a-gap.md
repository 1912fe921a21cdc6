# The feed's reader never got past a gap on a slow link

**How it showed.** An independent tester had a gap in the feed, one listed box dead, and a link on which a page took 8 to 10 s. `hushvault events --follow` printed nothing and gave up, at every start. So the example services heard of no event.

**Cause.** [The 20 s that a silent box is waited for](gap-beside-live-boxes.md) begin when the first read fails. The command's 30 s began before that read, and so ran out first.

**Fix.** Both now begin at the first failure.

**Cost.** With no box to serve it, the command fails later by the length of one read. A `--patience` of under 20 still ends before that wait, with an error that names the cause.

**Test.** `a_slow_first_read_uses_up_none_of_the_patience`.
