# A box that was far behind waited for good for a third peer

**How it showed.** In the simulator, once epochs made blocks expire within seconds. In 5 of 100 resizings of a small fleet, a box never caught up.

**Cause.** A box gives up its own chain only once three peers, or all that it has links to, no longer have the blocks that follow it. It had links to boxes that were retired or as far behind, and those never answer so.

**Fix.** One such answer is enough, once every peer has had its turn.

**Cost.** If the only peers with those blocks miss their turns, the box fetches segments in their place.

**Test.** `a_box_that_is_far_behind_catches_up_though_only_two_of_its_linked_peers_answer`
