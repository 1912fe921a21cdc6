# Typos in a write shut the nearest lane

**How it showed.** An independent review made nine typos in `erase` or `replace_key` at one site. The right password then took two round trips there for good, and not one.

**Cause.** A write's attempt went to the home log, which saves it a commit. `least_needed_first` then took home for the owner's usual lane.

**Fix.** Once an account has three wrong guesses, a write is judged by the nearest lane, like a recovery. To mark the tallies of writes instead would have needed a new format.

**Cost.** A write to such an account takes one more commit.

**Test.** `nine_typos_in_a_write_leave_the_nearest_lane_open`.
