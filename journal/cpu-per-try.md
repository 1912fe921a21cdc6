# CPU for each try

The aim was a box's CPU time for a try of 1.75 times the cryptography alone (`crypto_floor_us`) on five boxes at half of
peak, and 2.25 times on 45 at peak, with p99 under 110 ms. **Both are missed, by far.** A try got about a fifth cheaper, but
so did the floor.

| fleet | baseline 764d33a | after | times the floor | aim |
|---|---|---|---|---|
| 45 virtual machines at peak (one run each; after is 34027db) | 921 µs, floor 186 | 731 µs, floor 133 | 5.0, then 5.5 | 2.25 |
| five boxes on one machine, 0.3 of peak (medians) | 999 µs, floor 261 | 779 µs, floor 217 | 3.8, then 3.6 | 1.75 at half |

## How it was timed

`hushvault bench` on peak.toml cut short, with `--rate-scale` and `--account-scale`, on a virtual machine of 32 cores that ran
nothing else, the variants in turn, three times. Its host had other tenants, and one variant's runs often differ by 10%.
Figures are µs of box CPU a try. The floor is timed on an idle machine, so it has warm caches and a core to itself, and the
boxes have neither. We left it so, rather than flatter the ratio.

With 5 s and 50,000 accounts. No call failed and no run broke a promise.

| | CPU | floor | p99, ms |
|---|---|---|---|
| **Five boxes, 0.3 of peak** | | | |
| baseline, 764d33a | 988, 999, 1,029 | 260, 261, 262 | 175, 194, 177 |
| the last with two round trips, 430c53c | 957, 1,019, 1,038 | 261, 386, 262 | 175, 179, 176 |
| da0071d | 779, 883, 744 | 215, 217, 218 | 114, 126, 120 |
| **45 boxes, 0.15 of peak** | | | |
| baseline | 3,292, 3,197, 3,311 | 268, 267, 264 | 183, 224, 187 |
| 430c53c | 3,320, 3,227, 3,121 | 408, 274, 269 | 187, 704, 182 |
| da0071d | 2,963, 3,056, 2,692 | 215, 225, 215 | 116, 121, 104 |
| da0071d, 32 client threads a box in place of one | 2,959, 3,164, 2,706 | 218, 215, 215 | 111, 121, 106 |
| da0071d, `batch_ms = 16` | 2,439, 2,342, 1,965 | 216, 224, 214 | 121, 119, 116 |

One such machine does not carry peak. With 45 boxes it carries 0.15 of it and is saturated at 0.3, and the generator takes
nearly 1 ms a try besides. On two cores (one run each, 10,000 accounts) five boxes carried 0.02 of peak at a p99 of 111 ms,
and 45 boxes 0.005 at 209 ms. While other work held those two cores, the 45 did not finish within a minute, and the five
failed 6 calls.

## Where it goes

On 45 machines the baseline spent 500 µs in client threads, 257 in the vault's and 150 in the journal's, half of it all in
the kernel. Much of replication is a fixed cost: five leaders each send 44 followers 125 entries a second, and each is a
packet, a wake-up and an acknowledgement. At a tenth of peak the baseline already used 11.7 of its 29.3 cores. In a profile
of 45 boxes on one machine no function of ours had over 6% of its thread; the largest item was the kernel waking threads.

## Kept

- **Fewer packets and syncs** (bfed5ea): batches of 8 ms in place of 4, spaced syncs, merged acknowledgements, and a commit
  notice that gets no reply. The longer batch alone, on 45 machines: 921 to 851, for 3 ms.
- **Cheaper cryptography** (73ff8d0). The exchange alone took 143 µs: 128 with the curve library's AVX-512 code, 126 with that
  library in one codegen unit, 104 with both. SHA-384 was 7% of a box, so the suite now uses SHA-256.
- Those two together, 35dd5f3 against 73ff8d0, 11 s, 100,000 accounts. Five boxes at half of peak, mostly saturated: 832, 843,
  839 to 716, 720, 738, and the floor 271, 269, 264 to 220, 214, 339. 45 boxes at 0.4, saturated and failing in both: 2,740,
  2,585, 2,758 to 2,350, 2,306, 2,400.
- **Noting sightings together** (6603c64), so that their cache misses overlap. In profiles on a busy machine their share of the
  vault's thread fell from 2.5% and 2.8% to 0.6% and 1.1%. That is too small to see in a whole run.
- **Fewer client threads for local boxes** (e01fbcf). It saves nothing while the machine keeps up (above). Saturated, at 0.3:
  2,882, 3,036, 3,900 with 32 threads and 3,050, 2,330, 1,521 with one, which failed fewer calls in two runs of three. The host
  was overloaded then, so this is weak evidence.
- **Ten packets a try, not fifteen** (45ae00b). On slow machines the tunnels took more CPU than the box, and a trace showed four bare
  acknowledgements and a handshake's end sent apart from the first request. Box and client now delay acknowledgements, and the client
  corks. Under a flood on five local boxes, packets fell from 4.11 to 3.49 million; the boxes' own CPU moved less than the noise.
  At peak, 45 machines now send 275,000 packets a second.

## Tried and dropped

| option | without | with | why not |
|---|---|---|---|
| `batch_ms = 16` | above | about a fifth less | 8 ms more at the median. It is the setting to raise if CPU matters more |
| the vault's thread looks for work once a millisecond (3acc729) | 2,997, 3,183 | 2,822, 2,972 | 2 ms more at the median, and the worst window on 45 machines is 109 ms already |
| zeros written ahead of the journal, so that a sync changes no size | 2,798, 2,686, 2,683 | 2,601, 2,762, 2,716 | no gain |
| thin link-time optimisation | the same | 2,733, 2,723, 2,656 | no gain |
| mimalloc | the same | 2,635, 2,614, 2,780 | 2% at most, and 71 MiB a box in place of 35 |
| a runtime and a listener for each of six client threads | 1,107, 780, 811 | 1,037, 812, 880 | no gain |
| two-point multiplication (Straus) for `Z` | 33 to 44 µs | 44 to 47 | slower than a table and one multiplication |
| the same for the share | 22 to 42 µs | 44 to 45 | slower than two tables |

The second row is two fleets of 45 side by side on a busy machine, at 0.08 of peak. The next three are 45 boxes at 0.15 with
15,000 accounts, where every variant had a p99 near 180 ms, probably because so few accounts soon block their lanes. The
sixth is five boxes at 0.4, of which half the runs failed calls on an overloaded host.

We expected the runtime's threads waking one another to be the largest waste. It was not: one thread or 32 cost the same.

## Not tried

Looking up a slot without asking the vault's thread; `TCP_DEFER_ACCEPT`, which our socket crates do not offer; and sending
entries less often to the followers that a commit does not need. Only the last attacks the fixed cost, and it would hold up
right tries, which wait for their box to apply other logs.
