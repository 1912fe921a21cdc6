# Epoch keys, attacked

An independent review tried to lose a key, gain a guess, or close the vault through [a rotation](epoch-keys.md). It ran five to ten real processes, mostly with people enrolling and mistyping meanwhile, and then checked every key and count.
No key was lost, and no count fell.

## What held

| chips | what was done |
|---|---|
| stand-ins | All killed at the beginning, the switch, mid-sweep and the drop. Three reopened, and one of the others came back with an empty disk. |
| stand-ins | One box off and one paused for two epochs. Then two disks, and then four, put back to an erased epoch. |
| stand-ins | Three chips replaced in one sweep, and then all killed. Five seats to ten and back in mid-sweep. A retired box that kept running got no later key. |
| stand-ins | A fifth of two boxes' files damaged every second of a sweep. One page lost on every box, a rotation, and then an old image, which brought its 22 accounts back. |
| stand-ins | 200,000 accounts from `fill`, rotated with one box away. |
| TPMs | Old or no `chip.keys-*` on three boxes. None on all five, and then one box's put back: no box had removed a file meanwhile. |
| TPMs | A power cut with no warning at three points, each followed by giving up exactness. |
| both | A fleet of 0.1.0, upgraded and rotated. No file of that release or of epoch 0 was left. |
| both | Three runs of `bench` for 300 s, with one rotation after another and a fault every 19 s. Stand-ins had faults drawn from lost writes, damage, full, old and empty disks, and kills; TPMs from the last three. The checker found nothing in 206,807 calls and 13 reopenings. |

## What did not

- [No room for a key halted a box.](bugs/new-key-on-a-full-disk.md)
- [A key that came back did not open the box's own disk.](bugs/returned-key-opens-nothing.md)
- After `seats --remove`, the runbook's wait for a stolen box could end at once, since no epoch is wanted until the seat has gone. It now waits for that too.

## What is slow

- After 26,000 wrong guesses through one box, a lane was too large to be written again at the switch. Its old blocks held up the drop for 19 minutes, until their charges were forgotten. After 12,000, `rotate` took the usual 26 s.
- A record that comes back after the hurried sweeps is rewritten only by the next usual one, or by another rotation.
- A new fleet stays in epoch 0 for 30 days, unless its custodians give the order that the runbook asks for.
