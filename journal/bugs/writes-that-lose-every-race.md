# A write can lose every race on an account that others keep rewriting

**This is open.**

**How it shows.** Several devices change one account's password or key again and again, faster than a change settles. A new key or an erasure that loses four races is `refused`, with nothing in doubt and no guess spent.
A change of password goes on, but may reach its deadline and end `unknown`, above all on slow links. Statuses and resets on such an account are served. So are recoveries, but for one to three in a run of [the check](../check-of-promises.md), which on slow links used up their four shares and were `refused`.
In one 94-second outside audit of five boxes, 3 of 208 changes of password that raced another write were not served.

**Cause.** Writes that a password earns run one at a time, at four or five commits each, and the first to reach home wins. There is no queue. Each new try answers another share, and a call answers four.

**What was tried.** [Resets join one another](rewritten-account.md), and [a loser goes on after its rival](rival-password-change.md). A change of password cannot join: whichever came second would have been earned by a password that was gone.
A new key could join another, but only if a box knew that both keep the password, and boxes do not compare verifiers. A queue at home would be fair, but would have to hold the account for a phone that may be gone. Neither was built.

**Test.** `a_new_key_outlasts_four_rivals`, which is expected to fail.
