# Copies outrank people (open)

**How it shows.** Five boxes shared one core, and 2,000 accounts sent each of their calls to every box, twice. Of 30 people, 7 and 5 got no key on a very busy machine, and all got it in a repeat (earlier measurements).

**Cause.** Every box gives its own first copy of a call the call's rank, since a phone may send it through a second gateway. Copies also cost a gateway's link its standing, and honest opens on that link then wait behind `repeated` calls.

**What was considered.** Neither of these was built.

- Boxes could tell each other of copies. But that news takes a commit, and copies can reach all boxes at once. A phone whose calls are refused in an election would also sink.
- `repeated` calls on such a link could wait behind its opens. But owners on their last guesses are `repeated` too, and a flood of junk opens would then starve them.

**Test.** `one_call_outranks_people_at_no_more_boxes_than_a_phone_would_try` in `crates/host/src/policy/admission/caller.rs`, expected to fail.
