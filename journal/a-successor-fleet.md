# A successor fleet

**Problem.** Nothing took people out of a fleet that was broken or lost, and nothing replaced the pepper secret. A move must hand over a count between two fleets that never talk.
The phone may vanish at any step, the next phone has only the password, and an attacker with tokens looks just like that next phone.

**Options.** Only the last was built. The others failed on paper, so they have no code or numbers.

| design | why not |
|---|---|
| Enroll in the new fleet with the count, and then erase in the old | Both judge in between, and for ever if the phone dies: 20 guesses. |
| Erase first | A phone that dies in between loses the key. |
| With no change to a box, split the guesses by making wrong tries on purpose | The old fleet must keep one, so a guess is lost, and one try by a stranger then erases the key. |
| The old fleet keeps a record that the new one has sealed | It has one commit point, but no row has room for it. It also needs a sealing key that outlives every epoch. |
| Park a copy, and prove the count by a link of a hash chain | Two phones must agree on the seed. If it comes from the key, whoever has an old key gets ten more guesses. If it comes from the old fleet, the anchor is public and binds no record. |
| **Park a copy, and have the old fleet's root sign the count** | Chosen. [The argument](../docs/proofs.md#a-move-to-another-fleet) has four rules. |

The model has 34,150 states with two phones, three writes and three guesses, and finds each of six planted bugs. It leaves out names with no record, budgets and the choice of fleet, which tests on two real fleets cover. The simulator runs one fleet, and makes no moves.

**Which fleet a call goes to.** Asking the new fleet first, as is usual, gives guesses away. Anyone with a token could enroll a guess there, and watch whether the owner's next try is counted.
Asking the old fleet first would tie everyone to it for ever. So a head keeps four keyed bytes that say from which predecessor it arrived, and only such a record is used without the old fleet's word.
That is five bytes for each account that has moved. With four wrong tries its head may no longer fit a ticket, and the `finish` then reads it again.

For the same reason no client concludes that the old fleet is gone. A gateway could fake that, and the person might enroll the same password with ten fresh guesses. The app says so, by shipping a file with no predecessor.

**Wrong guesses on the way.**

- The first draft matched a voucher to a parked record by its destination alone. The caller names the predecessor's key, so anyone could sign the same destination with ten guesses left. A parked record now names its predecessor too.
- Leaving is an erasure, and an erasure charges the account's typos to the allowance again. A whole fleet's would spend it, so leaving charges nothing. Nobody can inherit that name.
- Enrolling looked as if it needed no move. But an erased or locked name would have had ten new guesses, and an older app could have enrolled the same password in the old fleet. So a name with no record moves too.
- The old fleet at first deleted a name that had left, and answered `locked` while the key lived on in the new one. It now answers that the account has moved.
- Only one of an account's two sessions was given the place for receipts, so a change of password in the old fleet was refused. The test that kills a phone at each step found it.

**Left out.** A file has one predecessor, so finish one move before the next. A parked copy does not expire, since only the old fleet knows whether it is the last.
