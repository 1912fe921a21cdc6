# Custodians who signed one file at once lost signatures

**How it showed.** Three each heard "signed", and one signature survived.
An independent review found this bug.

**Cause.** Each wrote back the file as they had read it.

**Fix.** `sign` locks the file, reads it again, and adds its signature to those there. If the file now holds another order, it says that nothing was written.

**Cost.** Whoever can open the file can hold up a signer, by holding its lock.

**Test.** `custodians_who_sign_one_file_at_once_all_leave_their_signatures`.
