# When a box counts as a copy

**The problem.** An independent review lost acknowledged keys in four ways: [unread segments](bugs/reload-skips-the-check.md), [false denials](bugs/denials-make-a-box-whole.md) in a rotation and after read errors, and [a shrink](bugs/shrink-drops-the-copies.md).
Each time a box passed for a copy that it was not. Five functions decided that, two of them in the untrusted host, and a change of seats asked none of them.

Two demands pull apart. Silence, an error or a removed file must never prove that a record is lost. Yet a page that really is on no box must cost only its own accounts.
If no box with a hole could vote, one such page would close the vault for good.

**Since then** a box [votes before it has read its disk](presence.md). What makes it a copy is unchanged.

## The design

**The kernel takes stock.** Each segment carries what this incarnation found when it read every page, or wrote them. One that has only been opened is unread, however the ledger came by it.
So no path can forget to begin a check. The host only chooses when to read.

**Kernels tell each other.** Every 300 ms a box sends each peer an *inventory*. For each log that says: full, or a digest of its holes, or that it cannot tell. A read error never counts toward a loss.
An inventory echoes the receiver's clock, so one that was held back or replayed is known to be old.

**One function,** in `vault/census.rs`, makes a `Wholeness` of the two.

| the box | gets its vote | counts as a copy |
|---|---|---|
| has read everything, and has no hole | yes | yes |
| has the same holes as **every** seat's box, and none of them has a read error, or has seen a file vanish since it started | yes | yes |
| has the same spoiled pages as a majority, or the same missing files as all, or as a majority of which some box serves | yes | no |
| has had the same holes for ten minutes, while a majority had holes | yes | no |
| has holes, and hears of a box with none | no | no |
| anything else | no | no |

Boxes take every page that a peer has, so they end with equal holes. Equality therefore shows that nobody has more, and fits in 16 bytes.
Once every box has agreed, that stands when some fall silent, and ends when any says otherwise.

**A box that has not caught up abstains.** A reopening names its voters at once, and a paused voter keeps its seat while it jumps to a peer's chain. Such a box acknowledges only entries that are committed already, and as leader it does not count its own sync.
So it follows the log, which it must in order to use its peers' segments, and adds to no commit. It takes no calls. Its chip still promises and accepts a ballot, and it helps to elect a leader: those rest on its marks and its Raft log, and without a leader nobody could catch up.

A box that has been whole, and meets damage later, goes on voting. It holds all that it acknowledges, and counts as no copy until it is mended.

**Seats.** No seat is removed, handed over or given a new chip unless a majority of what remains counts as a copy. That is checked when the order comes, when a step begins, and again before each log changes its voters.
There is one exception. Boxes that have their votes and share a hole may retire the chip of a box that is down. Otherwise one dead box and one lost page would freeze the seats for ever. That takes the custodians' order, and [only a `rotate` order gives the dead box's files up](bugs/retirement-erases-the-last-copy.md).

**Beside release 0.2.0.** An inventory begins with two bytes that 0.2.0 reads as a frame to ignore, so no format is needed and the fix works at once. An old box counts as a copy if it says that it has swept into a rotated epoch, which it does only with no gap.
In a fleet that has never rotated, a new leader changes no seat until a majority is upgraded. For an old peer's holes the kernel takes its own host's word, in format 5 only. An old leader still steps by the old rule.

## Options that were dropped

| option | why not |
|---|---|
| Mend the denials: withdraw stale ones, and send errors as errors | The host would still decide, and "it did not come" would still be evidence. |
| No vote with any hole, ever | One lost page closes the vault for good. |
| Commit a list of lost pages to the log | It needs a format, and a commit, which the boxes that wait for it cannot give. |
| Compare holes as ranges of keys and entries | It has no bound in size, and far more to get wrong than a digest. |
| Take the seat from a voter that lacks records | That is as good as a restart. With 22 boxes back from a cut, one more restart would close the vault. |
| Hold a snapshot back until the segments are here | The ledger stands still, and peers soon have only segments from beyond it. |
| Abstain after any damage | With a bare majority, one rotten page would stop the vault for a whole reading of the disk. |

**A wrong guess.** Equal digests were at first the only way out for boxes with holes. In the simulator four boxes with 56 damaged remnants took about 45 s to become equal, at one page a request.
Any flaw that kept them unequal would have closed the vault, so the ten minutes now apply to any holes.

**An independent review of the fix** found that `order submit` called a reopening failed while disks were being read, that a file which was short on every box of 0.2.0 stopped the upgrade,
that a box waited ten minutes for its vote beside peers that served with the same holes, and that one bad sector in the last copy kept the vault closed. All four are mended.

## What it costs

- A restart reads every page before the box votes. By arithmetic, 600 million accounts take about four minutes at 500 MB/s, where the sample took 8 s. So does a reopening, counted from the boxes' start, and a jump to a peer's chain.
- If a majority needs boxes that are rebuilding, the vault waits for them. They fetch at full speed meanwhile. A whole box that has missed that reopening [joins by a further era](bugs/whole-latecomer-waits.md).
- 44 small frames from each box every 300 ms, and up to a second more for `new-chip`. Speed was not measured.
