# The figures that release 0.1.0 gave

These are its pages on performance and scale, with the targets of that time. "Now" is shortly before that release, and the store is the old one.

The number is the wait of the slowest 1% of honest recoveries, in the worst 10 seconds of a run, without DNS or the phone's own stretching. *Peak* is
30,000 recoveries, 2,000 enrollments and 1,000 hostile guesses a second. A *cold* try starts from nothing, and a *prepared* one has had 3 s
for whatever needs no password. Every answer was checked, and no run had a wrong one. For 600 million accounts, see [the later figures](figures-of-0.3.0.md#scale).
All figures here predate [the latest fixes](bugs/README.md), some of which add syncs.

## From the tap

[A benchmark that types](../bench/tap/README.md) runs the real clients against two idle fleets of five boxes, one of which does no stretching. It has no distance to the phone,
whose cores are a server's. Figures are in ms. What stretching adds is given at p99, for all screens and then for each of three runs, in which it is the worst of 34.

| on four cores | wait, p50 and p99 | added before | added now | target | CPU for a screen |
|---|---|---|---|---|---|
| the library, typed | 89, 102 | 194 | 0 (−2, −1, −1) | 15: met | 1,130; it was 195 |
| the terminal, typed, at an earlier commit | 91, 101 | 211 | 4 (3, 0, 10) | 15: met | 1,200 |
| the library, pasted | 128, 149 | 204 | 49 (56, 48, 46) | a third: met | 190 |
| the terminal, pasted | 139, 162 | 198 | 62 (59, 56, 64) | a third: met, narrowly | 190 |

On one core, in the worst of 30 screens, a typed password added 1 and a pasted one 157. A screen takes about 70 MiB, as before. Kotlin and Swift wrap the library, and were not timed.
The pasted figures have huge pages, which phones lack, and would probably miss on a busy host. [The journal](typing.md) has the steps.

In Chromium there were 42 screens for each case, so a p99 is the worst of them, and of 14 in each run. A page that may *share* memory stretches with four workers, and any other with one.

| on four cores | wait, p50 and p99 | added before | added now | target | CPU for a screen |
|---|---|---|---|---|---|
| typed, shared | 111, 121 | 572 | 0 (3, −1, 2) | 50: met | 1,970; it was 670 |
| typed | 112, 125 | 572 | 1 (3, −7, 7) | 250 less: met | 1,470 |
| pasted, shared | 201, 227 | 481 | 97 (97, 97, 84) | 60%: met | 710 |
| pasted | 296, 321 | 481 | 190 (190, 176, 183) | no worse: met | 550 |

The main thread was held for 44 ms at most, against a target of 50, and for up to 66 on an overloaded machine. The tab takes 222 to 233 MiB, and took 212.
The example page is 147 kB compressed, and was 111. [The journal](typing-in-a-browser.md) has one core. Only Chromium was tried.

## On a phone's link

At peak, in ms. The cold figures are one for each run of 15 s. The others are the worst of three runs of `06d61c3`, on other machines.

| link | cold, before | cold, now | prepared | HTTPS only, cold | HTTPS only, prepared |
|---|---|---|---|---|---|
| good: 60 to 80 ms, 0.5% lost | 301, 299 | 322, 300 | 210 | 637 | 217 |
| poor: 250 to 300 ms, 2% lost | 744 | 744 | 428 | 1,600 | 484 |

Cold tries must get no worse, and **one run was**. In it the hosts withheld 20 cores, and in the others 13 to 15.

## Slow and dead machines

Prepared tries at peak on a good link, with 45% of people in the site that is hit. [slow.toml](../workloads/slow.toml) and [crowded.toml](../workloads/crowded.toml) have the faults.
Figures are in ms, one for each run. *Before* ran on other machines, on which all was about 10 ms slower. No call failed, but for four by HTTPS before.

| | before | now | target |
|---|---|---|---|
| calm | 227 | 204, 211, 214 | no worse: met |
| one gateway 150 ms late, losing 15% | 522 | 213, 214, 220 | calm + 30: met |
| the site's leader 100 ms late | 422 | 377, 380, 380 | calm + 200: met |
| all the site's disks slow | 242 | 217, 223, 221 | calm + 150: met |
| the site paused | 825 | 410, 412, 414 | 450: met |
| the site killed | 830 | 412, 416, 419 | 450: met |
| everyone by HTTPS only | 3,050 | 221, 222, 237 | 450: met |
| the same, cold | 3,650 | 652, 656, 845 | 1,100: met |
| a flood of 300,000 calls a second | 1,050 | 275, 331, 353 | calm + 130: **missed** by 9 in one run |
| that flood, and the site killed | 935 | 461, 451, 463 | 550: met |

Tries that are under way when a site dies [wait about 510 ms](late-answers.md). They are over half a percent of the 10 s, so a site that dies less suddenly can still miss 450.
In the flood the crowded site's gateways are [short of cores](a-starved-gateway.md). The load machines sent at least 292,000 hostile calls a second, and were up to 70 ms late.

Three faults of [tour.toml](../workloads/tour.toml) ran once, cold and with no distance. Earlier tours on other machines are in brackets. A site cut off gave 399 (530 to 549), a flood 183 (156 to 183),
and a lopsided flood with its site killed 602 (583 to 1,330), which **misses** 450. The rest of the tour and flood.toml were **not repeated**.

## CPU

In µs for a try, at peak on a good link. The cryptography alone takes 180 to 220. Only the first row's *before* ran on the same machines.

| | boxes, before | now | gateways, before | now |
|---|---|---|---|---|
| cold | 513, 512 | 556, 541 | 156, 152 | 167, 163 |
| prepared, with probes while typing | 655 | 544 to 567 | 175 | 191 to 194 |
| HTTPS only, prepared | 719 | 516 to 570 | 1,037 | 493 to 532 |
| HTTPS only, cold | 752 | 562 to 625 | 937 | 508 to 532 |

With both built as a release now is, boxes spend 6 to 8% more than before. So **the target of a quarter less is missed**, and hedges are not shown to stay within their 5%, though they add only 2% to the calls.
Gateways spend 7% more, against a budget of 25%. HTTPS meets its two thirds.

## The limit

Each box was confined to one core, with gateways and load to spare. One run each of [small-climb.toml](../workloads/small-climb.toml), with 10 s at each rate and no distance to the phone.

| tries a second | 30,000 | 40,000 | 52,000 | 66,000 | 84,000 |
|---|---|---|---|---|---|
| p99 before, ms | **213** | 249 | 394 | 491 | 6,240, and 249 calls failed |
| p99 now | 171 | 185 | 199 | **205** | 452 |

The most within 240 ms rose from under 40,000 to 66,000 or more, which meets the target of a third. Gateways now spread calls by each box's load. At 84,000 only the busiest site is over 240.

At twice their limit, three small boxes on a shared machine keep 85 to 88% of their best throughput, and the waits take 6 to 8 s to come back.
That **misses the targets** of 90% and 3 s. New people [go before those who were refused](after-an-overload.md), of whom more fail.

## Conditions

- 45 virtual machines of 4 cores, 9 in each of 5 sites, with 80 ms between each pair and an MTU of 60,000. There were five gateways in each site and 40 load machines, all of 4 cores. The chips were stand-ins.
- A phone's link is real delay and loss on all that the load machines send. The network's tunnels use the machines' cores, and the hosts had other tenants.
- Each run had a new fleet of 2 to 5 million accounts, and each try a new phone.
- *Before* is `06d61c3` with two more faults for the benchmark. *Now* is `ea26539`, built as a release is. The one-core boxes are of an earlier commit.

[What each run printed](runs/the-tail-again.txt) is kept, [as are the runs before](runs/the-tail.txt). [The rehearsal](../bench/rehearsal/README.md) repeats them.
[Earlier runs](runs-of-sealed-calls.md), on faster machines, have waves, cuts, a planned restart and 150,000 tries a second.

## Scale

Every box holds every account, and 45 boxes have served peak from a ledger of 600 million. This page has what was measured.
[capacity.md](../docs/performance.md#planning-a-fleet) has the sizes, and works out ten years of use on paper. The [journal](first-runs-at-scale.md) has earlier runs.
All figures here predate [the latest fixes](bugs/README.md). A restart now also [reads every record](bugs/ready-with-holes.md), and an account takes about a tenth more memory and disk.

| target | result |
|---|---|
| a wiped site is whole at 60 MB a second for each box | met, narrowly: 63 at peak, in one run with 20 million records. All 600 million take half an hour by **arithmetic** |
| its estimate of the time left is good to a quarter | **missed**: too long by about a quarter at first, and by three fifths halfway, since the rebuild speeds up |
| a rebuild adds at most 15% to p99 | met: 311 ms, against 283 |
| everyone is served while another site dies, and by the rebuilt boxes afterwards | met: no call failed |
| a restart within two minutes, with 600 million accounts of which half have mistyped | not met: [77 to 80 s](#restart) to load, on both chips, and then minutes to read every record |
| the same after ten years | **arithmetic**: 110 to 120 s, and up to 165 after hours of peak; so not assured |
| p99 with 600 million within 10% of that with 5 million | **missed**: 177 ms against 144. Three sites were within 4%, and the other two were short of cores |

## On 45 machines

One run of [rebuild.toml](../workloads/rebuild.toml) at peak, on machines like those of [performance.md](../docs/performance.md), with no distance to the phone. The ledger held 600 million accounts, none of them mistyped.
20 million had records, which makes 11.3 GB a box. The checker saw every call on a quarter of the accounts, and found no violation.

| | seconds | p99 in the worst 10 s, ms | failed |
|---|---|---|---|
| a site's nine boxes are wiped, and stay away | 30 | 294 at first, then 283 | none |
| they rebuild | 60 | 311 | none |
| another site is killed as well | 130 | 511 | none |
| a third site is killed, so the rebuilt boxes are needed | 15 | 495 | none |

A fifth of the people live in the wiped site, and cross to another twice for a try. That sets the p99. The boxes were whole after 179 s, which was 11 s before the third site died.

In a calm minute at that size, the [bad seconds](indexing-in-batches.md#the-bad-seconds) were in two sites whose hosts took up to half of some machines' cores. That run also had fewer gateways and load machines
than the one with 5 million. So the ledger is neither shown to be the cause nor cleared.

[long-tour.toml](../workloads/long-tour.toml) ran on the same boxes with 5 million accounts. No honest call failed, and there was no violation in 20 million calls. [The journal](runs/at-scale.txt) has all three runs.

## Restart

A start reads the *saved tables*, which are the ledgers as they lay in memory, and replays only the blocks after them. Each box saves them by itself,
on either chip, once it would replay more than 1 GB. It hands over its logs and its clients first, and goes on voting. Boxes take turns by seat, 106 s
apart, and one that misses its turn waits for the next round. The last saving stays until the next is whole, so the disk needs room for two. [The journal](saving-by-turns.md) has the reasons.

These are one box's times from its start until it has loaded, with an empty page cache, on four cores of a machine with twice as much work as cores. It had 600 million accounts, half of them
mistyped, in 23 GB of memory. Its tables were 16.5 GB, saved at 541 million. Catching up with the fleet is not included.

| ledger left to replay | stand-in chip | software TPM |
|---|---|---|
| 2.6 GB, the most that hours of peak leave | 78 and 80 s | 77 s |
| 1 GB, where saving falls due; cut to 564 million accounts | 35 s | 52 s |

So replay takes 15 to 27 s for each GB. The rest is arithmetic: the tables of ten years are 46 GB, and take 92 s if the disk reads 500 MB a second.

Once it has caught up, a box reads every record, and the ledger file beneath its tables, before it takes its seat. At 600 million accounts the records are 111 GB,
so by arithmetic that adds nearly four minutes on a disk that reads 500 MB a second. It has not been measured at that size.

A box replays its whole ledger if it has no tables that fit: after damage, after a release that lays them out differently, and for up to 80 minutes after a rebuild.

## Rebuild

A box fetches at `rebuild_mb_s`, which is 100 MB a second unless its config says otherwise, and resumes from its last synced block. It asks its neighbours
first, and a box with clients lends only a quarter of that rate, unless the log has been unable to commit for a second. When a whole site is behind, one of its boxes imports each log and the others copy from it.
The repair of damaged records under a whole ledger is not paced. On a link that is slower than the pace, a box waits up to 40 s for a large reply before it asks another peer.

A ledger with many wrong guesses is slower to learn than the one above, and would hold four busy cores to the rate of replay: 37 to 67 MB a second.

After ten seconds, `hushvault fleet status`, the box's log and `hushvault_rebuild_seconds_left` show the time left.
