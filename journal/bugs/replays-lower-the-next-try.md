# Replays of a typo could lower the next try's rank

**How it showed.** By reading, in an independent review. An eavesdropper replays a person's typo to the boxes. The next try on that token picks the same bit once in 16 times for each earlier try, and was then taken for one more copy.
It was `hostile` at first, and `repeated` after a first fix. That mattered while a flood filled that rank.

**Cause.** A box counted copies for each token, and not for each call. It could not simply trust every call that it does not remember, since a flood with more calls than it remembers would outrank people in a cycle for ever.

**Fix.** A box counts the copies of each call, in a table of their own. The first keeps its rank, whatever has been replayed beside it. A token gets six such copies at a box, which is one for each call that it has at its full rank.
That count is in the token's entry, so a cycle gains nothing by being forgotten. The first attempt kept calls in the tokens' table, where a million of each pushed each other out, and `a_million_tokens_in_a_cycle_sink` failed.

**Cost.** Each box has 32 MiB more. A tag is one bit shorter, so in a full table one new token in 8,000 is taken for another, where it was one in 16,000. A token still has at most twelve opens and finishes at its full rank at one box.

**What is left.** A call that picks a bit which is set earns its link no credit, and so is `common` on a link without standing. That is so with or without replays.
And an eavesdropper whose copies arrive *before* the phone's own sends the same bytes, so no box can tell which is the original. A box must lower copies, or one overheard call could fill it.
Whoever can outrun a phone on its own path is part of the network, which is trusted for availability.

**Test.** In `crates/host/src/policy/admission/uses.rs`: `replays_of_all_of_a_tokens_calls_leave_each_next_one_its_rank_and_never_blame_its_sender` and `a_hedge_keeps_its_rank_and_further_copies_sink_under_any_pass`.
