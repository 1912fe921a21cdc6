# The Rust client read endless filler from a gateway

**How it showed.** A test of hostile HTTP sent `100 Continue` again and again, and the client read all 4 MiB of it. By reading, a gateway that sends faster than the phone reads
would keep the call from its timers and from other gateways. That was not tried on real sockets. HTTP/2 frames do no harm: the client offers only HTTP/1.1, and takes them for junk.

**Cause.** Only the body of a response was bounded. The HTTP library skips any number of interim responses.

**Fix.** The client reads at most 256 KiB on a connection, below TLS, and then takes it for closed.

**Cost.** An `Account` that uses HTTPS connects again after some hundreds of replies. Not measured. An app's own stack must bound itself.

**Test.** `a_site_that_babbles_without_end_is_left_and_little_of_it_is_read` in `crates/client/tests/virtual_time/driver.rs`.
