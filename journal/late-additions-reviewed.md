# Saved tables, the budget for writes, later files and peers' clocks, reviewed

An independent review, as an attacker with every host, disk, gateway and admin port, but no chip's secrets and no custodians. It was short,
and mostly reading. Each part says what was run.

## Mended

Each had a test that failed first. `d3ec0fb` has both.

**Two savings could be mixed if the machine's entropy repeated.** Only a random salt tied a saving's parts together. Each of the five files has a fifth of
*every* log's wrong guesses, but a replay goes on from each log's own head. So one older file among four newer ones forgets guesses for good. A box rules from its own
ledger, so it would compare an eleventh guess, and tables open on any box of the fleet. The test shows the mixed files being taken; we did not go on to make the guess.
It needs the same 32 random bytes twice, as from a machine put back to an image, and boxes rely on fresh entropy elsewhere too. But the ledger's blocks need none, and a short cut should be no weaker.
The salt now covers the five heads. Each part is also bound to the one before it, since one ledger can lie in memory in several ways. Tables saved before this no longer open, which costs a replay.

**A saving that filled the disk left it full.** The runbook starts the box next, on a disk with no room. A failed saving now removes its files.

## Mended later

[The table of weakenings](weakenings.md#what-the-journal-left-unmended) says how each of these ended. The last has a case in `a_box_goes_by_the_majority_of_the_clocks`.

- **A box on a TPM cannot save its tables.** A TPM unseals once for each boot, and the image has no shell. So on the only chip that protects anything,
  every start is a whole replay, and the two minutes after ten years are out of reach. The likely cure is to save at the start, from the ledgers that were just loaded. (Read only.)
- **A withheld file can lower a record's cost.** A phone that has only the founders' file writes a new password at the founders' cost, even over a dearer record. It never goes below that. (Read only.) It has since been [mended](bugs/an-old-file-lowers-the-cost.md).
- **A change of password that is in doubt is known by its stretched passwords.** Suppose that it took effect at a new cost, and the app renews its token, prepares, and makes the same request.
  The Rust client then does not know it, and tries the old password, which is by now wrong and costs a guess. At one cost that happens one retry later. (Read only.)
- **A box that has heard only one peer goes by that peer's clock.** If that clock is wrong, the box may deny callers until it hears another. It has no majority then, and could serve nobody. (Read only.)

## What held

| question | why not | how we know |
|---|---|---|
| Old, cut, damaged or half-written tables, or another log's | All five open or none is used, and old ones are a prefix of the one ledger. | Unit tests. The new fuzz target `tables` ran 20,000 random inputs of flips, cuts and splices. It took 3,169, each exactly one whole saving. libFuzzer has not driven it. |
| Another fleet's tables | The key comes from the seed. Test fleets share one, as they do for blocks. | Read. |
| Tables of another chain | The check of the head's tag stops accidents only, since an operator can write those 16 bytes. He then has what that chain's ledger files would give him. Only a [TPM's rollback](../docs/tpm.md#the-limit) makes a second chain. | Read. |
| A crash, or memory without bound | Counts are read only from parts that have opened. A false length costs 256 MiB for each of five threads at most. A holder of the fleet's secrets could crash a box with false tables. | Read, and the fuzz target. |
| Something to test offline | The tables hold no verifier, and are sealed. Their lengths tell what the ledger's do. | Read. |
| A field that differs from a replay | Each is saved or follows from those that are. The compiler demands a decision on any new field of `Ledger`. | Read. The simulator caught four planted omissions. |
| An account in another shard after a change of `log2` | The shard's number is now on the disk, and `log2` may differ between libraries. But no input lies within 319 units in the last place of a boundary. | Computed for all 2,047 boundaries. |
| A wrong answer from the budget | The log decides. A retry of a write that is done is recognised before the budget is asked, and clients report `allowance_spent` after a `finish` as `unknown`. A change that is refused early compares nothing. | Read. |
| An erasure, deletion or recovery stopped by it | None asks it. | Read, and the fleet's test of erasing and recovering. |
| A file that nobody ordered | The call has no body, the amendments are committed ones, and the root's other messages are other hashes or certificates. | Read. |
| A phone rolled back, or moved to another key | Serials only rise, under a lock, and the key is never the order's. An app that does not keep the signed file starts again from the one that it shipped. | Read, in Rust and TypeScript. |
| A right password that costs a guess | A phone proves only at the cost in a sealed answer. A wrong clock only ends a ticket, and the try goes on with the same share. | Read. |
