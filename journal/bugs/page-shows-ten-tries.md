# The example page showed ten tries after every reload

**How it showed.** An independent tester made nine typos in Chromium, and reloaded. The page said "10 of 10", and the next typo would have erased the key.

**Cause.** It began with that figure, and changed it only on an answer.

**Fix.** It shows "?" until the vault has given a count.

**Cost.** None.

**Test.** `clients/typescript/test/example-page.ts` demands that after a reload.
