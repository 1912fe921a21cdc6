# The stand-in was not sealed

**How it showed.** The fleet's seed lay in the chip's file in the clear. And a running box gave it, with no order, to a leftover blank copy of a seated chip.
An independent review found this bug.

**Cause.** The file had only checksums. A box welcomed any blank chip whose identity had a seat, however often.

**Fix.** The device's keys and the membership are sealed under `chip_key`, which a release requires on another volume than the chip's and the disk's. We ship it as an encrypted systemd credential.
A box seals the factory's file at its first start, by a new file and a rename, and overwrites the old one. `up` keeps one key outside the boxes' folders.

A seat now gets the secrets for one *claim*. That is a key which a blank chip makes at its first start and keeps, so no earlier copy has it. It signs the connection, so whoever is asked cannot pass it on.
The fleet remembers a chip's first claim before it gives anything, and gives to no other. A lost welcome can thus be given again.

- Once the fleet has opened, log 0 commits the claim. A box whose links are held back commits nothing, and so welcomes nobody new.
- Before that there is no log, so the founder keeps the claims in its chip. It alone welcomes founding stand-ins, then and later.
- Even the right claim gets nothing from a box that has linked with that chip, or sees it hold a vote. From the first reopening on, a stand-in is welcomed only while its seat changes hands.

**What remains.** Root on a running machine can read the key, or the box's memory. Without a TPM the credential rests on a secret in `/var/lib/systemd`, so the system's volume and the chip's together open it.
Whichever of two blank copies asks first is the seat's chip. The other is then refused, and boxes log that. Likewise a blank copy of seat 0 can found the fleet in its place. So destroy blank copies, as `provision` does.
**No fix exists for that** on stand-ins. The two files have the same bytes, so a fleet that gives to the one when it asks first gives to the other. A chip that made its own key would not help, since whoever installs it reports the identity, and could report their own.
The seat still has one chip, and that person has what root on its machine has. `a_blank_copy_that_asks_before_its_original_gets_nothing` is expected to fail.
A copy that was made after the first start has the claim, but only with the chip's key, which opens the original too.

**Cost.** Losing the key loses the chip. A chip that is installed anew needs a new identity and an order, and so does a founding stand-in that has not joined by the first reopening, or while the founder's chip lasts. A chip that joins an open fleet waits for one commit and asks twice; not measured. Links are at version 3. Chips are at format 2, and no earlier one is read.
The unit's credential has not run under systemd.

**Test.** `a_sealed_chip_shows_no_secret_and_opens_only_under_its_key`, `a_leftover_blank_copy_of_a_seated_chip_gets_no_secrets`, `a_founder_that_was_kept_out_of_every_opening_welcomes_no_chip_twice`,
`no_box_welcomes_a_blank_copy_of_a_chip_that_has_joined_and_has_yet_to_vote` and `a_copy_of_a_new_chip_gets_nothing_though_its_original_has_yet_to_vote`.

**Review.** Before there were claims, an independent review showed on processes that a blank copy got the secrets, and a seat, after a reopening had left its seat vacant.
`a_leftover_blank_copy_of_a_seated_chip_gets_no_secrets` has that case. By reading, an interrupted sealing leaves the old file or the new.
A second review read the claims, and found no second welcome. Only a seated chip can have one proposed, and the ledger keeps one for each tenure. A torn write of the founder's claim, or two power cuts that tear both salts before a chip has joined, cost that seat a new chip and no more.
Whoever can write the founder's file can erase its claims, as they can put it back. The review added `the_factorys_file_and_the_salt_give_no_claim_without_the_chips_key` and `a_welcome_says_whether_the_fleet_has_opened`, which pass.

**Leftover copies.** That argument covers only a copy that the installer means to keep. A failed or staged install also left the blank chip in the clear, in the operator's folder and in the machine's home folder, and so in their backups.
Now `provision` makes it in memory, and has its machine seal it as a systemd credential. Only `install` on that machine opens it, straight onto the chip's volume. `a_failed_install_leaves_nothing_behind_that_another_machine_could_run_as_its_chip` shows that, with a stub for systemd.
It costs that a machine must be reachable before its chip is made. A chip from `make chip` alone is in the clear until `provision` seals it. At first it did not, and an independent test found that one which 0.2.0 had left waiting could not be installed.

We did not have custodians sign the claim. The installer would report the claim as they report the identity, so it would stop no more than this does. And no order could name a chip before it is installed, which replacing many chips needs.
