# A burst of one token's opens ranks as people's

**How it shows.** A token that seals six different opens for each box, and sends them all within a commit's time, has 270 at the rank of people's opens where it should have six.
Then the news arrives, and it is hostile for five minutes. An independent review read this. On real processes, 1,600 such tokens kept the key from 79 of 90 owners who were flooded or had made five typos.

**Cause.** [The boxes that are designated](copies-outrank-people.md) for an `open` depend on its own bytes, since the token is inside the seal and a gateway must be able to find them.

**The first repair.** The burst keeps its rank, but no longer takes that rank's turns or all of the box's. A gateway tells the box how new the pass is and how many calls it has made,
and [the box goes by those](fixed-tokens-starve-owners.md) before it decrypts anything. In the same flood all 90 had their keys.

**What that left.** Each gateway counts a pass's calls by itself, so the first of a burst at each gateway looks like a person's first. A million passes can therefore still crowd people who signed in before they did. By reading, signing in again ends it.

**What was considered.** Neither was built. Both act only once the `open` is decrypted and its token checked, which is most of its cost, and a pass can have junk decrypted as often.

- Every client could seal until its `open` has its token's mark, and boxes could check that. It changes the protocol and all clients, and a phone would seal nine times on average.
- A box that is short of time could hold each opened call until the news is in. That adds 250 ms to every call in an honest overload.

**Fix.** [A pass is counted at one box in each site](../counting-in-one-place.md), before any decryption. The second call of a burst there already ranks behind a person's first. A call that names its own box is deferred.

**Test.** `a_pass_sinks_with_each_call_before_any_is_decrypted_and_the_accounts_owner_stays_above_it` at the box, and `when_all_boxes_are_full_a_sites_gateways_take_a_pass_to_one_box_and_to_another_if_that_is_down` at the gateway.
