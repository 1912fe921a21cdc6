# Marks that were torn under 0.2.0 kept a later release closed

An independent test found this bug, which came with [the fix for spoiled marks](two-spoiled-blocks-set-marks-back.md).

**How it shows.** A power cut spoils both blocks of marks that 0.2.0 was writing, on a majority. If those boxes come back on a later release, no order opens the vault.

**Cause.** Release 0.2.0 wrote the pair with one sync, and fell back to the older pair. Later ones take that for lost marks, since damage after the sync looks the same.

**Fix.** The older pair lacks at most one rise. So a stand-in now calls those marks inexact until it has served again, and `reopen --give-up-exactness` opens the vault from the freshest copies. That loses nothing unless a disk was put back too. A TPM believes the older pair, as 0.2.0 did: its file is inexact after such a cut anyway.

An ordinary order cannot do. The same bytes result if the pair is damaged after its sync and the disk is put back by one batch, and there an ordinary order lost a key. A further batch in the journal proves no tear either, since a crash can leave one.

**Cost.** Custodians must sign for an inexact reopening, and the statement counts it.

**Test.** `a_pair_that_was_torn_under_the_second_release_leaves_the_marks_inexact_until_they_are_regained`.
