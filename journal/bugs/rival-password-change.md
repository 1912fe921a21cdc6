# The loser of two changes of password ended `unknown`

**How it showed.** In 10 of 10 pairs, within a second, on a healthy fleet (an earlier measurement).
An independent review found this bug.

**Cause.** The second half of a change may go only to the version that its key came from. When that version was gone, the client could not tell whether its own try had made the next one, and gave up.
A try whose record had changed its cost ended in the same way.

**Fix.** Both clients recall the try. If it was counted or took effect, that is the result. If it is dead, the call goes on with a fresh `x`, as if it had begun after its rival.
So the loser hears `wrong` if its password is no longer the account's, and otherwise changes the password of the rival's key. A repeat of an earlier call is still `refused`, since its password was typed long ago.

A fresh `x` earns no more shares: as before, the count of four starts again only at a key whose proof is right, since that box has the record already.
So a change of password goes on until its deadline. After a fourth share with no key the call recalls the try, and is `refused` if that is dead.

**Cost.** One more commit for the recall. The loser's try on the new record is a wrong guess like any other. No format changed.

**Test.** `rivals` in each client.

**Review.** An independent review read both clients for a second `x` while the first may still count, and for a fifth share. It found neither.
