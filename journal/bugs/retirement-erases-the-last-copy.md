# A new chip for a stopped box made its last copy unreadable

**How it showed.** An independent tester found it, before any release had it. One box of three was stopped to be moved, and one page went bad on both others. `new-chip` was accepted, and 20 s later the stopped box's sound disk opened nowhere.

**Cause.** Two of our fixes met. A box that is down may be retired though all others lack a page, since it could otherwise never be replaced. That relied on a lacking page stalling the rotation. But [it no longer did](lost-page-stalls-a-rotation.md) once every *seated* box lacked it, and a retirement begins a rotation.

**Fix.** A box with a hole does not let an epoch be dropped that a retired chip had. Custodians give the records up by ordering a rotation after the retirement. `fleet status` names both ways.
We dropped refusing the retirement: a dead box would keep its seat for ever.

**Cost.** With a page lost, a stolen box's epoch stays until that second order, even if the page was lost before.

**Test.** `a_retirement_drops_no_epoch_while_a_page_is_lacking_until_custodians_order_a_rotation` and `a_removal_drops_no_epoch_while_a_page_is_lacking_either`. The first fix missed the removal of a seat, with which the next tester lost keys again.

## A box that had missed a rotation

**How it showed.** That tester also retired a box that had missed a whole rotation, and lost the keys of that page. `fleet status` then said to start a box from a disk that no chip could open.

**Cause.** The others had dropped that disk's epoch before the page went bad, so only the retired chip had the key.

**Fix.** While the boxes that stay lack a page, and some chip has yet to erase a dropped epoch, they refuse to retire one. To start the stopped box mends the page. A stolen one can still go, once custodians have given its disk up by ordering `rotate`.
That order counts only if it came while the box that judges was serving with holes. Otherwise the very rotation that was missed would pass for it.

We dropped two options by reasoning. To rotate past no lost page without an order does not help, since this epoch was dropped while every page was sound. To count any `rotate` that has not yet ended would take a routine one for consent, if a page went bad during it.

**Cost.** One more order, and another if every box restarts between the two. The fleet knows only that *some* chip has missed a rotation, so it also asks that for a box that missed none. Nothing that is stored or sent has changed.

**Test.** `a_box_that_missed_a_rotation_is_not_retired_with_the_last_copy` and `such_a_box_is_retired_once_custodians_have_given_its_disk_up`. On processes the tester's order is now refused, and is taken after `rotate`.

## An order of seats took a rotation back

**How it showed.** An independent review saw that any order of seats after a `rotate` made the boxes spare the epoch again, though it retired no chip.

**Cause.** The rule went by the kind of the last order.

**Fix.** A ledger notes how many chips had left at the last `rotate`, and spares only the epochs of those that left later. A replay finds that number again, so it is not stored.

**Cost.** None.

**Test.** The two tests of the first fix now give such an order too. Both fail without this fix, and both fail if no epoch is spared.

## In mid-upgrade

**How it showed.** An independent tester lost 22 keys beside one box of 0.2.0. The upgraded box refused the retirement, and the old one took it.

**Cause.** `order submit` offered it to every box.

**Fix.** In format 5 it offers `new-chip` and `seats` only to boxes that have signed that they are upgraded, and whose own seats the order leaves alone, if there are any.
Our first version, `7af63731`, asked only those that were ready just then. A second tester lost 154 keys while the one upgraded box lacked a file, and 22 while it was paused. And that box's host could drop its own retirement.

**Cost.** An old box shows its records only [once it has rotated, and lacks none](../wholeness.md). So in a fleet that has never rotated, a retirement in mid-upgrade may have to wait for `rotate`, even after a theft.
If the upgraded boxes are unready or their hosts drop the order, it fails until they are stopped or left out of `--admins`. The refusal then wrongly suggests a reopening.

**Test.** The three `in_format_5_…` tests in `hostile/liars.rs`. No test covers a box that falls silent during the command.

**Still open.** A box of 0.2.0 keeps that release's bug. It takes the order from the old tool, or while every upgraded box is silent. That tester also had one carry out a `seats --replace` that had been ordered while all was sound, and lost 22 keys.
No later program can stop that, so finish a change of seats before an upgrade. This has no test in CI.

## Damage that nobody has noticed

**Open.** An independent tester spoiled that page on all the boxes that stay, while they ran, and then retired the box that had missed a rotation. No box had read the page since, so none refused. Those keys were lost, and likewise if its seat was removed.

**Why no fix removes it.** A box knows only what it last read, and the same page can go bad everywhere a moment after any reading, or after the retirement. That damages more disks than a fleet may lose.
To read every disk first would only narrow the window, and would leave a stolen chip in its seat for hours. To drop no epoch while a box is away would let one dead box keep every erased record readable.

**Test.** `nor_is_it_if_the_others_have_yet_to_notice_their_damage` is expected to fail.

**Since then.** No box [links with 0.2.0](../one-way-upgrades.md) any more, and the tool gives one no amendment. The code and the tests for such a box have gone.
