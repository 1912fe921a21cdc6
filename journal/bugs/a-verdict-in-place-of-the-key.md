# A verdict went to standard output, in place of the key

**How it showed.** An independent review ran `hushvault recover > backup.key` with a typo. The file got the sentence, and the person did not see that a guess was spent.

**Cause.** The result went to standard error only if there was a key to print.

**Fix.** Without `--json` it always does, as `docs/interface.md` says.

**Test.** `a_local_fleets_folder_stands_in_for_its_file_and_the_credentials` checks both streams.
