# Reopening and the seats, reviewed

An independent review acted as the fleet's dishonest or clumsy operator, and checked the tests that those two redesigns changed.

## What it found

- [An order that gives up exactness could be kept for a later day.](bugs/inexact-order-is-kept.md)
- [Chips that had no say were counted as exact.](bugs/uncounted-chips-seem-exact.md)
- [Boxes whose seats were removed stopped a reopening.](bugs/removed-boxes-stop-a-reopening.md)

An exact order that was never needed still opens the vault at a later closing, with no new signature. Sound chips let it undo nothing.

## What held

On real processes, no guess came back and no key was lost:

- Five founders of 15, with disks from before the growth or with the latest, opened nothing. Nor did ten removed boxes of 15.
- 15 boxes reopened with no founder, and with one fresh disk among old and empty ones.
- `resize` was killed with the whole fleet eight times at random, with a new size each time and some disks emptied.
- On TPMs the permit reopened a shrinking fleet three times, and not a fourth.

`Warrant::Served` and the frames `Stance`, `Support` and `Seating` were only read, beyond the simulator's replays. To forge one takes a broken box.

## The changed tests

| change | as strict? | done about it |
|---|---|---|
| No outage was watched while any order was unspent. | **No.** Even retired custodians' orders switched it off. | It is watched until a box is handed an order while a genuine one is unspent. A permit still switches it off. |
| A chip could be 20 eras beyond the last order. | **No.** | No chip may skip an era that no order names. |
| Usurpers are known by their order, not their era. | Yes. | |
| The rollback of one log forges its ballot. | Yes: its demands are the same. It is reached in 4 of 1,000 seeds. | |
| The rollback of every disk now stops at the drafter. | Only with the forged ballots of false orders, which reach the chips. | |
| Marks are not put back while an inexact order is unspent. | It hid the first bug above. | That has tests of its own. |
| The tests of lapsing orders, rival orders and `--stranded` are gone. | Yes. Their mechanisms are gone, and each successor has a test. | |
| `SwapResults` always has its highest chance. | Yes for that lie, though its host now lives through fewer others. | |
| On TPMs a reopening in mid-change could take any second order. | **No.** | Only if the first was exact and the second is not. |
| The floors were checked only for copies with other seats. | Sound, but narrower than the claim. | Also for an amendment, and for a step that has begun. The 25 minutes are still not checked while seats change. |
| An honest ceremony has one signing, not three. | Stricter, even than the documents. One hostile seed failed: its order named a copy that only a tampered disk showed, and then no longer had. That takes a second signing. | Nothing. The check is unchanged, so such a seed can fail again. |

## Restored stand-ins

`whole_machines_restored_with_their_chips_stay_closed_unless_custodians_sign_anew` passed in 0.1.0 and now fails, so that is a real weakening: one overheard order gives ten more guesses each time the machines are put back.
The test now demands the harm itself, a locked account's key. Nothing inside a box can prevent it if one signing must outlast every restart, since only memory that a restart clears is beyond a copy.

Something outside can. The order could name a key that one custodian holds, with which `submit` signs the running incarnations. An overheard order would then open nothing, and a power cut would cost that one custodian a repeat. It was not built.
