# The baseline

Commit `764d33a` is the first version that works end to end: two round trips, and no admission control. Later figures
are compared with it.

## On one machine

`bench workloads/peak.toml --rate-scale 0.05 --account-scale 0.02`: 45 boxes 80 ms apart, 100,000 accounts, one run, on a
32-core virtual machine. **The machine was shared and very busy**, with a load average of 160 before the run and 327
after it. The generator ran up to 6.3 s late, so the waits measure the machine and not the vault. What the run does show is
that no answer was wrong while the boxes were starved of CPU.

| | |
|---|---|
| offered, served | 1,547 and 854 a second |
| recoveries | p50 11.6 s; 30,996 of 80,933 failed, nearly all dropped by the generator |
| box CPU a try; cryptography alone | 6,450 µs; 416 µs |
| violations | none in 181,361 calls |
