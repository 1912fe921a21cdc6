# With two writes in doubt, a person who has no key may lose a guess

Open.

**How it showed.** An independent review held a change of password back, and asked for a second write: another change, or an erasure with a typo. Then the first arrived. The app hears `MaybeChanged`, which is true, and names no password.
An app that holds the key resets for nothing. Otherwise the person must choose among the old password and the new ones, and a wrong choice costs a guess. Release 0.1.0 said which of up to ten writes had taken effect.

**Cause.** [A bookmark](../one-bookmark.md) keeps only the last write's name. The second write takes that place before it leaves, even if it then proves wrong.

**Why it is open.** To keep more names brings back the list and the news, and an app would again have to remember which call set which password.
A further obstacle, for "the old password is certainly gone", was drafted and dropped: it covers only one write, and the app would do just what it does for `MaybeChanged`.

**Test.** `a_person_with_no_key_learns_which_of_two_changes_in_doubt_took_effect` in `crates/client/tests/virtual_time/bookmarks.rs` is expected to fail.
