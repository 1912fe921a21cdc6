# Without `acknowledge`, every new account was refused

**How it showed.** An independent review changed a password and did not acknowledge. Each new `Account` then refused the right password, three times of three, where the guide says once. An app that makes an `Account` for each try could never recover.

**Cause.** The refusal settled the receipt only in memory. The store changed at `acknowledge` or at the same account's next call, since only those showed that the person had been warned.

**Fix.** The store now also changes once the app has outlived the refusal. Any one of these shows it:

| library | signs |
|---|---|
| Rust, Kotlin, Swift | The `Account` is dropped, but not by a panic. The process opens or calls another of that name on that folder. A second passes. |
| Node | The process makes or calls another `Account` of that name. It exits, but not by an uncaught exception. A second passes. |
| browser | The page makes or calls another `Account` of that name, or has been painted. A hidden tab is not painted. |

A cancel that came between the refusal and the app withdraws it, and puts the receipt back if that has gone.

| dropped | why |
|---|---|
| Change the store as the call returns | An app that is killed then, or fails on this rare result, next spends a guess with no warning. |
| Only a drop | JavaScript has none, and a phone ends an app without one. |
| Remember which password was refused, and let another through | Whoever read the store could test passwords against it. |
| Let the second refusal be final, whatever follows | An app that always fails on this result would spend the guess at its third start. |

**Cost.** A thread that sleeps for a second after such a refusal. A native process that exits within that second and drops nothing looks like a crash, so the next is refused too: to hear of an exit needs unsafe code. An app that gets the refusal, lives on and does not show it has not warned the person, and the library cannot know. An app that keeps receipts itself must still store `receipt()`.

**Test.** `a_try_is_refused_once_though_the_app_never_acknowledges`, in Rust, in TypeScript and as a case for all clients, and `a_refusal_that_the_person_has_not_seen_is_given_again`.
