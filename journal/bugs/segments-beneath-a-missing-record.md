# Segments piled up beneath a record that no box had

**How it showed.** In a test of the store, a partition with one record missing kept one more young segment after each fold. Its erased records would have stayed on the disk for good.
An independent review found this bug, before any release had it.

**Cause.** A whole segment gave way only to whole ones, and every fold of that partition lacked the record.

**Fix.** A young segment gives way to any later old one that is not damaged. An earlier old segment that is whole still stays, since it may have the record.

**Cost.** None. No format changed.

**Test.** `segments_do_not_pile_up_beneath_one_that_lacks_a_record_for_good`.
