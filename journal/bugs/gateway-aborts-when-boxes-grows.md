# A gateway could abort when its list of boxes grew

**How it showed.** An independent test saw it in 1 to 10% of reloads.

**Cause.** The new seat's link could reach the policy before the longer list did, and indexed past the end.

**Fix.** The policy makes room for any seat. A box looks its peers up by seat, and has no such table.

**Test.** `a_link_may_come_before_the_longer_list_that_names_it`.
