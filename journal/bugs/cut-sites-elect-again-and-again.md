# A status went unserved among three connected sites

**How it showed.** In the simulator, with relays, on graph 5192 of the cut links between sites: one box did not serve a status within 2 s, though three sites were connected. It was seen at the commit "Let one of two boxes that stand at once withdraw",
and in 1 of 100 seeds without that change.

**Cause.** Not known. Log 4 had reached about its tenth term, which suggests one election after another.

**Fix.** None yet.

**Cost.** A wait. The run showed no loss and no wrong answer.

**Test.** `three_connected_sites_with_relays_serve_whatever_else_is_cut`, which takes minutes, and which CI does not run. No test pins it yet.
