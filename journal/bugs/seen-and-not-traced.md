# Faults that have no test yet

**Open.** Benchmarks and independent reviews found these. None is known to lose a key or miscount a guess. No fix has been tried, and a test in CI shows only those that name one. One that is traced gets a file of its own.

## Seen under load

- [Five boxes on one core](../starving-people.md) served 760 to 1,090 calls a second of 3,500 or more. That core is full at about 1,100. Offered 1,600 to 3,800, it served 610 to 940, while gateways sent 8,000 to 10,000 calls a second to other sites, which were as full. A flood of replays misses its target.
- [461 calls failed in one rolling upgrade](../test-runs.md), five in one resizing, and [91,303 in one soak](../soak.md). Load was blamed, without proof. Thirty more restarts and a shrink did not show it. In another upgrade, 2 of 1,055 calls ended `unknown`.
- On 15 boxes, 7 were wiped as 7 others woke from a pause of 45 s. About 9,000 calls failed, though 8 were up.
  No call failed when we repeated that at 520 calls a second, or on five boxes at 2,600. There the fleet stood still for about 2 s while the woken boxes caught up, and then worked off its backlog. Our four cores could not carry 15 boxes at the full rate.
  The simulator shows it at peak, with a cut in place of the pause. Nothing is served for about 3 s, until all seven have caught up, and the backlog then keeps some waiting for over 5. `all_are_served_though_seven_boxes_are_wiped_as_seven_others_return` is expected to fail.
- On links of 5 Mbit/s, with one rotation after another, a rebuild made almost no progress.
- [A small box's memory grew](../counts-that-grow.md) by 28 MiB in five minutes.
- The allowance stayed overcharged by up to 6 after upgrades, and by 31 after restarts of the whole fleet.

## Seen once or twice

- [The whole soak on a disk](../test-runs.md#the-long-checks-after-the-last-fixes-to-a-box) lost 5% of its owed calls, and the vault closed once. It has since [passed on 20 cores](../the-last-checks-of-0.4.0.md#the-soak-does-not-fit-eight-cores).
- With a journal that was slow to read, a reopening used up eras.
- With the same blocks spoiled on every box, a reopening took 30 s.
- Two boxes' ledger digests differed at one index, just after the reopening from 0.1.0.
- A slow rebuild said that it needed 25 million seconds more.
- Boxes that had only missed a reopening drew the warning about restored images.
- A connection with half a request head closes after 17 s, not 10.
- A receipt took 49 s to reach Chromium's disk.

## By reading, and not reproduced

- [Votes can still split](rivals-split-the-vote.md), and disks that all hang for under 3 s [excuse a lagging leader](lagging-leader-goes-late.md) for a while.
- A new box that dies as its step begins, at a bare majority, may block every later change of chips.
- A move stretches the password at the new fleet's cost, even if that is lower. Only `make successor` checks.
- A signal may make the TPM's keeper lose its last write. A mock device showed that, and 21 stops under systemd did not.
- A box cuts off a page of the feed that takes over 10 s to send.
- A gateway measures delay by the wall clock.
- A gateway may panic if a new seat links before its list of boxes has grown.
- The example services keep their aliases and cursor when their `fleet.json` is replaced, and then warn nobody.
- `resume` of a reset that 0.1.0 sent twice may say `changed` after another device's write.
- A rotation that a box missed can pass for [consent to its retirement](retirement-erases-the-last-copy.md), at a box that already had holes. That was seen, but lost no key.

**A reopening in the simulator.** Seed 364 with amendments once ended with "honest disks and custodians could not reopen", on a tree that was never committed. No check of safety failed. It passes on a dozen trees from that hour, among them `276e8e50` and `50748d7d`. Our guess is a ballot that counted on a chip with no say, which costs a further attempt.
At `0eb9f2e5` it passes, and seeds 400 to 1,300 had no such failure.
