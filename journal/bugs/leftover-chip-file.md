# A leftover file had the runbook shred a serving chip

**How it showed.** An independent tester dropped SSH in the last seconds of an installation, which left `HOST.chip` behind. The next replacement took that for a new chip, shredded the serving one, and lost the seat until another signing.

**Cause.** `seats --replace` took a seat's present chip, if the order changed something else too.

**Fix.** It refuses that, and names the file. Naming the present chip still cancels a replacement that is pending.

**Cost.** None.

**Test.** `no_order_replaces_a_chip_with_itself`.
