# A try after the audit

**Problem.** The aim was three times 0.3.0's tries on a full core with IFMA, twice without, and a cheap try in a batch of one or two.

**All three are missed.** A full box serves 1.8 times as many with IFMA, and 1.45 times without. A lone try's calls cost 7% less. These tries have anchors, which 0.3.0's lack.

## How it was timed

The machine was a virtual Zen 4 with a load average of 120 to 160 on 32 cores, so **trust only the ratios.** Fleets of one box ran at once, and their boxes shared one core. All had LTO and jemalloc.
Each was offered about what it could serve, in right tries for 8 s. "No IFMA" is AVX2 on the same processor, and for 0.3.0 a library without IFMA too. The generator lagged by up to 260 ms, so this says nothing of waits.

| µs a try, side by side | before | after | ratio |
|---|---|---|---|
| IFMA: 0.3.0, and all that is below | 253; 250; 280 | 141; 143; 154 | 1.79; 1.75; 1.82 |
| no IFMA: the same | 291; 299; 314 | 200; 209; 215 | 1.46; 1.43; 1.46 |
| IFMA: [the audited vectors](an-audit-of-every-result.md) alone, and all that is below | 189 | 142 | 1.33 |
| IFMA: the first change below, and all of them | 139 | 142 | none |

Runs in which the generator was about a second late, or more, are left out. One of those gave 260 against 153. So were runs with a core for each box, which the generator could not fill.

## Each change

The last two columns are the calls' threads at 207 tries a second, in µs a try, with all builds on one core at once. Each is one run.

| change | on a full box | lone, IFMA | no IFMA |
|---|---|---|---|
| 0.3.0 | | 667 | 770 |
| the audited vectors | 1.35 times, from the ratios above | 652 | not run |
| **An anchor's point joins `Z` and `V` in the vectors,** and shares their decoding. Up to 32 points share an inversion. One or two calls take four cells for each point, in turns. | 1.33 times. The library spent two roots and a product on each anchor. | 629 | 735 |
| "Check tokens with wide tables…": 64 additions in place of 102. Reverted. | **A loss.** Beside the long multiplication, all sums from tables took 0.97 against 0.86 with AVX2. With IFMA a token took about twice as long. The 800 kB leave the cache. | 621, with the next | not run |
| HPKE's key schedule in place of an adapter for the crate, with `info` hashed once. Buffers are wiped at once, and a batch names its opening once. | Under the noise. It deletes more lines than it adds. | | |
| The tables for a lone call are half as large, for four more doublings. | none | 618 | 723 |
| "Try ML-KEM's decapsulation in AVX2 of our own". Reverted. | 3.3 µs against the library's 11.0, by itself, with the same results for 20,000 ciphertexts. That would be 6% of a try. | | |

To share the inversion, the box encodes *twice* an anchor's point. Only a hash of that is kept, and only format 7 stores it.

**Why our ML-KEM is not kept.** It is about 200 more trusted lines around the fleet's lasting key, with a branch on whether a ciphertext is valid, and it reaches no aim. It is the largest gain that is left.

| other options | |
|---|---|
| ML-KEM from `libcrux` or `aws-lc` | 13.2 and 20.7 µs, against 11.3 |
| AES-GCM-SIV from `aws-lc` for envelopes | 0.47 µs a seal against 0.61, or under 1 µs a try. Phones link that code, and would get C. |
| Calls in slabs; not built | The largest callers of `memmove` are ML-KEM, with 1 µs, and the first touch of a call that has waited for its commit, with 0.7. A slab would miss the cache too. |
| One inversion for X25519's batch; not built | Each point needs its own power anyway, to refuse the twist. |

## The profile and the roofline

µs a try with IFMA, of one box at 97% of its core. The rows are by the function that was running. That box still opened its pages with the Rust AES.

| | measured | roofline | from |
|---|---|---|---|
| curves | 38 | 18 | 6,650 products and 3,900 squares are 58,000 IFMA instructions for a try. One takes 0.31 ns here. |
| the audit | 4 | 2 | estimated |
| ML-KEM and Keccak | 12 | 3 | the experiment |
| SHA-2 and BLAKE3 | 12 | 8 | about 145 blocks of SHA-256, at 36 ns |
| AES and POLYVAL | 7 | 3 | six seals and a page |
| allocating, copying, wiping | 15 | 1 | estimated, like those below |
| the system | 12 | 4 | |
| the rest of the calls' thread | 20 | 4 | |
| the other threads | 15 | 2 | |
| **all** | **135** | **45** | |

With AVX2 the curves took about 100 µs. Their 460,000 instructions would take 36 at four a cycle, so that roofline is 63.
Three times 0.3.0 is about 85 µs here. That takes every row at about twice its roofline, and only the curves and the hashes are near that.

## Wrong guesses

- **That a lone try is dear because its vectors are empty.** Curves are a quarter of its calls' threads, and the system's waking another quarter. The rest is code and data that have left the cache: functions of a microsecond take ten. Busy neighbours overstate that.
- **That a passing test of the stack holds for a release.** With LTO, the compiler merged the exchange's functions into 75 kB of frames, and 64 were wiped. That was found by reading the machine code.
  Those functions are now never inlined, and each operation wipes its own depth.

## Checks

On the last build: 3,600 planted faults gave 2,408 wrong results, and none passed the audit. The fuzzer ran 52,762 batches, and `.ci/bounds` gave 80 of 80. The tests of `curves` passed with LTO too.
`constant_time` noticed only its planted leak, with 60,000 samples for IFMA and 50,000 for AVX2. Right against wrong gave |t| ≤ 1.8. The cores were not quiet, and batches of two had errors of a microsecond.
