# A box's threads and links

**Problem.** The prototypes found that CPU follows packets, and the design asks that client work never delay replication.

**Choice.** One thread owns the vault and every peer link, so a Raft message crosses no thread. It takes all that is
ready, polls the vault once, and makes one write for each peer. Clients run on other threads at nice 5 and reach the
vault through a queue of their own. Frames are dropped past 16 MiB for one peer, so a slow peer slows nobody else. No
other layout was built, so there is no comparison.

**Figures.** 45 boxes on one 32-core virtual machine, 80 ms between sites. Other work kept its load average at 20 to 80,
so take them as rough.

| | |
|---|---|
| from `up` to 45 seated | 1.3 to 2.4 s; 3.3 s confined to two cores |
| idle, all boxes, 20 ms tick | 0.45 cores, nearly all on the vault threads |
| idle, 40 ms tick, confined to two cores | 0.27 cores |
| memory of an idle, empty box | 12 MB |
| CPU for one recovery, over a burst of 30,000 | clients 680 µs, vault 520 µs, journal 270 µs |

Only the first share is the entry box's own work. The other two are summed over all 45 boxes.
In a profile half of the idle cost was in the kernel, much of it in waking threads.

**A wrong guess.** We expected 32 client threads in each of 45 boxes to waste much on waking each other. With 2 threads,
clients cost 630 and 690 µs a recovery; with 32, 690 and 680. The default stays one for each core.

**The rehearsal delay.** The runtime's timers round up, so a link sleeps 1 ms less than `site_delay_ms`. Asked for 40 ms,
1,000 frames took 39.3, 40.1 and 40.9 ms at the 1st, 50th and 99th percentile. Without the correction the median was 41.1.
