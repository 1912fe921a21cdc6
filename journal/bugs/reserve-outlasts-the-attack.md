# Accounts with wrong guesses were refused for an hour after the guessing had ended

**How it showed.** Release 0.2.0 served everyone a minute after an attack on the allowance. [The reserve](guessing-outruns-the-refills.md) made that 12 minutes for each wrong guess of an account, up to an hour. We had listed that as its cost, but it broke a promise.

**Cause.** Such an account waited until its share of the reserve had refilled.

**Fix.** The first quarter of each refill is open to every account. That is 5,800 wrong guesses a second in the fleet, which covers peak's. A box keeps this in memory, and no ruling changed.

| option | against |
|---|---|
| Open all of each refill. | A steady attack would keep the reserve from ever refilling. |
| Open it only after a quiet minute. | Service returns after up to two, and a trickle of guesses could pass for the attack. |

**Cost.** To get people with no wrong guess refused takes 1.5 billion accounts a day, and not 2. In the hour after an attack, a box that has just started may refuse a worn account until it has seen a refill, which takes up to a minute.

**Test.** `every_account_is_served_a_minute_after_the_guessing_ends`. `a_worn_account_is_served_again_however_many_top_ups_were_spent` now first spends the last refill, or it would pass without its own fix.
