# A flood with a fresh token for every call (open)

**How it shows.** If such calls are more than the boxes' CPU can serve, the owners of the flooded accounts are refused in the same proportion as the flood. So is everyone, if the flood also has fresh accounts, or if merely decrypting it fills the boxes.
An independent review named this limit.

**Review.** This file used to say that nothing tells such a flood from any person. An independent review found that overstated: a box sees the account, and a million accounts at ten times peak each get a new token every three seconds.

**What was mended.** The fleet counts each account's tokens as it counts each token's calls. From about the fourth within five minutes, the account's calls are [`flooded`](copies-starve-flooded-owners.md), and wait behind everyone else's at their designated boxes.
Its owner pays for that: their `finish` now waits among the flood's calls as their `open` does, and that rank takes turns with `repeated`, which it used to precede. It also costs 6 bytes in a log and one entry in the table for each token.
A million accounts first get three or four tokens each at people's rank, which is 10 to 15 s of that flood, and again whenever the fleet has forgotten them. None of this was measured.

[Now](../counting-in-one-place.md) each box counts the tokens that it sees itself, so the flood takes longer to show, and only opens are deferred.

**Why the rest cannot be mended.** Whoever has a fresh token for an account sends the same bytes as its owner on a new phone. Nothing that a box or a gateway sees tells them apart,
so any order of service gives both the same chance. The same goes for a fresh account, and for a token that is as new as an owner's and has had no more calls.
So a fixed set is such a flood only to someone who signed in before it did, and only until its tokens have made more calls than theirs within the fleet's memory. [Everyone else goes first](fixed-tokens-starve-owners.md).
And until a box has decrypted an `open`, in about 70 µs, it knows neither token nor account. Only the account service, which issues the tokens, knows more.

**What helps.** More boxes, or fewer tokens: see [the runbook](../../docs/runbook.md#a-flood). A refusal costs no guess.

**Test.** In `crates/host/src/policy/admission/`: `a_flood_with_a_fresh_token_for_every_call_ranks_below_people_whose_accounts_it_leaves_alone`.
`people_are_served_in_a_flood_that_has_a_fresh_token_for_every_call` is expected to fail, for the owners, and so is `a_last_guess_is_served_in_a_flood_of_tokens_that_are_as_much_used`.
`people_are_served_in_a_flood_that_has_a_fresh_account_for_every_call` is expected to fail for everyone. A tester found that this case had lost its test, and it is back as it was.

**Review.** A second review found two flaws in the count of tokens, and mended both. A flood could hide by using only tokens whose signatures begin alike, so a token's name is now a keyed hash:
`tokens_that_were_picked_for_their_fingerprints_still_show_an_account_to_be_flooded`. And an eavesdropper could make an account look flooded with four old tickets, so expired ones no longer count: `hoarded_tickets_sink_and_do_not_make_an_account_look_flooded`.
It also saw that [a call that was shed came back as a copy](a-shed-call-returns-as-a-copy.md).

**Reused tokens.** A box forgot a token five minutes after its first call, however many had followed. So a fixed set was fresh again and again, and a million tokens could keep up 73,000 calls a second in each site at people's ranks.
More than six calls are now remembered longer in proportion, up to 18 minutes. However it is paced, a token then ranks beside people once in 50 s. For a million that is 20,000 calls a second in a site. This was not measured on real boxes.

**Cost.** An app that calls more often than every 26 s with one token is at times treated as hostile. That took a call every 7 s.

**Test.** `a_reused_token_ranks_beside_people_only_once_in_50_seconds_however_it_is_paced`.

**Bursts.** A set can still spend its 22 calls each in one burst. An owner whose token was older and no less used was then behind it, or level, in all three orders. Now the third order gives each sign-in date a turn, within each number of calls. These are people's calls served in a second, by a scheduler that serves 2,000 and is flooded with 30,000:

| people's calls | the flood's tokens | before | after |
|---|---|---|---|
| 50 first opens | newer, six calls each | 6 | 50 |
| 600 first opens | the same | 67 | 112 |
| 600 first finishes | the same | 19 | 56 |
| 600 first opens | newer, one call each | 296 | 531 |
| 600 first opens | of 100 dates, one call each | 306 | 267 |

**Cost.** The last row. It was not measured on real boxes.

**Test.** `a_burst_from_each_of_many_tokens_leaves_turns_for_older_sign_ins`.

**Still open.** People beyond those turns still compete with the burst, so `a_burst_from_each_of_many_tokens_starves_no_older_sign_in` is expected to fail. More turns for dates would cost more in the last row, and a set whose sign-ins are spread as people's are takes them too. Each account can have three tokens before it looks flooded.
Shedding at the gateways would save CPU, but would tell them apart no better. A client puzzle needs a new protocol, and was not tried.
