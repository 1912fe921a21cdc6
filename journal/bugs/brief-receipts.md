# Several writes in doubt on a full disk refused every recovery

**How it showed.** An independent review showed this on real processes, and on release 0.2.0 too. One write had taken effect unheard, and another still might. The disk filled. Each new process then had its first try refused, so the command line gave no key until there was room. A full `localStorage` did the same.

**Cause.** Only a new receipt recorded that the person had been warned, and it found no room.

**Tried first.** A *brief* receipt, in an empty file's name. A name holds only two writes, and [0.2.0 ignores it](a-brief-receipt-hides-a-doubt.md). Splitting it over several names would not have helped a browser.

**Fix.** The old receipt doubts all that the new one would. It lacks only the version of which the person was warned. So that number is kept beside it, in the name of an empty file, or in place of part of a storage item's value. If no file can be made either, the receipt's own is renamed. The same serves a damaged receipt, so brief receipts are gone.

**Cost.** Release 0.2.0 does not see a renamed file.

**Test.** `several_writes_in_doubt_on_a_full_disk_refuse_one_process_and_not_all`, and its twin in TypeScript's `receipts.test.ts`, for a folder and a storage.

## A receipt of 0.2.0 in a full `localStorage`

Its value is empty, so the number has no place there. It now goes to `sessionStorage`, which has its own quota and outlasts a reload. A new tab is still warned once.

We also tried to remove the item, and store one of the same size. In Chromium that worked at exactly the quota. But two tabs that write at once take a storage over its quota. In three runs of three, neither the new item nor the old could then be stored, and the receipt was lost.

**Test.** `a receipt of 0.2.0 in a full storage refuses one try, and none after a reload`.

## A place that takes no change (a limit)

The second process then finds just what the first did, and so must act alike. Either both warn, or neither does and the old password costs a guess. The next try on the same `Account` goes through, and the tool says to name another folder.

**Test.** `a_folder_that_takes_no_change_refuses_one_process_and_not_all` is expected to fail.
