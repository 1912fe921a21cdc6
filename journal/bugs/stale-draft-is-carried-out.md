# A stale draft was "carried out", and did nothing

**How it showed.** One box missed two amendments: the issuers became A, and then A and B. After a power cut it was the first back, and an order to retire B was drafted from its report.
`order submit` said that the order was carried out. B's token then deleted an account. An independent tester found it, while checking the record against every promise, in 2 of 2 runs.

**Cause.** The draft had the serial and the terms of the first amendment, so it was that amendment byte for byte, and `submit` took it for a repeat.

**Fix.** Every draft has a random number, which the custodians sign with the rest. `submit` now says that another amendment has taken the serial.
To draft only from a box that serves would not do: a host chooses which boxes answer, and how far behind they are.

**Cost.** The disk and the links are version 4, and order files 3. A stale draft still wastes a ceremony. The number is the drafter's, so an operator who copies an old order gets the old answer; custodians see its serial, and [the statement](../../docs/runbook.md#for-custodians) shows what is in force.

**Test.** `a_stale_draft_does_not_pass_for_an_earlier_amendment_with_the_same_terms` in `crates/cli/tests/fleet/custodians.rs`.

**Review.** A second independent tester read the fix, and reran the first one's script, which now passes.
