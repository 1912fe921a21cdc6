# Changing and erasing a record

Five lanes compare passwords with a record that only the home log keeps, and each box sees each log at its own age. Simply
overwriting the record would let a lagging box serve the old key, or charge the new password as wrong.

## What we do

A change is a try. If it is right, home takes the account to its next version by compare-and-set, every lane is fenced
against older versions, the tries that the lanes hold are tallied, and home settles the change. It takes effect at that last
commit. Until then the account shows nothing, and any box that is asked about it takes the remaining steps.

Options weighed by argument, and not built:

- **No settle command**, each box deciding from its own view of the five lanes. Every `begin` would read all five, and a box
  with a stale home could not tell an old hold from a new one. With the command, the home ledger alone says what is in force.
- **Fence first, change last.** A box that died between the two would leave an account that no lane will compare with.
- **Remember only the try that made the current record.** A retry that a second change has overtaken would be charged. So
  home keeps 8 bytes for every change and erased enrollment, and an account has at most 1,000 versions.

Two races cannot be settled by a box alone, so `share` and `vacant` carry the version:

- A hedged recovery can be right at the old version and wrong at the new one, and so bring a key and cost a guess. Boxes keep
  no trace of right tries. The client therefore ignores the older answer once it has seen the newer version.
- An enrollment that was told `exists` may still have a copy on its way, which would win after an erasure. So it names its version.

## What it costs

Five boxes on one busy machine, 80 ms apart, one call at a time, 15 of each:

| | recover | enroll | replace the key | erase | change the password |
|---|---|---|---|---|---|
| median, ms | 85 | 164 | 732 | 736 | 817 |

That is past the client's 500 ms of patience, so it usually starts a second attempt, which is harmless. A change needs a
leader in all five logs, as a wrong try does. A recovery gains no commit and no wait: only lookups in two small tables and a
byte or two in its command. We did not measure their CPU time, nor changes under load.
A change has since lost [one of its four commits](bugs/rivals-outwait-their-deadline.md).

## How it was checked

`crates/sim/tests/lanes/changes.rs` models three changes and two other tries, with boxes that act on any prefix of any log.
Nothing broke in 4,998 states (2 lanes, limit 2), 36,046 (2, 3) and 167,522 (3, 3), and each of five broken rules fails. It was
written just after the code. It leaves out erasure, enrollment and the answers themselves, which only the simulator covers.

The simulator passed 8,000 seeds, half of them with changes. But at first it proved little, as planted bugs showed:

| planted bug | of 500 seeds, failed at first | and now |
|---|---|---|
| lanes ignore the fence | 0 | 8 |
| settling without the tallies | – | 11 |
| no compare-and-set | 1 | 9 |
| only the last change remembered | 3 | 21 |
| enrollment ignores its version | 6 | 8 |
| an erased enrollment is forgotten | 0 | 22 |
| the client heeds answers from an old version | 15 | 38 |

Random faults rarely hold up one box for just the length of a change. So the simulator now tries the new password at a box whose
frames it delays, and has clients lose their answers for a while.

## Mistakes

- The first run failed 50 seeds of 500. The simulated owners sometimes used `x = 0`, as its attackers do, so two tries with one
  password had one id. That breaks the protocol, and they no longer do it. The vault was not changed.
- The checker's new search gave up on one seed in 2,000. It now prunes dominated and overspent orders, under the same limit
  on its work, and agrees with brute force on 30,000 damaged histories. Those have no changes in them.
  [An independent review](history-checker.md#a-review-of-the-search-for-changed-accounts) added some, and tightened the specification.
