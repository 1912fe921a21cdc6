# A box that was losing its seat was denied a key while log 0 needed its vote

**How it showed.** The simulator found it (seed 21 of the resizings from five boxes). A fleet of four was removing a seat. The leaving box was cut off while an epoch began, and another box then restarted.
Log 0 committed nothing more. It still had a leader, so the boxes ignored an order to reopen. The run showed no loss.

**Cause.** Log 0 takes each step last, so it still needed the leaving box, which had to fetch blocks under the new key.
A box gives keys by its furthest ledger, and in a tie that was log 4's. There the seat had already gone.

**Fix.** Log 0 wins the tie. A box still gives only keys that began in a ledger which seats the chip, and another epoch follows the removal.

**A wrong guess.** The box was not whole, so it seemed to be [abstaining](../wholeness.md). It had logged none of the entries that waited.

**Test.** `fleets_change_their_seats_under_faults_and_no_old_fleet_reopens` fails in that seed without the fix. No test sets the scene up on purpose.
