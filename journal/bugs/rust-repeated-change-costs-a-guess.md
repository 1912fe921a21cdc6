# A repeated change cost a guess in the Rust client

**How it showed.** A change of password ended as `unknown` and had taken effect. The app renewed its credentials and repeated it, as `docs/apps.md` said to.
The repeat ended as `unknown` too, and the next one was counted as a wrong guess. If the change had raised the record's cost, the first repeat was counted.
A repeated `erase` stayed `unknown` for ever. Kotlin and Swift had the same faults.
An independent review found this bug.

**Cause.** A repeat could learn its result only by sending a proof under a ticket. After `renew` the new ticket was for the record that the change itself had made, or there was none.
The client took that for another device's write, and forgot the attempt. And it knew a repeat by its stretched passwords, which differ at another cost.

**Fix.** An `open` can now *recall* a try by its share, with no proof. The box answers `changed`, `wrong`, `locked`, or `unseen` with the account's version.
A repeat is known by the text of its passwords, and recalls its try before anything else. A write whose version is gone is `refused`, and sends no proof to the new record.
No other request sends a password that a change in doubt may have replaced, until that change has been recalled.
A reset in doubt cannot be recalled, so once the version has passed it, the first try with another password is refused. See `session/recalls.rs`.

**Cost.** One more purpose and one more answer on the wire. A repeat takes one more round trip and a barrier; first calls take none. Speed was not measured.
While a try is in doubt the `Account` holds a plain hash of its passwords, beside the stretched password that it held before.
A repeated `replace_key` or `erase` that another write has overtaken is now `refused`, where it used to go on against the new record.

**Test.** `crates/client/tests/virtual_time/repeats.rs`, `a_recall_waits_for_a_barrier_and_hears_the_present_count_or_version` in the kernel, and the script of cases.
`stories.rs` tells seeded stories that mix lost and late answers, renewals, cancels, new costs, rivals and restarts. It found two faults in the first form of this fix, and each has a test in `repeats.rs`:
a `no_account` made the `Account` forget its other tries in doubt, and a receipt kept writes that an earlier change was known to have overtaken.

**Review.** An independent review read the recall as an oracle and found no verdict in it: it passes a barrier, and says `wrong` only of a tallied try and `changed` only of a settled change.
An `unseen` cannot be replayed to another call, and names a higher version only once every held try is tallied. A rollback ends every ticket, so a receipt from before it can at worst hear `not_yet` of a dead try.
Those were read and not run. It ran 6,000 stories, and found [a flaw after `resume`](cli-says-to-repeat-a-change.md).
The simulator allowed a second `x` after a dead try on the box's word alone. Now no count may include a try that an app has heard to be dead.
