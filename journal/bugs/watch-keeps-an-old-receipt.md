# The watch kept an old receipt after `intend_another_write`

**How it showed.** An independent tester of the clients' fixes found it. In Rust, `Watch::receipt` still marked the earlier write as the latest, so `resume` could have given its result as the intended one's.

**Cause.** The watch has a copy of the receipt, which only a call brought up to date.

**Fix.** `intend_another_write` does so too. The other clients have no such method.

**Cost.** None.

**Test.** `the_watch_hears_that_another_write_is_intended` in `crates/client/tests/virtual_time/driver.rs`.
