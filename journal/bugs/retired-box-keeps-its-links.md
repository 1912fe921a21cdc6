# A retired box that keeps running keeps its links

**How it showed.** After a `new-chip` order for a box that still ran, the new chip was never seated and healthy boxes dropped out, while `submit` said "carried out".
An independent review found this bug.

**Cause.** A chip's tenure was checked only as a link was made. The retired box kept its links to the lower seats, and with them its vote and its log. Its successor took over the links to the higher seats, which then heard no leader.

**Fix.** The platform puts the hello's own test, `may_link_with`, to every link again at each amendment, and the link ends when it fails. That also ends the link of a chip which had claimed a later tenure.

**Cost.** If the retired box leads a log, that log waits for one election.

**Test.** `a_box_that_runs_on_after_its_chip_is_retired_loses_its_links` in `crates/cli/tests/fleet/custodians.rs`.

**Review.** An independent review found that the fix could close the vault. Boxes take a `new-chip` order if a majority stay *linked*, but a stranded, halted or unseated box is linked and has no vote.
With one box of five stranded and one down, `submit` retired a third, whose vote then went with its links. `submit` now waits until a majority of the others show their votes, and says so if they do not.
The test is `no_chip_is_retired_while_the_majority_needs_its_vote`.

An order that was posted straight to a box still got only the count of links. Now the box also leaves out each peer that asks to join, as a stranded, unseated or stalled one does, and each that has said that it halted.
A peer that has just got its vote back is left out for one more second, which `submit` waits for. One that dies as the order is given still counts, as it would if it died just after.
The tests are `a_box_itself_refuses_to_retire_a_chip_whose_vote_the_majority_needs` and `a_box_that_halts_says_so_on_every_link_old_or_new`.

**Second review.** An independent review found that one host could then block every `new-chip` order, its own chip's too. It only had to send its peers' old requests to join, or their old word that they had halted, [on a detour](detours-speak-for-any-seat.md).
A kernel test showed both: `no_old_frame_on_a_detour_makes_a_box_seem_to_have_no_vote`. A box now believes either only from the peer's own link.
So a peer with no vote still counts while its link is so poor that its requests take a detour. `submit` goes by signed reports, and leaves it out.
