# A reproducible build, and an upgrade across formats

**The build.** Custodians approve a measurement, which is worth nothing unless they can get it from the source. `deploy/build` copies the
sources to a new folder, empties the environment, maps the paths of that folder and of the crates' cache for both Rust and C, and builds
each program's package alone. Setting `RUSTFLAGS` would have silently replaced the flags in `.cargo/config.toml`, and with them the curve's
AVX-512 code, so the flags go in by `--config`, which adds to them.

Two builds at once, from folders with different names and under different umasks, gave the same programs and packages, in about two minutes
on 12 cores. CI repeats that. Both were on one machine: another version of `rustc`, `gcc` or the C library's headers will give other
bytes, so `TOOLS` records them. The box links the TSS, and through it OpenSSL, dynamically; only a boot image's measurement would cover those.

**The upgrade.** No second disk format exists, so `bench/rehearsal/next-format.patch` makes one: it names and seals the journal
differently, reads both formats, and raises the marker first. Records and ledgers cannot change so simply, since boxes send them to each other as
they are. `bench/rehearsal/upgrade` approves that release, restarts each box onto it while `bench` runs, and goes back the same way. Then it
cuts the power, and has the new release reopen from the old format's journals.

| the way back | |
|---|---|
| The new release converts the disk back | It is the release that we have stopped trusting. |
| Restore a copy from before the upgrade | It works, as any old disk does, but needs room for the copy. |
| **Empty the disk, and rebuild from peers** | It needs nothing new, and is only safe while the vault serves. |

One run at 3c9284e, on 15 boxes with software TPMs, 80 ms between sites, 2,000 recoveries and 133 enrollments a second, and about 46,000 accounts
for each direction. The machine was shared and overloaded, with a load of 70 to 80 on 32 cores, so the waits say little.

| | failed | violations | a box was back in | p99 in the worst 10 s |
|---|---|---|---|---|
| upgrading | 0 of 96,087 | none | 1.5 to 3.4 s | 1,120 ms |
| going back | 0 of 96,089 | none | 1.9 to 3.4 s | 350 ms |

The first attempt needed no change to the box. CI runs it on five boxes. With 600 million accounts each box of the way
back is [a whole rebuild](../bench/README.md#large-disks), which has not been tried in this procedure.
