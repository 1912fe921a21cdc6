# `make pepper` and `make chip` fail and keep their file

**Open.** An independent test found this bug.

**How it shows.** If their output cannot be written, they fail, and the fingerprint or chip's key is never shown. The secret file stays, and a second run refuses to replace it.

**Cause.** They write the file first, and do not remove it on an error.

**What is left.** No fix has been tried. Remove the unused file, and run the command again.

**Test.** `a_make_whose_output_was_lost_can_be_repeated`, which is expected to fail.
