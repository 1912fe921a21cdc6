# An upgraded fleet went on serving in format 5

**How it showed.** After an upgrade from 0.1.0 or 0.2.0, even by `hushvault up`, the fleet stayed in format 5 with [its wrong answers](erased-record-is-still-served.md) until custodians ordered a switch.

**Fix.** The fleet [leaves format 5 by itself](../one-way-upgrades.md#leaving-format-5) once every box is up and upgraded. `hushvault up` waits for that.

**What is left.** A box that is down, or runs 0.3.0, holds the switch up. `fleet status` names it.

**Test.** Each test in `released.rs` checks the format as its fleet opens. `.ci/upgrade roll-5-file` checks that the fleet waits for the last box. So does the simulator, which catches the planted `format-5-left-early`.
