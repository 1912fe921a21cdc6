# A stray file kept an epoch's key from being erased

**How it showed.** An independent review left a copy of another box's journal in a running box's folder. That box never erased the old key, and named no file.

**Cause.** A chip erases no key that a file's name refers to. A box removed only the journals that it had found at its start.

**Fix.** Before an erasure the journal takes in the files that it does not know, as a start does, and removes those that hold nothing new.
A file whose key the chip does not have holds up no erasure. Any other file that does so for 30 s is named in the log.

We dropped erasing whatever the files, since a replaced segment may have the last copy of a page.

**Cost.** One more listing for each erasure.

**Test.** `a_stray_journal_keeps_no_key_from_being_erased`.
