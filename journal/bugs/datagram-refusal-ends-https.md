# A refusal by datagram kept a phone from the gateways that have only HTTPS

**How it showed.** An independent tester of the clients found it. Only site 0 took datagrams, and its gateway was cut off from the boxes. All boxes and four gateways were well, and the Rust client refused five right passwords of five.

**Cause.** Any reply by datagram, a refusal too, showed that datagrams pass, and so ended HTTPS. The call then went round the gateways that take datagrams until its deadline.

**Fix.** If the file has gateways without datagrams, HTTPS joins a call once it has met a setback at each of the others, or three setbacks. A gateway that acknowledges and never answers counts too.

**Cost.** With such a file, a phone makes handshakes while the fleet is in trouble, as one without UDP does. Each call tries datagrams first again. A file with datagrams everywhere sees no change.

**Test.** `gateways_that_fail_by_datagram_do_not_keep_a_phone_from_those_that_have_only_https` in `crates/client/tests/virtual_time/by_https.rs`.
