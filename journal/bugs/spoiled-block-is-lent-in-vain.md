# A wiped box waited for its peers' scrub, if a block was spoiled on all of them

**How it showed.** An independent review suspected this, and the simulator showed it. The box fetched the same block again and again, and none opened. At full size that could last a day. An independent test showed that it stops a bare majority too.

**Cause.** A running box writes a spoiled block again from memory, but only once it has read it. It rereads a file whose pages a peer asks for twice, and did so for segments alone.

**Fix.** It does so for blocks too.

**Cost.** None.

**Test.** `a_wiped_box_does_not_wait_for_the_scrub_if_a_block_is_spoiled_on_every_peer`.
