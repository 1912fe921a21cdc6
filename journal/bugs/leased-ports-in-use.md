# A port that was just leased is in use

**How it showed.** On a busy machine two TPM tests failed with `AddrInUse`, as they bound ports that `Lease::take` had just found free.
An independent review found this bug.

**Cause.** The lease probed each port by listening on it and closing the socket. Tests run on threads of one process, and start programs all the time. Between its `fork` and its `exec`,
such a child has a copy of every socket of the process, so the probe went on listening there. On a busy machine that takes milliseconds. The lease's own guard could linger likewise, and move a fleet
off the ports that it had before. One test of the gateway probed a UDP port in the same way.

**Fix.** A TCP probe binds with `SO_REUSEADDR` and never listens, so it is in no server's way. UDP ports are looked up in `/proc/net/udp`. The guard is shut down before it is closed, which reaches every copy.

**Cost.** None to a box or a gateway.

**Test.** `leased_ports_are_free_while_other_threads_start_programs` in `crates/lab/src/local/ports.rs` failed within 0.3 s before the fix. The test above it covers the guard.

**Review.** An independent review read it, and found nothing in the fix.
