# Epoch keys

**The problem.** Every key followed from the seed. So one chip, stolen or retired and broken years later, opened every disk that was ever copied, with the records that had been erased.
We wanted two guarantees: a retired chip opens nothing that is written later, and old copies stop opening at all. [The rules](../docs/proofs.md#epochs) and [what they leave out](../docs/promises.md#epochs) are in the documents.

## How a chip gets a key

| option | for | against |
|---|---|---|
| Derive each key from the last. | No messages. | A retired chip derives them too. |
| The log wraps each key to every chip's public key. This was the plan. | An absent box needs no peer's consent. | Copies of disks keep the wraps, so each chip's private key must rotate too, and be announced, stored and erased in step. The wraps must lie outside the files that they unlock. X-Wing makes that 45 × 1.2 KB an epoch, and as much again for the public keys. A new chip needs wraps of old epochs. |
| **Only chips keep keys, and a box asks a peer.** | No disk ever has a wrapped key, so erasing is local. It needs no log. | The giver might have an old disk, and believe a retired chip to be seated. |

We built only the third. Its objection goes if a box gives only the keys whose beginning its own ledger has.
A peer that has a file has its key, so nobody is needed for a key who was not needed for the file already.

## When a chip erases

The plan erased on the log's word, once a majority had swept. We added that a chip erases nothing that a file on its own disk names. That is one listing of the folder, and it inherits every reason for which the store keeps a file, such as the last copy of a damaged page.
So a wrong drop can delay a repair, and cannot make a disk unreadable. The price is that a record which every box lacks holds up all erasure. Rotation goes on, for 512 epochs.

A TPM has room for four keys in one place, and a held-up erasure would then block the rotation after a theft. So the keys are in files, under one secret that the TPM replaces.

## What failed, and wrong guesses

- **"Gone" was first simply what every seat had said.** But a chip that rebuilds could take an old key back from a box that had yet to erase it. Refusing for good was no better: a reopening may find the only fresh copy on a box that has not swept. So a refusal holds for one era.
- **The model then showed that a retired chip can give an old key back,** in a later era. So no epoch that a retired chip may have is ever called gone. With each box's place in its log as state, the model had not ended after a minute. Letting a box go by any prefix at each step covers more, in 1.6 million states.
- **All five logs first committed the beginning and the drop too.** Each is a write to every TPM, and ten years came to 503,000 writes. Only the switch needs all five, since an advance raises the floor of every log.
- **Epochs were first plain numbers.** Stand-ins that are restored can give a number two keys, and replacing one could have taken a journal's key. A file's name now has a fingerprint too.
- **A sweep alone does not end an epoch.** The chain keeps 1,040 entries, and a typo's charge for up to 20 minutes. So the hurried sweep takes an entry for every two steps, and a small lane is written again at the switch.
- **We tried to shut out a thief who has the seed and the network.** He cannot ask for a key, since that takes a seated chip's signature. But he can feed a box with an empty disk a false log. Ending that means signing the log, and he would still answer phones. The threat model says so.

## Why a new fleet begins in epoch 0

Its key follows from the seed, so copies of disks from before the first rotation stay readable to whoever breaks a chip. The runbook therefore has custodians order a rotation right after founding. We considered doing without that order, and built neither way:

- **The leader begins epoch 1 as soon as the vault opens.** That is one condition in `would_begin_an_epoch`. But the vault serves during the switch, so the first enrollments would still be written under epoch 0. And a fleet that has just been converted from 0.1.0 is in epoch 0 too: it would rewrite every disk, for six hours, right after its planned stop. Every test fleet would also spend its first 40 s in a hurried sweep, so that the short tests no longer saw a fleet at rest.
- **The founder makes epoch 1's key with the seed.** That closes the gap, but changes the founding, the handing over of secrets and `fill`, and would need the attacks on them to be run again.

## Figures

Five boxes, five gateways and the generator shared three cores and one disk, on a machine with a load of over 100. The sites were 80 ms apart. There were a million accounts, and 1,050 calls a second.
Each run had three rotations, 100 s apart. No call failed, and the checker found no violation. These are the p99 of recoveries, in ms:

| | until a majority had swept | the 28 s before | during | the next 12 to 28 s |
|---|---|---|---|---|
| as built | 27, 27, 28 s | 152, 174, 143 | 195, 591, 205 | 203, 153, 219 |
| "Stagger the five logs' hurried sweeps", reverted | 39, 40, 40 s | 170, 153, 158 | 272, 369, 497 | 173, 319, 277 |

**The target was 10% more at peak, and these runs miss it.** The first ten seconds, which have the handing out of the key and the switch, are mostly as quick as before. The waits come with the folds, which all five boxes do at once, here on the same cores and disk.
The generator lagged by up to 373 ms in the same phases. We have not measured boxes that have cores and disks of their own, nor peak load.
