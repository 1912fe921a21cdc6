# By HTTPS, a few silent gateways used up the deadline

**How it showed.** An independent tester of the clients found it, with gateways that drop every packet, as a machine without power does. With two sites and one more gateway silent, and no UDP, the Rust client refused 17 of 96 right passwords.
With nine of ten gateways silent it refused 40 of 48, and the TypeScript client 5 of 8. Datagrams were not affected.

**Cause.** A call visited one gateway at a time, and each visit must outlast a slow verdict on a link that may be poor. Ten seconds hold three such visits in Rust, and six in TypeScript.

**Fix.** After 3 s with no reply, a call also tries the gateways in turn, four a second, beginning with the current one. The Rust client only connects, does so only while its gateway has taken no connection, and goes to the first that takes one.
TypeScript, and an app's own stack, cannot see connections. They post probes, and go to the first gateway that serves.

**Cost.** A posted probe may be a handshake, though no box sees it. A call that waits that long for a slow fleet then makes a few, and may move once more. It was not measured under load.
The default deadline has room for about twenty silent gateways in a row. Sites take turns, so lost sites never need that many.

**Still open.** A gateway that is paused takes connections, so the Rust client gives each such one a whole visit: three in a row outlast the deadline on a poor link, and about five on a good one.
Posting probes there too was tried, and found the gateway. But a phone then made 16 handshakes with a fleet that was silent everywhere, where `a_fleet_in_any_trouble_is_sent_little` allows 6. No phone can find one gateway of ten with six.

**Test.** `the_one_gateway_of_ten_that_has_power_is_found_within_the_deadline` and the next in `crates/client/tests/virtual_time/by_https.rs`, and a twin in TypeScript's `retry.test.ts`. The one after them shows what is open, and is expected to fail.

**Review.** A second independent tester made 480 calls against silent gateways, and all ended within 7 s. The old Rust client was refused 19 times.
