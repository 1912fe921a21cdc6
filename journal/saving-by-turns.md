# Saving the tables by turns

**Problem.** A restart took 273 s for 600 million accounts of which half had mistyped (an earlier measurement), unless an operator had stopped each box to
[save its tables](ten-years-of-ledger.md). A box on a TPM could not do that at all.

These were weighed on paper, and only the last was built.

| option | why not |
|---|---|
| Replay faster | Ten years are over 100 GB, and no factor is a bound. |
| Save at every stop or start | A crash after months of running replays those months. |
| `fork()`, and save from the copy | It needs unsafe code and spare memory, and the simulator could not test it. |
| Save each shard at its own position, while serving | Slots and budgets depend on the order of all facts. A replay that skips one fact too many gives a guess back. |
| Block the vault's thread | With 23 boxes left, that stops the fleet for a minute. |
| **Stop applying, go on voting, and save** | chosen |

The box hands over its logs, takes no new requests for 3 s, and lends its five ledgers to the store threads, as [a rebuild](a-rebuild-that-finishes.md) does. Raft goes on,
so the majority never depends on who is saving. Afterwards the box applies what it has missed. One that falls 256 MiB behind in a log takes a snapshot.

All boxes have the same ledger, and so may fall due at once. Each then waits for its seat's turn, which needs no message and no time of day. Two that
overlap do no harm. The command `--save-tables` is gone.

The last saving stays until the next is whole. That takes twice the disk, but otherwise a crash while saving would cost a whole replay. A saving gives up when
1 GiB is left, since a full disk would halt the box.

**Result.** 220 million accounts, half of them mistyped, load in 11 to 17 s, against 213 to 333 by replay. The machine was busy, and the page cache empty.
In a run on loopback all ten boxes saved under load, and no call failed. In the simulator, boxes saved while they ran in 226 of 400 seeds with amendments. The fleet
test passes on both chips.

**At full size.** With `9309867`, one box loaded 600 million accounts, half of them mistyped, in 77 to 80 s on either chip, with the longest replay that peak can leave. Two patches to the lab, which are not kept,
saved the tables nine tenths of the way through the fill, and made a test fleet on a software TPM. The part of the ledger that a start does not read was a hole, to fit the disk.
The page cache was empty, but a virtual machine's host may have one of its own. The TPM's box had no journal for that ledger, so it was timed only until it had loaded.

That run found a fault. The box had the first seat, whose turn came at once. So it began to save as soon as it could serve, and was ready 28 s later than it could have been, when the disk had filled.
Since `22877bf` the first turn begins after 106 s.

**What is left.** Ten years are 105 to 160 s by arithmetic from a busy machine, so two minutes are not assured. A rebuilt box waits for its turn like any other, for up to 80 minutes.
No saving of the real size has run under peak, and restart.toml has not run at that size.
