# A deletion in the new fleet alone was confirmed, and the key stayed

**How it showed.** An independent tester ordered `predecessor`, and deleted a name that had not moved, through the new fleet's own file. That was `locked`, and the app still recovered the key.

**Cause.** A deletion was the one call that [the order](a-fleet-that-is-left-out.md) did not cover.

**Fix.** With no predecessor in its file, a library first asks for the status, within the same deadline. If that is `invalid`, so is the deletion.

So a name that is [stranded between the fleets](successor-is-rolled-back.md) can be deleted only once the old one is declared gone. At first the file that names both deleted it. An independent tester showed that this also confirmed the deletion of a key in another successor, whose voucher looks the same to anyone without the key. We took that back.

We dropped a check in the boxes. The second half of a deletion in both fleets is the same call, so they would turn down the tool of 0.2.0 after it had deleted the key.

**Cost.** A deletion takes one more `open` and one more commit's wait. An older tool must still be given the file that names both fleets, as its manual says.

**Test.** The case `a_deletion_that_leaves_a_named_predecessor_out_is_invalid`.
