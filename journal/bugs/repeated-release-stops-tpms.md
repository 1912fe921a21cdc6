# A release that was listed twice could stop every box for good

**How it showed.** An order approved one release three times over, with no warning. Two sound orders later every box on a TPM stopped, and no release could start on any. No order could mend that, so the keys were out of reach.
An independent tester of the operator's tools found it. It repeated every time.

**Cause.** A TPM sealed one slot for each mention, and kept them all while that release stayed. Its eight slots ran out, after it had promised the new approvals.

**Fix.** Approvals that name one measurement twice are invalid, in a charter and in an order, under any versions. `order propose` and the boxes refuse them. So four slots are in use at most, and four are free for the next approvals.

**Cost.** None.

**Test.** `no_release_is_approved_twice_under_any_version` in `crates/kernel/src/governance/releases.rs`.

**Review.** A second independent tester read the fix, and reran the first one's script, which now passes.
