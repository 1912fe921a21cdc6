# Wide links that lose packets

**The problem.** The prototypes chose CUBIC, because BBR hurt the tail. They lost no packets. Before our run with 0.1% loss we did
the sum: 1,448 bytes ÷ 80 ms × 1.22 ÷ √0.001 is 0.7 MB a second for one connection, and the busiest log needs 1.

**The measurement.** Two virtual machines 80 ms apart, MTU 1500, and a script that writes every 8 ms and times the echo. One run
of 30 or 50 s each, and two for the last row under loss. Round trips in ms, p50 and p99.

| | no loss, 1 MB/s | 0.1% loss, 0.4 MB/s | 0.1% loss, 1 MB/s | 0.1% loss, 3 MB/s |
|---|---|---|---|---|
| CUBIC | 82, about 105 | 81, 178 | **1,651, 5,910** | **12,983, 22,285** |
| BBR | 82, **about 270** | 83, 282 | 81, 201 | 81, 187 |
| **CUBIC, and BBR while it backs up** | 82, 97 | 81, 161 and 203 | 81, 186 and 251 | 81, 307 and 384 |

**The choice** (`peers/congestion.rs`). A write that takes 30 ms starts a spell of BBR. The first lasts 8 s, and so ends before BBR's
first pause. If CUBIC fails again soon, the next is twice as long. A setting would have been simpler, but paths start to lose packets
without notice. We did not try several connections for each link.

On 45 machines with that loss, peak was served with [no failure](first-version-runs.md#a-bad-network-and-slow-disks). We did not pay to see it fail without.

**A mistake.** At first any slow write prolonged the spell. A review saw that BBR's own pauses would then keep it for ever.

**The limit.** A box that is not root may choose only what `net.ipv4.tcp_allowed_congestion_control` lists, and says nothing if it cannot.
