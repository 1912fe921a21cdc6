# Several writes in doubt on a full disk refused every recovery

**How it showed.** An independent review showed this on real processes, and on release 0.2.0 too. One write had taken effect unheard, and another still might. The disk filled. Each new process then had its first try refused, so the command line gave no key until there was room. A full `localStorage` did the same.

**Cause.** Only a new receipt recorded that the person had been warned, and it found no room.

**Tried first.** A *brief* receipt, in an empty file's name. A name holds only two writes, and [0.2.0 ignores it](a-brief-receipt-hides-a-doubt.md). Splitting it over several names would not have helped a browser.

**Fix.** The old receipt doubts all that the new one would. It lacks only the version of which the person was warned. So that number is kept beside it, in the name of an empty file, or in place of part of a storage item's value. If no file can be made either, the receipt's own is renamed. The same serves a damaged receipt, so brief receipts are gone.

**Cost.** Release 0.2.0 does not see a renamed file. In a folder that cannot be changed at all, each new process is still warned once, and the tool says to name another. So it is in a full `localStorage` with a receipt that 0.2.0 stored, whose value is empty.

**Test.** `several_writes_in_doubt_on_a_full_disk_refuse_one_process_and_not_all`, and its twin in TypeScript's `receipts.test.ts`, for a folder and a storage.
