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
machines, so **whether relays cost some of those milliseconds at peak is not known**. They were
[timed later](a-common-beat.md#measured), after a redesign.

**The price.** A relay that stalls holds up one log for a whole site, until the leader has missed it for 160 ms. A neighbour that
a relay cannot reach is sent to directly for ten seconds. With one box in a site it saves nothing.

## The storm

A review built a model with the real logs, 45 boxes, 80 ms and a speed for each link; it is now `consensus/tests`. At peak, **one stall of
300 ms on the links to the relays never healed**: commits took 3.1 s after 8 s, and rising. The relay seemed silent, so the leader
chose another. New appends overtook the old, and all nine boxes rejected them. Each was then sent its own backlog through the new
relay, which fell silent under nine copies.

| option, in that model | outcome |
|---|---|
| keep the relay for longer; or send less after a rejection | no cure |
| rewind a site together, and resend once through the new relay (a prototype, never committed) | one commit of 340 ms; but no recovery from 400 ms of lost frames at three times peak |
| **relay only to followers in step; anyone in trouble is sent to directly, on its own link** | one commit of 380 ms. If all wide links stalled, 617 MB in the first second and no recovery at three times peak |
| **and a follower reports a gap once in 300 ms** | 131 MB, and calm within 2 s |

The third row failed because Raft rejects every append after a gap, and each rejection that arrives after a late acknowledgement
costs another whole backlog. The first two rows assumed a leader that sends 60 MB a second, and the others 150. At 60, direct sending
cannot carry three times peak, and only admission brings it back. A second review found that a far site never regained its relay,
and that a slow relay was never dropped; `ca12db6` mends both.
