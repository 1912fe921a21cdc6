# A rollback of the successor loses a key that had moved

**A limit, and open.**

**How it shows.** An independent review put back a successor's machines, with their stand-in chips, to before a move. The custodians reopened it, and the key was in neither fleet. [Giving up exactness](giving-up-exactness.md) can do the same. No exact reopening on real chips does.

**Why no fix removes it.** After the rollback the new fleet has nothing of the account. So the old one must hold enough to give the key for the password. Fleets never talk, and whoever has moved is served with the old one down. So it holds the same after the tenth guess, an erasure or a deletion in the new one, and none of those would destroy the record.

| tried on paper | why not |
|---|---|
| The old fleet keeps its record, and serves it again on the new one's word that the name never came | That is the record which outlives a deletion, in the very fleet that is being left because it was broken. |
| It keeps a copy that is sealed to the new fleet | The same, until the sealing key is erased. No row has room for it. |
| It keeps either for an hour | That would cover giving up exactness, but no image, which may be of any age. An erased record would stay for that hour. |
| The phone waits between `park` and `leave` | An image from before the `park` undoes both. |

**What happens.** Calls say `invalid`, and never `no_account`. Delete the name in the new fleet alone. A phone that holds the key then enrolls it under the next generation.

**Test.** `a_key_outlives_a_rollback_of_the_successor_to_before_its_move` is expected to fail.
