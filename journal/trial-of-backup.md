# An independent trial of `Backup`

Someone who had not seen the project built an app in TypeScript on Node, and tried to lose a key with it, or to spend a guess that the person had not typed. It ran against three real boxes with cheap stretching, and the example account service.

**No key was lost, and no untyped guess was spent.** One bug left the person trusting a password that was gone, which loses the key if the phone is then lost. It is mended.

The README was enough to start a fleet, enroll, recover and find `judge`. The guide was not quite enough for the app: the callback's argument and the service's routes came from the examples and the type declarations. The library's source was read only after the first round of faults.

## What broke

| find | now |
|---|---|
| [A second change of password gave `failed`, took effect, and left `status` at `done`.](bugs/failed-change-is-forgotten.md) | Mended in both libraries. |
| `failed` says to offer the same call again. But a `startOver` failed after its deletion, another device turned the backup on, and the repeat destroyed that one too. The other device kept its key. | [Mended.](bugs/start-over-destroys-a-newer-backup.md) |
| Two devices set a password at once. Both heard `done`, sometimes from `status` too, and the loser's password cost a guess. No reminder approved it. | [Mended.](bugs/two-passwords-are-done.md) |
| An app that dies after its last write to the store has a new password, and the person has not been told. `status` gives `done`, as it does if the app died before the first. | The guide says to set one again. |
| The guide's own store broke its rules. `existsSync` is false after any error, and the folder was not synced after the rename. This was found by reading. | Mended. |
| The guide said that look-alikes in a code do not matter. S for 5, Z for 2, U for V and Cyrillic letters are refused, as is a code that is pasted with its label. None gave a wrong key. | The guide says what is taken. |
| `recoveryCode` fails with no network and after a lockout, even on a device that holds the key. | The guide says to show it early. |

Four finds were harmless:

- If another device writes after `prepare`, `restore` gives `done`, and `status` then asks for another.
- A device whose store takes no write cannot restore, even with a code.
- Of two processes that turn on at once on one store, the loser can make the device ask for a `restore`. They now take turns.
- One `status` gave `other_account` just after a killed `startOver`. The callback fetches the generation and the credentials in two requests, and the deletion probably came between. The example services now give both in one answer.

## What it tried

| fault | how much |
|---|---|
| `SIGKILL` at a random moment of each call that writes or guesses | 79 kills |
| Two devices make random calls. The app dies at a write to the store, or requests are held and delivered later, or an answer is lost. | 72 histories with 156 deaths; 53 histories came after the fix |
| Two processes on one store | 22 pairs of calls |
| Two devices call `turnOn`, `changePassword`, `startOver` or `turnOff` at once | each pair, three times |
| A store that cannot be written or read, fills in mid-call, is rolled back, or is emptied | once each |
| Every box is paused, and answers late | once |
| `checkPassword` after another device's write, a race, or a store's rollback | also after each random history |
| A recovery code as it is typed or pasted | about 30 spellings |

## What it did not try

Moves, passkeys, browsers, Kotlin and Swift. Rust ran only the shared cases. There was no power cut, no really full disk, no rollback of the fleet, no fleet of 0.3.0, and no hostile gateway beyond delay and loss. The trial's scripts are not kept.

## A second trial

Another newcomer built a Node app from the rewritten guide, and then read the changes that the first trial had caused. The fleets had three real boxes each, and cheap stretching.

**No device lost a key, and no `status` gave a wrong one. But a move spent a guess that nobody had typed, and `startOver` destroyed a backup that the guide said it would spare.** Both need a move and a second device.

| find | now |
|---|---|
| [A `restore` during a move repeated a password that another device had just replaced.](bugs/move-repeats-a-replaced-password.md) | Mended in both libraries. |
| [`startOver` took a new password in the new fleet for the old one with the same version.](bugs/start-over-destroys-a-newer-backup.md) This was found by reading, and then shown. | Mended in both. |
| [With no home, the anchor went to the temporary folder.](bugs/anchor-in-a-shared-folder.md) | Mended in both. |
| `turnOn` and `startOver` change the password on a device that has the key, but the guide asked for an unlocked device only before `changePassword`. | The guide says so. |
| The guide named neither a store's methods, nor TypeScript's options, nor where they go. `deadline` was silently ignored. | It names them. |
| A move by another device, or a rollback, gives `changed_elsewhere`. A rollback that loses a moved account gives `bad_call`. The guide blamed a new password, and the app. | It names those causes. |

These are left:

- The store's item has no checksum. A changed digit in `confirmed` makes `status` refuse, but one in `keys` makes that call give a wrong key, which opens nothing.
- A recovery code that is typed as the password costs a guess.
- The default anchor is 40 bytes, named by a hash of the fleet and the account. Other users of the machine may read it, and so test which names have a try without a verdict. It stays until that account's next verdict, so an outage leaves one for each account that a server tried. Node has no `for_many_devices`.
- After another code is entered over the right one, `status` gives `no_key`, though `changePassword` works.

It also tried 70 kills, 10 races each of `turnOn`, `changePassword` and `startOver`, three processes on one store, paused boxes, 12 spellings of a code, 221 damaged items, a store that fills at each write, and rollbacks of five accounts. An `Account` worked with no home, and with one that cannot be written. The examples of 0.3.0 still compile, in Rust and TypeScript.

Three tests had been changed:

| test | verdict |
|---|---|
| Two changes that race | It is stricter. |
| The two fleets' table | The library is right to give up on a silent fleet. But any call of 2 s was excused from discarding an outdated copy, so on a slow machine nothing checked that. Such a cell now runs again under a new name, and fails unless the call itself discards it. |
| The example page | No test had a second tab any more. One from before a new start now changes the password, and the new key must stay. |

A run of Kotlin's kills had printed three failures when it was cut short. The cases run three at a time, and the same cut prints exactly three in Node.

It did not try TPMs, a power cut, a read-only mount, passkeys by hand, Kotlin, Swift, or a hostile gateway.
