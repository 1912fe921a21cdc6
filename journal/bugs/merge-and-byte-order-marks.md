# `merge` failed on a history with a byte order mark

**How it showed.** `check` took such a file, but `merge` joined the parts byte by byte. The mark then stood in the middle, and a part without its last newline ran into the next.

**Fix.** It copies them by lines.

**Test.** `two_machines_drive_one_fleet_and_their_merged_record_is_checked`.
