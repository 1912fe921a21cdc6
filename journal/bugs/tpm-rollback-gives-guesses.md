# On TPMs, every reopening could be a rollback

**How it showed.** An operator stopped the boxes, put back their disks and `chip.marks`, and obtained an ordinary reopening. Three rounds gave 30 verdicts on one account and its key after
the lockout, and lost three enrollments (an earlier measurement). One restored machine beside a stale minority was enough.

**Cause.** The marks lived only in a file, which was believed as far back as the last advance. Neither chips nor custodians could tell that from an honest stop.

**Fix.** A last write, as in Memoir. A second process, the keeper, hears every rise before the box acknowledges it, and gives the TPM the last marks once the box is dead. If the keeper dies first, the box writes them.

- The last write carries the counter's value, like a copy in the file. A start increments past it before its first rise. We chose that over emptying the place: it saves a write at each start,
  and a last write that was held up on its way is worthless later.
- `chip.marks` stays, so a power cut destroys nothing. A chip with only that file is *inexact*. The kernel's journal lets it accept only an order whose signed terms give up exactness.
- Inexact marks never get a last write. They become exact once they reach a commit that follows the box's seating. That rule moved from the platform into the kernel, and a box is not ready before it holds.
- Every box that opens a copy under such an order adds the same first entry, which names the era. Nothing of the era commits without it, and an era's first entry is below the floor. The statement counts those eras.
- In the lab, a TPM now has power until the box's children have ended.

**Cost.** After 23 machines lose power with no warning, the vault stays closed until custodians sign [that order](giving-up-exactness.md). A start takes at most 7 writes in place of 6, so ten years now allow nine starts a day
in place of ten: 498,495 writes. With ten they would take 524,066. Each rise also writes 256 bytes to a pipe, which we have not measured. Orders, their files and the ledger's commands changed.
The unit's settings follow systemd's manual, and have not run under systemd.

**Test.** `hostile/tpm/endings.rs` ends a fleet by four signals, by the keepers' death and by a power cut. `hostile/tpm/chip/last_write.rs` ends a box, or its power, at every TPM message.
`inexact_marks_take_only_an_order_that_says_so_and_no_order_gets_past_the_marks` has the chip's rule. With `--tpm`, half of the simulator's power cuts miss the last write, and half of those put the marks back.
