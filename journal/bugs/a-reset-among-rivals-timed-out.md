# A reset among rivals reached its deadline

**Open.**

**How it showed.** [An independent check](../check-of-promises.md) at `b19d7751`, seed 1604315, scene `sent_twice`. One site was 300 ms late and lost 20% of its datagrams, each sync took 200 ms on eight boxes of 15, and then three leaders lagged.
One reset of three rivals ended `unknown` after 10 s, among 101,000 calls that were owed an answer. A rival that began later was served.
At `d4ee4d52`, with seed 1906315, four resets did so in the same scene, among 112,000 calls.

**Cause.** The simulator now plays that scene with the real client, and fails likewise with no loss at all. In the eight traces that were read, no call was stuck. The commits added up:

- A box with a stand-in chip makes [three syncs in a row](rivals-outwait-their-deadline.md), and an entry may first wait out the three before. Every majority has a slow box, so a commit takes up to 1.6 s.
- Writes take effect one at a time, and each needs three commits before the next can begin.
- A reset that wins while another waits must show that its phone is still there, after the settling. So it is answered after four commits and not two, and a later rival may be answered first.

That is seven commits for the second of three. The original call has no trace, so its cause is inferred.

**What was tried.** Each row is 45 seeds, with about 1,760 resets among other calls. The upper and lower rows ran on different commits, so their seeds differ.

| | calls not served | resets' p50 and p99, s |
|---|---|---|
| No change | 7 | 3.6, 8.8 |
| Answer the winner's last `finish` without a commit | | It answers without a live majority, and the simulator's watch fails every seed. |
| Ask for that `finish` only if several resets wait | 15 | 3.5, 9.9 |
| No change | 3 | 3.5, 8.5 |
| Hand no log back to the lagging site. Slow disks raise the median, so that site passes for good again | 2 | 3.5, 8.3 |
| Acknowledge in 400 ms, as two syncs would | 0 | 2.8, 7.7 |
| In 200 ms, as one would (15 seeds) | 0 | 1.5, 6.3 |

The two changes to resets are in the commit "Try two ways to answer a winning reset sooner". The handover was in all six traces that were searched for it, and was wrongly taken for the cause.
Only fewer syncs help. Each is there for a reason: two copies of the marks [outlast damage](chip-falls-back.md), and marks that overlap the journal's sync [can close the vault](early-marks-close-the-vault.md). So nothing was changed.

**Cost.** A call that races two writes can fail with a majority up, while commits take over a second. Two of the seven were recoveries. No guess or key is lost.

**Test.** `rivals_are_all_served_though_each_of_a_boxs_three_syncs_takes_200_ms` is expected to fail. `rivals_are_all_served_while_a_site_lags_and_most_disks_are_slow` holds the last row.
