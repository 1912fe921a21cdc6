# The wait when sites fail, on three maps

**The aim.** A site's death or pause should add at most 130 ms to the p99 of the worst 10 s. **It adds 175 on the even map,** and we changed nothing for it.

## Figures

`hushvault bench --fill --lean --boxes-per-site 1 --map MAP`, with 50,000 aged accounts, 600 recoveries and 40 enrollments a second, and a tenth of the tries mistyped. That is a fiftieth of peak.
Phones are prepared, and have no distance to their site. The sites have 35, 25, 20, 12 and 8% of them. Each fault lasts 6 or 8 s. One run a map, on four cores of a busy machine.

| p99 of the worst 10 s, in ms | even | atlantic | world |
|---|---|---|---|
| calm | 104 | 131 | 196 |
| calm: each site over its own limit | 24 | 24 to 26 | 29 to 35 |
| site 0 killed | 277 | 350 | 494 |
| site 0 paused | 279 | 356 | 498 |
| sites 0 and 2 killed | 511 | 502 | 826 |
| sites 1 and 2 paused | 510 | 583 | 1,070 |
| sites 0 and 1 cut off | 480 | 651 | 2,080 |

No call failed. In the last cell [81 apps heard `no_majority`](bugs/cut-site-says-no-majority.md), and none did elsewhere.
An earlier run on the world map, whose generator fell 33 ms behind, had 532 in calm and 1,700 with two sites paused. With cold phones, the even map had 110, 388 killed and 536 paused.

## Where the time goes

On the even map, a site's failure adds at most 12 ms for the other sites' people. Its own pay 80 for the next site. By arithmetic, two groups of them pay more, and each is over 1% of the window.

- **Those who tap in the first half second** (1.7%) wait 100 ms for the hedge too. Twice the probes would bring them to about 1%, and [the present ones](hedges.md) take a fifth of the gateways' CPU. An earlier hedge would help only phones with no distance.
- **Worn accounts** (about 2%) have shut the other site's lane, and pay 80 more to reach an open one. They would not if all phones went to the site that takes over the log, but that site would then have 60% of the load.

The aim needs both changes. Neither was built. A cold phone makes two calls, so it cannot add less than 160.
