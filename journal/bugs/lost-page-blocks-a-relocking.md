# After a rollback, one lost page kept a fifth of all accounts waiting

**How it showed.** An independent review found it by reading, before any release had it. A test of the requests showed it: home is rolled back past a lockout, and no box can read that account's page. Every account of that log was refused, for good.

**Cause.** [Home's requests wait](lanes-forget-a-lockout.md) until each undone lock and guess has been made again, and that takes a read of its account.

**Fix.** Once nothing more can be read, the command that ends the wait carries the remaining tombstones, and the lane keeps them in memory. If a page returns, the first request on such an account makes up for them before anything else.

| dropped, by reasoning | why |
|---|---|
| Skipping accounts whose page is on no box | An old image can bring the page back, with its guesses unspent. |
| Locking them unread | One lost guess would destroy a key. |
| Making rows of the lane out of them | A row holds one try. |

**Cost.** Up to 21 bytes for each, in every block of that lane, for good. Each request looks through five lists that are nearly always empty. Format 6 changed.

**Limits.** A lane keeps at most 1,024. Beyond that home [still waits](relocking-waits-for-its-lists.md), as it does for a list of tombstones that no box can read, since that could name any account.

**Test.** `an_account_on_a_lost_page_holds_up_no_other_and_is_locked_if_the_page_returns`, and the next.
