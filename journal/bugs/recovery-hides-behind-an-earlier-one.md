# A recovery of a later key had the id of an earlier event

**How it showed.** An independent review read it. Someone who knows the password can send one try again after the owner has replaced the key. The event had the first one's id, so an account service would drop it as a repeat.

**Cause.** The id came from the try's share alone, which the caller chooses.

**Fix.** It also depends on the record's version. To recover the same record again by the same try is still one event.

**Cost.** A recovery that is judged on both sides of a change shows twice.

**Test.** `a_try_that_is_sent_again_for_a_later_record_is_another_recovery`.
