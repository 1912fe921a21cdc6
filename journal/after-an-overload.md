# After an overload

**Problem.** At twice its limit the fleet should keep 90% of its best throughput, and waits should be back within 3 s of the end. A refused phone tries for 10 s, so that crowd kept the boxes full
for 10 s more, and everyone who came then waited with it. **Both targets are still missed,** though waits now come back in 3 to 8 s where they took 11.

## Options

| option | |
|---|---|
| Give up after 3 s of refusals. | It would fail calls that now outlast a stampede. Not built. |
| Refuse the probe that precedes a retry. | An attacker's probes are nearly free, and would use up whatever was allowed. Not built. |
| Refuse every `open` while the boxes are full. | It was no better than before: see the table. |
| **Give an `open` that returns a budget, which answers refill.** | To use it up costs an attacker whole calls. |

A gateway knows a returning call only if it has seen it, so a phone now keeps to the first three gateways that say `overload`. **Three liars in a row can so hold a call.** Three who say `bad_pass` could already end one.
The budget starts with 16,384 calls, so a short stampede does not meet it. Under a flood that keeps the boxes full, a phone has three free attempts where it had about nine, and the rest share the budget.

## Figures

Three boxes shared one core, three gateways two, and seven generators seven. **The machine was shared, at a load average of 20 to 100.** The best step served about 2,800 tries a second,
and 3,000 where we climbed further. The overload lasted 12 s, and then came 1,200 a second. Waits are p99 in ms of the tries that began then, one figure for each run. No run had a violation.

| 5,300 tries a second | served | 3 to 6 s after | 6 to 11 s after | failed in the overload, thousands |
|---|---|---|---|---|
| no budget | 2,628; 2,900 | 6,340; 5,820 | 2,580; 2,050 | 15.5; 12.5 |
| an answer earns 0.1 | 2,848; 2,631 | 178; 138 | 108; 122 | 19.2; 22.5 |
| 0.3 from a box with room, else 0.05 | 2,874; 2,952 | 309; 234 | 245; 220 | 16.1; 13.5 |
| 0.4, else 0.1 | 2,494; 2,539 | 411; 352 | 337; 345 | 20.0; 18.6 |
| that, and no second box for a refused call | 2,484; 2,727 | 365; 390 | 372; 370 | 20.8; 17.2 |
| that, and no `open` for a full box | 2,558; 2,699 | 8,060; 7,420 | 5,120; 4,280 | 17.9; 15.6 |
| **0.2, else 0.1** | 2,682; 2,800 | 630; 290 | 128; 169 | 17.0; 16.6 |

`84002dc` has the switches. We chose between the second and third rows, keeping 0.1 for full boxes for the sake of floods. A fixed 0.1 is quickest, but leaves boxes a third idle while refused people run out of time.

| 5,770 tries a second | served, of the best step | 3 to 6 s after | 6 to 11 s after | failed, thousands |
|---|---|---|---|---|
| before, `736f10a` | 90, 89, 89% | 7,350; 7,310; 7,020 | 3,700; 3,470; 3,480 | 17.1; 17.1; 16.9 |
| now | 85, 88, 85, 87% | 7,900; 5,670; 7,080; 1,270 | 780; 316; 631; 180 | 20.4; 20.2; 20.6; 21.6 |

In those runs the generators were 400 to 560 ms late. We did not trace why the budget acts later there, and have no run on a quiet machine.

**The price is more failures.** A fifth more of the crowd is refused for good, so that those who come afterwards need not wait. Throughput did not improve, and at the higher rate it was about 3 points worse.
A try costs a box 355 to 400 µs in the overload against 320 to 340 before it. The likely causes are refusals and opens that are served twice.
