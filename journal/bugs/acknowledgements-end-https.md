# Acknowledgements by datagram kept a phone from HTTPS

**How it showed.** An independent tester of the promises found it, on a network that dropped incoming datagrams of over 300 bytes. The fleet was well, and 4 of 10 right passwords got no key in 10 s.

**Cause.** A gateway's acknowledgement is short, and passed for proof that datagrams do. Each one closed the HTTPS connections.

**Fix.** If a call stalls for the second time, at a gateway that has acknowledged it, and no answer has ever come by datagram, HTTPS runs too until one does.
A second independent tester showed that a network which began to drop answers later still outlasted every call. So from the third stall on, HTTPS runs even if an answer has come before.

**Cost.** A phone makes handshakes if its very first call is that slow. Any phone does if a call stalls three times, so a fleet that is slow everywhere gets handshakes too. That was not measured under load.

**Test.** `acknowledgements_by_datagram_do_not_keep_a_phone_from_https_if_no_answer_follows` and the next in `crates/client/tests/virtual_time/by_https.rs`.

**Review.** An independent tester paused three boxes of five for 5 s, at 300 calls a second. Every answer was right, and phones opened 1,449 connections where they had opened 321. A real overload was not tried.
