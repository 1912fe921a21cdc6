# Substitutes in a reopening

**The problem.** Only the incarnations that an order names could accept its ballots, so [one restart could void it](bugs/second-signing.md). Yet it must open once, even if every stand-in is put back.

| option | against |
|---|---|
| Any box accepts, if one named box vouches for it. | Each named box could open the vault once, with restored machines. |
| Any box accepts, if most of those named do too. | That was our first guess. Name three of five. Two of them accept and are cut off, and the other three boxes serve. Put those back, and the two accept again. |
| `submit` adds the latecomers to the order. | That needs a custodian's key. |
| **As the second, and a box that has accepted substitutes accepts no others in those seats under that order.** | If a substitute restarts after such a ballot, its seat has no further say. |

We built only the last. [The proof](#the-argument) is short: two ballots share a named acceptor, so they agree on who has each seat.

Two named boxes that were kept cut off could also have saved an order for a later closing. So where substitutes are needed for the majority, the copies must be those that the custodians were shown. We thought that enough, but [a restored stand-in accepts such copies](bugs/second-signing.md#a-restart). So only TPMs count as substitutes. Stand-ins still supply copies, and get their votes.

Orders, ballots and links keep their bytes. Boxes try a ballot without substitutes first, so that nobody is pinned needlessly. Kernel tests and the simulator cover these rules, and the model does not.

We first kept the pins by the order's era. In the simulator a pinned box then refused a new order for the same era, and it alone had the copy (seed 297, with amendments). They now bind only an order that names all whom the first did. And a ballot that the chip refuses pins nobody (seed 118, on TPMs).

## Pins on TPMs

After three bugs we weighed removing substitutes. That would save about 70 lines of the kernel. But one restart of the box with the freshest copy would again void an order, where 0.2.0 opened. So they stay.

The pins go on TPMs. An era's first entry is below a TPM's floor, so the chips themselves know that an order is spent, as in 0.2.0. On stand-ins they must stay. With clones in two seats of five, one ballot could serve on those and one named box, and the other four named boxes could accept a second.

## The argument

[An order opens the vault once](../docs/proofs.md#reopening), even if every chip's file is put back. An order names one incarnation for each seat, and no copy brings an incarnation back. Most of them must accept each ballot, so any two ballots share one. Other incarnations, or *substitutes*, may vote too, and on TPMs may make up the ballot's majority. But a stand-in's box that has accepted a ballot with substitutes accepts no others in its seats under that order. So in each log some acceptor of a second opening acknowledged the first one's entry, and remembers. An incarnation also refuses an order once it has served beyond the order's copies, and a TPM counts as a substitute only on those copies, which it refuses once it has served beyond them. So none can be kept for a later closing.
