# A sole lender held back while its log waited for the borrowers

**How it showed.** It was seen once, at `rebuild_mb_s = 5`, and then in the simulator. Two boxes of five fell behind, and two others died. The vault was down until the first two had fetched what only the fifth could lend, and that one lent at a quarter of its rate.
It began as a lead in an earlier review, and a developer reproduced it.

**Cause.** A box that leads a log lends slowly, to leave room for clients. It did so even when the log could commit nothing, and so had no clients to serve.

**Fix.** Once a log has waited a second for a commit, its boxes lend it with no limit, until it moves again (`upkeep/lender.rs`).

**Cost.** Such a lender gives as much as is asked, while its other logs may have work. Each borrower still keeps to its own `rebuild_mb_s`.

**Test.** The simulator's `a_sole_lender_does_not_hold_back_while_its_log_waits_for_the_borrowers`. It was not run again on real boxes.
