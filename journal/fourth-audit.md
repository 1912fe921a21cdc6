# The audit after the kernel was split off

An independent review, which read the documents and none of the source, repeated [the last audit's runs](third-audit.md) with the same tools, workloads, seeds and limits.
It ran each once at `42f2ea1`, and once at `46a0e75`, after the round's last fixes. No tool needed mending.
**No rule of safety broke. One check still fails,** on accounts that are rewritten again and again.

## The runs

All were on one shared machine of 32 cores, up to three at a time. Its load average was 53 to 116 at the first commit, and 9 to 42 at the second.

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

| | `42f2ea1` | `46a0e75` |
|---|---|---|
| honest calls served under 6,000 hostile calls a second | all 2,170 | all 2,170 |
| the most that a wrong try took from the allowance, in any phase; 1.05 is allowed | 1.018 | 1.016 |
| separate probes that held | all 51 | all 51 |
| ways of doctoring a record that the checker, and the flood's, noticed | all 35 and 6 | all 35 and 6 |

`stalling.py` is new. The gateways of the phones' own site forge acknowledgements, or answer 1.5 s late, and some secretly deliver the call. Another site dies meanwhile.
Every call was served, the slowest in 2.7 s, and every account got exactly ten guesses.

## Still failing: an account that is rewritten again and again

All 31 calls in the last column ended as `unknown` with a majority up, on accounts that phones reset ten times, 0.7 s apart. Nothing was miscounted, and no key was lost.

- 27 said that another device had changed the record, which is the limit that the README names.
- Four resets, two at each commit, ran out their 10 s while links and disks were slow. One of them overlapped just one acknowledged write, and three that ended as `unknown`.
  So the record does not show that the README's "about four" writes explain them all.

This breaks the strict reading of promise 5. Neither the system nor the rule was changed for it, so `rough.py` exits non-zero at `46a0e75`.
It is a race, and the two runs without it, on a quieter machine, clear nothing.

## What these records cannot show

[The last audit's list](third-audit.md#what-these-records-cannot-show) still holds. [The coverage table](../verification/audit/coverage.md) has this round's promises, and these have no check here:

- That a hostile host can break no promise. Every box ran the honest one.
- That a preparation keeps no `locked`, and that phones leave a gateway that is short of CPU. `batch` does not prepare.
- That new people go first after an overload, and that a pass keeps eight connections at most.
