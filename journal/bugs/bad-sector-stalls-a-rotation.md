# A bad sector under a lost page stalls a rotation

**How it showed.** An independent review found it by reading, and the simulator shows it. A page is spoiled on every box, and one box's disk gives an error for it. No box then [reseals](lost-page-stalls-a-rotation.md) that segment, so the old epoch's key is never dropped. Everyone else is served.

**Cause.** A read that fails proves no loss, since the page may yet be read, and be the last copy.

**Still open.** Nothing was built. A reseal that went past a failed read [has destroyed keys](lost-page-stalls-a-rotation.md#a-passing-read-error-in-a-reseal-destroyed-another-page), and no length of time shows that an error will last. It would take an order of the custodians that names the page. Until then, `RotationStalled` fires, and that disk must be mended or replaced.

**Why no box can decide it alone.** Take any moment at which a box would go past the error. In one run the error lasts. In another it ends just afterwards, and the page is the last copy of its keys. Until then every box has seen the same in both. So a rule that erases the key in the first run loses those keys in the second.

One more design was weighed, and not built: the boxes that can read their disks reseal, and the one that cannot keeps its file and its key. The rotation would end. But a copy of any disk opens with that one chip, so nothing would be erased until the disk is replaced, just as now.

**Test.** `a_rotation_ends_though_a_page_that_is_on_no_box_lies_in_a_bad_sector_of_one` is expected to fail.
