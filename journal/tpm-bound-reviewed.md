# The mended TPM chip, reviewed

An independent review attacked the mends for [forks](abandoned-forks.md), [the bound](bounding-a-rollback.md) and [the host](tpm-host.md). Its attacker had every
host, disk, config and link, and custodians who sign what the tools show. It found no eleventh extra guess, no undone amendment and no way to the seed.
All of it ran on software TPMs or in the simulator.

## Found

**Leaders that do not serve kept no time.** A leader appended its empty entries only while it served itself. Cut the five leaders off from each other, and none serves,
while the other 40 boxes are ready. An idle log's clock then stood still, so a rollback could span any length of time in which the fleet looked healthy.
Our first attack parted only two leaders, and failed: one advance covers all five logs, so any one clock is enough. Five boxes cannot show it, and the tests had
only five. With eleven, 1 seed of 16 broke the simulator's bound (`on_tpms_the_bound_holds_though_no_leader_serves`).

A box that is not ready asks to join, several times a second. So a leader now stops its clock only while it hears that from enough boxes to make a majority with itself. A closed vault still
stands still. We did not make a box stop serving when a log's clock stops, because one leader that is cut off could then close the vault. By our reading, an operator who holds back a link's frames and
feeds them slowly can make a leader hear old requests for longer. Commands are counted even then. A later review found that no breach: each command still comes within 10 s of an empty entry, so the time that is gained has nothing in it to undo.

**`order submit` denied an amendment that went through.** With TPMs that take 2.4 s for an advance, no box is ready while it commits. The tool offered it again,
was refused by all, and said that no box took it. Custodians would have believed that a signed order had failed. It now gives up only if no box ever took it.
In two such runs an amendment cost each TPM 8 to 10 writes, one after another, and the fleet needed 24 s to recover in the one that we timed. The document had said "a few".

**No test showed 25 minutes.** The fleet tests count entries and not time, and the simulator allowed 11.9 s for a bound of 7.5 s. An idle fleet now runs for 52
minutes of virtual time with the true bound and no allowance.

**A history can fork within an era.** The code said that it could not. But a rollback may name a deposed leader's copy, whose tail was never committed.
Ledgers are safe, since they are compared by term. A record was bound only to its era, so two writes of one version, one on each side, opened for each other.
A box with such a fork's ledger could also stay unseated without saying why. [Both were mended later](bugs/fork-within-an-era.md).

**A false alarm.** Seed 36 with amendments said that a rollback could undo one. The simulator had put a whole machine back, and with it an advance that its check,
which looks every 100 ms, had yet to see. No TPM allows that, so the floor now belongs to the chip's identity. The same seed on the same code then passed.

## What held

| attack | why it fails | how we know |
|---|---|---|
| a fork's blocks, tip, saved tables or snapshot | Nothing is applied or answered until all five logs have committed their ledgers' last entries. | reading; the existing tests |
| an older copy from a fork within an era | It opens, but can acknowledge only indexes before the era's first entry, and the box cannot serve. | reading |
| rolling the five logs back by different amounts | Each new guess still takes one of five pardons or blocks one of five lanes. | reading |
| a box that runs through the rollback, with pardons of the old history | It drops its commands at the first tick in which it does not serve. | reading |
| an old roster, or a succession that was never committed | Log 0's copy has every committed amendment, and its own custodians decide. | reading; the simulator |
| a copy from a term between an entry and its commit | No verdict precedes the commit, whose term begins with a counted entry. | reading |
| marks written for an advance that is cut off, at any number of starts | Such a copy is one count ahead at most, and a start advances twice before it acknowledges. | reading; the existing tests |
| lost marks, learners, new chips | Each advances past a snapshot before it counts. | reading; the simulator |
| a planted slot, promise, counter or endorsement key; a config that names other files | The first gives the operator only a fleet of his own. The rest are refused. | reading; the existing tests |
| an amendment that is offered again and again, or elections that never end behind a slow TPM | Boxes refuse it once it is committed, and the writes stopped. | the run above |

With the mend, 1,400 new seeds passed: 600 with amendments on stand-in chips, and 800 on TPMs. So no box halted wrongly or stayed unseated in them. Raft's figure 8 for an amendment
still has only its unit test. Tables that a box saves while it runs came too late for more than a reading.

A host can still wear out its own TPM, and so can a link that keeps forcing snapshots. [An alert](bugs/tpm-wears-out-early.md) has since come to watch for that.
