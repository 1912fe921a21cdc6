# One site's word and the others' silence passed for a lost majority

**How it showed.** An independent review cut the phone's site off, and paused the other sites' gateways for 4 s. The app was told `no_majority` while four boxes of five were committing.

**Cause.** The clients believed one site once the next had been silent for 0.5 s. [Two](cut-site-says-no-majority.md) [earlier](own-stack-hears-no-majority.md) fixes had added ways for a slow site to show that it serves, but no rule can tell a silent site from a dead one.

**Fix.** The app hears `no_majority` only when more than half of the sites say it. Otherwise it hears `no_answer`, as soon as before. The timers, the record of which sites serve and the extra probes are gone.

**Cost.** If half of the sites are gone with their gateways, the app hears `no_answer` and not `no_majority`. It does the same for both.

**Test.** `the_word_of_too_few_sites_is_told_within_two_seconds_and_not_as_a_lost_majority`, and its twin in TypeScript. They replace tests that demanded `no_majority` in the very scene of the bug, and keep their scenes, seeds and bound.

## Why no phone can know it

`no_majority` is never a result, only the reason beside `refused` or `unknown`, which are true without it. Its text used to state that the vault has no majority. It now says what the phone does know: that most sites' gateways report none.

No protocol can say more. Take a fleet in which 23 boxes are dead, and one in which those 23 serve each other, while all that they send to the rest and to this phone is late. Phone, gateways and the other 22 boxes see the same in both. Promise 6 wants a prompt refusal in the first, so the second gets it too. [The 400 ms](overload-says-no-majority.md) only choose how late is too late.

A box's seal would stop gateways from inventing the word while every box is well. It would not make the word true: one box that is cut off seals it honestly, and any gateway can carry calls to that box. Only the seals of 23 boxes would prove it, and dead boxes seal nothing. So we did not build that.

A site takes its word back with an unsealed reply to a probe, or with `overload`. That speaks only for itself, and can only turn the reason into a weaker one.

The case `all_gateways_together_can_only_have_a_call_refused` shows that a forged hint changes no result.
