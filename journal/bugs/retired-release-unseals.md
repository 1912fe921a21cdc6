# A release was called retired while a box still unsealed for it

**How it showed.** One box was off during a retirement. `order submit` said that the order was carried out, and the retired release then got the secrets on that box.
An independent review found this bug.

**Cause.** The tool waited only for the logs. Nothing signed showed what each TPM held.

**Fix.** Each report now has the serial of the approvals that its TPM's slots fit, which rises only after the erasure. For an order that drops a release, `submit` waits for that from every seat.
Otherwise it fails, says that the amendment is committed, and names the seats. It can be run again.

**What stays open.** A box that is kept cut off cannot be made to forget: its TPM changes only by commands on its own machine, and gets none. A lease that ran out would make it forget, but a TPM has no clock that runs while it is off,
and a fleet that was down for longer would lose every key. A chip that has lost its seat is not asked. Reports are signed by the fleet's root, so whoever has already exploited the old release can forge them.

**Cost.** A retirement is not reported as done while any box is down. Reports have one more field.

**Test.** `a_release_runs_only_between_its_approval_and_its_retirement` has the report. `a_box_that_was_off_while_its_release_was_retired_is_named_and_unseals_nothing` is expected to fail, at its last line.

**What [epoch keys](../epoch-keys.md) leave of it.** Retiring a release begins an epoch, and no box gives its key to a TPM that has not signed that it has dropped the release. So the retired release gets the seed, that chip's identity and the earlier epochs, and opens no copy of a later disk (`that_box_gets_no_later_epochs_key_until_its_tpm_has_dropped_the_release`).
With the identity its exploiter can ask for later keys as that seat, so a seat that `submit` goes on naming needs a new chip. With the seed he can read recorded calls, and speak as a box. Only a new fleet ends that.

**The seed once approved releases too.** Files of epoch 0 always open, so its holder could forge a ledger, or one frame, that approved his own release. Any box's TPM then sealed its root to that, or with an empty list erased it for good. [An independent review](../new-trust-reviewed.md) found that by reading.
Now a box changes its TPM's approvals only on custodians' signatures, which it checks from the founding charter in its chip, through each change of custodians. The tests are `the_seed_makes_no_tpm_unseal_for_a_release_that_custodians_did_not_sign_for` and `a_ledger_whose_approvals_no_custodian_signed_changes_no_tpm`. The seed and a quorum of *former* custodians' keys [still pass at a TPM that missed their leaving](former-custodians-approve-a-release.md).

**With the seed and a running box, he still reads what is written later.** Signatures show that an order was given, and not that no later one was. The first of these is `the_seed_and_an_identity_that_still_has_its_seat_get_no_later_epochs_key`, which is expected to fail. The rest are by reading.

- He asks for keys as the broken chip, and lies about its approvals.
- Once that chip is retired, he shows a box a ledger that leaves the retirement out.
- He welcomes its blank successor himself, with the approvals from before the retirement.
- He forges a log that switches to a key of his own.

Chips could anchor enough to stop each of those, but that would gain nothing. The seed also opens tickets, so one `open` with a token gives him an account's wrapped key and the means to test its password, with no epoch's key at all. And phones seal each new record to the seed. So epochs protect *copies of disks* from him, and only [a new fleet](../a-successor-fleet.md) protects a running one.

**A lease was tried on a software TPM, and reverted:** `be5e8692`, "Try a lease on a release's slot, by the TPM's clock". The slot's policy ended 4 s later. After 12 s with no power the TPM still gave its contents, and it refused only once it had run that long. The attacker keeps the box off, and needs one boot, so we did not build it into the box.
Nor can any rule inside one machine do it. A machine that was off is the same whether or not its release was retired meanwhile, and in one case it must start. So it would have to need its peers, as below.

**For the seed itself nothing was built.** Phones seal their calls to a key that follows from it, and every fleet file that an app has shipped must go on working. So its holder is a box to those phones until they have another key, and that is a move to a new fleet.

**A fix for the seed may exist, so this stays open.** An independent review suggested that each TPM hold only a share of the secrets, dealt anew at each retirement, and that a box get the rest from attested peers at each start. We thought that through, and built nothing.

- No design helps against a flaw that the operator knows while the release is approved. He takes the secrets then, and they never change. What is at stake is a flaw that is found later.
- Promise 5 lets any 23 boxes reopen, so at most 23 shares may be needed. It also lets 23 commit a retirement, so 22 can be kept back. With exactly 23 needed, those 22 would yield nothing. So the idea is sound, and would raise the attacker's need from one box to 23.
- But he can also keep one box *running* the old release, with the whole secrets in its memory. So a box that is cut off would have to forget them by a clock. A long partition would then cost a closed vault, where today it heals by itself.
- He can cut the power of a 23rd between its vote and its erasure, or collect old shares from chips that lose their seats. So every new chip would need a new dealing too.
- The 23 that commit must erase their old shares, though any 22 boxes may be lost the next moment. So the new shares of the absent boxes must already lie with them, sealed to those boxes, and survive a power cut at any step. A mistake there loses every key.

That is a new protocol for starting, reopening, seating and retiring, and far more than a few hundred lines. A flaw in it would be worse than this bug.

A chip that has lost its seat is the same case. It unseals only for the releases that it last knew, and those give nothing away unless they have a flaw. So destroy it.
