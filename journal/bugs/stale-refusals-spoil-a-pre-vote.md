# Refusals of one pre-vote spoiled the next

**How it showed.** After changes that shifted every seed's course, `the_logs_of_two_dead_sites_soon_go_on` failed on the world map: one log stood still for 1,110 ms, where 1,000 are allowed and about 750 usual. Nothing was lost.

**Cause.** A box asked for pre-votes as soon as its leader's link closed. The leader's last entry then arrived, and 40 ms later the box asked again, for the same term.
Six far boxes refused the first request, since they had that entry, and granted the second. Raft keeps each voter's first answer, so it counted six refusals. Another box stood 300 ms later.

We first suspected the staggered removals and the new rule on bypasses. A trace of the votes cleared both.

**Fix.** A box forgets each refusal of its pre-vote, once Raft has taken the term and the commit from it. A pre-vote binds nobody, so no promise rests on that. A box that cannot win now waits out its timer as a pre-candidate, and not as a follower.

**Tests.** `refusals_of_an_earlier_pre_vote_do_not_count_against_the_next` in the kernel. The simulator's test is unchanged.
