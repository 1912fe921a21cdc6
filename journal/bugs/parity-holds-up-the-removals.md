# Mending a block's parity kept a full disk full

**How it showed.** An independent review found it by reading, before any release. A box had a full disk, one damaged block, and another whose parity was cut short, as a write that runs out of room leaves it. It never removed the files that it no longer needed.

**Cause.** After damage, no file goes until all those in use have been checked. Such a check may overtake a job that waits for room, because it only read. It had now begun to write parity, and so waited for the room that it was to make. It did so on the spare worker, which the other four logs need for their removals.

**Fix.** Only the slow pass mends parity. It overtakes nothing, and no removal waits for it.

**Test.** `parity_that_is_cut_short_keeps_no_full_disk_from_making_room`. Without the fix it fails only if the slow pass meets the damaged block first. `the_scrub_writes_a_blocks_spoiled_parity_again` demands that an urgent check writes none.
