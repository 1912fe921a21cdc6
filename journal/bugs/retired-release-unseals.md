# A release was called retired while a box still unsealed for it

**How it showed.** One box was off during a retirement. `order submit` said that the order was carried out, and the retired release then got the secrets on that box.

**Cause.** The tool waited only for the logs. Nothing signed showed what each TPM held.

**Fix.** Each report now has the serial of the approvals that its TPM's slots fit, which rises only after the erasure. For an order that drops a release, `submit` waits for that from every seat.
Otherwise it fails, says that the amendment is committed, and names the seats. It can be run again.

**What stays open.** A box that is kept cut off cannot be made to forget: its TPM changes only by commands on its own machine, and gets none. A lease that ran out would make it forget, but a TPM has no clock that runs while it is off,
and a fleet that was down for longer would lose every key. A chip that has lost its seat is not asked. Reports are signed by the fleet's root, so whoever has already exploited the old release can forge them.

**Cost.** A retirement is not reported as done while any box is down. Reports have one more field.

**Test.** `a_release_runs_only_between_its_approval_and_its_retirement` has the report. `a_box_that_was_off_while_its_release_was_retired_is_named_and_unseals_nothing` is expected to fail, at its last line.

**Review.** An independent review holds that this shows only that one TPM cannot be made to forget, and not that no fix exists. If each TPM held a share of the secrets, dealt anew at each retirement, and a box got the rest from attested peers at each start,
a few boxes that were kept back would yield nothing. That is a new design for starting and reopening, and nobody has tried it.
