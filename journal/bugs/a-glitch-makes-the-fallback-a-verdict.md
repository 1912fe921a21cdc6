# A glitch can make the audit's fallback a verdict

**This is a limit.** It takes a processor that fails at an instruction of the attacker's choice. No call can cause it on sound hardware.

**How it showed.** An independent review planted the fault. A guesser who sends `X = w0′·M` makes `Z` the identity exactly if he is right. Two masks, in `invert_all` and `encode_ristretto`, are zero for every other point.
With either forced to zero, 1,000 wrong guesses of 1,000 passed [the audit](../an-audit-of-every-result.md), and 100 right ones of 100 failed it, with IFMA and with AVX2.
A failure shows in the box's time, log and metrics before the commit, and a host can drop the commit. So with the account's ticket and pepper he can test any number of passwords, and needs a restart only after the right one.

A cruder fault gives less. `Y` reads the table of `N` by the digits of `w0`, so a spoiled entry fails the audit only for accounts with that digit. That follows from reading, and was not tried.

**Cause.** A check that reacts in public tells whether a fault had any effect. Release 0.3.0 had no such check: its wrong `Z` showed only after the commit, and cost the owner a guess.

| option | why not |
|---|---|
| Handle the identity in the audit's scalar code | The mask moves there. |
| Fall back only after the commit | The attempt would commit with a wrong proof, so a fault would cost a guess again. |
| Go back to the library | It has the same masks and no audit. Whoever can choose an instruction could instead attack the cipher of the tickets, which hold the verifier. |

**What is done.** [The promises](../../docs/promises.md#what-is-not-protected) name it. Only hardware that detects glitches stops it.

**Test.** `no_fault_raises_the_alarm_for_a_right_guess_alone` is expected to fail.
