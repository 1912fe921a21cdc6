# A password from a file that Windows had saved cost a guess

**How it showed.** With `--password-stdin`, the right password was `wrong` if its file began with a byte order mark, or was in UTF-16 without one.
One that was enrolled from such a file could not be typed. `batch` refused a first line with a mark. An independent review found this bug.

**Cause.** The mark is a valid character, and most UTF-16 is also valid UTF-8, with zero bytes or control characters.

**Fix.** New records [ignore the mark](../password-spelling.md). For an older record it may have been enrolled, so the command refuses it unsent.
It refuses UTF-16 by name. `--verbatim` takes either as it stands, for those who enrolled it.

**Cost.** UTF-16 that has no mark, no line ending and only characters above U+2000, such as kana, can be the same bytes as an ASCII password. It is tried as that.

**Test.** Those in `crates/cli/src/piped_password.rs`, and `a_fleet_without_a_pepper_folds_passwords_and_takes_files_as_windows_saves_them`.
