# A common beat, and half a site at a time

**Problem.** On 45 machines at peak, replication and storage took about 480 µs of box CPU a try (an earlier measurement, at
`8f88994`). Five leaders each sent 44 followers 125 entries a second. Each entry was a packet, a wake-up and an acknowledgement, and
every box synced its disk and its chip 110 times a second. The aim was 150 µs, with a p99 of 110 ms. **Both are missed.**

## Options

| option | verdict |
|---|---|
| A longer batch | Measured [before](cpu-per-try.md): a fifth less CPU for 8 ms. |
| A prompt quorum for each log, and rare appends for the rest | On paper only. Five logs would still want five syncs at each prompt box, the lazy boxes would keep right tries waiting for horizons, and it needs a way to fall back. |
| A relay that batches on a timer of its own | On paper only. It adds a second wait to the leader's. |
| **All leaders cut at one moment, and one relay a site feeds half of its site each time** | Built in `11bb71f`. |

Entries that leave together arrive together, so waiting for company costs almost nothing. A leader's own site has 80 ms in which to
answer, so of its 23 votes only 14 are urgent. A relay and four of its eight neighbours, in four sites, are 20. That still
suffices with a whole site gone. The halves take turns, so no box is more than two beats behind, and there is no lazy class and no
fallback. With 22 boxes gone a commit may need the second half, which costs one beat.

Hosts' clocks can be tens of milliseconds apart, so boxes agree on the beat among themselves (`context/beat.rs`). Where sites are
unequally far apart, a beat has several rounds: that costs CPU, and at most a third of a beat of waiting. We did not measure it.

Acknowledgements return through the relay, appends stand in for heartbeats, and a box sends one batch a beat where it sent up to six.
New records go to the disk every 240 ms, not every 20 (`4b707f3`).

## Measured

45 boxes on one virtual machine of 32 cores that ran nothing else, 80 ms apart, at a fifth of peak for 14 s, with the old TLS clients.
Medians of three runs in turn. Cores are those of the vault's, the journal's and the store's threads. Writes include waking other threads.

| | cores | vault's writes a second | p50 | p99 |
|---|---|---|---|---|
| before, `6749931` | 10.7 | 75,900 | 96 | 139 |
| a beat of 8 ms | 5.7 | 30,600 | 95 | 113 |
| **12 ms** | 4.6 | 24,500 | 100 | 118 |
| 16 ms | 4.1 | 21,200 | 105 | 123 |
| 12 ms, `relays = false` | 9.2 | 56,700 | 102 | 126 |

On 45 virtual machines at peak, through gateways, one run each. The last two are 12 s each on the same machines, with calls spread over
more boxes. Their hosts were busier.

| | those threads, µs a try | p50 | p99, worst 10 s |
|---|---|---|---|
| `8d24dbe` | 189 | 107 | 127 |
| later, with relays | 219 | 106 | 121 |
| the same, `relays = false` | 318 | 103 | 125 |

So relays cost about 3 ms at the median, none at p99, and save 100 µs a try. `batch_ms` trades the rest: 8 ms gives back about 5 ms for a
quarter more CPU. We chose 12. What remains is mostly that [45 boxes apply every try](applying-a-try.md).

**The price.** A relay passes on all five logs, about 28 MB a second at peak. If it stalls, its whole site hears no log for about 200 ms.

## Milliseconds

- The runtime's timers ring up to 2 ms late, so the vault has a timer of the kernel's (`7edb805`). **Alone, that showed no gain** on one
  machine, where the delay between sites still uses the runtime's.
- A batch that just misses its leader's entry waits a whole beat. So a leader waits up to 3 ms for the boxes that sent one last time.
- A relay and its neighbours applied the last commit before they passed on or synced the new entries. Now they do it afterwards (`b9dc644`).

All three together, against `4b0bb0e`, on the one machine and through gateways: p50 104, 104, 105 became 101, 102, 102, and p99 117,
119, 121 became 113, 114, 115. CPU did not change.

## Mistakes

- **Two fault tests failed at first, and the system was mended.** Acknowledgements through a relay let a leader that was nearly cut
  off hear 18 boxes, which was enough for it to stay; it now needs 20. And followers that moved to a better relay rejoined while their
  backlog was still on its way, so they now rest for 200 ms.
- We spent a while looking for syncs that seemed half as many again as planned. Each sync makes three writes, not two.

Not tried: sending distant proposals through the relay, which would add about 20 ms to an enrollment.
