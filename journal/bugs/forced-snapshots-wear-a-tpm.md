# Snapshots wear a TPM out early

**This is open.** A TPM should last ten years, and no stranger on the network should be able to wear it.

**How it shows.** A box that is cut off while a log grows by 16 MB needs a snapshot, and each takes a write. Whoever can cut its links once a minute, under load, wears its TPM out within a year, and needs no access to the machine.
The box must then get a new chip. If that befell a majority before anyone replaced a chip, the keys would be lost. We showed the writes in a unit test, and not on a fleet.
[An independent review](../tpm-bound-reviewed.md) found this bug.

A start can meet it too. Its first log [waits for a second](tpm-wears-out-early.md), and meanwhile acknowledges nothing. By our reading, if the log grows by 16 MB in that time, it needs another snapshot, and the start takes seven writes.
At ten such starts a day, ten years take 524,068.

**Cause.** A snapshot stands for any length of service, so [the bound on a rollback](../bounding-a-rollback.md#the-rule) wants an advance before it is acknowledged.

**What was tried.** We weighed three fixes, and built none.

- A box could ration its advances. It would then stay without a vote for up to 23 minutes after a cut, though any 23 connected boxes must serve.
- A snapshot could say how many empty entries and amendments it stands for, so that a short gap needs no advance. That should work. But it changes the ledger's format and the argument for the bound, where a mistake gives guesses.
- The log that waits could go on answering heartbeats, and so be sent fresh snapshots. Raft keeps a record of each answer until the sync, so that would help only for a quarter of an hour.

**What is done.** `TpmWearingFast` fires once a day's writes are twice what lasts ten years. At a write a minute that takes under five hours, and leaves most of a year.

**Test.** `a_box_that_needs_a_snapshot_every_minute_has_a_tpm_for_ten_years` and `ten_years_take_fewer_than_500_000_writes` are expected to fail.
