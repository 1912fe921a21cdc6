# The pepper, closing and the one queue, reviewed

An independent review attacked [the pepper](pepper.md), the closing of locked accounts, [the one queue](one-queue.md) and the opening of
[older copies](abandoned-forks.md). It found no wrong answer and no further guess.

## What it found

| finding | how we knew | outcome |
|---|---|---|
| **Junk in the shape of a `finish` starved a box.** Any link's `finish` had the best rank, so it pushed every honest call out of the queue. | 300 strangers' links to a real box with one thread for calls: 60 of 60 recoveries through it were refused, in each of three runs. | A stranger's `finish` now ranks below a gateway's opens. 60 of 60 were served, in each of three runs. Such junk can still shut out much-used tokens and links that are not yet proven. |
| **The Rust client could send the pepper to a box.** It sent all that follows the first `~`, unless that spoiled the claims. | Credentials that were wrapped twice, or had a note after them, reached a real box. TypeScript refused them. | A token may hold only a JWT's characters. Kotlin and Swift share the mend. |
| `--token-file CREDENTIALS` printed them. | The error for the old `--token` suggests that option. | The error no longer quotes the path. |
| A rollback can undo a lockout, change or deletion at home, and leave another log's fence. No try on that account is then answered. | A test of requests. Closing adds lockouts to the two older cases. | It has since been [mended](bugs/uneven-rollback.md). |
| The simulator forgave too much. A slow try that heard `locked` for a closed account became `unknown`, even with the right password, and nothing checked that `locked`. | By reading. | A plain right try is no longer forgiven, and each forgiven try adds a `status` that heard `locked`. |

The threat model also now says that a broken box sees when a password is used again, since an account's salt never changes.

## What held when it was run

- **Closing.** With every account closed 20 ms to 1 s after its lockout, 1,420 seeds passed, 120 of them with TPMs and amendments. So did 1,000 unchanged seeds.
  Those forgave no try at all, so only the shortened runs tried the stricter history, over 3,400 times.
- **A wrong pepper,** on five real boxes: a recovery, a change, a new key, an erasure and a reset were denied, an enrollment heard `exists`, and the key then
  came back with ten guesses left. No log, disk or other file of the fleet held the pepper or its secret.
- **A fork's copy that starts within the named one** opens, but takes no entry and no seat, so it serves nobody. No test had shown that, and one now does.

## What was only read

- Both clients compare the check wherever a `finish` is sealed. A stretch from typing is matched by its salt, so it never serves another pepper.
- No answer or later file lowers the cost or drops the pepper, and `fleet-file` applies the phone's rule. A repair gives a box nothing that an enrollment does not.
- `vsss-rs` 6.0.1 draws its coefficients from the whole field. Its own notes say that an earlier release did not.
- The TypeScript client, the Kotlin and Swift wrappers, and the two example services were not run.
- A deletion's ten minutes count from its first step. If it is settled late, a wrong try that raced it may hear `locked` sooner, which is true.
