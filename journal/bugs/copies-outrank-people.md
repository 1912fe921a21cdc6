# Copies outrank people

**How it showed.** Five boxes shared one core, and 2,000 accounts sent each of their calls to every box, twice. Of 30 people, 7 and 5 got no key on a very busy machine, and all got it in a repeat (earlier measurements).
On another such machine, in one run each, 2 got none before the fix, and afterwards all had theirs within 1.5 s.
An independent review found this bug.

**Cause.** Every box gave its own first copy of a call the call's rank, since a phone may send it through a second gateway. News cannot stop that, since copies can reach all boxes within a commit's time.
Copies also cost a gateway's link its standing, and honest calls on that link then waited behind every `repeated` call, or among them.

**Fix.**

- A call has the best ranks only at five *designated* boxes, one in each site, which one byte of its envelope picks. For a `finish` the box takes that byte from the token, so more tickets and salts reach no more boxes.
  Elsewhere the call is `common`. A gateway routes as before while boxes have room. It turns to the designated ones when even the cheapest box is full, or one has shed the call. If all five are down it uses any.
- The ranks in the middle take turns: `common`, `repeated`, and a stranger's opens and finishes. So a link that has lost its standing keeps a share of the box, whatever fills the other ranks.
  On such a link a good call has its caller's rank once it has opened, and a copy is `common` at best.

Copies still cost a link its standing. A box cannot tell an honest gateway that carries them from an eavesdropper who replays all of peak to each call's five boxes.

**Cost.** In a calm fleet of 45, eight calls in nine are `common`. They used to come first. Now they get eight turns for each `repeated` call, and one for each of a stranger's opens, until they wait 20 ms and gateways turn to designated boxes.
A `common` finish waits for logs that are behind as an `open` does. While all boxes are full, calls spread over all of them, which batches less. A call that names its box, as the prober's do, is mostly `common`.
The mark takes a sealed ticket's last byte, which clients do not read, and a token's fingerprint in it is two bytes shorter. An older gateway's calls are only `common` more often.

`local_flood.py` ran on 45 boxes, at a hundredth of `flood.toml`, on 8 cores of a machine with a load of 170 to 310. Only the first row is a release build, and the generator dropped many hostile calls, so this shows no cost exactly.
The review below has release builds, and [an idle machine](../what-the-fixes-cost.md#in-a-flood) showed no cost while the boxes had CPU to spare.

| | cores that the boxes got | recoveries that failed | p50, p99 in ms | the audit's violations |
|---|---|---|---|---|
| before | 3.6 | 0 of 13,959 | 327, 992 | 0 |
| with one turn for `common` | 2.5, and they lost their majority at times | 228 of 16,109 | 2,270, a failure | 52 |
| the same, later | 3.8 | 0 of 14,306 | 628, 2,380 | 0 |
| with eight | 3.8 | 0 of 14,915 | 683, 1,640 | 0 |

**What is left.** [A token's different opens](a-burst-of-opens.md) can still reach every box at once. And every five minutes a token's first six calls have the best ranks at five boxes, twice at each.
By arithmetic a million tokens so make 200,000 such calls a second, where they made nine times as many. That is more than the fleet has been shown to serve, and is [the flood that looks like people](fresh-token-flood.md).
People now [go before a fixed set within their rank](fixed-tokens-starve-owners.md), also while gateways have no standing.

**Test.** In `crates/host/src/policy/admission/`: `a_hedge_keeps_its_rank_and_further_copies_sink_under_any_pass`, `a_gateway_that_carries_a_flood_of_copies_still_serves_its_people` and
`no_flood_of_another_kind_shuts_out_a_flooded_account_a_hedge_or_an_owners_last_guess`. Also the gateway's
`when_all_boxes_are_full_a_sites_gateways_take_a_pass_to_one_box_and_to_another_if_that_is_down` and `a_call_that_a_box_has_shed_goes_on_to_one_that_counts_its_pass`.

**Review.** An independent review ran release builds alternately, on 15 boxes and a machine with a load of 90 to 240. With the boxes on one core and the flood of copies, 42 and 3 of 100 people got no key before the fix.
After it one got none, in four runs, but the last took 7 to 10 s. With two cores and a fiftieth of `flood.toml` the median wait was longer in every pair of runs: 450 to 580 ms against 230 to 530, and 730 against 530 on a busier machine. The p99 was between 5% shorter and 60% longer.
Nobody failed, except 2 of 10,842 in the run in which the boxes got the least CPU, whose median was 1.6 s. Refusals are worse than waits, so the fix stays. Those runs came before or amid the mending of two flaws in it.

- The eight turns for `common` went to the very copies that cost gateways their standing, and left people's opens a tenth of the box. Strangers' turns now grow with those of `common`.
- The names of accounts and calls pushed tokens out of the table. Of a million tokens' replays in a cycle, 11% kept the best rank for good, against 0.5% without those names. The table is now 32 MiB, twice as large, and 0.01% do: `a_million_tokens_in_a_cycle_sink`.

By reading, the mark depends on no password, and tells a gateway nothing that the pass does not.

An independent tester then compared `4d1ed8c` and `5277056` on 15 boxes with two cores. Under 16,000 copies a second, 35 of 60 bystanders got no key before, and none after. Under a fiftieth of `flood.toml` nobody failed, and the median wait was 471 ms against 380.
At 3.5% of it, which fills those boxes, 63, 43 and 0 of 28,000 failed against 0, 0 and 3, most often on accounts with many tokens: [a new bug](copies-starve-flooded-owners.md), since mended.
The tester also noted that a proven link's open now comes before a stranger's calls only at designated boxes. That is the cost above.

**Since.** Gateways now [prove a key](../gateway-keys.md), so strangers and standing have gone, with their tests.
