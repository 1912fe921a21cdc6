# A TPM in lockout kept its box out for nothing

**How it showed.** An independent test had another program use a password, and cut the power three times. The box then refused to start.

**Cause.** It looked at `inLockout` before it tried anything, though all that it uses is exempt.

**Fix.** It does not look.

**Test.** `a_tpm_in_lockout_attests_joins_and_keeps_its_marks` and `a_box_whose_tpm_is_missing_or_cleared_stays_out_and_one_in_lockout_serves`. The second used to demand the refusal.
