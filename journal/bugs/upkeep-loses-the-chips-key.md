# Routine upkeep of a host lost its chip

**How it showed.** An independent test updated the Secure Boot lists of three hosts, and cut the power. No box started again. One boot under another machine id did the same, with or without a TPM.

**Cause.** `deploy/install` kept the only key under the defaults of `systemd-creds`: PCR 7, and a host secret that systemd deletes when it sees another id.

**Fix.** The key is sealed to the TPM alone, or is a plain file where there is none, and the operator has a spare. `keep-chips` carries an earlier install over, from the running box's own copy if need be. [The options](../a-stand-ins-key.md).

**What is left.** A *waiting* blank chip on a host with no TPM still opens only under the same machine id. `provision --later` checks it, and the runbook does that before it destroys the old chip. None of this has run under a booted systemd.

**Test.** Those in `procedures/host_upkeep.rs`, with the real `systemd-creds`. `a_waiting_chip_outlasts_a_new_machine_id_with_no_tpm` is expected to fail.
