# An intent could outbid a TPM's last write

**Mended.** No release had it. An independent review found it by reading.

**How it would show.** The power fails with a warning, after an intent's sync and before the journal's. Both final copies of the marks are then damaged. The start took the intent's marks, which no disk may reach, and called them exact. On a majority that would close the vault for good. Release 0.3.0 came through the same faults with the right marks.

**Cause.** A start took the higher of the file's marks and the last write's. That was harmless while the file never ran ahead of the journal.

**Fix.** Beside a last write, an intent counts for no more than a missing file. The last write covers all that the box acknowledged.

**Test.** `an_intent_reaches_no_keeper_and_is_believed_only_if_both_final_copies_are_spoiled` had asserted the higher marks.
