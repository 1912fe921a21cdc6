# A model of seats, marks, reopening and the count

The simulator samples histories of the real code. The arguments for reopening are about rare interleavings, so we also
visit every history of a small model: three boxes, one log, one account, in `crates/sim/tests/model/`, on `stateright`.

    cargo test -p hushvault-sim --test model -- --nocapture            # 32 s on 2 busy cores
    cargo test -p hushvault-sim --test model -- --nocapture --ignored  # the larger scopes, up to 4 minutes each

In every state: committed entries never diverge; every later leader, of any era, holds them; wrong passwords with a
verdict never pass the limit; nobody is locked before it; and while no disk has been tampered with, every chip's mark is
at or below the freshest copy. Each test also names what must be *reached*, such as a finished swap, two openers, a reopening
in mid-swap, or commits after an honest reopening, a tampered one, and a second one.

## Scopes

One scope with everything is out of reach: one more try or restart multiplies the states by about 5 to 12. Each row was run to
the end, and none broke a property. Elections are those after the first. The limit is 1, and every try a new wrong
password, except in the count's rows, where it is 2 and a try may also be right or a retry.

| scope | tries | elections | restarts | swaps | orders | distinct states |
|---|---|---|---|---|---|---|
| the count | 3 | 1 | 0 | 0 | 0 | 65,449 |
| a swap | 2 | 1 | 1 | 1 | 0 | 259,852 |
| a reopening | 2 | 1 | 1 | 0 | 1 | 313,089 |
| rival openers | 2 | 2 | 0 | 0 | 1 | 926,320 |
| a swap and a reopening | 1 | 1 | 1 | 1 | 1 | 621,650 |
| two reopenings | 2 | 2 | 0 | 0 | 2 | 1,492,182 |
| two orders and a restart | 1 | 2 | 1 | 0 | 2 | 1,418,997 |
| **in every `cargo test`** | | | | | | **5,097,539** |
| the count across a reopening | 4 | 1 | 0 | 0 | 1 | 27,419,785 |
| two swaps | 1 | 2 | 2 | 2 | 0 | 24,697,188 |
| rival openers, longer log | 3 | 2 | 0 | 0 | 1 | 6,858,717 |
| a swap and a reopening, three leaders | 1 | 2 | 1 | 1 | 1 | 21,521,619 |
| two reopenings and a restart | 2 | 2 | 1 | 0 | 2 | 18,520,391 |
| two reopenings and a swap | 1 | 2 | 0 | 1 | 2 | 2,928,290 |
| **ignored by default** | | | | | | **101,945,990** |

## It can fail

Each broken rule is a test, in a scope that is safe with the rule in place.

| broken rule | what breaks | shortest history |
|---|---|---|
| no marks | a verdict past the limit | 10 steps |
| acknowledging before the mark | a verdict past the limit | 11 |
| keeping the Raft id across a restart | a verdict past the limit | 8 |
| no era promise in the chip | a later leader lacks a commit | 12 |
| no campaign rule | a later leader lacks a commit | 10 |
| accepting an order always resets Raft | committed entries diverge | 13 |
| overwriting the freshest copy | a mark that no disk satisfies | 5 |
| charging a retry | locked early | 5 |

## What it found

**Accepting an order must not reset a Raft node that is already in that era, or a later one.** The rule was first worded
"accept, drop the Raft state, become an empty node". But a vote request can bring a box into the era before the order
reaches it, and that leaves its chip's era alone. It votes, accepts, forgets its vote, and votes again: two leaders in one
term. This was noticed while writing the model, which then confirmed it. An incarnation's era only goes up, by whichever path.

A wrong guess: that a second order and a restart would be enough to show the need for the era promise. With one election
that variant is safe. It takes a leader in each of the two eras, so we widened the scope, for the sound protocol too.

## What is abstracted away

- **Messages.** All that a leader ever sent stays deliverable, in any prefix, to any incarnation, even after it dies. That
  covers loss, delay, repeats and reordering. A successful election is one step, and a failed one only skips a term. There is no
  pre-vote, no leader's empty entry, no snapshot, and no read barrier.
- **Disks.** An opener may use any prefix of any log that ever existed, which includes every rollback. Syncing, marking and
  acknowledging are one step; a crash among them is a lost acknowledgement. So "an honest reopening is possible" shows only that
  the freshest copy is kept and that such reopenings occur. It says nothing of torn writes, and it is no proof of liveness.
- **Orders.** Any era and any majority of the living incarnations; without swaps, all three, which allows the most. The position stays
  undecided until a box opens, which covers every position that custodians could sign. There are no signatures, and one log, not five.
- **Swaps.** Any incarnation may be sent entries, so learners need no change of their own. A swap replaces a dead holder, one seat at
  a time. With three boxes its joint quorum is rarely tighter than a plain one, so this is weak evidence about joint consensus:
  batches of swaps, the removal of a living leader, and cloned chips are not modelled.
- **The code.** The model shares none with the box. States are told apart by a 64-bit hash, so a collision could hide one.
