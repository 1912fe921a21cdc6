# A write that lost the last version ended `unknown`

**How it showed.** An independent tester of the promises found it. At version 998 three devices changed the key at once. One heard `changed`, and the others `unknown`, long before their deadline. Nothing was lost or counted.

**Cause.** A loser's second `finish` heard that the account can take no further record. That speaks for one `finish` alone, so the client gave up in doubt about the first.

**Fix.** It recalls the try. If that is unseen, every copy is either dead or has the same flaw, and the result is `invalid`. The first fix left resets out, as a later review found. They are recalled likewise.

**Cost.** One more commit, for such a write.

**Test.** `a_write_that_loses_the_last_version_to_a_rival_is_invalid_unless_it_made_that_version` in `crates/client/tests/virtual_time/rivals.rs`, and its twin in TypeScript.
