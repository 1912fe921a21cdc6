# Load in the simulator

**The problem.** Twice the fleet was safe and [served almost nobody](after-an-outage.md), and 100,000 seeds had shown nothing. Their logs
are quiet, and their links and processors are infinitely fast. `consensus/tests` has load, but for one log, with no seats, admission or people.

**The choice.** One seed in a thousand, and every seed with `--load`, swaps its storm for this (`crates/sim/src/load`):

- 15 whole boxes in five sites, 80 ms apart, and a crowd that makes 3,000 right tries a second and retries. They pass the real admission
  gates and the real logs, but skip the cryptography.
- Each try and each byte stands for ten. A box's way out to other sites carries a tenth of 30, 60 or 150 MB a second, shared fairly among its
  links. The vault's thread spends time on each frame, byte and try. Those costs are round figures, not measurements.
- Three times, a site or 7 of the 15 are cut off, paused, killed or wiped, for up to 12 s. The next fault comes 5 s after they are back.
- **The check:** nobody waits longer than 5 s, ever. All the checks of safety stay on.

A seed costs about 7 s of CPU in the debug profile, as much as 40 others. We did not build the full size, which has thirty times the tries
to apply. Scaling the load alone would have hidden the first outage, since one append of 64 KiB would carry a whole backlog. So that size
moved into `Pace`, and is scaled too.

| planted | what it takes back | seeds of 40 that catch it |
|---|---|---|
| nothing | | none; nor did 200 seeds at `03ef66c` |
| `under-load-backlogs-flood-the-links` (`e5b9e59`) | pacing, the bound on an append, relaying only to followers in step, reporting a gap once, resending only what is lost, the bound on late attempts | 14 |
| `under-load-lost-appends-fill-the-window` (`4e6bf93`) | writing off a window that does not move | 9 |

Those counts are at `4dc5edb`. At `2cc4af8`, after more changes to replication, they were none, 11 and 7.

The first is six changes at once, because the real outage was mended by all of them together. Its traces look like the real one: the trouble
begins when the cut is *mended*, and the longest wait grows second by second. It is milder, with most people still served. We did not try the six apart.

**A wrong guess.** The first run failed one seed in 24 on sound code: with 8 boxes left, every log stalled. We blamed the model of the
processor, and then the relays, and traced every frame. It was the simulator's own trick for racing a change, which silences one box for a
second or two: an eighth, where seven were already dead. Some early catches of the planted bugs may have had the same cause, so they were run again.
We first took changes of password out of these seeds, which gave up too much. [A review](test-changes-reviewed.md#load-old-seeds-replication-and-the-soak) put them back: the outages are now
drawn ahead, and a box is silenced only if that leaves a majority. The two bugs above are then caught by 10 seeds of 40 each.

**What it cannot show.** The threads for cryptography, gateways, handshakes, TCP's own recovery, enrollments and wrong tries in bulk, or a
ledger that takes long to fetch. Those still need real machines.
