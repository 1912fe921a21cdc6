# A fixed set of tokens starved owners

**How it showed.** An independent tester gave each attacker's account five tokens, so that their copies were [`flooded`](copies-starve-flooded-owners.md) too. Then 3 to 7 of 60 owners of flooded accounts got no key.
A fixed set could likewise fill `repeated`, where owners are from their fourth try. And [a burst of opens](a-burst-of-opens.md) filled a rank above both, which then had no turn at all.

**Cause.** Each rank was first come, first served, so a flood in a person's rank had that person refused in proportion. More turns for the rank would go to the flood too.
We had filed this under [fresh tokens](fresh-token-flood.md), whose argument does not cover it: a fixed set is older than a new sign-in, and is used again and again.

**Fix.**

- Within each rank three orders take turns: the latest sign-in, the fewest calls, and each sender in turn. Whoever is ahead of the flood in one of them is served. The first needs no memory, so it holds for a set of any size.
- Until a call is opened those facts are its pass's, and the gateway sends them along. The sender is then the link's address. Once the call is opened they are its token's, unless it is `common`.
- The best ranks no longer have every turn. Opens get one in 4 beside finishes, and `flooded` and `repeated` one in 32 each.
- A full queue refuses from its longest rank, and no longer from the worst.

**Cost.** A call to a box has six more bytes, which older boxes ignore and older gateways leave out. Whoever is behind the flood in the first two orders competes for a third of the turns, where it was all of them.
In an honest overload, those who signed in last are favoured. A flood of `flooded` and `repeated` calls can take a sixteenth of a full box's turns from the best ranks. Gateways at one address now count as one sender.

**What is left.** An order has a third of its rank's turns, so people beyond that share still compete with the flood. A pass tells only its minute, and the account service must give all credentials one lifetime.
Someone who signed in before the flood did, and has made as many calls as its tokens, looks like one of them: see [the argument](fresh-token-flood.md). Signing in again ends that.

**Test.** In `crates/host/src/policy/admission/shares.rs`: `no_fixed_set_of_tokens_starves_whoever_has_signed_in_since`, `bursts_and_copies_do_not_starve_a_first_try_however_old_its_sign_in`,
`a_flood_of_the_best_ranks_leaves_turns_for_opens_flooded_accounts_and_last_guesses` and `a_thief_who_lies_about_his_passes_does_not_starve_a_gateway_in_any_rank`.
Also `a_new_pass_does_not_make_a_used_token_fresh`, and the gateway's `a_box_is_told_how_new_a_pass_is_and_how_much_it_has_been_used`.

Two floods ran on 15 boxes that shared one core, once each, with release builds on a machine with a load of 160 to 250. In the first, 2,400 accounts with five tokens each sent every `finish` to its five designated boxes, 24,000 a second.
In the second, 1,600 tokens each sent six opens to every box, 6,000 a second. Each cell has how many of 30 got no key, and the median wait.

| | copies, before | after | opens, before | after |
|---|---|---|---|---|
| flooded owners who signed in before the attackers | 1, 4.0 s | 0, 2.9 s | 26, 10 s | 0, 2.9 s |
| and after them | 1, 4.1 s | 0, 1.5 s | 24, 10 s | 0, 2.5 s |
| owners after five typos, who signed in after them | 3, 4.9 s | 0, 1.5 s | 29, 10 s | 0, 2.2 s |
| bystanders who signed in before them | 0, 1.3 s | 0, 1.4 s | 0, 1.0 s | 0, 1.4 s |
| and after them | 0, 1.4 s | 0, 1.3 s | 0, 1.2 s | 0, 1.4 s |

On that machine a 125th of `flood.toml` ran on five boxes, before and after at once. Nobody failed, and the median wait was 137 ms before and 160 after. The worst p99 was 570 and 530.
At a fiftieth, on 15 boxes that the machine starved, the audit found 589 violations before and 267 after. The generator fell seconds behind in both, and 18,216 of its calls failed before and 21,981 after.

**Review.** An independent tester found that the fix had brought a bug. Strangers at 250 addresses claimed the newest passes, and so starved 45 gateways that shared an address and had no standing yet: 546 and 644 of 1,000 right passwords got no key, where none had failed before.
A box now believes only a proven link about its passes. A liar who has valid tokens [can earn that](a-proven-link-lies.md).

**Since.** Gateways now [prove a key](../gateway-keys.md), so strangers and standing have gone, with their tests.
