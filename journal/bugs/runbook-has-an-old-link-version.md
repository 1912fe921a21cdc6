# The runbook gave an old version for links between boxes

**How it showed.** The table by which operators plan an upgrade said 4, while boxes spoke 5. An independent review found it.

**Cause.** Nothing tied the table to the code.

**Fix.** A test compares every row with `hushvault-box --version`, or with the constant that defines it.

**Test.** `the_runbooks_table_has_the_versions_that_the_code_has`.
