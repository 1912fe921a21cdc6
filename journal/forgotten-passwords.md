# Forgotten passwords and the allowance

**Problem.** A typo is refunded by the right try that follows it. Someone who has forgotten their password has none. A storm has about 11,000 such guesses a second, and a lane refills 4,600.
By arithmetic, a site with most of the people spends its lane in six hours. Tries then moved to other lanes, but an account whose last guess was in that lane had its right password refused.

To a box, such a person and an insider are the same. So no rule can give them more than it gives him, and his cap is 23,000 guesses a second in the fleet. That is enough, if the lanes share it.

| option | |
|---|---|
| A larger allowance, or quicker refills | It raises the insider's cap. |
| Right tries earn guesses | He has right tries on his own accounts. |
| A needy lane refills sooner while the others need nothing | A host can hide the others' refills from a leader, and each lane would then take all five shares. |
| Lanes lend, by commands in both logs | It is safe and costs no wait, but needs two commands, and a total for each pair of lanes. |
| **Tries pass over a lane that is half spent** | Chosen. The rule and the cap are untouched, since no choice of lane buys a guess. |

Only the last was built. In virtual time, with all 11,000 at one site and a fifth of them unable to move, the lane was spent in about two hours. Now no guess is declined in 24.

**Cost.** While a lane is half spent, most of its site's tries take one more round trip. `AllowanceHalfSpent` pages at that point. An insider can cause that with half as many guesses as before.
Nothing is gained against [guesses that outrun all five refills](bugs/guessing-outruns-the-refills.md).
