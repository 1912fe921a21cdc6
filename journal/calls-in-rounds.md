# Calls in rounds

**Problem.** Five boxes of one core served 8,000 to 11,000 tries a second in 0.1.0, against a roofline ten times higher. A try crossed threads four times,
and each call did its curve arithmetic alone. The aim was four times as many tries with AVX-512 IFMA, and twice as many without.
**Neither is met.** We measured 2.6 to 3.8 times with IFMA, on a busy machine, and 1.4 times without. All figures are from before the new store.

## The design

A worker takes up to 32 queued calls and the outcomes that have come back, and never waits for more. It unseals them together, reads their records,
sends the vault's thread one message, and lets the links read and write. A read is tried without blocking, and one thread waits for all that miss.
Replication keeps its own thread at a higher priority, and takes at most 32 rounds' requests between two looks at its peers.

Calls on the vault's thread saved as much in a prototype as one crossing a round did (125 to 106 µs), but they can delay replication.

## The limit

`hushvault limit workloads/limit.toml`: tries a second within a p99 of 240 ms, the builds in turn. No run broke a promise.

| | 0.1.0 | now | ratio |
|---|---|---|---|
| **No IFMA:** a quiet AMD EPYC of family 25, five boxes of one core, both with LTO, steps of 4 s | 8,300; 10,700; 12,300; 9,800; 8,700; 10,800 | 13,500; 14,700; 10,900; 11,700; 14,500; 15,100 | 1.4, of the medians |
| **IFMA:** family 26 at a load average of 60 to 95, three boxes on one core, steps of 3 s | 2,170; 1,840; 1,660 | 7,020; 7,020; 4,290 | 3.2; 3.8; 2.6 |
| µs a try at those limits | 422; 475; 557 | 142; 131; 233 | |

The second row is weak evidence. Its generator fell behind in every run, its three boxes pay three fixed costs from one core, and only the new box had LTO, which is worth up to a tenth.
No quiet machine with IFMA was to be had. In both rows 0.1.0 had fewer accounts, since it cannot be filled, and the new build also has the new admission.

| one run each, without IFMA unless it says so | |
|---|---|
| one box takes every call, with one core and with eight | 3,390 and 22,900 a second, or **6.8 times** |
| rounds of 1 new call, and of 64, where 32 gave 10,900 to 15,100 | 10,400 and 16,100. We kept 32: 64 would take 9 ms there, and admission wants a few |
| a calm fleet of five | p50 97 ms, p99 109. 0.1.0 was not timed beside it |
| 45 boxes on 32 cores, with typos and enrollments | 20,400 a second at a p99 of 209 ms |
| 20,000 enrollments a second on five boxes of one core | an overload; the run did not end in its time |
| with IFMA, a box at over twice its limit | at most 660 kB unread in its socket, or under 0.1 s of calls. No log lost its leader |

## What each change gains by itself

| change | gain |
|---|---|
| [the vector code](curves-in-vectors.md), for a lone call | a try's cryptography takes 116 µs in place of 205, on the busy machine |
| the same in batches of 16 | 83 in place of 208 |
| batches without vectors | about a third more tries, by the rounds of 1 above. One variant's runs differ by as much |
| the library's inversions shared by a batch ("Share the library's inversions within a batch") | 195 to 181 µs, the fastest of 60 batches of 16 |
| one SHA-256 of a call, for two of BLAKE3 | 5 µs in a prototype; not timed again |

## What stands between each part and its roofline

| part | now | roofline | in the way |
|---|---|---|---|
| cryptography, no IFMA | curves are half of a box | | Three multiplications and four table lookups in the library. Twice the tries needs four AVX2 lanes, which means a second field, with its own proof. **We guessed that the libraries would nearly do, and they do not.** |
| cryptography, IFMA | about a third of a box; half of that is curves | 14 µs | ML-KEM and about 135 blocks of SHA-256, which the protocol fixes |
| the rest of a call | one box served 8,000 a second on 0.66 of a core, or 82 µs for everything | 5 µs | A flat profile. Allocating and copying are 13%, and no caller has 1%. Two lookups that miss the cache are 6%. |
| a cold record | 42 and 70 µs more, in rounds of about two | 25 µs | two wake-ups a round, which full rounds share |
| a follower | not timed again | 0.3 µs | The sightings have left the logs. Decoding and searching were left to the new store. |
| the fixed cost | 0.071 cores among 45, where the aim was 0.045 | 0.01 | 580 wake-ups a second with cold caches, among 15, and three syncs a beat |
| enrollments and wrong tries | no dearer than a right try, at the box that takes them | | |
| a change of password | about 130 µs of the vault's thread, where a try takes 17 | | each change that is settling was looked up again at every commit |

HTTPS was not timed.

## Syncs, which are unchanged

Two runs of 200 on the busy machine's disk, interleaved:

| | CPU, µs | wait, ms |
|---|---|---|
| the journal: append and `fdatasync`, as now | 277, 272 | 2.4, 2.6 |
| into zeros that were written before | 314, 307 | 2.4, 1.9 |
| the same with `O_DIRECT` and `O_DSYNC` | 172, 169 | 2.3, 2.1 |
| the marks: two copies in turn, as now | 315, 298 | 5.1, 4.4 |
| the same with `O_DIRECT` and `O_DSYNC` | 293, 287 | 4.4, 4.0 |
| four copies, a pair at a time with one sync | 172, 180 | 2.2, 2.2 |

Pairs would be as safe as now: both follow the journal's sync, so [no mark is early](bugs/early-marks-close-the-vault.md), and a torn pair leaves the last one whole.
They would save 0.01 cores, and one of an acknowledgement's three waits for the disk. But the chip's file has no free blocks, so they need a new format for it. They are not built, and are the next thing to do.

## Not done

- **aws-lc's X25519** would save about 10 µs without IFMA. It would bring C beneath the kernel, and it accepts points on the twist, which both our paths refuse.
- **Hashing only a call's tag** would save 2%. A sender can forge a tag, and on a cloned machine could then share another call's entropy.
- **A beat of 16 ms** would take all of the 3 ms by which calm waits may grow.
