# A password that had just been called wrong cost a second guess

**How it showed.** Someone who is sure of a password types it again, more slowly. On one `Account` that was free after `unknown`, and another guess after `wrong`. It broke no promise, and our own tests locked accounts that way.

**Cause.** A try was forgotten as soon as it was settled.

**Fix.** The account keeps a hash of each wrong password, its share and its versions, in memory. Any call with that password recalls the share, and then asks for the version. If the record is the same, the result is `wrong` with the present count, and no proof is sent.
Sending the same `x` again would have been simpler, and would call the password wrong for ever, even once another device had made it right.

**Cost.** Two commits. Hashes of typos stay in memory while the screen is shown. A gateway can see that a password was typed twice.

**Test.** `a_password_that_was_called_wrong_costs_no_second_guess_while_the_record_is_the_same` in `crates/client/tests/virtual_time/bookmarks.rs`, and a case that all clients run.
