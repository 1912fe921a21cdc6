# Noticing that two ledgers differ

**The problem.** Each box has long had a digest of each ledger, in its status. Only the simulator compared them. A bug that made one box rule differently, or a bad bit in its memory, would have gone unseen until somebody got a wrong answer there. An independent review pointed that out.

**Why they could not simply be compared.** The digest was of the present entry, and two busy boxes are never at the same one. It also began again with each era, so a reopening hid any difference in the rows.

| option | verdict |
|---|---|
| An alert on a metric with the digest | Prometheus scrapes boxes at different entries, and its numbers hold only 53 bits. |
| The leader commits its digest, and followers check it | It gives a sure answer at once, but adds entries to an idle fleet, and a command to the kernel. |
| Put the digests into the inventory frame | That goes to all 44 peers, and is meant to get cheaper. The comparison would be in the kernel, though no promise rests on it. |
| Keep a digest of every 256th entry; hosts show them to one peer at a time | Chosen. A box sends 2.5 small messages a second, whatever the fleet's size. |

An idle fleet has no recent sample, but its boxes are then at the same entry, so the present digest is sent too. `fleet status` compares the same lists from the boxes' signed reports, in any format. Hosts send them only from format 7 on, since 0.3.0 would log each as a bad frame. From that format on the digest also runs through reopenings.

**No box halts on a difference.** The message is a host's word, so one host could then stop the fleet. A vote among the kernels could halt the odd box safely. It was not built: no real split has been seen, and a false one would cost a vote.

**What it does not see.** The digest covers the changes that a box has applied, and its totals. It does not cover a row that goes bad in memory afterwards, until a ruling depends on that row. A box that reloads from a peer's blocks takes that peer's digest.

**Test.** `boxes_and_fleet_status_say_which_ledger_differs` has `fill` write other accounts to one of three boxes. The simulator fails any seed with honest hosts in which a box reports a difference.
