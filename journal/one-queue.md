# One queue in place of six gates

**Problem.** A box had a gate for each of six ranks. Each gate adjusted its width from three kinds of delay, by nine numbers of its own. Half-idle boxes
refused up to 3% of `open` calls at a calm peak (an earlier measurement), and nobody could say which parts were needed.

**The choice.** Calls wait in one queue, best rank first, for at most 200 ms. A thread takes new calls only after those that it has begun, so all waiting is by rank
and nothing has to be estimated. A box lost 210 lines. The tuned numbers of its admission went from 53 to 17, and those of the gateway's policy from 49 to 45.

## Figures

`bench/admission/run` puts three boxes on one core. Six such fleets ran side by side on a machine of 32 cores, six times. The host withheld much CPU in the last two rounds,
so compare figures within a column with care. The commit "Take out each part of admission in turn" has the switches. In these runs a gateway still refused `open` calls for a full box, unless a row says otherwise. No run had a violation.

Honest p99 in ms under `attacks.toml`, one figure for each run:

| | junk, direct | replays, direct | flood | own accounts, direct | insider | 2.5 s frozen |
|---|---|---|---|---|---|---|
| the gates | 111, 107, 175, 255 | 266, 409, 397, 434 | 298, 143, 277, 1,960 | 265, 225, 312, 1,310 | 131, 116, 217, 265 | 4,760, 3,470, 5,360, 6,190 |
| **the queue** | 132, 121, 123, 175 | 520, 423, 436, 1,420 | 259, 164, 285, 769 | 215, 147, 404, 1,260 | 138, 136, 188, 439 | 4,230, 3,590, 3,950, 5,380 |
| without ranks, but for `hostile` | 117, 264 | 1,090, **7,040** | 264, 993 | **905, 8,250** | 411, 1,320 | 4,160, 3,500 |
| without a link's standing | **256, 262** | 578, 2,130 | 181, 188 | **2,130, 6,610** | 285, 1,120 | 3,550, 3,710 |
| without the gateway's suspects | 111, 125 | 383, 463 | **over 1% failed, twice** | 1,510, 4,070 | 1,560, 9,320 | 3,660, 4,880 |
| without the rate for `hostile` | 123, 137 | 366, 496 | 224, 355 | 166, 286 | 358, 176 | 3,530, 4,220 |
| without the backlog | 106, 192 | 397, 2,680 | 243, 1,050 | 314, 2,330 | 135, 352 | 3,820, 5,280 |
| without the strangers' pause | 128, 114 | 584, 594 | 166, 227 | 202, 628 | 159, 166 | 3,570, 3,880 |
| without idle credit | 138, 151 | **2,560, 7,400** | 284, 1,240 | 287, 346 | 152, 267 | 3,720, 4,370 |

With the gates 39 honest calls failed in these four runs, and with the queue none. The queue did worse under replays.

The last row is a flaw of the workload. The tokenless attack then came first, and the later ones reused its links, which were still paying for its pings. So the
replays were slowed in all other rows. That attack now comes after the others.

Tries served a second under `twice.toml`, at twice the limit, and the best of the steps before:

| | | share of the best |
|---|---|---|
| the gates | 1,494 of 1,734; 1,509 of 1,760; 1,324 of 1,373 | 86, 86, 96% |
| the gates, with the ration of b7649e2 | 1,342 of 1,856; 1,344 of 1,567; 983 of 1,208 | 72, 86, 81% |
| the queue, and a gateway refuses `open` calls for a full box | 1,552 of 1,800; 1,691 of 1,897; 1,334 of 1,802 | 86, 89, 74% |
| **the queue alone** | 1,824 of 2,213; 1,395 of 1,863 | 82, 75% |

In the quiet rounds the queue served a little more than the gates, and the ration less. **The targets of 90%, and of waits that are back in 3 s, are missed.** Waits were still over a second in the
sixth to twelfth seconds afterwards. Each refused phone goes on trying for 10 s, and the boxes need about that long to serve that crowd.

## What went

| | why |
|---|---|
| the gates, and the measuring of the threads' delay | The queue does the same. |
| the delay of each log | It closed gates to suspects. Their fixed rate, now 300 a second in place of 1,000, and the backlog do that. |
| the rank for busy accounts, and the usages of accounts | The insider's column is about the same without. It also ranked a flooded account's owner below other people. |
| the caps on requests, and on one link's calls | The cap on all calls is lower than the first, and four links got round the second. |
| a box's word that it has no room for suspects, its price, and the suspects' adaptive budget | Two fixed budgets do. |
| a gateway's own refusal of `open` calls, and the price of a refusing box | It served no more. |

## What stays

| | shown by |
|---|---|
| ranks, a link's standing, the gateway's suspects | the table |
| the connection limit, the caps on waiting calls and on all calls | a bound on memory |
| idle credit | `a_link_that_floods_pings_or_scraps_is_left_unread` |
| the rate for `hostile`, the backlog, the cap on enrollments | [Earlier runs on 45 machines](after-an-outage.md). Three boxes cannot show the first, since it limits the work that each makes for all. We did not take out the last. |

## Which box gets a call

A gateway sent a box 4,000 calls a second before it used the next, whatever the box's size. With 45 boxes of one core the median box was then 31% busy and the busiest 88%.
A box now tells its load, and a gateway sends it 80 calls a second for each percent under 75. So calls still meet at few boxes, which saves CPU, and spread before a queue forms.
Choosing the less loaded of two was not built: it spreads light traffic over all boxes, which had cost 27% more CPU.
On 45 boxes of one core, [the most tries a second within 240 ms](figures-of-0.1.0.md#the-limit) went from under 40,000 to 66,000, with all of this round's changes together.
[Each remaining part of the price](the-price-in-parts.md) was taken out later.

## A second look

**Replays.** On a quiet core the queue's 423 to 1,420 ms did not come back: 144, 142 and 130 in three runs of `attacks.toml`, and 127 to 447 in four of that phase alone. The boxes' one core is 97% busy, since they spend their
spare time on the two copies of each call that every box serves, so any disturbance shows. After the changes below it was 312, 183 and 143, which is no better.
An earlier pair of runs is left out. Both fleets lost their majority for 5 s in the same seconds, probably through the machine's disk. The new code failed 32 calls in it, and the code before these changes one.

Reading found a worse attack than the one that we run. A call's first copy at each box kept its rank *and earned its link credit*. So whoever had overheard many calls could have each served by every box,
ahead of all honest opens, for minutes. A copy now counts against its link, which then ranks as a stranger's. A unit test shows that, and no workload does. A copy that outruns the news of its call, about 100 ms, still looks new.

Three tested protections had gone with the gates:

| | does an attack need it? |
|---|---|
| Owners of busy accounts are never shut out. | No. The rank that could shut them out went too. |
| Logs that fall behind shut out hostile calls before honest ones. | Yes, by arithmetic: 45 boxes admit 13,500 hostile calls a second, which could hold the backlog at the point where honest opens stop. Hostile calls now stop at a quarter of it, and the test says so. |
| A gateway's budget for suspects shrinks while boxes have no room. | No. It now stays at what was its least, and a box limits them too. |
