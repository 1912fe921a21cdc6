# The benchmark's changes and resets were all refused

**How it showed.** A new test of lean phones asked for each kind of result, and got no `changed`.

**Cause.** The client library had begun to refuse a write on an `Account` with no place for receipts, and the benchmark's phones had none. A refusal is no violation, so runs passed without a change reaching the vault. No release had it.

**Fix.** They get a place that keeps nothing.

**Test.** `lean_phones_go_round_a_silent_gateway_beside_some_real_ones`.
