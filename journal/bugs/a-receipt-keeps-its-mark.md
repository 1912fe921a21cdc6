# With full storage, `resume` confirmed a password that never left

**How it showed.** An independent review let a change take effect unheard, filled `localStorage`, and chose another password, which was refused for `not_saved`. After a reload `resume` said `changed`, and that password cost a guess.

**Cause.** The mark `latest` went only with a successful save, which needs room for a second receipt. It also stayed in memory, and after a write that was `invalid`.

**Fix.** Any write takes the mark away in memory, before it is checked. If the store then has no room, the old receipt is unmarked where it lies: a file is renamed, and an item gets another value of the same length.
To remove the old receipt first would need no room either, but would lose it if the store were over its quota.

**What is left.** A store that takes no change at all, or an `onReceipt` that throws, cannot tell the next process anything. That process then hears the result of the last write that was not refused for `not_saved`.

**Test.** `a_change_that_is_invalid_or_finds_no_room_does_not_get_the_result_of_the_one_before`, `a_receipt_that_cannot_be_replaced_does_not_answer_for_the_change_that_was_refused`, and the twin of the second in TypeScript.
