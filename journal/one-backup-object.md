# One `Backup` object

**Problem.** An independent review built an app from the guide. Every call worked. But a correct app had to learn 11 calls, 13 results and 18 obstacles, and to write the riskiest part itself: which key to keep after a write with no answer. The obvious reminder, `recover`, locked the account of a phone that held the key. A forgotten password ended at `exists` and `denied`.

## Five rules

1. **A key is stored before it is sent, and is never removed.** So no order of kills and late arrivals can lose one.
2. **A password is set only by an enrollment or a reset.** Neither is a guess. Only `restore` and `turnOff` try a password, and one typed password costs one guess at most.
3. **A write is noted before it leaves.** While a new password is `unfinished`, none is tried. Any write that succeeds ends all earlier ones, since each names the version that it replaces.
4. **A key is said to be in force, or a password right, only while the vault has the record that showed it.** The version [was not enough](bugs/backup-confirms-an-undone-record.md).
5. **A [reset](bugs/two-passwords-are-done.md) or [a new start](bugs/start-over-destroys-a-newer-backup.md) replaces only the record that the device has seen.** This came later.

[The stored state](../docs/protocol.md#12-what-a-backup-stores) is one item, so each step is one atomic write.

| call | stores | then sends | then stores |
|---|---|---|---|
| `turnOn`, with no record | a new key; `unfinished: password` | an enrollment | `confirmed`, at the version seen before plus one; no `unfinished` |
| `turnOn` with a record, `changePassword` | `unfinished: password` | a reset with each held key, until one fits; a recall of that reset | `confirmed`, at the version that the recall shows; no `unfinished` |
| `restore` | | a recovery | the key; `confirmed`, at the version seen before |
| `turnOff` | `unfinished: erasure` | an erasure | no `confirmed`; no `unfinished` |
| `startOver` | as `turnOn`; if no key fits or the name is locked, it asks the account service to end the generation | a status of each earlier generation | the generation; then as `turnOn` |
| `restoreWithCode` | the key | | |

Killed in the third column, the device has the key and the note. `status` then says `set_password`, and one more write settles everything. A write that is refused puts back the note that was there before.

## Options

| question | options | chosen, and why |
|---|---|---|
| A change of password | `change_password`, or a reset | A reset. It is no guess, so no late copy can cost one. The price is that the app must ask for the device's own lock. |
| A new key | `replace_key`, or none | None: `turnOff` and `turnOn`, or `startOver`. `replace_key` is the one write after which two keys may each be in force. |
| Writes in doubt | Store receipts and `resume`, or one note | The note. It doubts at least as much, and Rust's `on_receipt` cannot report a store that failed. The person sets a password once more, which they could not have trusted anyway. |
| Which key a reset uses | A state for each key, or try all | Try all. A reset with another key is free, so an old recovery code or a lost race needs no case of its own. |
| A typo that is typed again after a kill | No memory; an anchor that goes with each verdict; one for life | One for life. It takes one write, and no kill can come between a verdict and its deletion. A broken box can then tell that this device repeats a typo. |
| Starting over | The scope `delete` for every sign-in; ten junk guesses; the service deletes | The service. With the scope, a stolen sign-in destroys a key in one call. Junk guesses were not typed, and spend the fleet's allowance. |
| The reminder | `recover`; a local hash; a local hash and the version | The last. A stale hash teaches a wrong password, which then costs real guesses. So a reminder needs the network. |
| The code | 64 digits; words; Bech32m | Bech32m, from a library in each language. Its checksum is proved to catch any four substitutions, and a fixed length catches the rest of single typos. Words need a list for each language. |

Only the chosen ones were built.

## Wrong guesses

- **That the public calls would do.** None gives the version. `Account` has an inner one for it now, a recall of an unused id.
- **That a reset which hears `changed` has set its password.** Of two that race, both hear it. The loser is not stored, so a recall of its id tells them apart.
- **That one of two racers always knows that it won.** If both are stored, the second was sent against two versions, and cannot tell which it replaced. Both devices then hear `changed_elsewhere`. The case first demanded one approval, failed, and then demanded only that the loser is never approved. With rule 5 it demands one again.
- **That a reset makes the very next version.** The kill test delivered a killed reset just before its repeat. The repeat was done, and `status` then asked for a restore. A reset that follows an unfinished write and cannot show its version is now made once more.
- **That `should_move` says whether the version was the old fleet's.** A killed move's last step arrived between the look and the recovery, with the same result. Now the fleet that was looked at decides.

## What it costs

Each call first asks for credentials, the status and the version. A prepared restore does that ahead, and then sends one call, as an `Account` does. A reset adds three calls to learn its version.

These are from `backup.py --times 70`: each request to the vault or the service is held for 70 ms, and the three boxes have no distance between them. The cost is the standard one, and the password check is on unless a row says otherwise. **The waits are upper bounds,** and the CPU time says more: Rust was not a release build, the four cores were shared with compilers, and a script relays each call. Kotlin's library was built before the two changes below.

| ms of wait (and of CPU), median of five | requests | Rust | Node | Kotlin | Swift |
|---|---|---|---|---|---|
| `restore`, from the tap, with no check | 1 | 101 (10) | 157 (80) | 138 (50) | 106 (20) |
| `restore`, from the tap | 1 | 292 (490) | 501 (750) | 401 (310) | 281 (430) |
| `restore`, unprepared | 5 | 774 (890) | 1,191 (1,840) | 1,093 (1,030) | 809 (1,040) |
| `change_password`, from the tap, with no check | 8 | 919 (20) | 816 (220) | 966 (70) | 928 (90) |
| `change_password`, from the tap | 8 | 918 (360) | 822 (740) | 1,273 (370) | 929 (510) |
| `change_password`, unprepared | 8 | 1,013 (1,020) | 1,028 (1,360) | 1,428 (960) | 1,000 (1,050) |
| `turn_on` | 6 | 915 (940) | 1,246 (1,700) | 1,266 (1,020) | 939 (880) |
| `status` | 3 | 326 (0) | 278 (70) | 347 (20) | 331 (80) |
| `recovery_code` | 3 | 322 (0) | 279 (100) | 347 (30) | 330 (80) |
| `check_password` | 3 | 513 (500) | 566 (680) | 777 (460) | 476 (510) |
| `restore_with_code` | 0 | 5 (0) | 17 (10) | 19 (20) | 12 (10) |
| `start_over` | 10 | 1,513 (1,180) | 1,777 (1,890) | 1,775 (1,140) | 1,473 (1,190) |
| `turn_off` | 5 | 658 (520) | 721 (860) | 644 (490) | 620 (590) |

The check's stretch was the largest avoidable part. Two changes were timed by turns, seven times each, on that link:

| change | call | before, ms | after |
|---|---|---|---|
| Rust stretches the check on four threads, and not one | `check_password` | 673 (601 to 812) | 486 (431 to 576) |
| The check is stretched while the reset is recalled | `change_password` in Node | 1,302 (1,096 to 1,618) | 1,013 (935 to 1,161) |
| Both | `change_password` in Rust | 1,339 (1,289 to 1,709) | 999 (972 to 1,155) |

Two gaps are left. A restore with the check waits for a whole stretch after its key has come. To store the check later would lose it whenever the app ends first. And a change ignores `prepare`'s look, which is three of its eight requests. Rule 5 would now make that look safe to use.

For an `Account`, `bench/tap` ran on three of those cores, with five screens each and release builds:

| median ms | typed: wait (CPU) | pasted |
|---|---|---|
| the terminal | 94 (1,511) | 239 (374) |
| Chromium with shared memory | 138 (2,810) | 347 (890) |

## What the tests catch

The kill test kills the Rust app and the Node app 224 times each. In TypeScript we took out one rule at a time, and a test failed each time: storing the key first, heeding the note, comparing the version, recalling the reset, and the tabs' lock.

## Taking turns

Each step reads the item and writes it back, so a second process could drop a key. A call now holds a lock from start to end, waits for it until the deadline, and then gives `busy`. The lock is apart from the store, since a keychain has none.

| where | the lock |
|---|---|
| Rust, Kotlin, Swift | `flock` on a file in the store's `lockFolder` |
| Node | It has no `flock`. On Linux it binds an abstract socket's name, on Windows a pipe's, and on macOS it opens with `O_EXLOCK`. Only the first has run. |
| a browser | Web Locks, as before |

The system frees each when its process dies. A lock file with a process id or an age was rejected: ids are used again, and a paused process would lose its lock and then write.

## No move without the password

A device that holds the key cannot move its record. The new fleet's verifier comes from the password under that fleet's own salt and pepper, and no box can make one. To park a record under a random password would destroy the person's. To carry the old verifier over takes a new kind of record, which is a change to the box.

`changePassword` and a right `checkPassword` do have the password, and could begin a move. But a move proves it with a recovery, which is a guess if another device has just written, and that breaks rule 2. It would need a move that takes the record's mark as its proof. That is not built.

## Limits

- A box of 0.3.0 gives only the version, so after a rollback rule 4 can be wrong there.
- After a change of password on one device, every other must restore once, since nothing free shows that the key is the same.
- A device that never restores does not move its record to a successor.
- Two processes on an app's own store can overwrite each other's step, if it names no `lockFolder`.
