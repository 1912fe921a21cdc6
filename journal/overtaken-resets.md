# A reset that other writes overtake

**Problem.** [The audit](fourth-audit.md) resets some accounts every 0.7 s. At `46a0e75`, 13 of those resets ended as `unknown` with a majority up: eleven gave up after four rounds, and two ran out their 10 s.
The bound of four exists because a broken box gets an uncounted guess from each share that a phone answers. A reset answers none, and had the bound only because it shares its code with tries.

| option | verdict |
|---|---|
| Raise the bound for all calls | It would help recoveries too, and weakens a rule of the protocol. Not built. |
| **No bound for a reset, which ends at its deadline** | Chosen, in `7708ade`. Home remembers every reset that took effect, so a later round cannot repeat one. |

| one run of the audit each | resets that gave up early | resets that timed out | recoveries overtaken |
|---|---|---|---|
| `46a0e75` | 11 | 2 | 0 |
| `7708ade` | 0 | 4 | 2 |

**The check still fails.** We had guessed that the losers would get through once the burst of writes ended, and under slow links four did not. Resets that go on also add to the writes that a recovery must outrun.
It is a race, and single runs do not show whether that caused the two overtaken recoveries.
