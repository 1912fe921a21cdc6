# A reopening counted on a box that could not link

**How it showed.** An independent tester brought a box back on 0.2.0 after the switch to format 6 and a power cut. The custodians signed an order that could not work, and `submit` blamed a disk.

**Cause.** The draft did not look at the formats that a box knows.

**Fix.** `order propose reopen` fails, and names the boxes to upgrade, if the vault cannot open without them.

**Cost.** None.

**Test.** The last step of `bench/rehearsal/upgrade`.
