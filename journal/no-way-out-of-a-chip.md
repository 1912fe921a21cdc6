# No way out of a chip

**Problem.** An independent review found that `hushvault fill` exported a live fleet's secrets. `fill` made a seed and put it in
every chip of a folder. So that several machines could fill one fleet, it reused the seed of the first chip if that had one. Its
only guard was that no chip had left era 0, and we had believed that such a chip could hold only a seed of `fill`'s making. But
a replacement chip gets the secrets first and its era later, and with one `peers` entry too many its box exits in between. The
review recovered a key that way, by 8,352 offline guesses.

**The test came first.** `hostile/export.rs` has the custodians seat such a chip in a running fleet, puts it in a folder of the
operator's, runs `fill`, and searches the other chips' files for the seed. At 8f88994 it failed with `chip 1 has the seed`.

| option | verdict |
|---|---|
| Check `peers` before joining | It closes this path only. Killing the box at the right moment gives the same chip. |
| Mark the chips that `fill` founded, and copy only their seed | A command would still read a seed and write it elsewhere, one wrong condition from the same hole. |
| **Give filled fleets a public seed** | `fill` needs nothing from a chip's membership, so it can export nothing. |

A public seed brings a danger of its own: an app might be pointed at such a fleet. So the charter has a mark, `test_fleet`, which
the fleet's id covers and `fleet.json` repeats. A chip neither joins nor loads a membership whose mark and seed disagree, in
either direction. Both clients refuse a marked file unless the caller allows it. The `hushvault` command allows it only while the
file lies in its lab folder.

**Variations.** We went through every use of a chip outside the box.

| command | does with a chip | |
|---|---|---|
| `fill` | sealed a journal under the chip's own key, and raised its marks | It now stops at a chip of any other fleet, before it writes a disk. The test puts the stolen chip first, and in the middle. |
| `make chip`, `lay-out` | create a file | They overwrite none, and read none. |
| `make chip --factory CHIP` | would parse the chip's first slot as a key | The slot holds only marks. |
| `up` | takes the lock, to see that no box runs | It drops the chip unread. |
| `enroll --key-file CHIP` | would store the file as a backup key | It takes exactly 32 bytes or 64 hex digits. |

None of this stops root from reading a chip that is a file. It keeps our own programs from being the way out of one that is not.

## The box is a program of its own

`hushvault box` linked the simulator, the load generator, the factory and `fill`. It is gone, and `hushvault-box` has only `box`,
`core` and `protocol`. The factory moved to `ops`.

Cargo gives a crate the union of the features that the packages of one build ask for, so `cargo build --release` compiles the
core's `fill` and `replay` for the box too. Moving them out of the core would have made its ledger's and log's insides public.
Instead production builds the package alone, and `crates/box/tests/program.rs` checks both cases: alone it has no feature on, and
with the workspace the linked program has no symbol from that code.

`cargo run -- demo` builds only the command, and `cargo test -p hushvault` likewise, so the box's program could be missing or,
worse, stale. A dependency on another package's binary needs nightly cargo. Comparing file times would miss a change of features or
of `Cargo.lock`. So when the lab runs under cargo it asks cargo to build the program, once for each process (`lab/src/programs.rs`).
