# An order brought back a leaving that was never committed, and lost the key

Mended in format 7.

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

**An announcement does not lapse within its era.** If its box and its phone both die, a change makes the record leave however much later it comes. So a successor must not be given up while it has parked copies.

**On real processes,** the tool of 0.3.0 made moves of 335 accounts between two fleets of five boxes, some from two devices at once, while phones and boxes were killed. In one run three boxes of each fleet were of 0.3.0. Another left announcements standing, and 15 changes, resets, new keys and erasures each made one leave and then took effect in the new fleet. Every key and count was right. Those boxes lacked the rule above, and no run had TPMs, a rollback or other load.
