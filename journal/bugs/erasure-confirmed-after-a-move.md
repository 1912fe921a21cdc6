# A repeated erasure said `erased` while a key was in force

**How it showed.** An independent review reported it. An erasure's reply is lost. Another device enrolls, which takes the name to the new fleet. The first repeats its erasure, and hears `erased`.

**Cause.** A repeat succeeds only if the account's version shows no later write. A name with no record left the old fleet without taking a version.

**Fix.** A recall counts that leaving as one. So the libraries, those of 0.2.0 too, answer as they do after a later enrollment in one fleet. Asking the new fleet as well would have tied every erasure to it.

**Cost.** The old fleet must run this release.

**Test.** The case `a_repeated_erasure_is_not_confirmed_once_the_successor_has_a_key`.
