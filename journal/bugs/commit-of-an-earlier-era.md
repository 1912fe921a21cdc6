# News of a commit outlived a rollback

**How it showed.** By reading, in [the review of how we steer Raft](stale-voters.md#every-other-place-where-we-steer-raft), and then in a kernel test. It was not tried on processes.

**Cause.** A leader's notice of a commit names a position and no era, and a host can keep it. After a rollback, a box may open a copy whose tail is of the abandoned fork.
The old notice made it commit that tail. Raft acknowledges its commit to any append that begins before it, so the new leader would have counted this box for entries that it did not have.

**Fix.** A box ignores news of a commit unless the entry is of its own era. News that came in a batch already had that check, and both now share it.

**Cost.** None that we know of. No format changed.

**Test.** `news_of_an_earlier_eras_commit_does_not_commit_the_tail_of_a_copy`.

**Review.** An independent review found nothing by reading.
