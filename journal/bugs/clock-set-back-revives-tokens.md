# A host that set its clock back could use an expired token

**How it showed.** By reading, and in a test of one box: a token that the box had denied as expired was taken once the clock was put back.
An independent review found this bug.

**Cause.** A box has no trusted time of day.

**Fix.** The logs keep a floor under the time of day, which comes from the tokens that the fleet serves (`ledger/dates.rs`, `requests/dating.rs`).

- A token's *date* is its `nbf`, and at least 24 hours before its `exp`. A ticket carries its token's.
- A box believes a date once tokens for 16 accounts have shown it, or for as many as a smaller fleet has boxes. It also believes whatever any of its five ledgers has. It serves no token or ticket that had ended by then.
- Every batch with an attempt, enrollment, change or deletion carries its box's date, and the earliest expiry behind it. The log keeps the date, and voids a batch that had expired by the date that it had before.
  So a box that has served 16 accounts cannot keep their dates from the log, and no host lowers a log's floor by a restart, by a lagging ledger or by holding a batch back.

The floor is one for all issuers, or an issuer that has stopped signing would keep its old tokens alive. But each date counts only while the issuer that signed it is in force.

A box takes a token only if its date has come by the host's clock. So with sound clocks no mistake of an issuer puts the floor in the future, and a host cannot raise it without the issuer's signatures.
It takes both: a false clock, and tokens from the future for 16 accounts, which one server of the account service with a false clock would also sign. Everyone is then denied as `expired` until that date comes, or the custodians replace that issuer's key.

**What is left.** The floor lags. With `nbf`, as the example services now set it, it lags by `nbf`'s own margin and a minute, and a ticket adds its ten minutes. In a quiet fleet add the time that one box takes to see 16 accounts, which it forgets at a restart or an amendment. Without, a token can last until the fleet serves tokens that end 24 hours after it,
since nothing that the issuer signed says that it is later. Hosts that let no newer token reach a log stop its time, and serve nobody there. No fix exists for that: to the boxes, such a run is the same as one in which the time has not passed.
A box that lags can still open an exchange, which changes nothing.

**Cost.** About 20 bytes in such a batch, and 14 bytes of each ledger for each minute of service. Speed was not measured. The links' and the disk's versions rose to 3, and saved tables are replayed once.

**Test.** `a_host_that_sets_its_clock_back_cannot_use_a_token_that_has_expired`, `a_false_date_ends_with_the_issuer_that_signed_it`, and the three in `requests/tests/dates.rs`.

**Review.** An independent review read the fix and found no fault in the code. A floor is never later than some box's clock, so with sound clocks only a token that has truly expired voids a batch.
That needs the log's date to rise while the batch is on its way, at most once for each minute, and the box then ends that request and proposes the others again. A request that may have been counted gets a hint, and never `denied`.
No command that rests on a token reaches a batch without its expiry. It corrected what this file said of restarts, of quiet fleets and of false dates.

## False dates: a fix that was undone

An independent review objected that one such accident denies everyone. In `13b98f79` and `8e965a28` the date rose at most twice as fast as the monotonic clock, so the true time soon overtook a false one.
A second review saw that a host which slows that clock then keeps expired tokens alive with no bound, while it serves newer ones. Release 0.2.0 did not allow that.

We dropped two other ways. If the host could cap a token's date by its peers' clocks, a hostile one would cap every date. If fresh tokens could lower the date, a host would replay old ones.

**No rule does both jobs.** The attacker has every host, so every clock, and chooses the order of calls. Compare two runs, in each of which the boxes serve tokens of Monday, then tokens of Wednesday, and then see an unused token of Monday.

- In A it is still Monday. The issuer's clock and the hosts' ran ahead, and have been put right. The token must be served.
- In B it is Wednesday. The hosts kept the token, and have set their clocks back. It must be denied.

The hosts in B can give every clock the readings that it had in A, so the boxes get the same bytes. To refuse Wednesday's tokens until a monotonic clock agrees is no way out: a host can speed that clock up, and honest machines that were frozen for two days would serve nobody for two more.
Only a token that carried a fresh number from a box could tell the runs apart, and the account service does not talk to the vault.

**So we took the pacing out.** With it, hosts alone could delete or lock an account with any old token, and that key is gone. Without it, a false date needs the issuer's signatures as well as false clocks, loses nothing, and ends with one order.
One fast clock of two had been enough for that. [The host now guards against it.](unsure-box-serves-the-future.md) In format 6 a log still keeps the date to the second.

**Cost.** The false date is back, as in 0.2.0.

**Tests.** `a_host_that_slows_the_monotonic_clock_keeps_no_token_alive` was an expected failure, and passes. `everyone_is_served_after_all_clocks_and_tokens_were_a_day_ahead` and `a_token_that_is_dated_ahead_gets_no_other_denied` are expected to fail. Two tests of the pacing itself went with it.

## A limit of 30 s

In a busy fleet the floor lagged by 90 s, and now lags by the 30 s that an issuer's clock may be ahead. A token that was signed by such a clock, beside a box with a right one, looks just like a right token beside a box that is set 30 s back.
To deny more would deny valid tokens in the first case. `a_host_that_sets_its_clock_back_cannot_use_a_token_that_has_only_just_expired` is expected to fail.
