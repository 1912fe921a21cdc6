# Raft in one folder

**Problem.** Three files steered Raft's insides, two more used its types, and seven thresholds said whether a box was there.

**Choice.** `consensus/` alone uses the `raft` crate, behind the type `Consensus`, and a test keeps it so. `replica/` joins that to a
proposer, a ledger and a store. Messages have Raft's own names.

`Touch` is the one measure of silence, with limits of 8, 20, 50 and 150 ticks. To get there, two limits of 10 and 12 ticks became 8, and one of 25
became 20 (`15ab285`). One more stays apart: how long a leader bears with the last few of its majority, which adds to Raft's own timeout.

The move itself (`0916018`) changed nothing: 503 seeds of the simulator gave the same fingerprints before and after, and the five planted bugs in that code are still caught.

**What we did not do.** A `Committed<T>` with a general `map` would have let `consensus/` know nothing of commands. It would also let any module make a
`Committed` of anything. So `consensus/commit.rs` names each kind of command once.
