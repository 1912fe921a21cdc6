# Unsigned orders stop a box

**How it showed.** A hundred orders a second with false signatures, at the admin ports of three boxes in five, stopped the vault (an earlier measurement).
An independent review found this bug.

**Cause.** One order can hold hundreds of signatures, and the vault checked those of all 64 connections on Raft's thread before it polled once. Reports and the fleet file are signed there too.

**Fix.** All such calls take turns, and each is followed by a rest of four times its own length. They get a fifth of the thread at most, and Raft runs between any two. `/ready`, `/status` and `/metrics` wait for no turn.

**Cost.** Each order or report is answered a millisecond or two later. During a flood, an honest one waits behind the flood's, and its tool may give up on that box. Whoever can reach the port could fill it before, too.

**Test.** `a_flood_of_false_signatures_at_the_admin_ports_stops_no_box` in `crates/cli/tests/fleet/hostile/floods.rs`.
