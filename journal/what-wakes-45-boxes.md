# What wakes 45 boxes

**Problem.** At a quarter of peak the fleet of 45 took 10.5 cores. Nearly half was on the vaults' threads, each of which woke 750 times a second. The aim was half the CPU, and a p99 of 110 ms.

**Both are missed.** The fleet takes 15% less CPU, and its vaults' threads a quarter less. Once settled, the p99 is 116 ms. The slow start is still there.

## Measured

0.3.0 and "Record what wakes 45 boxes" ran by turns on a quiet AMD EPYC of 32 cores without IFMA, [built as before](timing-after-0.3.0.md), each with its own tool. The phases were `calm`, `sync5` and `rest` of `forty-five.toml`.
The later build also has the vector exchange, two syncs and an anchor in each try, so only the vaults' row is mostly this entry's. No call failed, no run had a violation, and the generator's p99 lag was under 5 ms in every phase.

| | 0.3.0 | now |
|---|---|---|
| `calm`: boxes' cores | 11.3; 11.1; 10.9 | 9.8; 9.5; 9.2 |
| the vaults' threads | 5.5; 5.3; 5.2 | 4.1; 4.0; 3.9 |
| their wake-ups a second | 40,700; 42,400; 41,100 | 32,200; 32,300; 31,900 |
| the calls', the journals' and the stores' threads, medians | 3.3, 1.55, 0.84 | 3.1, 1.55, 0.68 |
| `calm`: worst p99, ms | 138; 221; 193 | **219; 250; 191** |
| `sync5`: worst p99 | 161; 154; 148 | 141; 134; 130 |
| `rest`: worst p99 | 128; 124; 126 | 116; 116; 115 |
| `rest`: boxes' cores | 11.3; 10.3; 10.4 | 8.9; 8.8; 8.6 |

Unless a table says otherwise, the figures below are from one run each of the first phase of `forty-five.toml`, without LTO, on 32 cores with a load average over 100. **Counts and shares hold there. Waits and cores do not.**

## The beat is not the cost

We had taken it for the beat. Counters in `Vault::handle` showed this, for all boxes in a second:

| | before | now (computed) | why |
|---|---|---|---|
| bundles of appends and acknowledgements | 9,800 | the same | 5,400 if each beat had one round. Jitter splits them |
| appends to relays | 2,100 | the same | |
| batches to leaders | 3,800 | the same | most are the barriers that a wrong try sends to four far lanes |
| **notices of a commit** | 8,100 | fewer; not counted again | each tally was announced to all nine boxes of its site |
| **inventories, reports and pings** | 6,400; 4,000; 2,000 | 4,000 writes for all | each pair of boxes, on three timers |
| requests | 16,000 | the same | two for a try |
| syncs | 3,500 | the same | |

So over half of all frames carried no entry and no acknowledgement. Of the threads' time, 43% went to sockets, TLS and sleeping, 18% to applying, 17% to polls that mostly found nothing, and 11% to decoding frames, Raft and requests.
No function of ours had over 1.1%. Each wake-up begins on a cold cache, so the cost follows the wake-ups and how much code each touches.

**The roofline,** estimated from 30 µs for a frame at both its ends, 10 for a wake-up, and 1 for a command: 15,000 frames that a beat needs take 0.45 cores, 20,000 wake-ups 0.2, and 45 boxes' 9,000 commands 0.4. That is about **1.1 cores, against 5.3 before and 4.0 now.**

## Kept

| change | what it gains |
|---|---|
| A ping rides on any write in the half second before it is due. While every box is a copy, inventories go with the reports, every 500 ms in place of 300. | 279 writes a second become 88, at each box (computed) |
| In a busy log, a pardon is announced only to boxes that have lately sent a batch. The others learn it from the next entry. | not measured alone |
| A poll skips a log that nothing has reached. Admission's figures are reckoned every 15 ms. A link's two halves are tasks. | admission's share fell from 3.8% to at most 1.4 |
| **Those three together** | **a box that only follows: 480 wake-ups a second became 280, and 97 thousandths of a core 60** |
| `aws-lc-rs` seals and opens what is stored. `aes` spread its round keys over vector registers anew for each call. | opening pages had been a third of the stores' threads in a pass of the scrub. Not measured alone |
| A leader waits only for regulars: see below. | 3 ms |

