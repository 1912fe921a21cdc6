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

## On 45 machines

45 virtual machines of 4 cores (AMD EPYC), 9 in each of 5 sites, 80 ms apart, with an MTU of 60,000. Load came from 25 more
such machines, or 65 where marked, in proportion to the sites' shares. Every run had a new fleet with 5 million accounts,
and was made with [bench/rehearsal](../bench/rehearsal/README.md). Traffic went through tunnels that use the machines' own
cores, and the disks were loop devices, so packets and syncs cost more than on real hardware. Such machines also differ in
speed. Cryptography alone took 182 to 187 µs a try.

**No run had a violation**, in 7 to 19 million checked calls each. Waits are in ms.

| run | p50 | p99 | worst window | worst window by site | enrollments' p99 | failed | box CPU a try | between sites |
|---|---|---|---|---|---|---|---|---|
| peak | 173 | 188 | 191 | 191, 190, 196, 186, 185 | 185 | 0 | 921 µs | 89 MB/s |
| peak | 173 | 187 | 189 | 193, 190, 187, 184, 193 | 183 | 0 | 926 µs | 89 MB/s |
| peak | 172 | 190 | **202** | 200, 199, 219, 198, 196 | 187 | 0 | 923 µs | 89 MB/s |
| peak, `batch_ms = 8` | 176 | 191 | 193 | | 188 | 0 | 851 µs | 86 MB/s |
| a tenth of peak, 200,000 accounts | 169 | 177 | 179 | | 175 | 0 | 3,682 µs | 13 MB/s |
| site-loss | 173 | 515 | 972 | 1,190, 200, 271, 247, 287 | 435 | 0 | 901 µs | 84 MB/s |
| flood, 154,000 a second achieved | 235 | 1,110 | 1,200 | 1,390, 1,320, 452, 451, 443 | 1,100 | 0 | 1,903 µs | 310 MB/s |
| flood, 65 machines, 273,000 achieved | 825 | 2,350 | 2,510 | 2,390, 2,820, 2,730, 842, 563 | 2,020 | 0 | 2,387 µs | 451 MB/s |
| peak, with a power cut | 177 | 9,970 | a failure | | 9,600 | 7,647 | 1,126 µs | 106 MB/s |

**Peak** took 29 cores: 16 on client threads, 8 on the vault threads and 5 on the journals. Each box synced about 790 times
a second, and more at a tenth of the load. Seen from outside in the first run, the median machine was 66% busy and the
busiest, nearly all leaders, 85 to 92%. The box is only a third of that; the rest is tunnels and disk. The third run's slow
seconds coincide with TCP retransmissions on a few machines.

**A site's return is worse than its loss.** The dead site's clients waited about 500 ms. When its boxes came back they took
connections before they were seated and refused 91,000 requests, which put that site's p99 at 1.1 to 1.4 s for four seconds.
Handing the log back to its site cost every site one second at about 500 ms.

**The power cut** dropped the unsynced writes of all 45 boxes at once. `reopen` took 4 s, service was back 6 s after the cut,
and the audit found nothing missing. The long tail is the generator's: 5 of its 25 machines never worked off their backlog,
because phones that share a full CPU all stall and then all try a second box.

**Wrong guesses.** We expected 100 cores to carry the flood; they carried half, and it takes 260. The first run with those 65
machines never reached its clock: they enrolled over 205,000 connections, followers fell behind and took 3,213 snapshots, and
some enrollments went unanswered for two minutes. So the baseline does not recover from too many writes. The run in the table
enrolled over fewer connections, and `bench` now bounds them.

## The same machines, a little later

Commit `34027db` has one round trip, spaced syncs and admission control. One run each, with 65 load machines and no violation.
It took the 205,000 connections by refusing the excess. Cryptography alone took 133 µs.

| run | p50 | p99 | worst window | worst window by site | enrollments' p99 | failed | box CPU a try | between sites |
|---|---|---|---|---|---|---|---|---|
| peak | 97 | 107 | 109 | | 181 | 0 | 731 µs | not recorded |
| flood, 300,000 achieved | 117 | 255 | **431** | 638, 197, 195, 190, 592 | 274 | 0 | 1,790 µs | 397 MB/s |
