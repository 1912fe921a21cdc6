# A rebuild that yields

**Problem.** A rebuild ran flat out from whichever neighbour a hash chose, and added 11 to 44% to p99 on five machines. From reading the
code we also knew that each box of a wiped site would find its neighbours empty and go to another site, so nine copies would cross the wide area.

## Who holds back

These were weighed on paper, and only the last was built.

| option | why not |
|---|---|
| The lender queues requests behind a rate | Eight askers' windows are over a second of queue, and an asker gives up after 0.8 s and falls back on the slow path. |
| Only the asker keeps to a rate | It does not know that its source leads a log, or that three others use it too. |
| Only the lender refuses | An asker would go round all 44 peers, and take the sum of their rates. |
| Slow down when clients' waits rise | The box that rebuilds has no clients, and a lender's waits are a late and noisy signal. |
| **The asker keeps to a rate, and a lender that is over its own answers "nothing"** | chosen |

"Nothing" is what a peer that lacks the blocks already said, and the asker already moved on from it. So no frame is new, and older boxes understand it.
Only requests for blocks are refused. The records that go with them are always sent, and put the lender in debt. A box that leads or has had a
call in the last 40 ms lends a quarter of the rate, one that only votes twice it, and one that does not serve all that it can. Askers begin with each
site's middle seats, since leaders and relays come from the first and gateways fill a site from the last.

## Once across the wide area

For each log a site's seats have an order, turned by the log's number. The first that is linked imports. The others ask only their neighbours, and
copy from any that has the next blocks. A box that gets nothing for 4 s, and half a second more for each seat before it, imports for itself, so
a stuck importer costs time and nothing else. A gap under 1 MiB skips all this, which leaves an ordinary restart as it was. We considered electing
an importer, but that needs frames and can fail in more ways than a fixed order.

With 12 boxes in three sites on one busy machine, a wiped site of four fetched 6.0 million records, and 1.5 million of them from other sites. That is one
copy. At a setting of 20 MB/s it fetched its 430 MB and was seated in 25 s. That machine could say nothing about p99.
[docs/benchmarking.md](figures-of-0.1.0.md#rebuild) has the later figures.

## A ledger larger than the disks

`fill` used to leave fillers' records as holes, which a box takes for damage. A wiped site would have asked all 44 peers, three times, for each of
520 million records. We gave the ledger a fact, `Placeholder`, which only `fill` writes. It takes an account's room in memory and in the file, and its slot looks free.
A field of the charter would have done too, but would have changed every fleet's id.

**A wrong guess.** We expected a fill of 600 million to take five minutes on four cores. It took 1,170 s of CPU, and 11 minutes on a machine where it got 1.7 cores.

## On 45 machines

[One run](figures-of-0.1.0.md#on-45-machines) at `f11f4ac`, with a ledger of 600 million and 80 million records. The worst 10 s were 304 ms while
a site rebuilt, and 289 while it was merely away, and traffic between sites rose only from 14 to 26 MB a second. **Our estimate of the time was wrong.** We gave the
workload 450 s for the rebuild, and after 500 it had three quarters of the ledger, all of them placeholders, at about 12 MB a second a box. So the run says little about the pace. We did not find out what held it back, or how much the second site's
restart cost it. The next run needs a longer last phase.

## Four lenders for each log

On 15 separate machines at peak, a wiped site of three took 233 s for 19.4 GB, which is 83 MB/s a box. Its last two logs ran alone at 23 MB/s each, with the CPU idle. Each came from one lender, over one link of 80 ms. A lender with clients allows a log 25 MB/s, and an asker moves on only when it is refused, which a link that slow seldom brings about.

Now a log's partitions are asked of four distant boxes in turn. With 7.1 GB a box, at peak, and **one run each**:

| | the three boxes were seated after | MB/s, by the last | p99 in the first 20 s | in the next 30 s |
|---|---|---|---|---|
| one lender | 76, 60, 76 s | 94 | 385 ms | 375 ms |
| four | 55, 48, 55 s | 130 | 387 ms | 549 ms |

The 549 may be a cost of this. But a machine was starved by its host, and both runs had over 420 ms at other times. **The target of 200 is still missed.** In mid-flow the rate was 155 to 215, and the receivers' store threads took 1 to 1.4 of their two cores. No segment is fetched until the chain has come, and a finished log's share of the rate goes unused.
