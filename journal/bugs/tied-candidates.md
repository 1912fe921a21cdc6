# Two candidates tied for ever

**How it showed.** In an earlier run of the simulator with four boxes, two of them split the vote in step for 50 terms.

**Cause.** Only a node that was still a candidate added jitter to its wait. One that had lost outright was a follower again, and added none.

**Fix.** A node adds jitter whenever it has voted for itself in the present term.

**Cost.** Such a node, and a leader that has stepped down, stands up to 260 ms later. No format changed.

**Test.** `candidates_that_lose_outright_do_not_stand_again_in_step`.
