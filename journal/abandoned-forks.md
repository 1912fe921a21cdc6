# Abandoned forks

**Problem.** A rollback should give ten more guesses at most. An independent review got 30, 40 and 49 from one, and then the key (earlier
measurements, at `06d61c3`). The rollback forks the logs, and the abandoned fork's blocks still open. A box compared its ledger with its log by index
alone. Started on the fork's ledger, it skipped the new era's entries up to the fork's end, with their guesses and their lockout.

`hostile/forks.rs` has three tests, and all failed first: two with a verdict for a locked account, and one with a key for an abandoned password.

## What a fork can leave behind

| | the attack | what stops it |
|---|---|---|
| ledger blocks, on this disk or a peer's; saved tables; a snapshot's tip | skip guesses | Each names the term of its last entry. Nothing is applied, answered, seated or checkpointed until the log has committed that entry. |
| the facts in a running box's memory | A true block was laid over the fork's unsealed facts, and the mixture had the true block's term. | Those facts must be a prefix of the block's. |
| a reopening order | The custodians and chips in force came from the fork's ledger, and not from the named copy. | The copy must include the ledger's last entry. |
| a record | The same account and version, with the abandoned password and key. | It is sealed with the term that wrote it ([at first](bugs/fork-within-an-era.md), only with the era). |
| a journal | It opens as an older copy. Raft takes its start for committed, and acknowledges that index to any leader. | An older copy opens only if it starts within the named one. An acknowledgement of that index commits nothing, since Raft counts only a leader's own entries. |
| a ticket | | It already named its era. |

We found the second, the third and the fifth by reading. Only the fifth has a test of its own.

## Choices

**Terms, and not a hash of the log.** A running hash would cost every box a pass over every entry, and a checkpoint would need it at two places. Raft already
makes a position name a whole history, provided that no term is used twice. A TPM never forgets its era, but stand-in chips that are put back
do, and two forks then shared era 2 and its terms. So an era's terms now start at an offset of 31 bits from the order's digest. That stops accidents.
Whoever can put back stand-in chips can also read the seed.

**A box halts, and does not mend itself.** The five ledgers share one table of guesses, so dropping one ledger means a pass over all of it, and then a rebuild
anyway. A box that discards data on what it is told would also be a new thing to attack. It says what happened, and the operator empties its disk.

**Two more bytes in each account's row,** for the era: 1.2 GB at 600 million. The record could carry its own position instead, at no cost in memory, but every thread
that opens a record would then need the list of eras. A version needs only 10 of its 16 bits, so a tighter row could take most of this back.

**Two wrong guesses.** We first ignored every older copy from an era before the named one's. The simulator's seed 721 then could not reopen: the only
copies of an enrollment were in such journals. We then let an older copy open only once a leader's snapshot vouched for it, and that was committed.
**It could lose an acknowledged record,** as seed 562 showed, 1 of 1,600. The named copy's disk had been edited, and the other boxes took the snapshot's facts in
place of applying their own entries, which held the last sound copy. Older copies now open as early as they did before.

## In the simulator

A true rollback breaks the promises, so every check would have needed an exception. Instead the seed is run a second time, and that run goes on where the first
loses power. The first run's operator is given the second's disks. Its history has no rollback, and the only exception is that a box may load the fork's
ledger while it does not serve. About one seed in eleven does this. Planted, the old comparison by index is caught by 13 seeds of 200, and records
without their era by 5. Our first forks were so short that the first was caught by 1 seed of 500.
