# The audit after the kernel was split off

An independent review, which read the documents and none of the source, repeated [the last audit's runs](third-audit.md) with the same tools, workloads, seeds and limits.
It ran each once at `42f2ea1`, at `46a0e75`, and at `7708ade`, which lets a reset go on until its deadline. No tool needed mending.
**No rule of safety broke. One check still fails,** on accounts that are rewritten again and again.

## The runs

All were on one shared machine of 32 cores, up to three at a time. Its load average was 53 to 116 at the first commit, and 9 to 42 at the others.

| commit | run | boxes | calls | accounts that heard exactly ten `wrong` | keys after nine wrong | calls without a majority | had to be served | were not |
|---|---|---|---|---|---|---|---|---|
| `42f2ea1` | `local.py` | 15 | 35,716 | 1,127 | 1,046 | 183 | 17,081 | **2** |
| | `rough.py` | 15 | 32,405 | 994 | 923 | 183 | 18,356 | **15** |
| | `rough.py` | 45 | 15,349 | 527 | 447 | 115 | 7,643 | **1** |
| | `stalling.py` | 5 | 840 | 60 | 60 | 0 | 840 | 0 |
| `46a0e75` | `local.py` | 15 | 35,752 | 1,100 | 1,024 | 182 | 15,876 | 0 |
| | `rough.py` | 15 | 32,380 | 1,007 | 968 | 195 | 18,282 | **13** |
| | `rough.py` | 45 | 15,329 | 524 | 437 | 109 | 7,641 | 0 |
| | `stalling.py` | 5 | 840 | 60 | 60 | 0 | 840 | 0 |
| `7708ade` | `local.py` | 15 | 35,679 | 1,110 | 1,036 | 180 | 16,647 | **1** |
| | `rough.py` | 15 | 32,315 | 999 | 927 | 183 | 18,222 | **5** |
| | `rough.py` | 45 | 15,335 | 520 | 431 | 104 | 7,643 | 0 |
| | `stalling.py` | 5 | 840 | 60 | 60 | 0 | 840 | 0 |

| | `42f2ea1` | `46a0e75` | `7708ade` |
|---|---|---|---|
| honest calls served under 6,000 hostile calls a second | all 2,170 | all 2,170 | all 2,170 |
| the most that a wrong try took from the allowance, in any phase; 1.05 is allowed | 1.018 | 1.016 | 1.012 |
| separate probes that held | all 51 | all 51 | all 51 |
| ways of doctoring a record that the checker, and the flood's, noticed | all 35 and 6 | all 35 and 6 | all 35 and 6 |

`stalling.py` is new. The gateways of the phones' own site forge acknowledgements, or answer 1.5 s late, and some secretly deliver the call. Another site dies meanwhile.
Every call was served, the slowest within 2.8 s, and every account got exactly ten guesses.

## Still failing: an account that is rewritten again and again

All 37 calls in the last column ended as `unknown` with a majority up, on accounts that phones reset ten times, 0.7 s apart. Nothing was miscounted, and no key was lost.
Before `7708ade`, 27 were overtaken and four resets timed out. At it, no reset gave up early, but:

- Two recoveries were overtaken, which is the limit that the README names.
- Four resets, begun while links or disks were slow, ran out their 10 s. Each overlapped four to eight acknowledged resets. Their reasons blame the network or the boxes, and one says "no live majority".

This breaks the strict reading of promise 5. The rule was not eased, so `local.py` and `rough.py` exit non-zero at `7708ade`.
It is a race, and the runs without it clear nothing.

## What these records cannot show

[The last audit's list](third-audit.md#what-these-records-cannot-show) still holds. [The coverage table](../verification/faults/coverage.md) has this round's promises, and these have no check here:

- That a hostile host can break no promise. Every box ran the honest one.
- That a preparation keeps no `locked`, and that phones leave a gateway that is short of CPU. `batch` does not prepare.
- That new people go first after an overload, and that a pass keeps eight connections at most.
