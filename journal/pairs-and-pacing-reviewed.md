# Paired marks, the store's pace and restated charges, reviewed

An independent review read those, the loader's checks, signed approvals and `QuickSites`. It found [one flaw](bugs/chip-trusts-the-cache.md), which is mended.

## Runs

Each ran once, on five real boxes with stand-in chips.

| run | result |
|---|---|
| Two rotations under wrong guesses, with kills, a wipe, an old disk and a pause of 16 s | No violation. The 153 blocks and 94 segments that several boxes had, by one name and length, were alike. |
| Rotations begun among full and slow disks, wipes and two reopenings. None was seen to end. | The same, with 158 and 144. |
| The scenes `merges` and `rebuilds` | No violation in 46,191 calls. |
| An upgrade from 0.1.0 under load | All 1,229 accounts were whole. |
| Going back to 0.1.0 twice, each time with one block of every chip spoiled, and then upgrading | All 50 keys came back after nine wrong guesses, and the tenth left none. |

## Changed tests

These ask less than they did. The others are as strict.

- A chip is damaged only once four copies are, and no longer two. That is [the pairs' cost](marks-in-pairs.md).
- Four tests of turns let a losing reset wait for one lapsed turn more, which is [that fix's cost](bugs/a-reset-among-rivals-timed-out.md).
- The rivals' 200 seeds have two syncs of 200 ms, as a box now does, and no longer three.
- `a_slow_and_damaged_disk_delays_no_other_boxs_calls` had come to bound only the sum of its waits. It bounds the longest again.
