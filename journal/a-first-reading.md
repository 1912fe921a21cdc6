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
