# A spreadsheet's list was reported as deleted, and every key stayed

**How it showed.** An independent test gave the example services names in quotes, or with a comma after each.

**Cause.** Those are legal names, and the vault answers `locked` for any name.

**Fix.** The examples refuse a name under which nobody has signed in. To parse CSV would have been a guess, and would not catch a lost `+` or a heading. `--also-unknown` locks such names.

**Test.** `check_lists` in `clients/account-service/check.py`.
