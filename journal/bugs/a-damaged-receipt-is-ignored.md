# A damaged receipt in the folder was ignored, and the key erased

**How it showed.** An independent review flipped one bit in a receipt's file. The next run tried the old password, which was the tenth guess. By reading, Rust also went on when its folder had become unreadable, and a browser ignored a damaged item.

**Cause.** Files were written in place, so one that failed its hash passed for half written, with its write unsent. In `localStorage` nothing told a damaged receipt from another account's.

**Fix.** A file gets its name by a rename, once it is whole. One that fails its hash, is empty or cannot be read is damaged. An item has its hash as its value.
Nothing shows whose a damaged receipt is, so every account takes it for its own, once: it saves a receipt that stands for any write, and then an empty note. The damaged one stays.

While the store cannot be listed, every call but `status` is refused. In TypeScript, whose constructor does not fail for that, `receipt` is then not empty. The command line passes over only a home folder that its user cannot enter.

| also weighed | why not |
|---|---|
| The account in the file's name | Release 0.2.0 would ignore such files, and one may go back to it. |
| An error until someone removes the file | Nobody can do that on a phone. |
| Remove it once one account has heard | It may be another's. |

**Cost.** Each account that ever shares the store is refused once. A flipped digit in an item that 0.2.0 left in `localStorage` still passes for another account's, since it has no hash.

The first fix kept its note for good. A file of the same name can be saved anew and damaged again, and was then ignored. So saving removes the note: `a_file_that_is_saved_anew_and_damaged_again_is_heeded_again`.

An independent review found another bug in it. On a full disk 0.2.0 leaves an empty file, and the receipt that stands for it could not be saved, so every process was refused. Such a receipt is now kept as an empty file's name. To save only the note would have ended a doubt that lives. Test: `a_damaged_file_on_a_full_disk_refuses_one_try_and_not_all`. A store that takes no change at all, or a full `localStorage`, still has each new `Account` refused once.

A saved later fleet file needed no change: it is signed, and `adopt` fails on any damage.

**Test.** `a_damaged_file_in_the_folder_refuses_one_try_and_not_all`, `no_password_is_tried_while_the_folder_cannot_be_read`, and their twins in TypeScript's `receipts.test.ts`.
