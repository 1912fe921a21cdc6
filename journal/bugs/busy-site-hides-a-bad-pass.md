# One site could keep an app from renewing its pass

**How it showed.** We checked whether an app that follows the guide of 0.2.0 can loop for ever, now that [a bad pass is `refused`](one-site-denies-an-errand.md). That guide says to renew on the obstacles `bad_pass` and `credentials`, so it cannot, as long as it hears them. But if one site said `overload`, every call ended with that instead, in all clients.

A script that renews only on `denied` is held up until its pass expires, which is a day at most.

**Cause.** The gravest obstacle was reported, on any one site's word.

**Fix.** If most sites turn the pass down, that is the obstacle.

**Cost.** None.

**Test.** `one_busy_site_does_not_hide_that_the_others_turn_the_pass_down`, as a case and in Rust.
