# A tenth wrong guess stayed off the count

**How it showed.** Once in 82,704 wrong tries under faults (an earlier measurement), and at will if the lane's next leader was paused. `status` said `active` with one guess left, and the record stayed on the disks. No eleventh guess was compared.
An independent review found this bug.

**Cause.** When a box dies between a lane's ruling and the tally, the others look back at the held try. They looked once. If the lane had no leader at that moment, or its tally was lost, nobody looked again.
Saved tables also left out the tries that were waiting for that look.

**Fix.** Every box keeps a held try until it has seen it on the count, or the account locked, and looks every 1.5 s. The lane's leader proposes the tally, and the other boxes take turns at it, in case that leader cannot.
The waiting tries go into the saved tables.

A box that starts still looks only at each lane's last 32,768 held tries. One that is older, and untallied on every box, waits for the account's next try.

**Cost.** Every box now looks up each held try once, where only the leader did. Not measured. No format changed.

**Test.** Those in `requests/tests/orphans.rs`. After the storm, and before any further call, the simulator demands that every wrong try that was compared is on the count.
Some seeds also kill a guess's box and then its lane's leader. The planted bug is `orphans-are-never-tallied`. [A lane now keeps the try](../carried-heads.md) until its tally has been seen, so no number of them is lost.

**Review.** An independent review read whether a waiting try can stay for ever, as on a locked, deleted or closed account, or be tallied under a lane that never held it. It found no flaw.
