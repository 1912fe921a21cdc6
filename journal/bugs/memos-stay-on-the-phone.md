# Memos outlived their record

**How it showed.** An independent test found that a new process's reset, enrollment or deletion left an earlier one's [memos](a-new-process-forgets.md#the-typo) in the folder. With the fleet's secrets and the pepper, those test passwords. The libraries also listed the folder twice.

**Cause.** Rust read memos only before a try, and removed only those that it had read. TypeScript had the opposite fault: `resume` of an earlier write removed the memo of a later typo, which then cost again.

**Fix.** A key, a new write, a lock and `no_account` remove all of the account's memos, in both fleets. News of an earlier write removes none. Their names come from the listing that is made for receipts.

**Cost.** None.

**Test.** The cases `the_memos_of_an_earlier_process_go_with_their_record` and `a_typo_in_doubt_is_still_known_after_an_earlier_write_is_resumed`, and TypeScript's `a store is listed once for receipts and memos`.
