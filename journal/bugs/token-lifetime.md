# A token's limit of 24 hours was put to the time that it had left

**How it showed.** In an independent review, a token of 48 hours got the key in its last hour. One of 24 hours, from a clock that was 20 s ahead, was denied.

**Cause.** `exp` was compared with the box's clock.

**Fix.** It is compared with the token's own date, the later of `iat` and `nbf`.

**Cost.** A service that dates its tokens over a day before their expiry must stop that.

**Test.** `a_token_may_last_a_day_from_its_own_date`.
