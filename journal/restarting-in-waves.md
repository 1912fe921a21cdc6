# Restarting in waves

**Problem.** `fleet restart` took one box at a time, and waited until it had read its disk. That is five minutes at 600 million accounts, so four hours for 45 boxes. It gave up after 600 s, which a sound disk of 1.15 billion accounts exceeds.

| option, on paper | verdict |
|---|---|
| Go on as soon as the box votes | Loses keys. The command may empty a disk. Two boxes of five restart with the same rotten page and vote, and the third, which had the last copy, is emptied. |
| A site at a time | Five readings, and each site's people go to another site in turn. |
| Judge a group once, and run its commands together | The judgement is stale if a command is slow. Commands that were written to run alone might share a file. |
| **Waves, whose commands run one after another** | Taken. |

Each command follows a fresh look. The boxes that stay must include a majority that is whole, and a majority and the margin that serve. No box of the wave counts, even if it still says that it is ready, since `reboot` returns before the box stops.
So 11 of 45 can be away, and 22 can be reading: 22, 22 and 1 make three readings. That is arithmetic, which a unit test repeats.

- A wave has one box at first, and then at most twice the last. A release that does not start costs one box, as before.
- The lock is released between waves, so that a long run keeps no order waiting.
- While an order on the seats is under way, a wave has one box.
- The patience begins again whenever some box has less left to read or fetch. A host that lies can keep the command waiting, but never make it run.

## An independent review

It found nothing to mend. It added the first option's loss as a test on real processes, `no_disk_is_emptied_on_the_strength_of_boxes_that_have_not_read_theirs`, which fails if boxes that only serve count as whole.
With three present boxes beside two of 0.3.0, neither release's `fleet restart` ran its command. It did not run waves on 45 boxes, or through an upgrade.
