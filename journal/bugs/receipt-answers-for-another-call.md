# A receipt answered for another call

**How it showed.** An independent tester of the clients found it, in every client and on the command line. A change of password was held back. A second, to another password, was cut off in its first half. The first arrived,
and after a restart `resume` said `changed`, so the person took the second password for the right one. With two new keys, the app would have forgotten the one in force. After an erasure and an enrollment, `resume` said `refused`, though the enrollment was stored.

**Cause.** The mark of the latest write moved only when another write left the phone. And a receipt with no mark was read as proof that the latest write had had no effect.

**Fix.** A request that writes takes the mark away when it begins, and gives the app that receipt. A receipt with no mark gives `unknown` where it gave `refused`. Its format is the same.

**Cost.** The app stores one more receipt when a write begins while another is in doubt. If that write then fails, `resume` reports the first as an earlier change, and not as `changed`.

**Test.** `a_receipt_does_not_answer_for_a_later_call_that_has_no_entry_in_it` and the next in `crates/client/tests/virtual_time/repeats.rs`, their twins in TypeScript, and a case that all clients run.

**Review.** A second independent tester made 7,114 calls in 281 histories against the repeats and receipts, with no violation. It found that [`--after` passed a receipt on](after-passes-a-receipt-on.md),
and that the guide told an app to treat `Unknown` for `EarlierChange` as if no change had left the phone. That is false after an offline repeat of a write that took effect, and the app could have forgotten the new key. The guide now says to keep both.
