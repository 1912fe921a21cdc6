# A start could put the only durable copy of a chip's marks or keys at risk

**How it showed.** An independent review found it by reading. It was not tried on a disk that fails.

**Cause.** A start wrote only the copies of the marks that read as unsound. But [after a failed sync](failed-sync.md), a whole pair reads as sound from the cache. The next write then goes to the other pair, which alone has the acknowledged marks on the disk. A power cut in that write would set them back by one batch.

A stand-in's keys had the same flaw, and another: a start that found the second copy torn wrote the first one first. A second power cut could then leave neither, and the chip would not start.

**Fix.** A start always writes both copies again, one at a time, and a sound one last.

[Since then](../two-syncs.md) a start drops the file from the cache, and the marks have a third copy.

**Cost.** Up to four more syncs at a start.

**Tests.** `a_start_writes_the_current_copy_again_though_it_reads_as_sound` and `a_start_mends_a_torn_or_missing_copy_before_it_touches_the_sound_one`.
`a_failed_sync_a_restart_and_a_power_cut_in_any_write_lose_no_marks` plays the whole story for the marks, on a model of the cache, and fails without the fix.
