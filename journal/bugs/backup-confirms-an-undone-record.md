# A `Backup` confirmed a record that a rollback had undone

**How it showed.** A device sets a password, a rollback undoes that, and another device writes. The account is then at the version that the first device stored. Its `status` gave a key that the vault did not hold, and `check_password` approved a password that would cost a guess.

**Cause.** It knew a record only by its version.

**Fix.** The box gives two *marks* with the version. The key's is a hash of the reset check, which the phone can make itself. The record's is a hash of the ids of the enrollment and of the change that made it. A key is in force only if its mark fits, and a check counts only for the record's mark that it was made with. `restore` keeps a check only if the key came from the version that it had looked at.

| option, on paper | why not |
|---|---|
| Name the opening, as moves do | Every reopening, even an exact one, would ask every person for their password. |
| Hash the record's bytes | After a rollback, whoever has the key could reset to a guess, and compare. The ids are random, or a keyed hash of a share. |
| The record's mark alone | A write whose later look fails, or a reset that loses a race, would leave the key unconfirmed. |
| Look again after each `restore` | It adds a round trip to the main job. |

**Cost.** The question replaces the recall of an unused id. With the password check on, `turn_on` makes one more call. Nothing is stored in the fleet, so it needs no format.

**What is left.** A box of 0.3.0 gives no marks, and the library then goes by the version, after one more round trip. A check that was made then is not used once there are marks.

**Tests.** `after_a_rollback_a_backup_confirms_no_key_and_no_password_that_was_undone`, and the case `a_version_that_is_used_again_confirms_nothing`.
