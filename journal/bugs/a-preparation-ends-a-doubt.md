# A preparation that heard `locked` ended a doubt

**How it showed.** In random story 3,287, the app never heard the verdict on its tenth wrong try. It prepared, and typed the same again with no network. The result was `refused`, which says that nothing was counted.

**Cause.** `locked` makes an account forget its doubts, since the app hears it and nothing else matters then. The app does not hear how a preparation ends.

**Fix.** A preparation settles nothing.

**Test.** `a_preparation_that_hears_locked_leaves_the_tenth_try_in_doubt` in `crates/client/tests/virtual_time/bookmarks.rs`.
