# A save that stalled overwrote a later receipt

**How it showed.** In an independent review, a Node app's `onReceipt` stalled, and its change of password was refused at the deadline. A second change took effect unheard, and the first save then ended. After a restart `resume` said that no write had taken effect, and the old password cost a guess.

**Cause.** A call stops waiting for its save, and the next call began its own at once.

**Fix.** A `Client` makes one such call at a time for each name, across its accounts. In the other libraries a save ends before the call goes on.

**Cost.** While a save hangs, that name's writes are refused with `not_saved`.

**Test.** "a save that stalls is not overtaken, even by another account's", in TypeScript's `receipts.test.ts`.
