# An enrollment destroyed a key in mid-move

**How it showed.** In an independent review, an account had left the old fleet, and its phone had died. A token with the scope `enroll` then enrolled over the parked copy, which was the only one. Parking over it, or moving the bare name in or out, did the same and made no event.

**Cause.** A name with a parked copy counts as vacant, since most such copies are left over from moves that never got further.

**First fix.** An eviction needs a scope that could lock or delete the account anyway, and shows as `erased`. But a sign-in has such a scope. So an honest app that named no predecessor, or another one, still heard `no_account` and enrolled over the copy.

**Fix.** A parked copy now gives way only to a step of a move from its own predecessor, or to an enrollment of the same key. Anything else is `invalid`, and is told that a key is on its way.
The box compares the two reset checks, which say nothing of a password. The command names the version that was compared, so a host gains nothing by holding it back.

| way on, if the old fleet is lost | |
|---|---|
| An order that declares the predecessor gone | It is a new ceremony, and the same order by mistake loses keys again. |
| A flag on the enrollment | It changes the wire and every library, and an app could set it always. |
| **The phone enrolls the key that it holds** | Chosen. That is what [the runbook](../../docs/runbook.md#a-lost-fleet) said already, and it loses nothing even if the old fleet is alive. |

**Cost.** Someone whose move was cut off, whose old fleet is lost, and whose phone does not hold that key must have the name deleted, and start a new generation.
The library of 0.1.0 cannot read the refusal, and gives up at its deadline. A stolen sign-in could still park over a copy, until [a later fix](sign-in-parks-over-a-copy.md).

**Test.** `a_move_that_was_cut_off_outlasts_every_app_that_does_not_name_its_predecessor`, and `only_a_token_that_could_lock_the_account_evicts_a_parked_record`. Every library runs both paths in `clients/cases/successor.py`.
