# Three boxes that were down passed for failing links

**How it showed.** In a review of the code. A fleet of 45 often has a box down in each of three sites.

**Cause.** Links that [close to most sites](lossy-boxes-win-elections.md) count as a stall, and it did not matter how long ago they had closed. So with three such boxes, each restart made a poor leader keep its log 0.8 s longer, and a killed leader's election waited for every box's word.

**Fix.** Only links that closed in the last 1.6 s count.

**Test.** `closed_links_are_a_stall_only_if_they_lead_to_most_sites_and_only_for_a_while`.
