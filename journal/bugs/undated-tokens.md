# A token without `nbf` could be used for a day after it expired

**How it showed.** An independent review found that the documents only warned of it. `hushvault token` and the Rust example both made such tokens.

**Cause.** [The floor under the time](clock-set-back-revives-tokens.md) comes from tokens' dates. Without `nbf`, the date was 24 hours before `exp`. `iat`, which most libraries set, was ignored.
`nbf` had no leeway, so a service that set it to the present had its tokens denied whenever its clock was a second ahead.

**Fix.** The date is 30 s before the later of `nbf` and `iat`. A token with neither is denied as malformed, a reason that released phones can already read. `alg` may be `Ed25519` too.

| option | why not |
|---|---|
| Accept a date up to 30 s ahead, and believe it as it is | The floor could pass every box's clock, and end tokens that are still valid. |
| Prefer `nbf` to `iat` | Services backdate `nbf`, some to 0. Both are signed, so the later is the better floor. |
| Deny a token whose date is over 24 hours before its `exp` | It would deny a day's token with `nbf` five minutes ago, which the documents allowed. |

The 30 s are a judgement: three times what a box's clock may differ from its peers'.

**What is left.** A service that backdates every date that it sets makes the floor lag by as much, up to 24 hours.

**Test.** `a_token_is_dated_by_the_later_of_nbf_and_iat_and_denied_with_neither`, and the two after it.
