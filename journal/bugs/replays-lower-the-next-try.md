# Replays of a typo can lower the next try's rank (open)

**How it shows.** By reading. An eavesdropper replays a person's typo to the boxes. The next try on that token picks the same bit once in 16 times for each earlier try, and is then taken for one more copy.
It matters only while a flood fills the rank that it gets, and it costs no guess. Typing again makes a new call.

**What was mended.** Such a try was `hostile`, where one stranger could starve it on idle boxes, and its pass was blamed. It is now `repeated`, which [has a share of the box](copies-outrank-people.md).
It becomes `hostile` only if it comes to the same box again.

**What was considered.** A box could give every call that it does not remember its full rank. But it remembers four million names, and a million tokens have six million calls, which would then outrank people in a cycle for ever.
A wider entry for each token would make the case rarer, and not end it.

**What cannot be mended.** An eavesdropper whose copies arrive *before* the phone's own sends the same bytes, so no box can tell which is the original. A box must lower copies, or one overheard call could fill it.
Whoever can outrun a phone on its own path is part of the network, which is trusted for availability.

**Test.** `replays_of_a_typo_leave_the_next_try_its_rank` in `crates/host/src/policy/admission/caller.rs`, expected to fail.

**Review.** An independent review read this, agreed that it breaks promise 10, and found no small fix.
