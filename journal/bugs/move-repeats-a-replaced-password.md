# A move repeated a password that another device had replaced

**How it showed.** [An independent trial](../trial-of-backup.md#a-second-trial) restored on one device during a move, and changed the password on another at the same time. Both heard `done` with ten guesses left. The vault had nine.

**Cause.** `restore` tried the password three times: for the key, inside the move, and in the new fleet to confirm the record there. A change between them made a later try wrong, and `Backup` ignored that result.

**Fix.** The move's try leaves only for the record that the call has seen, by the limit that resets already had. The third try is gone. The device notes the name of its copy instead, as it already did for a move that had to wait, and `status` knows the new record by that.

The first fix forgot a killed move whose last step arrives during the next `restore`, and the kill test found that. If the key comes from a record other than the one that was seen, the call now looks again, which costs no guess.

**What is left.** If another device moves the account after this one has got the key, and before it has parked a copy, `status` asks for one more `restore`. An `Account`'s `move_to_successor` is still a try of its own.

**Test.** The case `a_move_never_tries_a_password_that_another_device_has_replaced` makes the change before each request of the move. Both libraries failed it.
