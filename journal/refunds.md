# Typos must not spend the allowance

**Problem.** The allowance stops an insider who has tokens for everyone. But every wrong try spent it, and most wrong tries are
typos. At peak, with one try in ten mistyped, the default of 250 million lasted 18 hours (arithmetic), and then every right
password was refused.

## Options

Only the last was built. The others were weighed on paper, and the second is also a flaw that the model breaks.

| option | why not |
|---|---|
| A larger allowance, or one that refills with time | The insider gets whatever honest people need, which in a launch week is seven times today's figure. |
| A right try refunds every earlier wrong try on its account | The insider guesses nine times before each owner recovers, for nothing. |
| Charge only at a lockout | He stops at nine, and tries nine passwords on everyone. |
| The attempt carries the phone's earlier tries, and the lane that finds it right refunds those that it charged | It needs no new command. But every attempt grows, and a typo in another lane stays charged. From an account's sixth wrong try on that is always so, since such a try blocks its lane. With three typos an account, that would leave 80 million charged. |
| **After a right verdict, the box proposes a `Refund` to each lane that charged a listed try** | chosen |

The attempt is as it was, so nothing before the commit can depend on the list or on the password. A `Refund` can be made only
from a `Matched`. The lane keeps one bit for each try that it has charged, and a refund clears it, so the command is harmless to
repeat. Nobody waits for a refund, and one that is lost leaves a typo charged, which is the safe way to fail.

**The price** is a third command and a third fact, of 21 bytes, for each typo. And the allowance no longer bounds the wrong
tries that the ledger must keep: whoever owns an account can put nine on it for nothing. That is 106 bytes of memory beside the 23
of the account itself.

**The insider** has a right try only for an account that he has cracked, or for an erased name that he enrolls himself. Every
guess that misses on any other account stays charged, as before, so he can still lock at most a tenth as many accounts as the allowance.

## Measured

Five boxes on one busy machine, 40 s of 400 recoveries a second, three tries in ten mistyped, one phone in a hundred vanishing,
and one site killed for 10 s. The lanes charged 7,285 tries and refunded 7,207, which is **98.9%**. The
[arithmetic for a year](../docs/runbook.md#the-allowance) assumes 98%.

## How it was checked

`crates/sim/tests/lanes/refunds.rs` lets a refund commit in any lane, at any time after a right try, any number of times. Nothing
broke in 11,084 states (2 lanes, limit 3), 76,068 (2, 4) and 1,449,812 (3, 4), and each of three broken rules fails.

In half of the simulator's seeds any try, right or wrong, lists tries of its own account and of others, some twice. A lane may
refund no more than it charged for tries that came with their account's right password. The two older checks of the allowance
now leave out just those tries. Planted, a second refund was caught by 221 seeds of 500, and a refund on a wrong password by 278.

**The alert** looks at each log, and not at the total. The log that is led in the busiest site runs out first, at about half of the
whole, and from then on everyone is short of a guess.

## What honest use needs

Honest use needs at most one top-up a year. This is arithmetic, for 600 million accounts with 40% of them in the busiest site.
One try in ten is mistyped, and 98% of those are refunded (98.9% in the one run that measured it).

| in millions | wrong tries | stay charged | in the busiest log, of its 50 |
|---|---|---|---|
| a launch week at peak, day and night | 1,814 | 36 | 14.5 |
| one more recovery for every account in the year | 67 | 1.3 | 0.5 |
| 2% of all people have forgotten their password, and use all ten guesses | 120 | 120 | 36 |
| the launch year | | 157 | **51** |
| a later year | | 121 | **36.5** |

One top-up of 250 million a year carries 4.7% who have forgotten in the launch year, and 2.7% in later ones. Attacks come on top, and
are meant to: 1,000 guesses a second at strangers spend the default in 69 hours.
