# An order brought back a leaving that was never committed, and lost the key

Mended in format 7. [The last section](#an-announcement-lapses) has today's rule, which replaces the first and third points below.

**How it showed.** An independent review found it on paper, and a test of the kernel then staged it. A leader logs the entry in which a record leaves, and is cut off. The other boxes go on without that entry. The password is changed, and the old fleet's identity ends the parked copy. Within 25 minutes the power fails, and an order that gives up exactness opens the vault from that leader's copy. The record leaves after all, for a copy that is gone. A lockout or a deletion in place of the change did the same.

**Cause.** We had taken a rollback for a return to an earlier committed state. An order can choose any copy above the floors, with its uncommitted tail.

**Fix.** A record leaves in two commits. The first *announces* where it goes, and a box proposes the second only once it has applied the first. So every history that goes on beside an uncommitted leaving has the announcement.

- A change, a reset or an erasure of an announced record makes it leave instead. Its caller hears what it would if the leaving had won the race, and goes on in the new fleet.
- If such a record is locked or deleted, no identity ends its copy until no order can undo that.
- An announcement counts only in its own era. One that an order brings back binds nothing, and no order goes back to an earlier era.

| option, on paper | why not |
|---|---|
| An identity waits until the last election is below the floors | An older app's `park` of a later version ends the copy with no word from the old fleet. |
| An order drops the leavings in its copy's tail | No box knows where the tail begins. One that had applied such an entry would rule otherwise than the rest. |
| An order undoes a leaving that is not yet settled | The record would have to outlive its erasure, and the purge. |
| A change is refused while a leaving is announced | If the box that announced it dies, only the same phone could end that. |

**Cost.** One more commit for each record that moves, and at most 27 bytes of its head meanwhile. If a change completes the leaving, a late retry of the first enrollment hears `moved`, and a fleet with no named successor counts no deletion.

**Tests.** `no_copy_is_ended_while_an_order_could_bring_its_uncommitted_leaving_back` and the two after it. [The model](../../crates/check/tests/check/moving/rollbacks.rs) now has such copies, and finds `ChangesWhatIsAnnounced` and `IdentifiesAnAnnouncedLock`. No test of real processes cuts a leader off at that entry.

## An independent review

**The same loss was still there, by way of the fix.** A leader that is cut off can log an announcement and then a change. Neither is committed, so the other boxes go on with no announcement. An order that chooses that copy applies both in their own era, and the record leaves for a copy that may be gone.

A write to an announced record is now void unless the head that it carries has the same announcement. Its box then proposes it again, so the rule is as for the leaving itself. `a_change_that_was_proposed_before_the_announcement_was_committed_makes_nothing_leave` failed without that. The model takes an announcement for committed, and so cannot show it.

**An announcement does not lapse within its era.** If its box and its phone both die, a change makes the record leave however much later it comes. That is mended below.

**On real processes,** the tool of 0.3.0 made moves of 335 accounts between two fleets of five boxes, some from two devices at once, while phones and boxes were killed. In one run three boxes of each fleet were of 0.3.0. Another left announcements standing, and 15 changes, resets, new keys and erasures each made one leave and then took effect in the new fleet. Every key and count was right. Those boxes lacked the rule above, and no run had TPMs, a rollback or other load.

## An announcement lapses

**How it showed.** By reading. A box and a phone die just after the announcement, and the old fleet goes on serving the key. The new fleet is given up. Months later the person changes the password, and the record leaves for a copy that is gone.

**Cause.** We had a write finish the leaving because nothing bounded when a `Leave` could be logged.

**Fix.** That is now bounded, and no write makes a record leave.

1. An announcement holds its own index, *i*. A box proposes a `Leave` only while it stands at most one window, *w*, past that. Otherwise it announces anew.
2. The ledger does nothing for a change, a reset or an erasure of an announced record.
3. A box that meets such a write *withdraws* the announcement, if no order can undo entry *i* + 2*w*. The write then goes ahead. Until then it hears `allowance_spent`.

**Why no `Leave` can come back.** A log voids a command whose stamp is more than a window old, or of another era. So by rule 1, every `Leave` that rests on an announcement at *i* or before is void after entry *i* + 2*w*, in any copy. By rule 3, every copy that an order may choose has the committed entries up to there, and in those the record stayed. A withdrawal names its announcement, so it ends no later one. A copy with an announcement that was never committed has no `Leave` that rests on it.

On stand-ins an order undoes no commit, unless they are restored. So there the withdrawal comes at once, and a `Leave` that is still on its way either wins or finds another version.

The rule that a write's own head must show the announcement has gone, and so has the era in an announcement.

| option, on paper | why not |
|---|---|
| A write dates the announcement, which bars a `Leave` until it is announced anew | A host could hold a `Leave` back, and log it behind a new announcement that is never committed. The head cannot tell the two announcements apart. |
| A write makes the record leave only if there was a recent election | That is the same loss, less often. |
| An order of the custodians ends all announcements | A new fleet can be lost before anyone knows to give it. |
| A write finishes a young announcement, and waits only for an old one | A write that races a move would go on in the new fleet, as it did. But a ledger would again make a record leave on a write's word, which is where the second loss was. |

**Cost.** On TPMs a write that meets an announcement ends `unknown`, at no guess, until 2,080 entries and then 25 minutes have passed. That is 26 minutes under load, and an hour in an idle fleet. A box that has just started says so too, for 25 minutes. A move that is not cut off keeps its announcement for one commit.

**Tests.** `a_move_that_was_cut_off_long_ago_is_finished_by_no_write`, and the three after it. The model now has an announcement's age, and finds `WithdrawsAboveTheFloor` and `LeavesUnderAnOldAnnouncement`. The simulator runs one fleet, and makes no moves.

**An independent review** found no gap in the argument. It killed the serving leader and the phones in the middle of 140 moves a run, half of them by the tool of 0.3.0.

| fleet | result |
|---|---|
| stand-ins, before the fix | 9 writes finished a move that had been cut off. |
| stand-ins | None did. |
| software TPMs, with a shortened floor | 20 writes were held at no guess, and later went ahead. |
| the same, and an order that gave up exactness | It brought back three leavings that had never been committed. Every key and count was right. |

One run failed the review's own check with three counts of 8. In a repeat, each such account had a rival move that used the old password after the change, so the review blamed its check. Another had slow moves, for no cause that it found. It tried no fleet in mid-upgrade, no lock or deletion of an announced record, and no new fleet on TPMs.

It noted one cost on paper. Restored stand-ins can now bring back an uncommitted leaving after a change and a second move that was cut off, and that loses the key.
