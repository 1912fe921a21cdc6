# A software TPM wrote to a folder that a test was removing

**How it showed.** The `upgrade` stage of `.ci/run` failed at `f8f34bc2` with `Directory not empty: 'tpm'`, after the checks of that fleet had passed. It had passed with the same code before.

**Cause.** To cut a fleet's power, `verification/released/fleet.py` killed `hushvault up` and went on at once. The boxes die a moment later, and each TPM then takes its keeper's last write. In six cuts of six, three to five TPMs still ran when the script went on.
One of two places that then touch the folder slept for 3 s, and the other did not. `bench/rehearsal/upgrade` removed its folder in the same way.

**Fix.** Every process of the fleet inherits the end of a pipe, and the script waits until the pipe closes. The sleep is gone. The rehearsal waits for each TPM's lock. The kill is as sudden as before.

**Cost.** A tenth of a second for each cut. No product code changed.

**Test.** `verification/released/check.py`, which `.ci/upgrade` runs. It failed two runs of three without the fix.
