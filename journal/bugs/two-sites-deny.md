# Two sites could have a call denied

**How it showed.** An independent tester of the clients' fixes found it. The gateways of two sites said `bad_pass`, and the file's `nearest` led to one of them. Three sites served, yet TypeScript said `denied` in 20 calls of 20, and Rust in 9 of 60.

**Cause.** The protocol asks for three sites. Rust counted `nearest` as a site, and TypeScript counted gateways.

**Fix.** Both count the file's sites, and `nearest` only if there are none.

**Cost.** A pass that is truly bad takes one more round trip to be denied, if the file has `nearest`.

**Test.** `the_nearest_gateway_is_no_third_site_to_deny_a_call` in `crates/client/tests/virtual_time/hostile.rs`, and its twin in TypeScript's `retry.test.ts`.
