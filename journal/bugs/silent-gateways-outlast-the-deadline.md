# By HTTPS, a few silent gateways used up the deadline

**How it showed.** An independent tester of the clients found it, with gateways that drop every packet, as a machine without power does. With two sites and one more gateway silent, and no UDP, the Rust client refused 17 of 96 right passwords.
With nine of ten gateways silent it refused 40 of 48, and the TypeScript client 5 of 8. Datagrams were not affected.

**Cause.** A call visited one gateway at a time, and each visit must outlast a slow verdict on a link that may be poor. Ten seconds hold three such visits in Rust, and six in TypeScript.

**Fix.** After 3 s with no reply, a call also tries the gateways in turn, four a second, beginning with the current one. The Rust client *knocks*: it connects, and shuts down its own half at once. A paused gateway's kernel takes the connection, but only a running process closes the other half, and that needs no handshake. The call goes to the first that does, or stays if that is its own gateway.
TypeScript, and an app's own stack, cannot see connections. They post probes, and go to the first gateway that serves.

**Cost.** A call that waits 3 s for a slow fleet knocks at a gateway or a few, every 3 s. A gateway without power is passed two round trips later than by connections alone. A proxy that answers a knock for a paused gateway hides it, and one that swallows the shutdown hides a running one.
A posted probe may be a handshake, though no box sees it. A call that waits that long for a slow fleet then makes a few, and may move once more. It was not measured under load.
The default deadline has room for about twenty silent gateways in a row. Sites take turns, so lost sites never need that many.

**What failed.** The first fix went to the first gateway that took a connection, so each paused one still cost a whole visit. Posting probes found the running one,
but a phone then made 16 handshakes with a fleet that was silent everywhere, where `a_fleet_in_any_trouble_is_sent_little` allows 6. That test is unchanged.

**Test.** `the_one_gateway_of_ten_that_has_power_is_found_within_the_deadline` and the next two in `crates/client/tests/virtual_time/by_https.rs`, `a_knock_finds_the_one_gateway_that_closes_its_half_of_a_connection` in `driver.rs`, and a twin in TypeScript's `retry.test.ts`.
With nine of ten real gateways stopped by `SIGSTOP`, the first fix was refused 8 times in 20, and knocking never.

**Review.** A second independent tester made 480 calls against silent gateways, and all ended within 7 s. The old Rust client was refused 19 times.
