# A calm reopening could waste a ballot

**How it showed.** A fleet test met era 4 where it expected 3. A ballot that fails keeps the vault closed for ten more seconds, and costs each TPM its writes for an era. Nothing is lost.

**Cause.** Boxes draft in turn, and each counted its turn among the boxes that it had heard. Just after a power cut the links are still being made, so two boxes could each take themselves for the first, and draft at once.
A box follows one ballot. By reading, the era is then lost if neither has a majority, or if the only box with a named copy follows the loser.
The simulator shows the waste once an order comes while links are up to 400 ms late. The fleet test's logs were not kept, so that this was its cause is inferred.

**Fix.** The charter and the era name the box that drafts at once. All others wait one turn more, by which time they have heard each other.

| drafting | seeds of 200 that wasted an era | |
|---|---|---|
| as it was | 3 | |
| a box repeats its stance on each new link | 2 | left out |
| all wait a turn unless every seat has promised | 0, and 0 of 999 | costs half a second whenever a box is down or stranded |
| **the charter names the first** | 0, and 0 of 999 | |

**Cost.** Half a second, if that one box is absent. A ballot still fails on a machine that stalls for seconds, so no test on processes counts on an era's number.

**Test.** `a_calm_reopening_takes_one_ballot`, in the simulator. Its seeds 10, 17 and 115 fail without the fix.
