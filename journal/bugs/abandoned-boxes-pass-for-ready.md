# Boxes of an abandoned history passed for ready

**How it showed.** An independent review restored three of five stand-ins from images, so that they opened an era a second time. The other two had been paused in its first opening. They came back, applied nothing, and passed `/ready`. `fleet restart` counted on them, and closed the vault.

**Cause.** A box took any leader of its era for its own. Every Raft frame names the ballot that opened the log, and nothing compared that.

**Fix.** A box drops frames of another opening. If one comes from a leader that has a majority, the box halts, and says that its history was abandoned.

An independent test of that fix had an old leader resume with an acknowledgement waiting for it. It seemed to have a majority, and halted a box of the serving history. So a box no longer halts while it is in close touch with its own leader.

**Cost.** None.

**A bug of the fix.** [An empty disk is not always enough.](abandoned-marks-never-fall.md)

**Test.** `a_box_takes_nothing_from_another_opening_of_its_era_and_halts_if_that_has_a_majority`.
