# A burst of one token's opens ranks as people's (open)

**How it shows.** By reading. A token that seals six different opens for each box, and sends them all within a commit's time, has 270 served at the rank of people's opens where it should have six.
Then the news arrives, and it is hostile for five minutes. They outrank nobody, and make no work for the logs. But a million tokens could keep boxes so busy that people's opens are refused in proportion.

**Cause.** [The boxes that are designated](copies-outrank-people.md) for an `open` depend on its own bytes, since the token is inside the seal and a gateway must be able to find them.

**What was considered.** Neither was built. Both leave the decryption, which is much of an `open`'s cost, at the rank of the link.

- Every client could seal until its `open` has its token's mark, and boxes could check that. It changes the protocol and all clients, and a phone would seal nine times on average.
- A box that is short of time could hold each opened call until the news is in. That adds 250 ms to every call in an honest overload.

**Test.** `one_tokens_opens_rank_as_peoples_at_no_more_boxes_than_a_phone_would_try` in `crates/host/src/policy/admission/caller.rs`, expected to fail.

**Review.** An independent review read this, agreed that it breaks promise 10, and found no small fix.
