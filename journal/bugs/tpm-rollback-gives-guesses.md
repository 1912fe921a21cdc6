# On TPMs, every reopening could be a rollback

**How it showed.** An operator stopped the boxes, put back their disks and `chip.marks`, and obtained an ordinary reopening. Three rounds gave 30 verdicts on one account and its key after
the lockout, and lost three enrollments (an earlier measurement). One restored machine beside a stale minority was enough.
An independent review found this bug.

**Cause.** The marks lived only in a file, which was believed as far back as the last advance. Neither chips nor custodians could tell that from an honest stop.

**Fix.** A last write, as in Memoir. A second process, the keeper, hears every rise before the box acknowledges it, and gives the TPM the last marks once the box is dead. If the keeper dies first, the box writes them.

- The last write carries the counter's value, like a copy in the file. A start increments past it before its first rise. We chose that over emptying the place: it saves a write at each start,
  and a last write that was held up on its way is worthless later.
- `chip.marks` stays, so a power cut destroys nothing. A chip with only that file is *inexact*. The kernel's journal lets it accept only an order whose signed terms give up exactness.
- Inexact marks never get a last write. They become exact once they reach a commit that follows the box's seating. That rule moved from the platform into the kernel, and a box is not ready before it holds.
- Every box that opens a copy under such an order adds the same first entry, which names the era. Nothing of the era commits without it, and an era's first entry is below the floor. The statement counts those eras.
- In the lab, a TPM now has power until the box's children have ended.

**Cost.** After 23 machines lose power with no warning, the vault stays closed until custodians sign [that order](giving-up-exactness.md). The last write is one more write for each start, which [is saved elsewhere](tpm-wears-out-early.md). Each rise also writes 256 bytes to a socket, which we have not measured. Orders, their files and the ledger's commands changed.
The unit's settings follow systemd's manual, and have not run under systemd.

**Test.** `hostile/tpm/endings.rs` ends a fleet by four signals, by the keepers' death and by a power cut. `hostile/tpm/chip/last_write.rs` ends a box, or its power, at every TPM message.
`inexact_marks_take_only_an_order_that_says_so_and_no_order_gets_past_the_marks` has the chip's rule. With `--tpm`, half of the simulator's power cuts miss the last write, and half of those put the marks back.

**Review.** An independent review found that the keeper's input was a pipe, which any process of the same user could open through `/proc` before the keeper had hardened. That gave the key to the last write, and so any marks.
It is now a socket, which cannot be opened so (`no_other_process_can_open_a_keepers_input_before_it_has_hardened`). Whoever may *trace* a process in that moment can trace the box in its own, and read the root.
By reading, it found no way to an old last write through a paused keeper, a full socket, a regain or a join, and none to an inexact era that is not counted.
It suspected that [the keeper's idle session](keepers-session-idles.md) could stop a box.
