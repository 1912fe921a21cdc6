# A cheaper storm

**Problem.** [The storm](the-target-at-scale.md#1-the-storm-missed) filled both cores of every box, and fed itself: in one run 63,000 calls made 125,000 attempts. A quarter less CPU would probably have passed the even map.
**These changes save a tenth.** [The false `no_majority`](bugs/overload-says-no-majority.md) has its own entry.

## Where the second copies came from

A phone sends its `finish` to a second site once the answer is [overdue](late-answers.md), which is after about 210 ms. A wrong password takes longer unless its account's log is led nearby, and half of the storm's tries are wrong.
So even with calm commits, boxes served 1.3 to 1.5 `finish` calls for each call that a person made. The pace that a box tells is its *quickest* recent commit, so once commits slow down, right tries are hedged too, and early enough to become second attempts.
We take that for the cause of the 125,000. We did not reproduce it: commits stayed quick in all the runs below.

| option | |
|---|---|
| **A box at 70% of its cores, or with a queue, tells the slowest pace.** | Chosen. It is one line in the host, and no client changes. Phones then hedge after about 520 ms. |
| Tell the latest commit's time. | Not built. It acts only once the overload has begun, and still hedges typos. |
| A busy box refuses hedges. | Not built. It cannot tell them from calls whose site has died. |
| A budget for attempts that a box moves out of a lost lane. | Not built. It would slow the way round a dead leader, and no run here had more attempts than `finish` calls. |

**The price:** a try that a busy site has acknowledged just before it dies waits about 310 ms longer. A gateway that is silent is left as soon as before.
Hedges return when the load falls under 70%. On the world map a typo can outlast even 520 ms, and is then still hedged.

## Together

Fifteen boxes of one core, with link-time optimisation, on a quiet AMD EPYC of family 25 without IFMA. The workload is `storm-and-return.toml`, shortened to 40 s, on 2 million accounts, with two sites dead for 30 s.
The builds ran in turn, three times each, under the same gateways and generator. They differ by the six commits from "Let a late thread read its links…". No run broke a promise.

| | before | after |
|---|---|---|
| **20,800 calls a second:** µs a call at boxes | 389; 397; 382 | 351; 368; 344 |
| `finish` calls a second | 26,600; 26,400; 26,700 | 22,300; 22,000; 22,600 |
| the nine vaults' threads, cores | 2.55; 2.52; 2.44 | 2.25; 2.27; 2.17 |
| p99, ms | 518; 583; 508 | 517; 528; 505 |
| **26,000:** p99, ms | 955; 7,700; 828 | 4,480; 657; 736 |
| recoveries that failed | 0; 0.66%; 0 | 0.2%; 0; 0 |
| **21,600, while the sites return:** µs a call | 561; 644; 545 | 560; 498; 492 |
| p99, ms, or the share that failed | 1,400; 3.4%; 493 | 8,410; 472; 463 |

**Only the first four rows are sound.** At 26,000 the generator was 130 to 1,500 ms late at p99, and in one run of each build it never caught up. In that run of the new build, 57 apps were also told `no_majority`. We did not trace by whom.

## What each change gains by itself

| change | gain |
|---|---|
| the slowest pace | 481, 435 and 446 µs a call became 425, 372 and 398, in turn on that kind of machine. **The generator was full in those runs,** and hedges cost it too, so this overstates the gain. |
| the four changes to the vault's thread, together | 5% of that thread for each attempt in the same runs. On a busy Zen 5, 7% and 7%. They were not timed apart. |
| "Fetch an entry's rows together before it is applied"; reverted | under 1% of that thread, in three runs |
| "Leave the logs unpolled when only requests have come"; reverted | likewise about 1% at most; with the last, 0 to 3% |
| glibc's `tcache_count=256`; not kept | nothing, for 10 to 23 MB more |
| glibc's `hugetlb=1`; not kept | nothing. The resident size did not move either, so it may not have taken effect. |

The Zen 5's figures come from one fleet of five, at 3,000 to 6,000 attempts a second, in which each box ran another variant. All then share the machine's noise. Entries are small at that rate, which may hide a gain from fetching together.

The four changes:

- An open request is a few pointers in its map, which moves its neighbours at every step. We took that for much of `memmove`.
- A tick looks only at the oldest requests for those out of patience, and renews reads only once a log has moved a sixteenth of its window.
- The search for a head stops at its newest row. It went on through the frozen tables for a record that nobody wanted. And the host no longer asks a second time, for each request, whether the box serves.
- A follower's turn at the lanes began with four seconds of rows in five lanes. By arithmetic that held up its thread for 200 ms in the storm. It now takes an eighth at each look.

**Link-time optimisation stays out of the release profile.** Cargo cannot give it to one program, and for all it nearly doubles the build. `deploy/build` has it for the box, and [it is worth 5 to 8%](a-quarter-less-cpu.md), so a timing must build the box that way.

## Sites that return

- **Gateways** come back before their boxes, acknowledge at once, and pass each call to another site. So the answer seems overdue. Phones now also allow for the time that their `open` took there.
- **Boxes** are not mended. In the runs above, bytes between boxes rose from about 25 to 60 MB/s while six caught up, and the p99 did not rise in three runs of six. That is far from the 48 MB/s *each* that leaders sent on separate machines, so we changed nothing.
  A box with clients lends up to 125 MB/s through its vault's thread, however busy it is. That is the first thing to try.

## Each part against its roofline

No row was timed again by itself; [the last figures](cpu-on-the-new-store.md#each-part-against-its-roofline) stand. The shares are from profiles of the storm's mix on the busy Zen 5.

| part | aim; roofline | in the way |
|---|---|---|
| cryptography, with IFMA | 40; 14 µs | ML-KEM and SHA-256, which the protocol fixes, and vectors that small rounds leave part empty |
| the rest of a call | 20; 5 µs | Missed, at 44. Of the calls' threads, the system is a fifth, allocating and copying a ninth, and admission's counts 3%, which are misses of the cache. A read takes five system calls. No other function of ours has 2%, curves aside. |
| each follower | 0.7; 0.3 µs | Missed. A wrong try changes five tables that miss the cache: the lane, the charges, the rows, the last tallies and the feed. It also searches the frozen tables. |
| the fixed cost | 0.045; 0.01 cores | Missed, at about 0.08, and unchanged. The system is 30% of the vault's thread and nine tenths of the journal's. Only fewer wake-ups and syncs would help, and a longer beat costs waits. |
| a gateway | | It has [its own entry](a-cheaper-gateway.md). |

## Wrong guesses

- **That the second attempts were the boxes' own hedges.** A box sends one only when a lane is lost.
- **That seven cores would play 22,000 calls of this mix.** A lean phone takes about 400 µs here, and the first series measured the generator.
