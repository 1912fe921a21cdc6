# The stand-in was not sealed

**How it showed.** The fleet's seed lay in the chip's file in the clear. And a running box gave it, with no order, to a leftover blank copy of a seated chip.

**Cause.** The file had only checksums. A box welcomed any blank chip whose identity had a seat, however often.

**Fix.** The device's keys and the membership are sealed under `chip_key`, which a release requires on another volume than the chip's and the disk's. We ship it as an encrypted systemd credential.
A box seals the factory's file at its first start, by a new file and a rename, and overwrites the old one. `up` keeps one key outside the boxes' folders.

A box now welcomes a chip only if it has never linked with it, nor seen it hold a vote. It also welcomes only while it serves, so an old or empty disk does not help.

**What remains.** Root on a running machine can read the key, or the box's memory. Without a TPM the credential rests on a secret in `/var/lib/systemd`, so the system's volume and the chip's together open it.
A blank copy can still be welcomed by a box that cannot know better: a founder that was kept out of every opening (`a_founder_that_was_kept_out_of_every_opening_welcomes_no_chip_twice`, expected to fail), or any box while the original has yet to vote
(`no_box_welcomes_a_blank_copy_of_a_chip_that_has_joined_and_has_yet_to_vote`, expected to fail too).
The founder could keep a lasting list, but one lost welcome would then spoil a founding. So destroy blank copies, as `provision` does.

**Cost.** Losing the key loses the chip. A chip that is installed anew needs a new identity and an order, and so does a founding stand-in that has not joined by the first reopening. An earlier release refuses a sealed file as a later format.
The unit's credential has not run under systemd.

**Test.** `a_sealed_chip_shows_no_secret_and_opens_only_under_its_key`, `a_seat_gets_the_secrets_once_and_is_told_if_the_fleet_has_opened` and `a_leftover_blank_copy_of_a_seated_chip_gets_no_secrets`.

**Review.** An independent review showed on processes that a blank copy got the secrets, and a seat, after a reopening had left its seat vacant. From the first reopening on, a stand-in is now welcomed only while its seat changes hands.
`a_leftover_blank_copy_of_a_seated_chip_gets_no_secrets` has that case. By reading, a lost welcome strands no chip, since only a link or a vote counts, and an interrupted sealing leaves the old file or the new.
