# An update of libc could restart every box at once

**How it showed.** An independent review read that Ubuntu's `needrestart` restarts services by itself. A majority that restarts together closes the vault.

**Cause.** Nothing gave it an exception.

**Fix.** `install`, `keep-chips` and the box's package write one.

**Test.** `needrestart_is_told_to_leave_the_box_alone_by_the_script_and_by_the_package`.
