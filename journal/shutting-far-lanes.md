# Shutting the far lanes first

**The problem.** In release 0.1.0 each tally after the fifth blocked the lane that had reported it, and that is the owner's nearest. So a right password after six to
nine typos took a second round trip: 183 ms against 97 with sites 80 ms apart, and 314 to 347 on the world map. 14% of aged accounts are that worn, so they set the p99 of an old fleet.

| option | right, after nine typos | what is wrong with it |
|---|---|---|
| leave it | 183 ms | |
| With five guesses left, send each try to a far lane too, and have the tally name that one. The rule stays. | 98 ms | Every such try costs a second attempt, a wrong one a refund, and the sixth typo a round trip. A phone's hedge could be tallied first, which undid it for 8 owners of 20 on the world map. |
| **A tally names any lane, and a copy of the wrong try shuts it.** | 94 ms | The rule and its proof change. |

The last costs a right try nothing, and a wrong try after the fifth one more command (`HoldCopy`), which compares nothing. What 0.1.0 did is one case of it, so worn accounts keep their count.
The figures are medians at light load. [The proof](../docs/proofs.md#lanes) and the model of lanes came first.

**What went wrong on the way.**

- At first every box that tallied a try also sent its copy ahead. A hedge's box could choose another lane, and its copy was then in the way of the next typo's. Now only the box whose attempt was held does.
- Two boxes could report a retried try from different lanes, and so order the lanes differently afterwards. They now report it from the lane that the account has used most.
- Stray copies multiply the model's states. Its larger scopes give a copy only to the lane that is named.

The planted bugs are `any-hold-shuts-a-lane`, `copy-replaces-any-hold`, `lane-named-twice`, `lost-copy-is-never-made` and `pardon-before-the-lane-is-shut`.

A lane is shut for good, so [one that judged three of the last five wrong tries goes last](who-waits-longest.md), even if a fault has sent the latest elsewhere. From another site, a try may take a second round trip.
