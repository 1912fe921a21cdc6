# Marks that were torn under 0.2.0 keep a later release closed

**Open.** An independent test found this bug, which came with [the fix for spoiled marks](two-spoiled-blocks-set-marks-back.md).

**How it shows.** A power cut spoils both blocks of marks that 0.2.0 was writing, on a majority. If those boxes come back on a later release, no order opens the vault.

**Cause.** Release 0.2.0 wrote the pair with one sync, and fell back to the older pair. Later ones take that for lost marks, since damage after the sync looks the same.

**What is left.** No fix has been tried. Reopen on 0.2.0, and upgrade afterwards.

**Test.** None yet. It was shown on real processes.
