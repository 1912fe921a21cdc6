# Four logs elected no leader after a step down to three seats

**How it showed.** In the simulator: seed 33 of the resizings from five boxes, at the commit "Let log 0 wait for the others in a step that it has only just begun", before three later fixes beneath it shifted the seeds.
A fourth seat was added and then removed while one of the other three boxes restarted, and the network was partitioned. The removed seat's chip was then retired.
After the partition healed, log 0 elected a leader. The other four had two seated boxes, and no leader for 30 s.

**Cause.** Not known. Those logs may still have counted the retired chip among four voters.

**Fix.** None yet. Whether a reopening restores service has not been run.

**Cost.** An outage. The run showed no loss.

**Test.** `fleets_change_their_seats_under_faults_and_no_old_fleet_reopens` is expected to fail, in seed 33 and no other. That seed fails at `f12b5ca4` too.