## A wait that bought nothing

A leader waited up to 3 ms for any neighbour that had a batch in its last entry. Among nine boxes some have one only now and then, so it often waited in vain, and each site's round waits for the last of four leaders.
Now it waits only for a box that has missed at most one of the last 16 beats.

| `load::waits` with 45 boxes, in virtual time; ms over the limit, worst site | median | p99 |
|---|---|---|
| before | 15.6 | 22.2 |
| now | 12.7 | 20.1 |

That crowd picks its boxes at random. Gateways fill one box after another, so a real fleet may gain less.

## Other designs, on paper only

| | verdict |
|---|---|
| A prompt quorum at every beat, and the other boxes every 100 ms | 1,900 bundles a second in place of 2,075. No gain. |
| Let a `finish` wait for the vault's next timer, and not wake it | It would save up to 8,000 wake-ups, but hold a try for a far lane by up to a beat. |
| Apply every 100 ms at a box that takes no calls | It spares only the cold code, perhaps a tenth of applying. The misses in the tables stay. |
| All boxes report at one moment | About 0.15 cores. Ticks would have to follow the beat's phase. |
| A beat of 8 ms | 4 ms off the p99, for [a quarter more CPU](a-common-beat.md#measured). It stays a setting. |

## A follower's cost for a wrong try and an enrollment: missed

Heads are now copied whole and not byte by byte, and an enrollment opens with `aws-lc-rs`. We did not time either, and they cannot be half.

`cost_of_applying_a_try`, changed to make only one kind of call, gave 0.43 µs for a right try, 8.2 for a wrong one and 5.1 for an enrollment. We did not keep that change, since it misleads.
Its store has few partitions, so 43% of the time went to searching dozens of frozen tables, and its wrong tries are on vacant names, which cost 11% more. The earlier figure of 5 µs also came from a small store.

A search could stop at the tables that are older than the batch's stamp. But memory would then no longer overrule a carried head, and a large fleet has few such tables. We left it.

## The slow start: not mended

It was [found and mended later](bugs/all-boxes-remove-files-at-once.md).

A profile by the second, of 15 boxes on four cores, had a p99 of 131 to 151 ms in every second but one, which had 272. **In that second the stores' threads took 0.67 cores, against 0.02.**
Each box begins its scrub 10 s after it starts, all have the same files, and a benchmark starts them together a few seconds before its load. So all read their largest files at once. Each seat now begins 220 ms after the one before.

In two alternated pairs on busier cores, the worst second had 349 and 516 ms before, both in the scrub's second pass, and 203 and 246 after. The usual second had about 170 in all four. The later build also had the change to the leader's wait.

**We took that for the cause, and the quiet machine showed us wrong.** There the third or fourth second still had a p99 of 293, 322 and 262 ms, and in 0.3.0 275, 223 and none. All other seconds of `calm` but its last had 114 to 184.
So it is one event, 4 to 6 s after the first call, and by our estimate about 10 s after the boxes start. The run that lacked it took 7 s longer, which points to the start. Left to try:

- followers that rejoin their relays after `RELAY_LONG_REST_TICKS`;
- the scrub at the lowest seats, which lead and relay;
- the first `Forget`, which raises the lanes' floors, and the first fold after a fill.

A pause between the start and the load would part the first two from the rest. The slow start on separate machines is [still a guess](who-waits-longest.md#not-found).

Two suspects were cleared. In a run of 45 boxes no log changed its leader, and in this one page faults were not gathered at the start. They do take 2 to 6% of a vault's thread while its heap grows.

## An independent review

By reading, every tick stirs each log, so a missed wake-up costs at most one. Rarer inventories can delay the census, and cannot falsify it: each still counts only by its echo, on the asker's own clock.
Their rounds are now counted in ticks, so a starved box tells less often. A roll from release 0.3.0, back and forward again, lost no call. It did not try an amendment on a starved fleet.
