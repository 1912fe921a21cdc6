# A page that was on no box stalled a rotation

**How it showed.** An independent review found this bug. One page of rows is spoiled on every box. Its segment was never merged, so it kept other accounts' erased records, and the old epoch's key was never dropped.

**Cause.** To merge without the page would make its names free, and give each ten new guesses. So the file stayed as it was.

**Fix.** Once [every box has found the same holes](../wholeness.md), each *reseals* that partition's segments: it copies them page by page into the new epoch. The lost page becomes a page that does not open, so its names stay refused. The box then counts as rewritten. [A purge](../purging.md) blanks erased records in the other pages.

We had thought that this needed a new format, in which a page could state a range as unknown. A spoiled page already says that, to both releases.

An independent test found two flaws in the first version. A box that already had the copy kept the old file, and its key, for ever. And a box that had resealed refused even a sound file of the old name, or deleted it. It now declines that only from peers, and only while all have the same holes. Only the tester's script checks the second.

**Cost.** One more copy of that partition in each epoch. **An old image helps only until its epoch is erased,** which is within a month, unless [a chip was retired](retirement-erases-the-last-copy.md) or blocks keep the key. Before, the key was always kept for ever.

**Test.** `a_rotation_ends_though_a_page_is_on_no_box`.

**Limits.** The lost accounts themselves cannot be deleted. Nothing of them is left to erase, and their names stay taken. While any seat's box is away the loss is unproved, and the rotation waits. If the page was written lately, [blocks beneath it can still keep every key from being erased](lost-page-keeps-every-key.md). That is open.

## A passing read error in a reseal destroyed another page

**How it showed.** An independent tester found it, before any release had it. With one page on no box, reads of another failed for 3 s as a rotation resealed that segment. Its keys were gone.

**Cause.** A reseal compared its copy with the latest reading of the original. The first attempt rightly failed, but that was now the latest reading. So the second took the unread page for lost, and removed the original.

**Fix.** A reseal begins only while the box has exactly the holes that all have agreed on, and takes that reading with it. The original goes only if the copy, read back, lacks nothing more. A reading with an error never counts.

**Cost.** The rotation waits while a read fails.

**Test.** `a_reseal_gives_up_no_page_that_has_only_failed_to_be_read`.
