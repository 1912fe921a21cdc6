# A blank chip could get the seed after it had lost its seat

[A review](../new-trust-reviewed.md) found this bug by reading.

**How it shows.** A chip's claim is committed, and its host holds its next hello open. The seat is handed to another chip meanwhile, and the box still admits the first. That chip could have had the seed earlier, and gets no epoch's key.

**Cause.** `Member::admit` checks only that the amendments' serial is the same as when the hello began. A seat is handed over under an unchanged serial.

**Fix.** `Vault::admit_by_log` refuses a tenure that is retired, or whose seat's removal has begun. A host can still delay a welcome that was rightly given.

**Cost.** None.

**Test.** `a_blank_chip_that_loses_its_seat_during_its_hello_is_not_admitted`.
