# Long cuts wear a TPM out early

A TPM should last ten years, and no stranger on the network should be able to wear it. It is what remains of [a worse bug](forced-snapshots-wear-a-tpm.md), and was found in mending that.

**How it shows.** In the simulator a box was cut off for 25 minutes in every 26. Each return took four or five writes, which is 910,000 in ten years. By the rule the most is five in 23 minutes, which a TPM bears for over four years.
The box serves nobody for nearly all of that time, and is reported as down. By our reading, cuts of under 11 minutes cannot take 500,000 writes in ten years, if the box does not also restart daily.

Each term also begins with an empty entry, which counts as 10 s. In the simulator, to cut off one log's leader every 1.3 s came to 1.6 million writes in ten years. So whoever can force elections for years wears out every box's TPM. `TpmWearingFast` fires within hours of an election every second.

**Cause.** [The bound on a rollback](../bounding-a-rollback.md#the-rule) goes by each log's own clock. One advance serves all five only while they are level. After a long cut they catch up one by one, by snapshots or by entries, and each must advance before it acknowledges.

**What was weighed.**

- A box could wait for all five logs before it advances. But a log that catches up by entries is sent more only as it acknowledges, and whoever has the links can outwait any timer. With no timer, one log that is stuck would take the box's vote from the other four.
- A box could ration its advances. It would then have no vote for up to 23 minutes, though any 23 connected boxes must serve.
- A box could acknowledge what is already committed with no advance, and withhold the rest until all its logs are level or its vote is missed. That looks sound, but the journal would have to release each log's acknowledgements apart from its sync. It does nothing about elections, for which entries would have to carry the time.

**Fix.** Each of the first two options fails alone, so `vault/wear.rs` has both.

- After a minute without a sync, a box waits up to a second for its five logs, so that they share one advance.
- Advances that it makes while out of touch are rationed: 64 in a row, and then one in 25 minutes. Past that it stays away from logs that it has lost, for about two hours at most. It comes back at once if a majority asks to join, so any 23 connected boxes still serve.
- Leaders append an empty entry every second, and so a term's first counts for one second and not ten. A leader that carried the last one's clock on was rejected: each of 22 laggards could have stretched one entry by ten seconds.

Calm running takes 228,000 advances in ten years and the ration allows 210,000, by arithmetic. Elections at most double the first figure, unless they come oftener than twice a second. Someone who does both at once, or keeps the vault from serving for years, is not bounded to 500,000.

**Cost.** An idle fleet on TPMs commits five empty entries a second, where it committed one in two.

**Test.** `a_box_that_is_cut_off_for_25_minutes_at_a_time_has_a_tpm_for_ten_years` and `a_log_whose_every_leader_is_cut_off_leaves_a_tpm_for_ten_years`, unchanged but for now passing, and `a_box_whose_logs_are_kept_apart_rations_its_advances_and_yet_votes_when_it_is_needed`.

**Still open.** The rest is itself a loss of service, and `a_box_that_has_overdrawn_its_ration_is_back_within_minutes` is expected to fail. [It once never ended.](rested-tpm-never-returns.md)
`long_cuts_beside_endless_elections_leave_a_tpm_for_ten_years` is expected to fail too, until both of these paces are bearable. It comes to 630,901 writes if each leader is cut off 10 ms after the last cut has healed.
With a pause of 100 ms it was once 462,692, and is now 504,957, which is one more advance in the scene. So that pace misses ten years too, by 1%. The change that added the advance is not traced; it is not the latest to elections or bypasses.
`long_cuts_beside_endless_elections_leave_a_tpm_for_nine_years` keeps it from getting much worse.
Before elections were made quicker those were 631,145 and 504,788, and pauses of 300 to 1,000 ms gave 420,000 to 463,000.
