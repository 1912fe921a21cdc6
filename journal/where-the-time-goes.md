# Where the time goes, at full size

## The questions

They were written before any machine was borrowed. 32 cores hold half of peak on 45 boxes and a third of the storm, and give no box a disk, a page cache or a network of its own.

1. At peak, on 45 boxes with 600 million accounts and the world map, where do a recovery's milliseconds go, for the typical one and the slowest 1%, calm and with two sites dead? How far is that from the limit? What do the machines do meanwhile, and why are the last ones last?
2. At what load do 45 boxes break, calm and with two sites dead, and what gives way?
3. Is today's code slower than `dc6ddb20`, as [two noisy runs](the-target-a-fourth-time.md#4-peak-on-45-boxes) suggested, and how does 0.3.0 compare?
4. Is the storm met on 15 boxes of two cores, or of four, once the generator is punctual?
5. Why does calm take 17 s after an outage of 4, and a killed box 9 to 20 s to vote?

The first needs 45 boxes, and more than the 13 gateways and 21 load machines that ran late last time. The fourth needs more than 24 and 40. So about 110 machines of four cores answer all but the second, which borrows more for a few minutes.

## The table

It is one run of `two-sites-and-back.toml` on `737e699a`: **45 boxes of two cores, 600 million accounts, the world map and peak,** which came to 32,000 calls and 1,000 hostile guesses a second. No recovery failed, and the checker found no violation. The dead sites are Oregon and Frankfurt.

| | calm | | two sites dead | |
|---|---|---|---|---|
| **A recovery on a new phone, ms** | **typical** | **slowest 1%** | **typical** | **slowest 1%** |
| **it took** | **196** | **446** | **442** | **1,291** |
| **the limit** | **141** | **168** | **315** | **393** |
| times the limit | 1.4 | 2.7 | 1.4 | 3.3 |
| two trips to another site's gateway | 0 | 0 | 19 | 290 |
| `open`: phone to gateway and back, with the search for one | 4.1 | 12 | 23 | **454** |
| `open`: the gateway, and its link to the box | 4.0 | **53** | 15 | 20 |
| `open`: the box's queue | 0.2 | 5.7 | 1.2 | 1.1 |
| `open`: reading the account, and the exchange | 3.1 | **46** | 6.8 | 14 |
| the phone's own work | 1.3 | 1.4 | 1.4 | 16 |
| `finish`: phone to gateway and back | 4.7 | 13 | 18 | **115** |
| the gateway, and its link to the box | 4.4 | **36** | 18 | 26 |
| the box's queue | 0.1 | 3.0 | 0.7 | 2.6 |
| the exchange, and the wait for the vault's thread | 1.8 | 15 | 3.9 | 16 |
| the wait for the beat, at the box and at the leader | 11 | 12 | 12 | 11 |
| a lane in another site, or a second commit | 0.2 | 30 | 9.3 | 8.3 |
| **the trip between sites,** to the box that made the majority | **141** | **151** | **281** | **277** |
| that box's syncs of journal and marks | 4.8 | 4.3 | 5.2 | 8.0 |
| relays, their rounds, and the network's excess | 8.4 | 22 | 18 | 16 |
| to the leader and back, and applying | 6.1 | 30 | 9.2 | 8.7 |
| hearing from the other logs | 0.4 | 7.2 | 0.8 | 3.2 |
| the answer | 0.8 | 5.7 | 1.5 | 4.3 |
| **Why they were last, % of those recoveries** | | | | |
| a slower machine: its host withheld over a quarter of one on the way | 34 | **91** | 83 | 99 |
| a fault: the home site was dead | 0 | 0 | 15 | **98** |
| more work: a far lane, or a second commit | 0 | **25** | 8 | 6 |
| waiting for others: over 50 ms for another log | 0 | 4 | 0 | 1 |
| **A box's machine, % of its four cores** | **median** | **90%; last** | **median** | **90%; last** |
| computing | 12 | 19; 21 | 13 | 22; 22 |
| sending | 16 | 23; 31 | 15 | 24; 27 |
| on disk | 7 | 11; 14 | 6 | 9; 20 |
| waiting for its host | 7 | 42; 58 | 5 | 47; 63 |
| idle | 49 | 70; 78 | 39 | 69; 78 |
| the box's own cores; the limit is 0.11, and 0.19 with 27 boxes | 0.93 | 1.26; 1.37 | 0.95 | 1.31; 1.33 |
| the vault's thread waits for a core, % of the time | 12 | 27; 34 | 16 | 30; 39 |
| a sync of the journal; one of the marks, ms | 1.1; 0.7 | 3.5, 8.9; 2.3, 6.7 | 1.4; 0.8 | 6.6, 13; 4.7, 8.8 |
| a call in a box waits for the logs, % of its stay | 97 | | 96 | |
| **A gateway's machine, %** | | | | |
| computing | 2 | 3; 3 | 3 | 4; 4 |
| sending | 21 | 24; 24 | 32 | 34; 35 |
| waiting for its host | 13 | 30; 38 | 19 | 41; 44 |
| idle | 65 | 78; 78 | 40 | 57; 57 |
| **Seconds from a box's start** | **half of nine, killed for 0.1 s** | **90%; last** | **half of 18, dead for 20 s** | **90%; last** |
| it has loaded its ledgers | 5.0 | 12.6; 12.6 | 7.1 | 14.5; 15.8 |
| it has every log's snapshot | 12.8 | 16.5; 16.5 | 15.1 | 21.6; 21.9 |
| **it votes;** the limit is 1.3, and the target 10 | **18.9** | **24.6; 24.6** | **18.0** | **25.1; 25.8** |

