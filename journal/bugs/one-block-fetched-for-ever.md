# A box fetched one block over and over

**How it showed.** After the upgrade from 0.1.0, at `rebuild_mb_s = 50`, a box that needed one block of 25 MB took in gigabytes and stayed out. An independent review found this bug.

**Cause.** When a lender was busy, the transfer went on at the next peer. A converted box's first block has a name of its own, so that peer sent nothing, and the next try began at page 0.

**Fix.** After such a reply the transfer goes back to the peer that offered the file, and stays there.

**Cost.** None.

**Test.** `a_file_that_only_a_busy_peer_has_is_fetched_from_where_it_stopped`.
