# A page that is on no box stalls a rotation, and its accounts cannot be deleted

**Open.** An independent review found this bug.

**How it shows.** One page of rows is spoiled on every box. Its 17 or so accounts are refused, deletions included. Its segment is never merged, so it keeps erased records, and the old epoch's key is never dropped.

**Cause.** A segment cannot say that it knows nothing of a range of keys. To merge without the page would make its names free, and give each ten new guesses.

**What a fix needs.** A new format, in which a page can state such a range and a deletion can commit with no head. And a custodians' order that gives the page up, since dropping the key also ends every hope of getting it from an old image. Neither has been built.

**Test.** `a_rotation_ends_though_a_page_is_on_no_box`, which is expected to fail.
