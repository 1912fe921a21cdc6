# A test blamed a slow disk for the phone's own network

**How it showed.** `.ci/run` found it, once other changes had shifted the simulator's random numbers. In seed 0, the longest of 40 calls took 118 ms beside a slow and damaged disk, and 70 ms before. The test allows half as much again.

**Cause.** A simulated call travels four times between phone and box, and each way takes a random time of up to 40 ms. That call drew 12, 19, 20 and 32 ms, and spent only 35 ms in the fleet.
With the disk left sound, the same call took the same 118 ms, and the test failed too.

**Fix.** The test takes the phone's travel off each wait. Its seeds, calls and ratios are as they were. The ratios now apply to smaller times, so they allow less: in seed 0 the longest wait may grow by 18 ms, where it could by 35.

| seeds of 60 that fail | with the bad disk | with no fault |
|---|---|---|
| whole waits | 3 | 2 |
| waits without the phone's travel | 0 | 0 |

**Cost.** None. No box changed, and no random number is drawn.

**Test.** `a_slow_and_damaged_disk_delays_no_other_boxs_calls`.
