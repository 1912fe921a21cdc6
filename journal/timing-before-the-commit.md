# Timing before the commit

Promise 4 says that until a majority has an attempt, nothing that anyone can observe depends on whether its password is right.
The type `Committed` and the simulator's twin runs covered replies, errors and the sizes of frames. Nobody had held a clock to it.

**No leak was found, and no line of a box changed.** A planted branch of about 20 ns shows in three of the four stages, and one of about 60 ns in all.

## How many samples an attacker gets

Ten guesses would be too few to time anything, so we first asked whether an attacker can get more. They can. A box does its curve
operations before it asks the ledger. So a ticket goes on buying them after its account has locked, or while its attempts cannot commit,
with a new guess each time and nothing counted. A ticket lasts ten minutes by a clock that the host owns. Only admission limits the
rate. Any difference that averaging can reveal would therefore be an unlimited oracle, and a million samples is a fair test.

## The method

`crates/sim/src/timing` runs six real vaults in three sites on one thread. It delivers a sealed `finish`, and lets the fleet run until
the attempt is in all six journals. It withholds the news that they have synced, so nothing can commit. Then it stops the clock, lets the
attempt commit, and checks that the verdict matches the class. A coin chooses each try's password. Every thousand tries get a new fleet.

The test is dudect's: Welch's t, on five crops of the samples, with 4.5 as the threshold. We report the crop with the largest |t|, so
values up to about 3 are chance. We added three things.

- **Four stages are timed apart,** so that a long one does not hide a leak in a short one.
- **Each time has the median of the last five taken off,** against the drift of a shared machine.
- **More coins are tossed for the same tries.** One changes nothing, and is the control. Each of the others switches on a leak inside the
  timed region. So every run states its own sensitivity.

The phone is either honest or chooses `x = 0`. The second is an attacker's best case: the box then multiplies the identity if the guess is right,
and a random point if it is wrong.

```sh
cargo run --release -p hushvault-sim --example timing -- 1000 1000
cargo run --release -p hushvault-sim --example timing -- 2000 1000 zero
cargo run --release -p hushvault-sim --example timing -- 10000 2000 zero sustained
```

## Results

Each run had a million tries, on 8 threads of a shared virtual machine (AMD EPYC, AVX-512, 32 cores, load average about 75), and took two
minutes. Each cell is t, for the honest phone and then for `x = 0`. Bold is beyond the threshold.

| | the call: envelope, ticket, curve, attempt | the request: lane and proposer | batch, Raft and frames, six boxes | six journals |
|---|---|---|---|---|
| median time | 59 µs | 1.9 µs | 120 µs | 4.9 µs |
| **right against wrong** | −2.2, 1.2 | −1.4, 0.9 | 1.7, −2.5 | −2.2, −1.2 |
| control | 2.8, 1.0 | −1.5, −1.3 | 1.9, −0.9 | 1.0, 0.9 |
| early exit from comparing 16 bytes, about 7 ns | **6.5**, 4.0 | **8.2**, **6.0** | 1.1, 1.8 | **6.4**, **6.8** |
| branch of 25 steps, about 7 ns | 2.3, 3.3 | **5.8**, **8.3** | 1.2, −1.1 | **6.3**, **8.6** |
| 50 steps, about 20 ns | **6.4**, **7.1** | **21**, **22** | 2.8, 1.5 | **17**, **20** |
| 100 steps, about 60 ns | **18**, **26** | **64**, **68** | **5.7**, **5.4** | **51**, **60** |
| 200 steps, about 150 ns | **45**, **60** | **149**, **169** | **12**, **13** | **120**, **146** |
| smallest leak noticed in both runs | 20 ns | 7 ns | 60 ns | 7 ns |

A plant's cost is the difference that it made in the request stage, which is the quietest. Two earlier runs, of 32,000 honest tries and 300,000 with
`x = 0`, found nothing either (|t| ≤ 2.6). In the call they noticed 150 ns and 60 ns.

Those plants are in the stopwatch, so they do not show that the password's own coin reaches the box. For that we made `Attempt::new` compare
the two proofs, and take 100 steps if they are equal. With 300,000 tries, right against wrong gave t = 12.7 in the call, and at most 1.5 elsewhere.

## One try, replayed on every core

Arithmetic on zeros draws less power, and a processor may then run faster (Hertzbleed). That takes milliseconds, so alternating classes would
hide it. With `sustained`, all threads replay one `finish` with `x = 0` for a tenth of a second, and each such burst is one sample.

| bursts | right less wrong, for a call of 56 µs | t | the control's t |
|---|---|---|---|
| 100 | +283 ± 215 ns | 1.3 | −1.1 |
| 600 | −67 ± 30 ns | −2.3 | 1.1 |
| 2,000 | +70 ± 110 ns | 0.6 | 2.4 |

The second run leaned the way that Hertzbleed predicts, so we made the third, which did not. This is weak evidence: we had 8 threads of a busy
machine, whose other work decides most of its power, and these runs have no planted leak. It should be repeated on all cores of a quiet one.

## Without a clock

An ordinary test founds two fleets from one seed, and gives one a right password and the other a wrong one. Until the commit, every effect must
be of the same kind, at the same box and virtual time, and every frame and journal write of the same size. It covers recovering, changing and
erasing, after none to nine wrong tries, with both phones. After the commit the two must differ, which shows that the test can see.

## What reading found

- The only values that depend on the verdict are the unmasked point, what is derived from it, and whether the two proofs are equal.
  The proofs are private fields, and `Committed<Attempt>::compare` alone looks at them.
- They are encoded as fixed arrays, never as variable-length integers. Nothing compresses them. The journal is encrypted, so a disk
  that compresses or deduplicates sees nothing.
- Tables, lanes and admission are keyed by the account, the token, the phone's share and the sealed bytes. The sender knows all of those, and
  none depends on the record's password. Nothing is keyed by a proof.
- The `earlier` tries are hashed for every try, and looked up only after a right verdict. A new record is checked and sealed whatever the password.

## What this does not show

- **Power and radiation.** With `x = 0` and a right guess, a box multiplies the identity, whose coordinates are half zeros. That takes the same instructions,
  but a power meter or a processor's energy counter may well tell, and the attacker may repeat it at will. We could not measure that here. Computing
  `y·X − (y·w0)·M` would keep the identity out of the multiplication for about the same work, though not out of encoding `Z`. We left the
  code as it is, since we had no way to see whether that helps.
- The box's threads, admission, TLS between boxes, real disks and a TPM are outside the timed region. We only read them.
- It is one processor, one compiler and the curve library's AVX-512 code. Run it again on the hardware that will serve.
- It compares means. It does not watch caches or branch predictors from another process.
- Only recoveries are timed, each alone in its batch. Changes and erasures are compared without a clock.
