# The example services refused a CRLF list with generations

**How it showed.** An independent tester gave both services lines of a name, U+001F, a generation and CRLF. They refused everyone who had ever signed in. In Node, a name with U+FFFD also ended the whole list.

**Cause.** The guard against [a name that includes the line's CR](line-separator-in-a-name.md) looked the name up even if the CR came after the generation. Node took U+FFFD for a sign of bytes that are not UTF-8.

**Fix.** The guard applies only if trimming changes the name. Node decodes strictly.

**Cost.** None.

**Test.** `check_line_ends` in `clients/account-service/check.py`.
