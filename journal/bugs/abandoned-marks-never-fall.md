# A box of an abandoned history may need a new chip

**Open in part.** The fix that we built lost keys.

**How it showed.** An independent tester restored stand-ins, so that they opened an era a second time. A box of the first opening [halted](abandoned-boxes-pass-for-ready.md), and its disk was emptied as it asked. In half the runs it then never got ready, and refused the next reopening.

**Cause.** Each opening begins at a random term, and a chip's marks never fall. If the abandoned opening had drawn the higher term, nothing of that era could raise them. So the box voted, and even led, with no mark for what it acknowledged.

**Fix.** A box follows no leader whose opening is below its marks. It halts, and now says that it needs a new chip.

**What failed.** In `4aaccb33`, "Bring a box with abandoned marks back by a new era", an emptied box promised the next era, and the others joined it. That raised its marks. But an independent tester ran it beside a majority on 0.2.0, which does not tell rival openings apart.
The new era opened from a second abandoned box, the serving history halted, and keys were lost. An empty box cannot know the fleet's format, so we took that out.

**What is left to try.** The serving boxes could begin that era themselves, in format 6 only. Lowering the marks would be the only way in which a chip forgets.

**Cost.** An order for each such box.

**Tests.** `a_box_follows_no_leader_whose_opening_is_below_its_marks_and_asks_for_a_new_chip`. `a_box_of_an_abandoned_opening_with_a_higher_term_needs_only_an_empty_disk`, on processes, is expected to fail.
