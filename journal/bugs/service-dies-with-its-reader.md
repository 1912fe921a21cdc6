# The example services ended with their feed's reader

**How it showed.** An independent tester ended `hushvault events` while the service was behind with the feed. The service exited, and nobody could sign in. Release 0.2.0 has it too.

**Cause.** The pipe was full, so the reader's last line was cut short, and both examples failed to parse it.

**Fix.** They drop a line that has no end. The next reader starts from the saved cursor.

**Cost.** None.

**Test.** `check_other_fleets` in `clients/account-service/check.py`.
