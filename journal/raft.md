# Using Raft

**Library.** `raft` 0.7, as the prototypes did: it does no I/O and reads no clock. We did not try `openraft`. Its messages
travel in our own encoding (`frame.rs`), so protobuf 2.28, which has RUSTSEC-2024-0437, parses nothing from outside.

**Reads.** Raft's ReadIndex, leases, or a batch through the log? Leases trust a clock. ReadIndex is a second path with its
own leader changes to get right. A batch is already there, costs one entry for any number of reads, and needs no new
argument. Even `locked`, which could be answered from a stale ledger, waits for one, so that a box without a majority says
nothing at all.

**Proposals are sent at least once.** A box resends a batch to each new leader. Every command is therefore harmless to
repeat, and no table of sessions is needed.

**Elections.** The prototypes found that random timeouts split half of all elections among 45 voters, and that fixed ranks
were slow with 23 alive. We rank only the boxes that are linked and have not restarted, 140 ms apart and taking the sites in
turn. A closed link to the leader skips the timeout: on 45 virtual machines a killed site's log had a new leader in 0.3 s.

**Wrong guess.** We thought that ranks alone could not tie. Boxes that see the fleet differently do take the same rank, and
then split the vote in step for ever. The simulator found it, and a candidate now adds jitter from its id and term.
