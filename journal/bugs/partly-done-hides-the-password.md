# After `PartlyDone`, an app could ask for a password that is gone

**How it showed.** A change of password takes effect unheard. The person then tries a reset, which is lost on its way, and the app restarts. `resume` says `PartlyDone` and then `NotYet`, so the app asks for the old password, and that costs a guess.
An independent tester found it in TypeScript and Kotlin, while attacking [the fix that brought it](earlier-change-of-a-live-change.md). At `025ebe6` that try was refused, and cost nothing.

**Cause.** No result said *which* write had taken effect, and `resume` stopped at the first that had. The random stories missed it, since on such a result they read the true password from the vault.

**The cases.** Each write in a receipt has taken effect, or was wrong, or is dead, or may yet arrive. Those that took effect did so in the order in which they last left. That gives the whole table:

| of the writes that took effect | password | key |
|---|---|---|
| none | as before | as before |
| only new keys | as before | the last one's |
| only changes, resets and repairs | the last one's | as before |
| both | the last change's, reset's or repair's | the last new key's |
| an erasure among them | go by those after it | go by those after it |

Nothing else matters: not which call was the latest, nor the repeats, nor the writes that are wrong, dead or never left. One that may yet arrive stays in the receipt, which guards the next try.
No fixed set of obstacles can carry this. Of three resets that are held back, any one may arrive, and "the new password" then means three things. To count calls would not do either, since the library never hears of one that is cancelled early.

**Fix.** An entry has the time of the call that sent it. A resumption recalls every entry, and so does any call that finds one to have taken effect. The app then gets `news`: the time of the last new password, and whether there was a new key. At first it had the key's time too, [which was a mistake](news-names-the-wrong-key.md).
An entry that took effect leaves the receipt only with that news. `PartlyDone` is gone. The time was chosen over a number because the person knows a password by it, and the app need store nothing more to ask for the right one.

**Cost.** Apps must read `news`. Receipts are version 4, with 8 more bytes in each entry, and show when a write was made. A call that hears of an earlier change waits for one commit for each other entry, nine at most, which was not measured.
Until [the bookmark](../one-bookmark.md) replaced the news, the guide listed what the library still cannot know.

**Test.** [One bookmark](../one-bookmark.md) has replaced the news, and the tests of the news have gone with it. Nearest is `the_password_that_a_change_in_doubt_has_replaced_is_not_tried_but_the_new_one_is`, in `crates/client/tests/virtual_time/repeats.rs`.
The random stories of both clients learn of their own writes only from results and news. Whenever no receipt is left, they also demand that the app has the true password, and no false key.
