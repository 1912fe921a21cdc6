# `submit` counted on the copy of a box that had restarted

**How it showed.** An independent review restored two of three stand-ins from images. The third ran without its disk while the order was proposed, and was restarted with it before `submit`. The vault opened from the images: 20 of 20 keys were gone, and a locked account gave its key.

**Cause.** `submit` took it that the vault could open from the copy of any seat that the signers had been shown. That stopped being true when orders came to [name incarnations](order-opens-again.md), so that fix brought this bug. No release had it in this form.

**Fix.** Only the copies of named incarnations count. Every box's commits still count against the order. That first made a spent order look like a rollback, so one that no running box can act on is left to the boxes to refuse.

**Test.** `no_order_is_submitted_that_discards_a_commit_of_a_box_which_has_its_true_disk_back`.
