# Every other call, against 0.3.0

**Problem.** Only recoveries had been timed. Had another call become slower, and which is furthest from its floor?

Five boxes, 80 ms apart, took one kind of call for 4 s at a time from lean phones: 2,000 a second by datagram, and 800 by HTTPS. Each fleet shared eight cores of an idle AMD EPYC of family 25 with its load. Both builds were plain release builds.
`bench/surge/compare`, in "Try a cheaper gateway with its overload mechanisms switched off, on a slowed core", ran each twice. No run had a violation. That commit lacks the gateway's longer rounds, and the boxes' later changes.

Each cell has 0.3.0's figure, and then that commit's. They are means of the two runs.

| call | median, ms | p99, ms | boxes' µs | gateways' µs | by HTTPS: median | p99 | boxes' µs | gateways' µs |
|---|---|---|---|---|---|---|---|---|
| right password | 95; 95 | 103; 103 | 1,151; 1,079 | 206; 192 | 104; 103 | 115; 114 | 1,837; 1,680 | 914; 836 |
| wrong password | 270; 270 | 278; 278 | 1,734; 1,640 | 394; 383 | 278; 278 | 306; 295 | 2,045; 2,008 | 1,015; 1,012 |
| enrollment | 181; 180 | 192; 190 | 1,086; 1,057 | 259; 232 | 190; 190 | 206; 203 | 1,634; 1,563 | 952; 910 |
| change of password | 467; 465 | 489; 487 | 2,140; 2,012 | 415; 407 | 482; 482 | 585; 582 | 2,885; 2,823 | 1,256; 1,254 |
| status | 179; 179 | 190; 188 | 853; 854 | 182; 177 | 185; 185 | 197; 196 | 1,299; 1,284 | 655; 639 |
| deletion | 556; 561 | 1,059; 1,135 | 2,420; 2,662 | 507; 506 | 571; 576 | 1,100; 1,011 | 4,175; 3,975 | 1,429; 1,412 |

At these rates most of the CPU is for waking, so it says little of a full fleet's.

**No wait has changed. The worst is a deletion's:** seven round trips, and thirteen for the slowest, where a change takes six. It also has the only cost that rose, by a tenth by datagram. We traced neither. An account service waits for it, and no person.

On four busy cores that also ran the fleet, `batch` deleted a list of 20,000 names in 13.9 and 14.2 s at 0.3.0, and in 15.0 and 15.1 s at `dc6ddb20`. It took 0.8 ms of CPU for each. `events` then read their 20,000 events in 0.25 to 0.39 s with either.

## A day on which everyone changes their password

**The default budget does not allow it.** It has 750 million writes, and enrollments spend from it too. We left it, since an insider can waste whatever is unspent. [The runbook](../docs/runbook.md#the-budget-for-writes) now says how to prepare.
By arithmetic the allowance is enough: a billion changes in a day are a third of peak's tries, and a typo is refunded when the right password follows.
