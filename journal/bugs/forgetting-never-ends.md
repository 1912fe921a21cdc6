# A lane read one row for ever, and a wrong try stayed off the count

**How it showed.** Six of 300 seeds of the simulator found it, while [lanes that forget](../carried-heads.md) were being written.

**Cause.** A `Forget` that keeps a row gives it a new index. The box took that for a change, and dropped the head that it had read for the row. With no wait before the next `Forget`, it read and dropped for ever, and never tallied the try.

**Fix.** A box keeps what it has read for as long as the lane has the row (`requests/forgetting.rs`).

**Cost.** Not measured. No format changed.

**Test.** `a_row_is_dealt_with_though_it_is_kept_before_its_head_has_been_read`, in `crates/kernel/src/calls/requests/tests/orphans.rs`.
