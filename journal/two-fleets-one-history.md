# Two fleets, one history

**The problem.** Three rounds of fixes to [doubts across two fleets](bugs/two-fleets-forget-a-doubt.md) each left holes, and the last [erased a later key](bugs/repeated-erasure-erases-a-later-key.md). Each fix had listed the cases in which the other fleet is asked. In every other case a repeat was made anew, and a fleet's answer was taken for the whole account's.

**The rule.** A name's records in the two fleets make one history.

1. Only the fleet that an attempt went to can settle it, or a write that is known to be later. Until then the same request is that attempt, and is not made anew anywhere.
2. Only the fleet that answers for the account can say what is in force.

So a repeat or a `resume` first finds the account, and then always goes to the fleet that had the attempt. If that is the other one, it is *superseded*: it only recalls, and treats every record there as replaced. The results are then those that one fleet gives after another device's write.

| option | why not |
|---|---|
| One more case in the list | That is what the three rounds did. The list existed because a repeat might send a password to a record that does not count. A request that only recalls needs none. |
| Add one to the other fleet's version | It gives the right results for what took effect, with no new state. But a write that is held back would pass for dead, and be `refused`, while it can still reach the record that does not count. |
| One session and one receipt for both fleets | A new format of receipts, which 0.2.0 could not read beside this release. |

**How it is checked.** [`histories.py`](../clients/cases/histories.py) drives any library's phone against two real fleets. Its model is one record, which it reads from the fleets after every step. The short histories are every combination of 3 starts, 6 calls in doubt, 23 things that happen meanwhile, 5 endings, and an early or late arrival: 4,140 in all. The long ones are seeded.

| library | histories | failed |
|---|---|---|
| TypeScript, before the rule | the 11 that are always played | 10 |
| TypeScript, first try | the same | 2: one of the four places that confirm a write had been missed |
| Rust | all the short ones, and 300 long | 0 |
| TypeScript | 450 short, 100 long | 0 |
| Kotlin | 80 short, 20 long | 0 |

Five of those ten failures were of known kinds. The others were a repeated new key or change of password that overwrote a later record, and a repeat or `resume` that said `erased` while the other fleet had a key.

**Left out.** Records in both fleets at once, lockouts, cancels, damaged receipts and a fleet that is down. [The table](two-fleets-one-table.md) and the other cases have those, one at a time.

**Cost.** `resume` must find the account, so it takes one more round trip, and needs the same fleets up as any other call. So does every call while an erasure is in doubt in the old fleet.
