# The layout of the code

## The problem

A reading of `8f88994` found 25 modules side by side in the core, 26 files in one circle of imports, and a ledger that imported the
requests above it. So the rule could not be read alone. Many names were ours only, and the constants were related only in comments.

## What we did

The core's folders now form a line, which its `lib.rs` lists, and each uses only those before it. The ledger uses the ids, the
charter and the keys, and nothing else. `core/tests/layers.rs` reads that list and the source, and also forbids circles in the box.
It fails if the ledger imports a request, or the TPM's code the driver. It reads text, so a macro could get past it.

Three knots made the circle.

| knot | options | chosen |
|---|---|---|
| The ledger takes a `Committed`, which only consensus may make. But consensus carries the ledger's commands and snapshots. | Put consensus first and make it generic over snapshots; move the facts out of the ledger; give `Committed` a constructor that anyone can call; or ask for a witness. | The witness. The ledger declares that a commit needs one, and `consensus/commit.rs` names a type that only it can make. The first option would have touched every frame, the second split the rule, and the third given up a check by the compiler. The test of forgeries has two more cases. |
| `Context` named every part's jobs, and every part named `Context`. | A list of effects in each part; or move what it names before it. | The move. Separate lists would reorder the effects, and then the simulator could not show that nothing had changed. So the journal and the store, which never see a `Context`, are `disk/`, and the beat and the relay, which never see Raft, are in `context/`. |
| In the box, the driver owned the handle to itself, and `boot` the error of all. | | `handle.rs`, `outbox.rs` and `error.rs`. |

None of the rejected options was built. A crate for each folder would have made most of the private names public.

Our first sketch had consensus before the ledger, the keys in `base/`, and all storage in one folder. Each was a wrong guess: the
keys are bound to the founding charter, and the other two are the first two knots. We also thought that imports were all there was
to check. A method needs none, and `consensus` was adding methods to `Context`, so the test forbids that too.

An answer used to wait in a public field of the proposer, and was wrapped once more to leave the core. Now rulings are passed to the
requests within the same poll, and an `Outcome` goes to the call as it is.

## Words

| was | is |
|---|---|
| ask; the core's ticket; the core's answer | request; request id; outcome |
| pace, sighting, article, window | tuning, usage, charter command, in-memory log |
| lobby, guest, board | connection limit, place, admission state |
| an amendment's `Change`; a status's `Objection` | `Provision`; `RefusedCopy` |
| `admit`, in the ledger, the charter and two ports | `comparable`, `may_link_with`, `enter`, `take_slot` |

No byte that is stored or sent changed, so a status still has a field `objection`, and an amendment one called `change`.

## Constants

The core's are in `base/tuning.rs` and the box's in `tuning.rs`, each with its reason, and the compiler checks the relations between
them. Numbers that shape a format or a table stay with it.

One relation was untrue. A graceful stop has 4 s, which a comment called more than the longest wait for a verdict. That wait is 140
ticks, and a config may set a tick of up to a second: a local fleet with more than eight boxes to a core uses 40 ms. Such a box could exit with calls
unanswered. That cost a retry, never a wrong answer. We could have narrowed `tick_ms`, which those fleets need, or stretched the stop,
which breaks the five seconds promised to operators. Instead a box that is leaving gives up any request within 3 s. At the usual tick
that changes nothing.

## How we know that nothing else changed

The simulator folds what happens in a run into a fingerprint. We compared it before and after each step, over 300 seeds of 5 boxes,
40 with amendments, 2 of 45 boxes and 1 under load, and it was the same. The fuzzer's corpus replays without a failure. The planted bugs
were refitted by script: apply to the old tree, rename and format both sides, merge, and take the difference.
Running them all showed that `success-resets-count` no longer built. It only added lines, and so was placed by line numbers that
earlier work had shifted. Each hunk that adds lines now also names the line before them.
After the last step, which moved the checks to `verification/` and the rehearsals to `bench/` and took rustfmt's defaults, all 47 were
caught in 200 seeds, or 40 under load. `workloads/` stays at the top, since scripts outside name it.
We did not time the peak before and after.
