# One stranger starves owners on their last guesses

**How it showed.** With one pass and 2,000 datagrams a second, a stranger kept the key from 12 of 16 owners who had mistyped nine times on one sign-in. The boxes were idle (earlier measurements).

**Cause.** A box serves 300 `hostile` calls a second, first come first served, so one sender can take them all. A token was `hostile` after 13 calls, which allowed for one `open` and ten tries.
But the command line opens anew for each try, and so does an app that is closed between them.

**Fix.** Opens and finishes are counted apart, and it takes 13 of one kind. Each kind has 16 bits, so that is about 25 calls of that kind within five minutes. Ten tries with an open each never get there.

**Cost.** A hostile token gets about 40 calls at the rank `repeated` before it sinks, where it got about 10. Those wait behind every call with nothing against it.

**Test.** `ten_tries_that_each_have_their_own_open_are_not_hostile` in `crates/host/src/policy/admission/caller.rs`.

**Review.** An independent review found a case that stays open. A `status` and a recall are opens too. An owner who asks for the status before each of ten tries, each in a new process, on one token and within five minutes,
makes 20 opens. By calculation those set 13 of the 16 bits about one time in four, and a flood can then starve the last guess. New credentials end it. A higher limit would let every hostile token keep its rank longer,
and a third kind needs a wider entry, so neither was tried. `ten_tries_that_each_follow_a_status_are_not_hostile` is expected to fail.
