# A box that had missed a change of issuers denied the new tokens

**How it showed.** An independent test paused a box across an `issuers` order. As it resumed, 13 to 65 of 300 right passwords heard `denied`, which is final.

**Cause.** A worker checks a token against its box's copy of the issuers. The frames that had waited made the box seem current.

**A wrong guess.** We expected [the fix for stale pings](stale-pings-set-the-clock.md) to cover this, since a box that has heard no majority lately denies nobody. It still denied 47: a pause of a second is enough, and no bound on time shows that a ledger is current.

**Fix.** An unknown issuer is denied only after a read index in log 0, and only if the issuers are still those that the token was checked against. Otherwise the box gives up, and the phone asks again. Admission counts all such calls as one sender's, since anyone can make them.

**Cost.** A true denial waits one round trip between sites, and needs a majority. In a flood of such tokens it may be refused instead.

**Test.** `a_box_that_has_yet_to_hear_of_a_new_issuer_denies_none_of_its_tokens`.
