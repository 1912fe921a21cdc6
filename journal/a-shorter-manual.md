# A shorter manual

**The problem.** The manual had 40,300 words in 16 pages, and we aimed at 33,000 in 13. The changelog had 3,400, much of it lists of fixes.

| option | words | outcome |
|---|---|---|
| Keep the changelog to steps and visible changes | −1,500 | Done. |
| Move the finer cases of three proofs, and the clients' timers, to this journal | about −450 | Done. The manual keeps each claim, its main reason and a link. |
| Drop what `--help` or the gateway's README says | about −300 | Done. |
| Say the most compressed sentences plainly, and name again what 0.3.0's pages showed | about +150 | Done. |
| Move benchmarking, the workloads' format and the dependencies into READMEs | −2,300 | Not done. Nobody would have less to read. |
| Merge the pages on TPMs, stand-ins and deploying | 0 | Not done. Each has one topic, and released programs name two of them in their errors. |
| Cut the protocol's receipts and moves, or the guide's `Account` | −3,000 | Not done. A second client needs the first two, and apps of 0.3.0 use the last. |

**We missed:** 39,700 words and 16 pages are left. We had guessed that much was said twice. Little was, since earlier passes had already cut the pages to the point where plainer wording makes them longer. A much shorter manual needs a smaller product: moves between fleets alone take some 2,500 words, in five pages.

**What was untrue.**

- The steps from 0.1.0 named `list-boxes` and `gateway-keys`, which are gone.
- The runbook said that a box fetches damaged data before it votes. It [votes sooner now](presence.md).
- The runbook left out that `fleet status` exits 1 on ledgers that differ.
- The page on upgrading said that a fleet in format 5 leaves epoch 0 only on an order.
- The sizes of three groups of crates were up to 1,300 lines too low.
- The proofs implied that the model of reopening covers [substitutes](substitutes.md).
