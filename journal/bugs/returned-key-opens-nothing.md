# A box that got a lost key back did not read its own disk again

**How it showed.** Two of five boxes on TPMs were down, and the other three lost power and their `chip.keys-*`. The two gave them the key again.
But the reopening was refused with "bring back a box with the latest disk", until the three were restarted. An independent review found it.

**Cause.** The journal and the ledgers are read at the start, when they did not open.

**Fix.** When a key comes that one of its journal's segments names, a box reads that segment again, and reloads its ledgers.

**Cost.** None for a chip that has lost no key.

**Test.** `boxes_that_get_a_lost_key_back_reopen_from_their_own_disks`
