# `make pepper` and `make chip` failed and kept their file

**How it showed.** In an independent test their output could not be written. They failed, and the fingerprint or chip's key was never shown. The secret file stayed, and a second run refused to replace it. `make custodian`, `gateway`, `issuer` and `reader` did the same.

**Cause.** They write the file first, and the lost output was noticed only at the exit.

**Fix.** All six print through `announce`, which removes a file that it has just made if the output is lost. A key that is given with `--existing` stays.

A later review found that a closed pipe, as in `| true`, still kept the file, since [other output passes over that](closed-pipe-aborts.md). It now counts as lost. No program can tell if a reader takes the line into its pipe, and then drops it.

**Cost.** None.

**Test.** `a_make_whose_output_was_lost_can_be_repeated`.
