# A repeated `startOver` destroyed another device's newer backup

**How it showed.** In [an independent trial](../trial-of-backup.md), a `startOver` failed after its deletion, and another device turned the backup on. The person repeated the call, as `failed` invites, and that deleted the new backup too.

**Cause.** Each call gave up whatever backup it found. Nothing recorded which one the person had meant.

**Fix.** Before anything else the call stores `given_up`: the generation, version and record mark that this `Backup` last saw. If it then finds another record whose key it lacks, it notes that one instead, destroys nothing, and gives `newer_backup`. So a first call also spares a password that was set after the app's last `status`.

| option | why not |
|---|---|
| Note only the generation | `turnOff` and `turnOn` make a new backup in the same one. And someone who has just set a password elsewhere has a way back. |
| Note only the generation and version | This was built. A move starts the versions again, so [a second trial](../trial-of-backup.md#a-second-trial) destroyed a new password that had the old one's number. A rollback reuses them too. |
| Note it only before the deletion | A call that fails earlier, with no network, is repeated just the same. |
| Lift the refusal only in memory | An app that makes a new `Backup` for each call could never start over. |

## What is left

- The refusal comes once. If the app dies before it shows it, the next call destroys that backup. The other device keeps its key.
- A device that has seen nothing compares only the generation, and on its first call nothing.
- The service deletes a name, and not a version. A password that is set between the device's look and the deletion goes with it.

**No expected failure can be written for the first.** An app that has shown the refusal and one that has died before it leave the same store, and make the same call next. The first case below demands that this call goes on.

**Tests.** The cases `a_repeated_start_over_spares_a_backup_that_was_made_since` and `starting_over_spares_a_password_that_was_set_since_the_device_looked`. Both libraries failed both, and later `starting_over_spares_a_password_that_has_the_same_version_in_another_fleet`.
