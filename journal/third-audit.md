# The audit of peppers, hedges and budgets

An independent review, which read the documents and none of the source, extended [the audit's tools](../verification/faults/README.md) to this round's promises.
It ran them at `8429d45`, and again at `2c654fc` after the round's last fixes. **No rule of safety broke. One finding about service is open.**

## What is newly promised

[The coverage table](../verification/faults/coverage.md) has the whole list. These are the additions, with their results at `2c654fc`.

| promise | the check | result |
|---|---|---|
| A wrong pepper costs no guess and overwrites nothing | phones with another pepper, the right password and the true key, under faults; probes of enrollment and repair | held |
| `enrolled` says how many guesses are left | enrollments after erasures, against the checker's own count | held |
| A wrong try is one guess, however it is hedged or copied | the order of each account's calls, under `slow`, `slow_disk` and a hostile gateway | held |
| It takes at most 1.05 from the allowance | each phase of `workloads/slow.toml`, at a hundredth of peak | 0.998 to 1.012 |
| The one queue starves nobody | 5,000 hostile calls a second, which boxes refused by the ten thousand, and 39,071 attacks on the recorded accounts | all 2,170 honest calls served |
| Boxes save their tables while they run | restarts and a power cut with `unsaved_bytes` at 20,000 | held; 11 of 15 boxes had tables |
| A rebuild loses nothing | 7 of 15 and 22 of 45 boxes wiped; old, damaged and full disks | held |
| An erasure charges wrong tries again, once; a frequent writer spends only the extra writes | probes | held |
| The allowance and the budget for deletions are exact | 400 wrong tries at an allowance of 100, and 100 deletions at a budget of 10 | 100 verdicts, 10 deletions |

## The runs

`local.py` kills, freezes, restores and wipes. `rough.py` adds cuts, one-way links, slow links and disks, a wrong clock, damage, a flood and lost writes.
Both end with the whole fleet killed and reopened. The machine was shared, with a load average of 30 to 110 on 32 cores.

| commit | run | boxes | calls | accounts that heard exactly ten `wrong` | keys after nine wrong | calls without a majority | had to be served | were not |
|---|---|---|---|---|---|---|---|---|
| `8429d45` | `local.py`, old stories only¹ | 15 | 30,879 | 906 | 750 | 162 | 15,034 | 0 |
| | `rough.py`² | 15 | 32,333 | 999 | 917 | 212 | 18,257 | **21** |
| | `local.py` | 15 | 35,851 | 1,078 | 1,011 | 179 | 17,227 | **7** |
| | `rough.py` | 45 | 15,320 | 512 | 426 | 116 | 7,616 | **2** |
| `2c654fc` | `local.py`¹ | 15 | 37,366 | 1,092 | 1,014 | 175 | 18,734 | **5** |
| | `rough.py` | 15 | 32,584 | 963 | 850 | 187 | 18,515 | **21** |
| | `rough.py` | 45 | 15,323 | 512 | 430 | 107 | 7,634 | **5** |
| | `local.py`³ | 15 | 35,731 | 1,110 | 1,031 | 179 | 17,097 | 0 |
| | `rough.py`³ | 15 | 32,354 | 974 | 905 | 188 | 18,292 | **16** |

¹ The hostile gateway fell behind. ² The wrong pepper never left the phone. ³ With the hostile gateway mended. See below for each.

At `2c654fc` all 51 separate probes held. The checker noticed each of 35 ways in which a record was doctored, and the flood's checker each of its six.

## Open: an account that is rewritten again and again

Every call in the last column was on an account that phones reset ten times, 0.7 s apart. A recovery or a reset that about four writes overtake in a row ends as `unknown`,
with a majority up. That is 71 of the 77. The other six ran out their 10 s behind those resets, five of them while links and disks were slow. Nothing was miscounted, and no key was lost.

This breaks the strict reading of promise 5, that any majority serves everyone. Only someone with the account's token, and its key or password, can cause it.
A client answers at most four shares in one try, since a broken box gets an uncounted guess from each, and that bound stays. The guide for apps now warns of it.
The audit's rule was not eased, so `local.py` and `rough.py` exit non-zero when it happens. It is a race, and the one run without it clears nothing.

## The audit's own mistakes

- **Its hostile gateway could fall behind, and the audit still passed.** In the first run it answered 270 of 3,760 calls. A run now fails if it answers under a third.
  Reading all waiting datagrams at once was not enough: the new rule failed the first run at `2c654fc`, with 524 of 4,353. As five processes it answers nine in ten.
- **Its first wrong pepper tested nothing.** `batch` compares the secret with the charter, and denied every call before sending it. Three probes showed that.
  The checker now accepts only a denial that comes from the record.

## What these records cannot show

- The order of steps inside a box, leaks by timing, and anything of speed but the 10 s deadline.
- That a broken box can test no password. The audit only searched disks, logs and the wire for secrets in the clear.
- Real cuts and real losses of power. `bench` imitates both, and the audit believes its report of when. The figure of 1.05 rests on a box's own counters.
- Peak, the full flood, and tables or rebuilds of real size. The background was 150 to 630 calls a second, on at most 24,000 accounts.
- Prepared phones and their probes, which only `bench` played and checked; TPMs; and the Kotlin, Swift and TypeScript clients.
