# A lane kept a row for good, because it never waited for the read

**How it showed.** In seed 131 of the simulator at `0edff731`, on the world's map, the logs of an idle fleet never fell quiet. They took ten `Forget` commands a second. No call failed.

**Cause.** A look at a row whose head had left memory began a read, and at once earned a `Forget` that kept the row. The next look found the row finished, but had nothing new to forget.
A kept row counts as changed, so it came up again, and needed another read.

**Fix.** A look that begins a read earns a `Forget` only for what the look before it had reached.

**Test.** `a_tallied_try_is_let_go_though_its_head_has_left_memory`.
