# Reopening: freeze first, then choose

## The problem

An order [named exact positions](reopening-by-position.md) and running processes. People signed, and only then did chips leave their era. Any append or restart in between voided the order.
A review traced 17 bugs to that, of which two were open: [a stranded box](bugs/stranded-box-needs-an-order.md) and [a half-open vault](bugs/half-open-vault-voids-orders.md). And a clean reboot at night needed three people.

## The design

The chip's one step became two, as in Paxos: it promises an era, and later accepts one ballot of it. The ballot is what the order used to be, so the argument that no commit is lost did not change, nor did the chip's format.
What changed is who drafts it (any box, from the promises), and what entitles it: an order, a standing permit, or a majority that never restarted. [The proof](../docs/proofs.md#reopening) is short.

## Options

Only the chosen one was built. The others were weighed by argument.

| question | option | |
|---|---|---|
| which copy | Any copy that covers a majority's promises may stand, as the review proposed. | It saves a round trip. But two copies could then open in one era, and three earlier fixes rest on there being one: the era's first entry, the commit of a copy's tail, and the check for abandoned forks. |
| who drafts | The operator's tool. | The least code in a box, but the standing permit and stranded boxes need a drafter with no operator. |
| what an order names | Its era and the incarnations, as the review proposed. | A restart after a promise spends that era, and a power cut ends every incarnation. Either costs a second signing. |
| when it is spent | Once any log has begun the era. | That is the half-open bug again. A box serves only when all five have, so all five it is. |
| a stranded box | Its chip takes the promise back. | The era would no longer only rise. |
| | The fleet moves to that era in place, as Raft does to a term. | No interruption, but a rival ballot for that era may yet carry, and would meet nodes that were never reset. |
| | Log 0 commits a permit for one renewal. | It would outlast a power cut, and so reopen a closed vault with no custodian. |
| the permit's rate | By the time of day, or by tokens' dates. | The first is the hosts' word, and the second the account service's. A leader's monotonic clock already paces the allowance. |
| rival ballots | Follow 16 at once, as before. | A box follows one, since a lost race now costs ten seconds and no signature. |

## What each part gains

- **The promise** lets a reopening succeed while logs grow. The tool's wait for them to stand still is gone: up to 10 s, or for ever under load.
- **Ballots that boxes repeat** make one signing enough. In the simulator an honest ceremony had three tries, and restarts of all boxes between them on TPMs. It now has one, and three times in ten on stand-ins, boxes restart in the middle of it.
- **Every second ballot is lean:** it names the oldest copies that a majority and the order allow. So a host that shows a long copy and never opens it costs one attempt, if the custodians were not shown that copy.
- **Renewal** closes the stranded bug.

The model has the promise as a step of its own, and four new planted bugs, each of which gives a counterexample. Its scopes for one signing, rival ballots and renewal have 2.3, 1.1 and 1.7 million states. It has one log, so that an order is spent only by all five rests on the proof and the simulator.

## What it costs

After 0.2.0 these costs were judged too high, and [orders name incarnations again](orders-name-incarnations.md).

**An order no longer names processes, so stand-ins cannot tell a replay.** Machines that were all copied while the vault was closed, chips included, are byte for byte a fleet that lost power before `submit`. One signing must open the second, so it opens the first, as often as they are put back.
Before, each time took a new signing. Whoever can copy a stand-in can also boot any program on it and take the secrets, so we accepted that. Disks alone gain nothing, and nor do TPMs. Requiring one surviving process as a witness was weighed: it fails at a power cut, and 22 paused boxes would still buy 22 replays.

An order that was not needed stays good until the vault has opened in its era or a later one, unless it [gives up exactness](bugs/inexact-order-is-kept.md). A power cut after all five logs have begun the era, and before anyone is served, still takes a second signing; that is about an election long.

The kernel grew, since drafting moved into it, and the tool shrank by less than the review hoped. Most of its drafting guards against restored stand-ins, and that had to stay.

## What went wrong on the way

- The first rule let a box promise on any recent word of willingness. One host could then replay old words, strand its own box, and have the fleet renew, for ever. Now only words for that very era count.
- The tool first checked a late witness against a fresh draft, which includes that witness's own copy and so always passes. It now checks against the boxes that the signers were shown.
- The simulator rolled one log back by signing for an older copy. Boxes now choose the fresher one, and three seeds of 150 failed for want of a rollback. It now forges the ballot, which also tests the chips against a drafter that lies. At first it did so before a majority had promised, so the others went on to a later era with no rollback.
