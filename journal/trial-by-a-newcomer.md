# A trial by a newcomer

**The problem.** Those who wrote the libraries also wrote their guide, and cannot see what it leaves out. So an engineer who had not seen the
project worked from the README, [the guide](../docs/apps.md) and the pages and examples that they link to. They read no library's source until
their program had run or was stuck.

## What was tried

All of it ran on one shared and very busy machine, so no timing from it means anything.

| | what | result |
|---|---|---|
| Rust, Kotlin, Swift, Node, and a page in headless Chromium | a program outside the repository, against 45 boxes: a weak password, enrollment, a typo, recovery, a reset with a wrong key and with the right one, and deletion | All five compiled at the first attempt. Three ran at once; Kotlin and the page did not (below). |
| the command for one person | every subcommand, with weak and empty passwords, no second line, six kinds of bad token, and missing or malformed files | Each gave a clear message and its own exit code. |
| `up`, `reopen`, `token`, `batch` | every option but working TPMs; every op; malformed lines; the `command` of a box and of a gateway; a lost majority; all boxes killed; restarts after SIGINT and SIGKILL | As [documented](../docs/interface.md). Fourteen guesses at once, through nine boxes, got ten `wrong` and four `locked`. |
| `bench`, `check` | the example workload, scaled down, on 5 boxes; then five attacks, five faults, six kinds of target, `prepared` and `way`, on 15 | No violation in 30,581 and 15,923 calls. |

## What tripped the trial

| | mended by |
|---|---|
| **TypeScript printed the backup key** when an outcome was logged, though its README said that secrets never print. | hiding it from JSON and from Node's console |
| **The examples switched off a safety check.** Those for Kotlin, Swift and the page allowed test fleets, and the trial copied that. A fleet from `up` never needed it. | taking it out, and saying what a test fleet is |
| Rust had no section in the guide, and its link led to a folder with no README. The dependencies and the order of `reset_password`'s arguments were guesses. | a section with a whole program |
| Node was not in the guide, and nothing said how to install the package, or that its results are in snake case. | the same |
| The page threw at its first password, since the worker was not bundled. The README warned of that, but gave no command, and said that every call resolves. | the command, and a sentence |
| Only the example's source showed how a page gets credentials from `up --page`. | a sentence |
| The Kotlin runner could not find the class of `my-app.kt`. | compiling a copy under a fixed name |
| `up --chip tpm`, in a build without it, failed after laying out the folder. The next `up` there ignored `--boxes-per-site 1`, and started 45 boxes. | failing first, and saying that an existing fleet keeps its shape |
| `bench` printed nothing to a script until the end. The trial gave five shares of clients to three sites, expected an error, and waited ten minutes on a run of two million accounts. | a line for each step, and saying that shares wrap around |
| The exit codes were only in `--help`. Nothing said that a box started by hand outlives `up`, or that an overlong `batch` line loses its `id`. | the interface's page |

**Hiding the key.** A property that is not enumerable would hide it in more places, but `{ ...outcome }` and `postMessage` would then lose the key
without a word. So the outcome only has its own way of printing. A browser's console ignores that, and the README says so.

## Left as it was

- `hushvault delete` asks for no confirmation, and exits with 12 when it succeeds, since that is the code of `locked`.
- The least strength is `leastBits` in Kotlin and Swift, and `leastStrength` in TypeScript.
- Nothing ran on a phone. The trial followed neither library's steps for packaging.
