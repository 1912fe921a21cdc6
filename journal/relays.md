# Sending each entry once to a site

**Problem.** Under the full flood, at `34027db`, each leader sent 54 to 93 MB a second across the wide area, and the leaders'
machines were the first to fill. An entry went to 36 distant followers, nine times to each site.

**Options.** Send directly, as until `df1046d`; or send once to a *relay* in each site, from `e009cfd`. We also thought of
relaying only large entries. A small one would then overtake a large one, the follower would reject it, and Raft would
probe for a round trip. So every append of a stream takes the same path.

On 45 virtual machines. The two columns are **different sets of machines and commits**, and the second set was slower:
cryptography alone took 145 to 165 µs there, against 133. Admission also changed in between, and let in half as much.

| | direct (`34027db`; peak's bytes are the baseline's) | relayed (`e01fbcf`) |
|---|---|---|
| between sites at peak | 89 MB/s | 14 to 16 MB/s |
| between sites under the flood | 397 MB/s | 31 MB/s |
| the busiest sender across the wide area, under the flood | 93 MB/s | 7 MB/s |
| the flood's worst 10 s, p99 | 431 ms | 257 ms |
| peak's worst 10 s, p99 | 109 ms | 120 and 171 ms |

We kept relays for the bytes, which no difference of machines explains. We did not get to run both ways on the same
machines, so **whether relays cost some of those milliseconds at peak is not known**.

**The price.** A relay that stalls holds up one log for a whole site, until the leader has missed it for 160 ms. If a relay
cannot reach a neighbour, that site goes without one for ten seconds. With one box in a site it saves nothing.
