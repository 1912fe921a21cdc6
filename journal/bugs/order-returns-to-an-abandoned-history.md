# An order went back to an abandoned history, with no warning

**How it showed.** Five stand-ins reached era 3, were put back to era 1 from images, and reopened in era 2, where an account was locked out. After a power cut one machine came back from era 3.
`order propose reopen` named its copies and warned of nothing, and `hushvault reopen` gave that order. The other four accepted it, halted, and said to empty their disks, which alone held the lockout.
An independent review found this bug.

**Cause.** Copies and commits compare by era and term. After a rollback the history in use can have the lower one, and then nothing seemed to be discarded.

**Fix.** A majority of chips acknowledges each commit. So if one box has a commit of a term that a majority's chips have not reached, those chips were put back. If they have also served since any reopening,
`reopen` refuses and `order propose` warns, and both need `--despite-warnings`. That covers two histories of the same era as well.
Fewer boxes prove nothing, since they may only have missed a reopening. If they have not heard of the era of the order's copies, `order propose` still needs that option, and `reopen` warns and goes on.

**What is left.** Two histories of the same era drew no warning unless a majority answered from the lower one, until [a later fix](two-histories-in-one-reopening.md). The tools guard against a mistake, and [a stand-in that is put back](restored-stand-in.md) is still open.

**Cost.** A needless warning if a box has missed a whole era, or if a majority was put back and has not served since. No format changed.

**Test.** `no_order_goes_back_to_a_fork_of_a_later_era_unless_people_say_so`, and `a_commit_that_a_majority_has_not_heard_of_may_be_of_an_abandoned_fork`.
