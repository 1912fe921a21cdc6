# A reopening beside a majority that still votes

**The question.** An independent review once saw `reopen` begin a new era on 45 boxes while 23 still had their votes. Of those, 22 were catching up, and wrongly reported that they had none. Can that fork a log?

**It cannot.** [The argument](../docs/proofs.md#reopening) never assumes that the vault is closed. A ballot needs a majority of chips that have promised its era. They acknowledge nothing more of the old one, so that commits nothing further, and one of them refuses any copy that lacks a commit. A renewal for a stranded box does the same on purpose.

`a_reopening_beside_a_live_majority_forks_no_log_and_loses_nothing` races such a ballot against the voters' own elections, in 40 seeds under calls.

**What it does cost.** Service pauses. And the voters give up their votes for their journals, so the fleet then depends on one sound copy of each log's tail, as it does after a power cut. That is why the tools give no order while a majority has its votes.
