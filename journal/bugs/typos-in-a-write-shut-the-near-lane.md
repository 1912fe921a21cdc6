# Typos in a write shut the nearest lane

**Open.** An independent test found this bug.

**How it shows.** After nine typos in `erase` or `replace_key` at one site, the right password takes two round trips there for good, and not one.

**Cause.** A write's attempt goes to the home log. `least_needed_first` then takes home for the owner's usual lane, and the ninth tally shuts the nearest.

**What is left.** No fix has been tried.

**Test.** None yet. It was shown on real processes.
