# One bookmark for all writes in doubt

## The problem

By an independent review's count, changes of password and key caused 44 of our first 209 bugs. A receipt listed ten writes, and the *news* said which had taken effect, by the phone's clock.
[An eleventh write](bugs/an-eleventh-write-in-doubt.md) sent the app to a password that was gone. Saving was optional, and no example called `resume`.

## Options

| option | for | against |
|---|---|---|
| A longer list | small change | only moves the limit, and each entry costs a commit to recall |
| Authorise every write by the key: recover, then reset | no receipts at all; estimated at 800 lines for 1,844 | two rival changes both hear `changed`; in earlier measurements 30 pairs of 30 failed the audit |
| One bookmark: a range of versions, and the last write's name | any number of writes; 100 characters where there were up to 908; at most two recalls where there were up to eleven | cannot say which *earlier* write took effect |

We took the bookmark, in `2920a39f`. [The protocol](../docs/protocol.md#repeats-and-receipts) has its rules. Where it cannot know it says `MaybeChanged`, and the app names no password.
An app that holds the key then resets for nothing. Without the key the person must choose, and may spend a guess that the news would have spared. That takes two writes in doubt, or a cancel. It was a regression, so [the earlier names came back](bugs/a-bookmark-names-one-write.md), for those cases alone.

## What each part gains

- **The range** mends the eleventh write. It stops any try above its floor, so an app need not resume.
- **Refusing without a place to save** makes the safe way the default. It breaks apps that never saved, our guide's own program among them. A new key and an erasure leave the password alone, so they are not refused.
- **The library's own store** loads as well as saves, so an app cannot do one without the other. A receipt is the name of an empty file: it cannot be torn, and two processes need no lock.
- **`acknowledge`.** To drop the receipt as the call returns would cost a guess if the app were killed before it showed the result. Forgetting to acknowledge costs one free refusal.
- **Marking in place of undoing.** A request marks what it settles, and the next one drops it. A lost outcome clears the marks, so the copy for undoing is gone.
- **[Remembered typos](bugs/a-retyped-typo-costs-again.md)** are independent of the rest.

A call with nothing in doubt sends what it did before. A repeat that recalls `changed` now always waits one more commit for the version, and a write behind a bookmark waits for one or two. Those are counts; we timed nothing.

## Wrong guesses

- **That it would halve the code.** The Rust session with its receipts had 1,860 lines, and has 1,928; the folder adds about 120. TypeScript's rules went from 873 to about 735, and its store adds about 130.
  The estimate of a half was made for the option that failed. Most of these lines are tickets, races, costs and peppers, which stay. What went is matched by what came: typos, the reader of old receipts, a save that can fail, and a type for each state.
  A request has 10 fields where it had 18, and an attempt 5 where it had 8.
- *That one version and one name would do.* Telling "in force" from "replaced since" needs the write's own first version, and telling "dead" from "not yet" needs the last.
- *That it is enough to recall once a ticket shows a later version.* Under a stale ticket, a new write took the place of one whose fate could still be learned. A try that writes now recalls first.
- *That a write found in force is always an "earlier change".* If a later change was asked for and never left, the person would think of that one. It is `MaybeChanged`.
- *That a restored receipt should raise the highest version seen.* After a rollback every box would seem to lag, for ever. Writing the TypeScript client showed that, and also that a new key's bookmark must not end unheard.

## How we know

The design has no exhaustive model. The Rust stories now kill the app before it shows a result, and often do not resume. A fifth of them begin with 13 writes held back across restarts, of which any may arrive.
After `MaybeChanged` their person picks the right password, so they check that the app is never *misled*, and not that the person never errs. They found [one old bug](bugs/a-preparation-ends-a-doubt.md).

On a busy shared machine, 8,000 stories and 1,000 of the simulator's seeds then passed, and all 53 cases in Kotlin and in Swift. One run of the audit on 15 boxes, in the dev profile, found no violation in 88,765 calls.
Each of its calls is a new phone, so it checks the races, and not the restarts.
