# A signed amendment never expired

**How it showed.** An independent review found this by reading. Whoever held a signed amendment could submit it years later, if no other had taken its serial.

**Cause.** It had no date, and a box has no trusted clock.

**Fix.** The upper half of its nonce now says when the epoch began in which it was drafted, in log 0's own time of service. In format 6 log 0 refuses it once an epoch has begun over 45 days after that one. Signers are warned of a date that lies ahead, which the tool of 0.2.0 nearly always writes.

A check as the box takes the order was dropped, since a host can hold a proposal back. So was a count of epochs, since a change of seats begins many in an hour.

**Cost.** An amendment lasts for 30 to 75 days of service, or as few as 15 if an epoch begins early. Two drafts with the same terms are the same order once in 65,536 times.

**Test.** `an_amendment_outlasts_one_monthly_rotation_and_not_two`.
