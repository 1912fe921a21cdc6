# A founding failed because the TPM was busy

**How it showed.** One run of CI failed in a test's set-up: "seat 0 has not proved that it made the secrets; do not ship its key", since "the TPM failed: it is busy; try again". A founder would have been told to distrust a sound box.

**Cause.** Strangers can send a challenge, so a box lets none queue for its TPM. Just after the founding it uses the TPM itself, which is when `found` asks. The tool asked once. The lab hid the same race in `attest`, by trying again.

**Fix.** `found` and `attest` repeat the challenge for up to a minute while the box is busy or silent.

**Test.** `a_founding_waits_for_a_tpm_that_is_busy` failed with those words.
