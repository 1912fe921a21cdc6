# A reset among rivals reached its deadline

**Open.**

**How it showed.** [An independent check](../check-of-promises.md) at `b19d7751`, seed 1604315, scene `sent_twice`. One site lost 20% of its packets, and eight disks were slow. One reset of three rivals ended `unknown` after 10 s, among 101,000 calls that were owed an answer.

**Cause.** Not known. A rival that began later was served.

**Cost.** A call fails with a majority up. No guess or key was lost.

**Test.** None yet.
