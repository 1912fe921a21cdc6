# The tests' thief could no longer open a block

**How it showed.** `.ci/run` found it. Three tests of rotation first show that a broken chip opens every kind of file. It opened no block, in any run.

**Cause.** The thief took a block's whole file as the sealed text. That file [now ends with parity](one-spoiled-page.md), which is outside the seal. The parity is made from sealed bytes alone, so it shows nothing more.

**Fix.** The thief reads as many bytes as the block's name says, as a box does. No assertion has changed.

**Cost.** None.

**Test.** `copies_of_the_disks_open_until_the_last_chip_has_erased_their_epoch`, `a_stolen_chip_opens_what_the_fleet_writes_until_it_is_retired_and_nothing_after` and `that_box_gets_no_later_epochs_key_until_its_tpm_has_dropped_the_release`.
