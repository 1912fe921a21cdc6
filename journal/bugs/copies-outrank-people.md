# Copies outrank people

**How it showed.** Five boxes shared one core, and 2,000 accounts sent each of their calls to every box, twice. Of 30 people, 7 and 5 got no key on a very busy machine, and all got it in a repeat (earlier measurements).
On another such machine, in one run each, 2 got none before the fix, and afterwards all had theirs within 1.5 s.

**Cause.** Every box gave its own first copy of a call the call's rank, since a phone may send it through a second gateway. News cannot stop that, since copies can reach all boxes within a commit's time.
Copies also cost a gateway's link its standing, and honest calls on that link then waited behind every `repeated` call, or among them.

**Fix.**

- A call has the best ranks only at five *designated* boxes, one in each site, which one byte of its envelope picks. For a `finish` the box takes that byte from the token, so more tickets and salts reach no more boxes.
  Elsewhere the call is `common`. A gateway routes as before while boxes have room. It turns to the designated ones when even the cheapest box is full, or one has shed the call. If all five are down it uses any.
- The ranks in the middle take turns: `common`, `repeated`, and a stranger's opens and finishes. So a link that has lost its standing keeps a share of the box, whatever fills the other ranks.
  On such a link a good call has its caller's rank once it has opened, and a copy is `common` at best.

Copies still cost a link its standing. A box cannot tell an honest gateway that carries them from an eavesdropper who replays all of peak to each call's five boxes.

**Cost.** In a calm fleet of 45, eight calls in nine are `common`. They get eight turns for each that junk opens and `repeated` calls get, where they came first, until they wait 20 ms and gateways turn to designated boxes.
A `common` finish waits for logs that are behind as an `open` does. While all boxes are full, calls spread over all of them, which batches less. A call that names its box, as the prober's do, is mostly `common`.
The mark takes a sealed ticket's last byte, which clients do not read, and a token's fingerprint in it is two bytes shorter. An older gateway's calls are only `common` more often.

`local_flood.py` ran on 45 boxes, at a hundredth of `flood.toml`, on 8 cores of a machine with a load of 170 to 310. Only the first row is a release build, and the generator dropped many hostile calls, so this shows no cost exactly.
But waits in a flood may have doubled, which needs a run on a quiet machine.

| | cores that the boxes got | recoveries that failed | p50, p99 in ms | the audit's violations |
|---|---|---|---|---|
| before | 3.6 | 0 of 13,959 | 327, 992 | 0 |
| with one turn for `common` | 2.5, and they lost their majority at times | 228 of 16,109 | 2,270, a failure | 52 |
| the same, later | 3.8 | 0 of 14,306 | 628, 2,380 | 0 |
| with eight | 3.8 | 0 of 14,915 | 683, 1,640 | 0 |

**What is left.** [A token's different opens](a-burst-of-opens.md) can still reach every box at once.

**Test.** In `crates/host/src/policy/admission/`: `one_call_outranks_people_at_no_more_boxes_than_a_phone_would_try`, which now lets no box hear of another's copy, and
`no_flood_of_another_rank_shuts_out_a_gateway_without_standing_or_an_owners_last_guess`. Also `all_tickets_of_a_token_designate_the_same_boxes` in the kernel, and the gateway's
`when_all_boxes_are_full_a_call_goes_to_its_designated_ones_and_to_any_if_those_are_down` and `a_call_that_a_box_has_shed_goes_on_to_a_designated_one`.
