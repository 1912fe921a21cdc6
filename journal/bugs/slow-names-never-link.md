# One dead name server, and no link is ever made again

**How it showed.** With the first of two name servers silent, five boxes that could all reach each other served nobody once their links had lapsed (an earlier measurement).
An independent review found this bug.

**Cause.** A dial had 1 s for the look-up and all of a name's addresses together. A resolver turns to its second server after 5 s. Boxes, gateways and the operators' tools each had that limit, the tools one of 2 s.

**Fix.** They now share `link/src/dial.rs`. A look-up runs on past the dial that began it, one at a time for each name. While it is slow or fails, the name keeps its last addresses, so even the loss of every
name server parts no boxes that have met. Each address gets its own time limit. The tools wait for the resolver first.

**Cost.** While a name server is silent, each dial starts 1 s late, and each call of a tool waits for the resolver. A box that has moved is then found one dial later.

**Test.** The three in `crates/link/src/dial.rs`.

**Review.** An independent review read it, and found nothing.
