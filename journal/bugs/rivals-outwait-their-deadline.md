# Calls that race a write can reach their deadline while commits take a second

**This is open.**

**How it shows.** In the older audit's `rough.py`, while one site loses a fifth of its packets, eight disks are slow, and then three leaders are. A commit then takes about a second.
Of some 32,000 calls, a few that race a write end `unknown` after 10 s: a change of password behind a new key, or a recovery or a reset on an account that is reset every 0.7 s. No guess is lost, and no answer is wrong.
Independent audits found it, and it also fails the scene `slow_disks` of `verification/faults`, where every sync takes 400 ms: an account with three writers finishes a write each 3.2 s.
It failed the frozen check of the promises once, on a machine whose disk was overloaded. When a turn lapses, a later write can overtake an earlier one. [The runs](../check-of-promises.md) are recorded.

**Cause.** A write takes four commits, and a change of password five. Writes run one at a time, and no exchange begins while one is unsettled. So two or three in a row take longer than the deadline, however fair their order.

**What was tried.** [A line](writes-that-lose-every-race.md) took away the lost races, the `open` and the recall between two rounds, and most resets need no round of their own.
A second write cannot begin before the first is settled, since its phone must be heard after that, or it could take effect [after the next version](../../docs/history.md). Fewer commits for each write would need another design of the three steps, which was not tried.

**Test.** `three_rival_changes_end_within_ten_commits` in the kernel's `requests/tests/turns.rs`, which is expected to fail.
