# A write is answered before it is settled

## The problem

A write took three commits in a row: step 1 at home, the fences, and the settling. From a box in another site than the leader's, each takes two round trips, so at 80 ms the floor is 160 ms a commit.
Four rivals took twelve, and [the last outwaited its phone](bugs/rivals-outwait-their-deadline.md) on slow disks.

## Options

| option | commits for 1 and 4 rivals | against |
|---|---|---|
| As it was | 3, 12 | |
| Send the fences with step 1, and heal them with a skip if it fails | 2, 8, in an earlier study | By reading: a typo burns a version, and the gap looks like another device's write to a bookmark. A recovery that arrives with the write loses. A deletion's fence would delete, past the budget, and on an expired token. |
| Answer once the fences are in and the holds tallied | 2, 11 | A read that follows at once waits for the settling. |
| That, and the next write shares the settling's commit | 2, 8, by count | No version is ever seen in force, so reads starve behind a line. |
| That, after every other version | 2, 9 or 10 | A read may wait two more commits. |

We took the last. The logs hold what they held, but that home declines a write which overtakes the settling before it. The model of changes has one more property: once a change could be settled, no guess lacks its tally and nothing is compared.
A deletion may still overtake the settling. The write then counts as just before it.

## What it gains

Medians in ms, of 60 accounts on five boxes 80 ms apart, in the dev profile on a busy shared machine. There were three runs of each. A draft's worst run had 391, 382, 380 and 480 in the first four rows.

| | before | after |
|---|---|---|
| reset | 539 to 550 | 365 to 373 |
| erasure | 542 to 553 | 373 to 376 |
| deletion | 541 to 554 | 369 to 377 |
| change of password | 644 to 657 | 466 to 471 |
| a recovery straight after a reset | 99 to 102 | 273 to 276 |
| the last of four rivals | 2,047 to 2,064 | 1,616 to 1,671 |

The early answer gains all but the last row, and one commit of that. A write and a recovery straight after it take as long together as they did.

## Wrong guesses

- *That fences and tallied holds are enough to see.* A lane may have pardoned a hold for a tally that this box lacks, and that may be the tenth. The settling would come after it in the log, but an answer has no such order. So the box must have reached each lane's horizon of home.
- *That any unsettled version can be followed.* An erasure or a deletion has no record to give a ticket for.
- *That a try with an early ticket can wait for the settling with no barrier.* A box that lagged then gave true answers from commits older than the call, in 7 of the simulator's 1,200 seeds.
- *That the lines would shrink.* They lost two special cases, of the first in line and of resets that keep their places, and gained more for [abandoned places](bugs/abandoned-places-jam-the-line.md) and [rests](bugs/recoveries-lose-to-resets.md).
  Resets that are never stored stay, since resets can come faster than they settle. They now have an exhaustive model, of 3.6 million states.
