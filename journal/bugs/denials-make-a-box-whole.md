# A reply with no bytes proved that a record was on no box

**How it showed.** After two seconds of read errors at its peers, an empty box was ready with no segment. So were two boxes that rebuilt during a rotation, and `fleet restart` then let the only copy be emptied. An independent review found this bug.

**Cause.** A lender sends no bytes if its read fails, or if it has just replaced the file. The asker's host counted that as a denial, never withdrew one, and told the kernel that the box was whole.

**Fix.** Denials decide nothing of that now. Only [peers' kernels that have the same holes](../wholeness.md) excuse one. A lender rereads a segment whose pages are asked for twice, so that it knows its own damage.
Gaps also take turns now: the first ten that nobody could fill were able to keep all others waiting.

**Cost.** If a file vanishes from every running box, none is ready until each has been restarted by hand. They serve meanwhile.

**Test.** `an_empty_box_gets_no_seat_while_its_peers_cannot_read_their_segments` and `files_that_vanish_at_every_peer_make_no_box_whole`. In every seed the simulator now checks a claim that records are on no box against all disks.
