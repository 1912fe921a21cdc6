# Changing the seats

**Problem.** A fleet could not change its size, and replacing a site took nine ceremonies. Raft can change its voters, but a reopening does not ask Raft: it counts chips against whatever copy it is shown.
After 15 boxes have grown to 45, eight founders are a majority by an old disk, and no longer by the fleet.

**What a reopening counts.**

| option | why not |
|---|---|
| Go to the target in one joint change, and reopen with a majority of both sides | An era that opens in mid-change must open jointly too, or a copy with the change's end in its tail opens without the new era's commits. Both fleets must stay up until the last of 30 new boxes is whole. Not built. |
| Change the seats in the ledger first, and let Raft follow | Two leaders can leave rival steps in uncommitted tails, two seats apart: the known bug of single-server changes. The model's `RecordsEarly` is close to it. |
| One seat at a time, with Raft first and the record afterwards | Chosen. A reopening keeps its rule, since majorities of sets that differ by one overlap. |

The model, `sim/tests/model/resizing.rs`, came first. It has three chips, any copy that was ever on a disk, and chips that go on promising after they have lost their seats. Each of five rules, taken out, loses a commit.

**Who decides a step.** At first each log walked to the target by itself, and a later order voided a step that was under way. That was safe, and needed no further command.
But after such an order the five logs took different paths. The simulator found a box that led one log and had lost its place in the others, logs that waited for each other, and a withdrawn chip that another log still needed:
6 of 380 seeds failed after three rounds of patches. Now log 0 decides each step, the others copy it, and none is withdrawn. That deleted the way back, and all logs pass through the same seatings.
The first design is the commit "Let custodians change the seats of a running fleet".

The price is that a box which dies in the instant of its step gets a seat all the same, as a lost one. And a box that is being removed no longer looks like a voter, so at a bare majority no chip can be replaced until another box is mended.

**A chip is replaced when its successor asks.** Retiring nine at once would cost a site for as long as the work takes. The box that is asked proposes the handover, and it holds only if no other decision came in between. So nine chips that ask together are weighed one by one.
`new-chip` stays, as the same handover with no wait: it is the order for a stolen chip, and release 0.1.0 has committed such orders.

**A new box knows only the founders' seats,** and not even its own site, until it has fetched the order. So peers tell it their seats as a hint. Nothing is counted by that.

**What else failed.**

- A box that had lost its vote came back as a learner, alone held the entry that said so, and could not open its own copy. It is now no learner.
- A box whose list of candidates lacked itself panicked in an election.
- The ceremony counted the exact marks of chips that were not yet swapped in, and so never gave up exactness where it had to.
- With two reopenings and an order that replaces another, the model was stopped at 2.4 GB. That case has one reopening.

**Planted bugs,** in 30 seeds on TPMs. A step above the floor was caught by 30, and a seat that counts too soon by 2. A step that is recorded before the voters change, and a target that counts at once, were caught by 18 and 11,
but only because service ended. The commits that those two lose are shown by the model alone.

**Cost.** Each step takes a few commits in each log, and on TPMs two advances in each. From 5 boxes to 15 took 5.2 s, and back 5.7 s, with no accounts, a debug build and sites 20 ms apart: one run of the first design, on three cores.
