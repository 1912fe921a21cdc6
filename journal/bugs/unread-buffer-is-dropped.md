# A failed read of the double-write buffer lost a torn page

**How it showed.** An independent test found this before any release had it. A power cut tore the page that every box was [blanking](../purging.md), and reads failed for the first 8 s of the start. The page's other 21 keys were gone.

**Cause.** The start took the error for an absent buffer, and the next purge replaced that file.

**Fix.** A buffer that cannot be read stays, and a second one is used meanwhile. Each repair, reload and overwrite tries it again.

A second independent test added a rotation. The page then counted as lost, its segment was resealed under a new name, and the buffer no longer fitted. So no segment is resealed while a buffer cannot be read, and the rotation waits.

**Cost.** Two more attempts to open a file, for each of those.

**Test.** `a_buffer_that_a_start_could_not_read_is_kept_and_mends_the_torn_page_later`, and `no_segment_is_resealed_without_the_page_that_an_unread_buffer_has`.

## The late replay brought locked records back

An independent review saw that the buffer could undo blanks that had been made since, until the next start. A test of the store showed it.

**Fix.** Only a start replays all of a buffer. Later, a page or block that opens is left alone. One that was torn is purged anew once it is mended.

**Cost.** One more read for each page of such a buffer.

**Test.** `a_buffer_that_is_read_late_brings_back_no_record_that_has_since_been_blanked`.
