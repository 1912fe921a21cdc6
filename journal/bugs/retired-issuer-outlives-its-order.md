# A retired issuer's key still deleted accounts

**How it showed.** A host cut its box off from the leader of log 0, and slowed its clock. Ten seconds after the retirement was carried out, the old issuer's tokens locked 22 of 30 accounts (an earlier measurement).
An independent review found this bug.

**Cause.** Only the box that took a call checked the issuer, once, by its own copy of log 0. A host had three more ways to the same end: not to call `Member::follow`,
to hold a checked call back, or to hold back the batch that it had become.

**Fix.** There are two checks, and [both are needed](../../docs/proofs.md#amendments).

- A request names its issuer. The vault ends it, at its start or at any later step, once the newest of its five ledgers has retired that issuer.
- A batch says how far its box had applied the log. If the issuers have changed since, the log voids its attempts, enrollments, changes and deletions. Tallies, fences and amendments in it still count.
  A batch that is still gathering when the box applies such a change is closed first, so that it does not pass for a later one.

A void request whose issuer is still in force begins again at once.

**Cost.** At a change of issuers, the calls that are under way take one more commit. Not measured. Boxes rule differently on the same log, so the links' version rose to 2.

**Test.** The three in `calls/tests/rollback/issuers.rs`. With amendments, the simulator holds a box's proposals back until every log has retired their issuer.
The planted bug is `amended-retired-issuer-acts-late`.

**Review.** An independent review read whether every box voids the same batches, also after a snapshot or saved tables, and whether a batch can pass for a later one. It found no flaw.
