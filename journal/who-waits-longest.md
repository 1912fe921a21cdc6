# Who waits longest in calm

**Problem.** At peak each site's p99 should be within 30 ms of its limit. [On separate machines](the-target-again.md#3-peak-nearer-and-still-missed-at-every-site) it was 59 to 400 over.
**On quiet cores, at a quarter or a third of peak, it is 20 to 28 over with 5 boxes, and 28 to 52 with 15. So the target is near, and not shown at peak.** No timer was changed.

## Method

A throwaway build printed each try's wait, each step of a request in the vault, and each call's time in its box. The workload was `tenth-year.toml` for 12 s, less the first four, with accounts scaled like the rate.
One person in seven had a real phone, on a thread that does not sleep. Phones are cold. **Disks were in memory,** so a real sync adds to every figure. The histories of these runs were not checked, and no call failed.

The machine had 32 quiet cores without IFMA. Each row is one run. A p99 of real phones rests on 400 to 3,000 tries.

| ms over the limit, least and most of the sites | real phones: median | p99 | lean phones: p99 | in the vault: median | p99 |
|---|---|---|---|---|---|
| 5 boxes of 4 cores, a third of peak: even | 12 to 15 | 20 to 26 | 26 to 31 | 7 to 8 | 14 |
| atlantic | 14 to 17 | 23 to 28 | 29 to 33 | 9 to 11 | 16 to 19 |
| world | 13 to 16 | 23 to 25 | 27 to 31 | 8 to 9 | 16 to 18 |
| 15 boxes, a quarter of peak: even | 15 to 18 | 28 to 30 | 33 to 36 | 10 | 19 |
| atlantic | 16 to 19 | 32 to 52 | 39 to 44 | 11 to 13 | 21 to 23 |
| world | 16 to 18 | 28 to 33 | 32 to 35 | 10 to 11 | 20 to 23 |

In the last atlantic run the generator was 8 and 9 ms late in two seconds, against the usual 4.

## The median

Of 17 ms with 15 boxes, 7 are half a beat and the batch's head start, 3 come with having three boxes in a site, 3 are the box's two calls, and 4 are the gateway's and the phone's. A lean phone's thread adds 4.

## The slowest 1%

**They are ordinary tries, and their spread is about one beat.** All tries that were over 60 ms late made 0.1 to 0.2%. In no site did more than about 0.3% take a distant lane, a second commit, or a wait for another's tally.
Worn, attacked, busy and fresh accounts are therefore not the cause. The larger figures came from these:

- **Cores that are short.** Another such machine, whose host withheld up to a core, did not hold all of peak. With 5 boxes on the even map the vault still had 14 and 26 to 43 ms, but the phones had 38 to 58 and 112 to 162.
  Its other five runs collapsed, and 1 to 8% of their right tries took a distant lane. We take those for hedges.
  A box told phones its *least* commit time of the last seconds, so a queue made every call overdue. It now tells the last. We did not time that by itself.
- **One stall,** at the same moment in several runs and on most boxes, held `open`s for 25 to 100 ms on boxes of one core. We suspect the first folds after a fill.

## A shorter beat

One run each, on 12 cores of a busy machine with IFMA. Each cell is for a beat of 12 ms, and then of 6.

| | real phones' median | p99 in the vault, worst site | boxes' µs a try |
|---|---|---|---|
| 5 boxes of one core, even, a sixth of peak | 12; 8 | 17; 14 | 531; 577 |
| 15 boxes, world, a twelfth of peak | 13; 9 | 27; 12 | 1,387; 1,749 |

That is 0.05 to 0.06 of a core for each box. The fixed cost is a missed target too, so the beat stays. By arithmetic `batch_ms = 8` takes 4 ms off the p99 for half of that price.

## Not found

On separate machines the world map's first two seconds were slow. TCP's window must grow from an idle link's, at up to 325 ms a step, which would explain it.
But delays on one machine are added above TCP, and its kernel has no `netem`. So that is a guess.

## A late typo in another lane

A ninth typo shuts one of the last two lanes, and spared the one that had judged it. So after [the soak](soak.md), whose faults move typos about, the most worn accounts had a median of 180 ms.
Always keeping the most used lane would slow an owner who has moved. Now a lane that judged three of the last five wrong tries is shut last.
The rule lets a tally name any lane, so the proof and the models stand, and it costs no command. A kernel test shows it, and we did not repeat the soak.
