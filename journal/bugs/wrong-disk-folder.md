# A wrong `disk` in one box's config destroyed another box's journal

**How it showed.** An independent review restarted one box of three with its neighbor's folder. The neighbor halted, and the vault closed.

**Cause.** Nothing locked or labeled the folder. Another chip's journal does not decrypt, so it looked empty and was removed, with entries that had been acknowledged.

**Fix.** A box locks its folder, and writes its chip's identity and the paths of its config and folder into the file `owner`.
Another box refuses the folder while that path leads to it and that config names it. So an image, a moved folder, a new chip and a corrected config need no further step.

We dropped a label with only the chip's identity, since any box may start from any box's image. We dropped inode numbers, since a volume's image keeps them and a file system reuses them.

**Cost.** One small file, which earlier releases ignore. They neither lock nor label, so a folder is guarded only once its box has run this release.
Two containers that use the same paths are kept apart only by the lock: a stopped one's volume looks like an image.

**Test.** `a_box_leaves_anothers_folder_alone_whether_that_box_runs_or_not`.
