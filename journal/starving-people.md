# Trying to starve people under the new admission

An independent review of [the cliff's design](the-cliff.md) and of [counting in one place](counting-in-one-place.md). It found three bugs:
[blind refusals](bugs/a-late-gateway-refuses-blindly.md), [traded calls](bugs/busy-sites-traded-their-calls.md) and [used tokens](bugs/used-tokens-ranked-as-people.md).

## Figures

`workloads/surge.toml` with its overloads cut to 8 and 6 s, 300,000 accounts and lean phones, on a quiet AMD EPYC of family 25. The builds ran in turn, only twice each. No run had a violation.
The first rate was chosen from earlier runs, and is under the true limit. In parentheses is the median wait in ms, or a dash if most failed.

| three boxes of one core, tries served a second | 8,000 offered | 11,000 | 23,000 | 2 to 6 s after, median |
|---|---|---|---|---|
| before | 6,079 (350); 7,836 (103) | 6,934 (477); 7,618 (418) | 6,315 (8,210); 7,123 (7,610) | 136; 133 |
| with no trading of calls | 7,853 (101); 7,868 (101) | 10,037 (159); 9,794 (153) | 9,982 (5,750); 9,065 (6,940) | 130; 145 |

Before, over a quarter of the calls crossed between sites, and now under a thousand in a run. Neither shed a thousand finishes. The second build had all the changes of this entry's two designs; the others hardly act in this run.
The median at 1.4 times **meets** its target. At 3 times, 99% and 93% of that run's best rate were served, so 95% is **missed** once. Calm was about 100 ms, so that target is **missed** by 30 to 45 ms.

| three gateways on one core | 11,000 offered | 15,000 | 30,000 | 2 to 6 s after, median |
|---|---|---|---|---|
| refusing unchecked, which is kept | 10,771 (106); 10,807 (110) | 13,255 (167); 13,198 (194) | 1,495 (-) †; 2,550 (-) | 8,850 †; 7,120 |
| ranking the late opens | 4,023 (-) ‡; 10,799 (108) | 1,783 (-); 4,446 (-) | 988 (-) †; 1,528 (-) | 8,100; 7,640 |

† The generator was 0.3 to 0.9 s behind. ‡ The machine's host was busy in the first run of each build.

The median at 1.4 times is **met**. **At 3 times the gateways still fall over the cliff,** to a fifth of their best or less, and are not back 6 s later. Their HTTP threads took over a quarter of their CPU in those runs. The sampling of junk came after these runs.

Five boxes on one such core served only 760 to 1,090 a second when 3,500 to 10,000 were offered, in three runs of the second build. They still shed finishes, and sent calls to other sites. We did not trace that.

## What lost

- "Rank a late gateway's opens, and keep busy sites from trading calls" checked and assembled each late `open`, and let the scheduler choose among them. In the policy's tests it served 96% of people beside ten times as many valid calls. We guessed that a refusal's datagram would outweigh that work. But each refusal also came some milliseconds later, and phones turn to HTTPS after 30.
- "Turn handshakes away while datagrams are late" did not rescue it, and was not measured alone. Both are in the last row above.

## The rewritten tests

| change | finding |
|---|---|
| budgets of 22 and 44 calls | Weaker, and restored. Opens alone are still hostile only at 45, where 0.1.0 allowed 12 of each of three kinds. |
| marks, and the budget for returns | Their demands are in the tests of a pass's one box, and of the gate. |
| gossip | That other sites hear of a call is no longer true, as its entry says. |
| `FalseUsages` | A host no longer hands the kernel any. |
| the table for a million tokens | The bound is the same, and the product's table grew. The test no longer counts tokens and accounts, which have another table. |
| the gate's fake box, of 10 ms | It replaces no demand of 0.1.0, and shows nothing of a box that answers at once. |

## Floods

One run of `workloads/admission-attacks.toml` at half its rates, on four cores of a busy machine, with the boxes as they are now and the gateway that lost. No honest call failed. The direct attacks had a stolen key.

| | calm | junk | replay | flood | own, direct | insider | tokenless |
|---|---|---|---|---|---|---|---|
| honest p99, ms | 104 | 142 | 262 | 118 | 122 | 120 | 114 |

The replay **misses** the target of 50 ms more, and we did not trace it. Our run of 0.1.0 did not end in its time, so there is no new comparison.
