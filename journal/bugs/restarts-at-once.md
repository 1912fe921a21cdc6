# Runs of `fleet restart` together stopped the vault

**How it showed.** Three runs each passed the check of the margin, and each stopped a box.
An independent review found this bug.

**Cause.** Nothing held between the look and the restart.

**Fix.** A run takes a lock on a majority of the boxes, looks again, and keeps the lock until its box is back. That works between machines too.

**Cost.** Two more calls on the admin port. A run that is killed holds up others for 30 s, and a stranger at that port can for as long as they like.

**Test.** `a_restart_waits_while_another_run_has_yet_to_stop_its_box`.

**Review.** An independent review found no flaw, by reading. A run that cannot renew its lock for 30 s goes on without it.
