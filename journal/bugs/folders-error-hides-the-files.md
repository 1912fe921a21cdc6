# A folder's error hid its file's

**How it showed.** `a_file_that_is_removed_or_replaced_fails_to_sync` failed in CI, once [a new file and its folder were synced side by side](../a-quicker-start.md). No release had this.

**Cause.** If the whole folder had been removed, both syncs failed, and the folder's error replaced the file's. The sync still failed, but no longer said that the file had gone while in use.

**Fix.** A file's own error comes first. The test is unchanged.
