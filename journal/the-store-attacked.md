# The store and the conversion, attacked

An independent review read [the store](the-store.md) and [the conversion](converting-a-disk.md), and then ran fleets of five real boxes with hostile disks. `block_facts` was 4 to 128 in most runs, and sweeps as short as 5 s.
Phones enrolled, guessed, changed, erased and deleted throughout, and each answer was compared with a model. Afterwards a sample of accounts was recovered at every box, and some were guessed at until they locked.

| tried | result |
|---|---|
| Eight runs of 80 to 100 s. Files were removed, truncated, swapped, spliced, rotted or brought back, on boxes that ran or were down. Boxes were wiped, restored, paused, and killed while they rebuilt. The power was cut, and three boxes reopened. Five runs also rotted different pages on each box, and wiped two boxes as soon as two others had their seats | no wrong answer, and every box came back |
| One page of each of a log's segments lost on every box, and then all those files | recoveries were refused, and no enrollment succeeded. Three boxes reopened. One old image brought every key back |
| An abandoned fork's segments and blocks, among the live ones | segments were ignored. A box that loaded the fork's blocks halted, and said why |
| A full disk on one box, on all, and on all through a power cut | a clear state, and nothing lost |
| About twenty upgrades under load: boxes that stopped seconds apart, damaged old files, two wiped disks, exactly a majority, and going back and forward again | no wrong answer. Once a bare majority stayed closed, since the damaged journal's chip had acknowledged more than the others held |
| Six upgrades with six power cuts each, from the first promise on | all reopened |
| Old images under the old programs, after the reopening | the vault stayed closed |
| A record that is missing on the furthest box, on all, or a different one on each | [lost keys](bugs/missing-record-spreads.md), and [segments that piled up](bugs/segments-beneath-a-missing-record.md) |

Ledgers' digests differed only in a few samples of converted fleets, where those seen were at the moment of reopening. Lanes differ by design until the takeover.

**Not tried:** power cuts that drop unsynced writes, since boxes were only killed; uneven rollbacks; tickets held back on purpose; accounts aimed at one partition; TPMs; more than five boxes.
