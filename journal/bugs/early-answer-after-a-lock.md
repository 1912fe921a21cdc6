# A write that the tenth guess had overtaken was acknowledged

**How it showed.** An independent review met it once in 120,000 calls, under lagging leaders. With one guess left, an erasure heard `erased`, and a typo that raced it heard `wrong` with none left.
No order explains both. The account was locked, though the app had been told that it could enroll again. A change or a reset could hear `changed` in the same way. The count was right.

**Cause.** A write is answered once it is fenced and the lanes' holds are tallied. `wake_the_fenced` resumed a request with the version that it had begun to wait for, and nothing looked whether that was still the one to settle.
If the last fence and the tenth tally both came before the request's own commit, the head was locked, and still named the write as its maker.

**Fix.** The early answer needs a head that is unsettled at that very version.

**Cost.** None. Such a request hears `locked` after its next commit.

**Test.** `nor_if_other_boxes_fence_it_and_tally_the_tenth_guess_while_it_waits`.
