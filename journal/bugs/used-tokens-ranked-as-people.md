# Much used tokens ranked as people

**How it showed.** An independent review compared admission's rewritten tests with those of 0.1.0. It was never released.

**Cause.** A token kept its rank for 22 calls, where 0.1.0 gave it 6, and was hostile at its 45th `finish`, not its 13th. Ten times peak on a million tokens is 18 calls for each in each site before the counts lapse. So that flood never sank.

**Fix.** The rank `repeated` is back, from the seventh call, with one turn in 20. The thirteenth `finish` is hostile again.

**Tests.** `a_token_sinks_at_its_seventh_finish_and_is_hostile_at_its_thirteenth_under_any_passes` and `a_flood_of_used_tokens_leaves_the_box_to_people`.
