# A rollback of the successor loses a key that had moved

**Mended on TPMs, in format 7:** [the move waits for an advance that comes anyway](../moves-and-rollbacks.md). Restored stand-ins stay a limit. A fleet in format 6 does not know when a copy was parked, so `so_does_one_that_moves_to_a_fleet_in_format_6` is expected to fail. The rest of this page is from before that.

**How it shows.** An independent review put back a successor's machines, with their stand-in chips, to before a move. The custodians reopened it, and the key was in neither fleet. [Giving up exactness](giving-up-exactness.md) can do the same. No exact reopening on real chips does, and each of these also loses the enrollments of that time.

**The first argument.** After the rollback the new fleet has nothing of the account, so the old one must hold enough to give the key. Fleets never talk. So it would hold the same after the tenth guess, an erasure or a deletion in the new one.

**Its flaw.** The rollback also brings back the new fleet's secrets of that day. The old fleet could keep a copy that is sealed under one of them, which the new fleet erases when the record arrives. Only a rollback could then open the copy.

**What was tried.** The test keeps the copy itself, and parks it again after the rollback. The old voucher then brings the key back. So only a safe place for the copy is missing, and none has been built:

| place, on paper | why not |
|---|---|
| The old fleet keeps its own record, or the plain copy | It outlives a deletion, in the very fleet that is being left because it was broken. |
| A copy under the new fleet's epoch key | That key lasts for a month, so the two running fleets would hold a locked record for as long. |
| A copy under a key of the account's own, which is erased on arrival | This would do. But the key must be in every earlier image, so it takes a tree of keys that is punctured at each move. The old fleet also needs a new kind of row, and the move three new messages. |
| The phone waits between `park` and `leave` | An image from before the `park` undoes both. |

**Built, for TPMs, and reverted:** `a5660b8c`, "Try advancing the TPM before a parked copy is acknowledged". A `park` counted like an amendment, so no order could undo it, and the old fleet repeats its voucher for ever. The key then outlived an order that gave up exactness.
But ten moves took ten writes on a TPM. Parks can share one, but a phone waits only 10 s, and a write every 10 s wears a chip out in 58 days. Anyone with tokens could keep that up, and destroy every key. It does nothing for stand-ins.

**It does not reduce to the two limits,** though it takes one of them. Those undo what the new fleet acknowledged, and this also loses a key that the old fleet had kept for years. Once a move ends with no chip's write, the key must follow from the old fleet as it is and the new one as it was. That leaves two ways, and neither is built:

- The move waits for an advance that comes anyway. That is up to 25 minutes, and leaving needs the backup key, so the app must come back with it. A move would no longer be one call, and restored stand-ins would still lose the key.
- The old fleet keeps a copy, under a secret that the new one erases, as in the table. On TPMs a secret for each advance would do in place of the tree, but a deleted record would then last for about an hour, and not ten minutes. An old fleet on 0.2.0 can keep no copy at all.

**What happens.** Calls say `invalid`, and never `no_account`. [Delete the name](../../docs/account-service.md#two-fleets). A phone that holds the key then enrolls it under the next generation.

**Test.** `a_key_outlives_a_rollback_of_the_successor_to_before_its_move`, on stand-ins, is expected to fail. Those on TPMs are in `hostile/tpm/moves.rs`. `moves_cost_a_tpm_no_write` failed with the attempt.
`a_name_that_is_stranded_between_the_fleets_is_deleted_while_the_old_one_counts` is expected to fail too: after the order `predecessor`, [such a name cannot be deleted](deletion-leaves-the-old-fleet-out.md) until `--gone`.
