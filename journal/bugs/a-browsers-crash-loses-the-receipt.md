# A browser's crash lost the receipt

**How it showed.** In earlier measurements, an item of `localStorage` reached Chromium's disk 49 s after it was set. We killed Chromium just after a change of password and started it again. The old password then cost a guess, with no warning.

**Cause.** Nothing tells a page when `localStorage` is on the disk, so the write left before its receipt was safe.

**Fix.** Each of the library's items is copied to IndexedDB, in a transaction with strict durability, and a write waits for that. Each call first reads the copies, and copies whatever 0.3.0 left. An item counts while either place has it.

| dropped | why |
|---|---|
| IndexedDB alone | A new account's `receipt` is read at once by every app that follows the guide, and IndexedDB cannot be. Tabs of 0.3.0 would not see the receipts either. |
| Put the copies back into `localStorage` | That fails when it is full, and can undo another tab's removal. |
| Only the two copies | This was our first version. A page that acknowledged and was left at once had not removed its copy, and the next was refused. So `localStorage` now also notes each change until IndexedDB has it. |

**Cost.** One read of IndexedDB before each call but a status, and one sync before each write. We did not time them. If IndexedDB exists and cannot be read, tries are refused, as with a folder. A crash can bring back a settled receipt, which refuses one try. After a crash `receipt` is empty until `loadReceipt` or a call.

**Not shown.** A kill loses what the browser holds, and not what the system does. That strict durability outlasts a power cut is Chromium's word. No other browser was run.

**Test.** `clients/typescript/test/crash.ts` kills a real Chromium.