**The limits.** A recovery's is distance alone: a round trip to the nearest majority, and for a dead site's people two trips to the best live site first. Each column has the mean for its own people. A box's cores are the 161 µs of cryptography in a try, times the rate, over the live boxes. A vote needs three commits and one fetch, of at most 325 ms each.

- **The typical recovery is within twice its limit.** Of the 55 ms over it in calm, 17 are four round trips inside a site, 11 the beat, 15 relays and the way to the leader, 7 computing and reading, and 5 the syncs. No one of them is worth a redesign.
- **In calm the last were last because of slower machines.** Nine in ten of them crossed a machine that its host was starving in that second, against a third of the typical ones. A quarter had more to do, in a far lane or a second commit.
- **With two sites dead the last are those sites' own people.** They spend 454 ms in finding a gateway, and 115 more on the `finish`. Part of that is the generator's: those phones began 57,000 TCP connections a second, and their machines ran 53 ms late at p99.
- **Machines mostly wait, for the trip between sites.** What they do besides is more sending than computing. Leaders and relays sent 14 to 29 MB a second, and the other boxes under 3.
- **Size costs CPU, and hardly any wait.** In a run with 2 million accounts the typical recovery took 199 ms, and boxes 24 cores in all, against 41 here. The store went from 0.06 cores a box to 0.25.
- **The last to load were starved.** The two slowest of each group had lost 1.2 to 1.8 cores to their hosts. [The last to vote](#a-returning-box) waited for one far log.

## Method

```sh
bench/rehearsal/rehearse.py workloads/two-sites-and-back.toml ... --lean --box-cores 0,1 --trace --check-one-in 4 \
    --ledger 600000000 --young 0.26 --bare 0.74 --cold --patience 1500
bench/rehearsal/breakdown.py reports/NAME --map crates/map/world.toml
```

- **The timestamps** are the commit "Stamp one phone's calls in 32 at each step, for measuring only", which is reverted. Each span is read off one machine's clock, and the parts add up. *Typical* is the mean of the middle tenth, which had 1,678 and 1,248 recoveries. The slowest 1% had 168 and 125, of which one could not be followed. The report's own medians were 197 and 444 ms, and its p99s 384 and 1,180.
- **The accounts.** Five million had records and an aged past, and all calls went to those. The rest were rows without records, so a box had 17 GB of segments where a real one has about 150. The machines' disks held no more. They had 16 GB of memory, and the page cache was emptied before the load and at each kill.
- **The machines** were virtual, with four cores of an AMD EPYC of family 25, model 17, which has IFMA. Each box was pinned to two. There were 19 gateways and 27 load machines. **The hosts were crowded again,** so we kept the 92 of 140 machines that had lost least to them.
- **The network** was a tunnel, with a round trip of about 2 ms inside a site. It took 0.27 cores of a box's machine, and 0.3 to 0.7 of a gateway's. *Sending* is all time in Linux but that of the threads that write files, so it includes most of the tunnel. *On disk* is those threads' time in Linux, and cores that idle while a disk works.
- *Lag* is how late the generator began calls, at p99. It was 11 ms in calm and 53 with two sites dead, so that column's tail measures the load machines too.

## A returning box

The target of 10 s is missed by all 27 starts: the quickest voted after 12.6.

| seconds, for the median box of a site | in most logs | in the worst |
|---|---|---|
| from loading until a log's snapshot | 2 to 5 | 12 for Frankfurt's boxes in log 0, and 7 for Singapore's in log 2 |
| from the snapshot until the seat | 1 to 3 | 3.9 for Singapore's boxes in São Paulo's log, and 11.8 for the last of them |

Leaders added each learner within a second of its loading. So the time goes into five catch-ups side by side, and a box votes when the slowest ends. Two things compete with them. We tried neither, since a box's code was closed to changes by then.

- **The check of the disk runs flat out until the box serves.** Between loading and voting, boxes read 70 to 570 MB a second, and the store's threads took about one of the two cores.
- **Three followers catch up at a time, with 24 appends of 64 KiB in flight.** Over 325 ms that is 4.8 MB a second, and a whole site returns at once. That is arithmetic, and fits the worst case, but we did not show that it is the cause.
