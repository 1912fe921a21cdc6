# The simulator demanded still logs in the middle of a rotation

This was a fault of the check, and not of a box.

**How it showed.** `hushvault simulate --amendments --hostile --seed 9` failed with "the boxes that lost their disks did not get their seats back". No disk was lost in that seed's last blow. Every box was seated, ready and whole, and within one entry of the others.

**Cause.** Without TPMs or quick sweeps, the check took the logs to be idle. It waited 30 s for a moment at which every box has applied every entry of every log. But a rotation hurries the sweep, with an entry in each log at every tick. We printed each batch, and let the seed run on.

| second | what happens |
|---|---|
| 3.8 | A seat gets a new chip, which starts a rotation. The vault closes before its sweep gets far. |
| 16.9 | Service returns. |
| 17.4 | The check begins. Each leader proposes two steps of the sweep at every tick. |
| 47.4 | The check gives up. None of its looks fell between entries in all five logs. |
| by 50.4 | The old epoch is dropped, and all boxes are level. |
| by 53.4 | Every chip has erased the old key. |

**Fix.** The check waits its 30 s as before. It goes on only if every box is then ready, is in a rotation, and has applied all that any box had when all were first ready. Then it demands exactly level logs within the longest hurry, which is four sweeps. No seed that passed before takes another course.

**Cost.** None for a box.

**Test.** That seed, in `hostile_hosts_may_stop_the_service_and_break_no_other_promise`.
