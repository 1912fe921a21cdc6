# A token for `enroll` spent nine guesses, with no event

**How it showed.** An independent review made up a predecessor, and signed a voucher for one guess left. The name's owner then enrolled, and her first typo erased the key. Such a token could also park a record, which kept her from enrolling.

**Cause.** The caller names the predecessor, so its voucher proves nothing, and yet it did more than the token allowed.

**Fix.** Custodians [name the predecessor](a-fleet-that-is-left-out.md), and the fleet then takes no other's word. Until they do, a voucher adds nothing to its token. To park needs `enroll` and `recover`, and to bring a count or a lock needs those, or `enroll` and `move`, or `delete`: such a token can end the name anyway. A count that comes with no record shows as `wrong`, and a lock as `locked`.

**Dropped.** To refuse every voucher until the order would stop each move that is under way at an upgrade, and each that follows the released runbook. [A later fix](inherited-lock-is-free.md) does so in production fleets, which have no such moves.

**Cost.** An erased name that moves with a typo on its count gives one `wrong` in the new fleet's feed.

**Test.** `a_strangers_voucher_needs_a_token_that_could_lock_the_name_and_shows_in_the_feed`, and `a_record_is_parked_or_leaves_only_within_its_scope`.
