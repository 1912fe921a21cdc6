# Amendments, and whose chip counts in a reopening

**Problem.** Custodians must be able to change the charter, but no disk is believed, and the five logs move on their own.
Whatever a box "knows" of the charter may have been rolled back to a time when retired chips and custodians ruled.

**Amendments are commands.** Each log enacts them into its own ledger, as facts, so snapshots and restarts carry them with
no new machinery. Log 0 decides between rivals, and the other leaders copy what it has committed. Keeping the charter in the
chip was the other option: the chips would then need an agreement of their own.

**A chip's generation is a byte of its incarnations' Raft ids.** So a log's voters say which chips they are, and a leader
needs one comparison to seat only the rightful one. It leaves 47 random bits, and an id need only differ from the few that
are still in a log or a signed order. Links then carry no authority: a peer that proves the secrets is believed about its
generation. Sending the signed amendments in every hello would have outgrown its 64 KB in the fleet's life.

**A reopening is judged against the named copy alone**: the facts up to its checkpoint, then its tail. Take the first commit
that the copy lacks. The copy holds all that came before, so a seat that it shows as steady had the same chip when that
commit was made, and any majority of such seats includes a chip whose mark is ahead. A seat that is changing hands counts for nobody.

- We first wanted to read the chips from the copy's Raft configuration. But a reopening rewrites that, so two copies at one
  position would disagree. And a checkpoint moves only every 32 MB, so an idle fleet would have lost a seat's say with each new chip.
  Instead the leader appends `Swapped` after it has applied the end of the swap. That is true even in an uncommitted tail,
  provided that no proposer can resend it to a leader with an older log.
- The first sketch opened a seat that changes hands as a vacancy. But boxes with older copies open too, and cannot work
  out the same voters. So the voters come from the order alone, and the opener refuses one that names a chip with no say.
- Retired chips can gather a majority of acceptances for a rival order in the same era. So an older copy opens only when Raft
  speaks under its own order, whose id every Raft frame carries.

**The allowance** is split in fifths, because a lane must rule from its own ledger. A shared count would have cost the
single round trip. The price is that a spent lane takes one guess from every account until the top-up.

**What failed.** An opener at first reported only the named chips that it objected to. With two new chips the drafts
took turns leaving out one or the other, for ever: 3 of the first 400 seeds. It now reports the chips that count. Two other
failing seeds were the simulator's own: its custodians drafted an era lower than one they had given to retired chips, and
signed a serial that was 60 ms out of date. The first test on real processes expected ten guesses from lanes of five each.

**What the simulator can see.** `simulate --amendments` passed 3,000 seeds of 5 boxes (6,556 new chips, 2,616 orders that
named retired ones), 1,000 of 3 and 16 of 45. With one rule taken out at a time, this many of 1,000 seeds failed:

| rule taken out | seeds |
|---|---|
| a lane stops at its allowance | 76 |
| the opener reads the copy's tail | 9, all by staying closed |
| the opener checks the chips | 6 |
| the opener checks the custodians | 6; none until the simulator also took away the ledgers of log 0 |
| a new chip waits for `Swapped` | 1 |
| a leader seats only the rightful generation | **0** |
| an older copy waits for its own order | **0** |

The last two take more coincidences than it finds. Each has a test of its own in `consensus/tests/retired.rs`, which fails without its rule.
