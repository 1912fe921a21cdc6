# The pepper's drill could not sign in

**How it showed.** With the runbook's own script for credentials, the account service answered 401, and the drill failed.
[A walk through the procedures](../procedures-walked.md) found this bug.

**Cause.** The script reads `$CREDENTIALS_DIRECTORY/login`, and the drill did not set that.

**Fix.** It does, and the runbook says which files it needs.

**Cost.** None.

**Test.** `the_drill_gives_the_probers_script_its_login`.

**Review.** An independent review took the variable out of the runbook, and saw the test fail.
