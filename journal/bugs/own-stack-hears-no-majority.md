# An app with its own HTTP stack hears that the vault has no majority, though it has one

**Open.** It is what is left of [an earlier bug](cut-site-says-no-majority.md).

**How it shows.** A phone leaves a site that is cut off, for one that keeps its `finish` past 1.5 s, as during an election. The app is told `no_majority`.
The call goes on and ends as it would have, so only the reason is false. We found it by reading, and have shown it in virtual time alone.

**Cause.** One site's word is believed unless another shows that it serves. A gateway shows that with the head of its response, and `Post`, the trait for an app's own stack, gives only the whole body.
So a site that works on the call looks like one that is paused.

**Why it is open.** To take such silence for service would hide a true loss whenever fewer than three sites are left, against promise 6. A fix needs a way for `Post` to report a head, or a probe beside the `finish`. We have built neither.

**Test.** `an_app_with_its_own_stack_hears_of_no_lost_majority_from_one_cut_site` is expected to fail. It first shows that the library's own HTTPS is not misled by the same story.
The tests' model of an app's stack had passed acknowledgements on, and now hides them.
