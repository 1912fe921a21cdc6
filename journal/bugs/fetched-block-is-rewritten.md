# A power cut took a fetched block as the box wrote it again

**How it showed.** In the simulator, in 2 of 100 resizings with epochs. A whole box would have restarted with a gap, which it must fill from peers.

**Cause.** The box had fetched some blocks, and then caught up by its log instead. It wrote the first of them again, and a power cut tore that. A start then stood on the later ones.

**Fix.** A block that is there and opens is only synced.

**Cost.** One failed `open` for each block.

**Test.** `a_power_cut_takes_no_block_that_was_on_the_disk_before_the_box_came_to_write_it`
