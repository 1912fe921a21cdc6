# With two writes in doubt, a person who has no key may lose a guess

**How it showed.** An independent review held a change of password back, and asked for a second write: another change, or an erasure with a typo. Then the first arrived. The app hears `MaybeChanged`, which is true, and names no password.
An app that holds the key resets for nothing. Otherwise the person must choose among the old password and the new ones, and a wrong choice costs a guess. Release 0.1.0 said which of up to ten writes had taken effect.

**Cause.** [A bookmark](../one-bookmark.md) kept only the last write's name. The second write took that place before it leaves, even if it then proves wrong.

**Fix.** The bookmark keeps the name and the date of every write in doubt, with no limit. The last write's fate still settles the common cases, in at most two recalls. Only where the answer was `MaybeChanged` does the client recall the others, the latest first.
If its own writes account for the present version, the app hears `OwnChange`, and `password_set_at` says which password that is. Dead writes are dropped as they are found, so a list too long for one deadline takes several calls, each refused at no cost.
A receipt no longer fits a file's name, so a folder keeps it in a file that is named by its hash.

| also weighed | why not |
|---|---|
| An obstacle for "the old password is certainly gone" | It covers only one write. |
| A box tells who made the record | One recall in place of one for each write, but a new answer in the kernel, and the phone needs the names all the same. |
| Count back ("the last but one") in place of a date | A call that is cancelled before it begins makes the library's count and the person's differ. |

The first draft dropped a dead write without a trace, and so hid another device's change behind `NotYet`. An old test caught that.

**What is left.** [No password was named](no-password-is-named.md) if another device had written too.

**Test.** `a_person_with_no_key_learns_which_of_two_changes_in_doubt_took_effect` and `the_first_of_a_hundred_resets_in_doubt_is_named_by_its_date` in `crates/client/tests/virtual_time/bookmarks.rs`.
In the random stories of both clients the person now goes by the date, and `MaybeChanged` fails a story in which only this phone's changes took effect.
