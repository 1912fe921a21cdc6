# A record of an abandoned fork opened, if the fork began within an era

**How it showed.** A leader writes an account's record and is deposed before it commits. Its successor commits another record of that version. An order that [gives up exactness](giving-up-exactness.md)
then names the deposed leader's copy, and the first record is in force. A host that had kept the second could put it in the slot, and it opened. The right password then counted as wrong, and the abandoned one gave its key.
We reproduced it on ledgers, and not on a fleet. An ordinary reopening cannot do it, since its copy has every commit.
[An independent review](../tpm-bound-reviewed.md) found this bug.

A box that still had the abandoned ledger, if that was the shorter one, waited for ever for blocks that follow its own, and did not say why.

**Cause.** A record was sealed with the era that wrote it, and ledgers were told apart by the first entries of their eras. Both forks had the same.

**Fix.** A record is sealed with the term of its entry. A term has one leader, so two histories that both write a version in one term write the same record. The ledger lists the terms in which it wrote any, and each row points into that list.

A ledger also names the last entry of each era that has ended. A box whose own ledger goes past that halts, and says that its disk predates a rollback.
That misses a ledger which ends in an older term's entry that a later term committed, as in figure 8 of Raft's paper. Such a box answers nothing either. It stays `catching up`, and the runbook says to empty its disk.

**Cost.** Two bytes for each account: 1.4 GB after ten years, which makes 47.7 GB by arithmetic. Eight bytes for each term that writes. The disk, the saved tables and the links changed their formats.

**Test.** `no_file_of_an_abandoned_fork_is_used_whether_it_is_offered_or_found_at_a_start` and `a_ledger_that_outran_the_copy_of_a_deposed_leader_is_seen_to_be_a_fork`. An earlier test had demanded the flaw.

**Review.** An independent review found no false halt and no record that fails to open. By reading, every record is written through the one function that notes its term, and salvage seals with the ledger's own term.
`a_ledger_that_only_lags_is_no_fork_by_however_many_eras` now compares every two prefixes of a history. The case of figure 8 is no further breach. It takes an order that gives up exactness, the box answers nothing,
and the cure is the same as after a halt. Only the message is missing.
