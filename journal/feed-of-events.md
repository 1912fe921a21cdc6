# A feed of events for the account service

One stolen sign-in locked a backup in 7 s, and a stranger's recovery left no trace. The account service needed to hear of both, through hosts that nobody trusts.

## Choices

The options that lost were argued, and not built.

| question | chosen | not chosen |
|---|---|---|
| Whose event is it, if the logs hold only keyed hashes? | A second keyed hash, the *alias*, which a reader looks up once for each name. | Giving the reader the key of the hashes: an insider could aim names at one partition. A sealed name in each command: bytes in every log for every try. |
| Where are events kept? | In memory, 18 bytes each, made by every box as it applies an entry. | In the chain's blocks: a right try, which writes nothing there today, would. The price is a gap, which the reader is told of, when the whole fleet restarts. |
| How is a page authentic? | The signed question brings a key, sealed to the fleet's. | Signing each page: it would need a nonce and a key for secrecy as well. |
| How does silence show? | Every 2 s the question asks for a barrier in each log. | One for every page: that adds a commit to each event's delay. |
| Where is the reader named? | In an amendment. | In the founding charter: its encoding is in every chip and in the fleet's id. |

A cursor holds a term and an index for each log. Terms rise across a rollback, so no event of the new era is skipped.

## Wrong guesses

- **That a try's id could be its event's.** An insider can make any number of right tries on a name of his own. After 2^32 he would see two shares with one id, which is a free guess at whoever enrolls that name later. So an event's id depends on only half of the try's.
- **That a right attempt is a recovery.** An erasure that waits its turn is compared by the same command. Writes now have their own, `Prove`.
- **That a change should show once it is settled.** A caller may hear of it one commit sooner, and a deletion may then overtake it. It shows at its first commit ("Show a change in the feed at its first commit").

A page's size shows the number of events to within 273. Right and wrong tries each make one, and hosts already count both in their metrics. Nothing is made before the commit.

## Measurements

Release builds, on an AMD EPYC with IFMA whose load was 50 to 180 on 32 cores. Five boxes 80 ms apart shared three cores with their gateways and the load.

| | result | method |
|---|---|---|
| delay | 54 ms at the median, 285 at worst | from the phone's answer to the line of `events --follow`, for 200 enrollments beside 2% of peak. A second run gave 57 and 271 |
| one reader | 190,000 to 228,000 a second | `--follow` on a backlog of 1.2 million, with no calls; three runs |
| the same without `--follow` | 43,000 to 47,000 a second | three runs while deletions filled the cores. It waits for a barrier before each page, and the box rests longer when it is short of CPU |
| the box that serves | 0.6 µs an event, and 5 ms a second for a reader that follows | its admin thread's CPU time in those three runs, and over 40 s |
| every box | lost in the noise | the first round of `cost_of_applying_a_try`, alternately: 2.4, 2.5 and 2.5 µs a try without events, and 3.1, 1.9 and 2.8 with |

The effect on the wait was not measured, nor the delay on the world's map.

## A `wrong` after `erased`

[An independent check](check-of-promises.md) saw that order. It is kept, because it is what happened. A write shows at its first commit, and lanes go on comparing until their fences. Such a guess is counted, and the count outlives the erasure, so the owner must hear of it.

- To show the write when it settles would put the events in the expected order. But its caller is answered before that, and a host that held the settling back could hide an erasure from the feed.
- To drop the `wrong` would hide a guess.

That reasoning was wrong, and [the order is since mended](bugs/feed-says-wrong-after-deleted.md).
