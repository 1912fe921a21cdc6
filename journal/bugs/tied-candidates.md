# Two candidates tied for ever

**How it showed.** In an earlier run of the simulator with four boxes, two of them split the vote in step for 50 terms.
An independent review found this bug.

**Cause.** Only a node that was still a candidate added jitter to its wait. One that had lost outright was a follower again, and added none.

**Fix.** A node adds jitter whenever it has voted for itself in the present term. The jitter also grows with each term that finds no leader:
[the test of every graph of cuts](partial-partition.md) found four in which elections by detours tied for 5 to 9 s.

**Cost.** Such a node, and a leader that has stepped down, stands up to 260 ms later, and up to 1.7 s after six failed terms. No format changed.

**Test.** `candidates_that_lose_outright_do_not_stand_again_in_step`.

**Review.** An independent review found that jitter alone left [the ends of a chain](chain-ends-tie.md) tying, and mended that. `simulate --boxes 4 --seed 1800423` passes, though other changes have altered that seed's story.
