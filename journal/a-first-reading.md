# A first reading

The code had just been moved and renamed, and its authors could no longer tell what a stranger would miss. So a reviewer
who had the repository alone started at the README, with two tasks: say why there is no eleventh guess, and trace one
right and one wrong recovery. It was a reading, not a test: no fleet was run.

**The rule was one click away, and the argument held.** In the reviewer's words: each wrong comparison leaves its try stuck in a
lane. Only five tries are ever let out of all their lanes. Each other one keeps a lane to itself, and there are five lanes.
The two traces are now in [the architecture](../docs/architecture.md#one-recovery-file-by-file).

| what misled | what was done |
|---|---|
| "The committed attempt is the count", but also a tally "puts it on the count". Which spends the guess? | The hold does. The rule, the architecture and the glossary now say so. |
| "Five pardons and five lanes make ten" was a sum with no argument. | The architecture gives the argument in a short paragraph. |
| The size of a box was the first version's. | Counted again: see below. |
| The reading order left out `ledger/committed.rs` and `ledger/guesses.rs`, on which the rule rests. No document mapped the core's folders. | Both are added. |
| A box had "its ledger". It has five. | Mended. |
| The way from a held try to its tally had to be guessed: it goes through `begin` and `place` a second time. | A comment says so. |
| `judge` in `calls/finish.rs` judges nothing, unlike `Ledger::judge`. The client's `Attempt` is not the glossary's attempt. | Explained, but not renamed. |
| The glossary lacked try id, stretch, doubt, slot, locator, courier, pump, link, frame, entry, replica, orphan, tick, core, event and effect. | Added. |
| The comments on `settle` and `afresh` were riddles, those on `Stage` and the ledger were not quite true, and one table of threads lacked one. | Rewritten. |
| One anchor was dead, and the index of documents lacked the soak. | Mended. A script checked every other link, anchor and path. |

**The code that a box runs has grown by 54%.** Both rows are counted with the architecture's command, in `rustfmt`'s default style.

| | `protocol` | `core` | `box` | in all |
|---|---|---|---|---|
| the first version, at `745f5e4` | 906 | 7,061 | 3,357 | 11,324 |
| at `dd918e3` | 1,731 | 10,104 | 5,625 | 17,460 |

The TPM is 1,541 of the 6,136 new lines. A box now runs about twice as many lines as Juicebox's trusted code, and more than
SVR2's, though those two were counted in another way.

## A second reading, of the kernel alone

Once the kernel was [walled off](kernel.md), another reviewer had the repository alone, and had to explain the limit from `crates/kernel` before opening any document.
They found the argument: every wrong try beyond the five that are pardoned occupies a lane, tallied or not. They traced it through retries, crashes, old disks, reopenings and changes.

**They also found a hole in the wall.** `Files::goal` was a public field, and a `Tip` can be decoded. A host could make a tip with facts of its choice, such as two fences that clear an account's
holds, and have the ledger absorb it: unlimited guesses. No test had looked from the host's side. It is now private.

| what misled | what was done |
|---|---|
| The proof, the architecture and the README's first lines left out that a TPM's reopening can undo 25 minutes. | All three now say so, and so does the kernel's first page. |
| The kernel never named the platform, so `Keys` and `Operation` seemed to be the host's. | Its first page lists all that it takes on trust. |
| "Count" meant the commit, the hold and the tally, and sent them looking for a counter. "Pardons only the first five" was false of the other lanes. | The rule's first lines are rewritten, and name the two things elsewhere that they rest on. |
| `judge` in `calls/finish.rs` judges nothing. The first reader had said so too. | It is now `attempt`. `Hold`, the reason for no pardon, is `NoPardon`. |
| "Host" meant the program and the machine, "clock" two clocks, and "above" both directions. | Reworded in the kernel and the README. Other documents still use "host" for the machine. |
| The reading order left out the reopening's quorum, the check for forks and the host's files. | Added. |
| The README did not say that the tenth wrong guess erases the key. | It does. |

The glossary gained four of the twelve words that they missed. The rest are the code's own, and are explained where they are defined.
