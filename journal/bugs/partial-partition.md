# Three failed routes stopped the whole vault

**How it showed.** With three of the ten routes between sites cut, an earlier measurement served 0 of 60 recoveries, though 27 of 45 boxes were all connected.
An independent review found this bug.

**Cause.** Each leader kept a majority, so none was replaced. But a box serves only if it hears all five leaders, and each box missed one.

**Fix.** Hosts tell each other which of their links are [sound](lagging-leader.md). A frame for a link that is not goes by a *detour*, through one box that has sound links to both ends. That covers links that close, fall silent, carry one way only, or lag.

Detours alone are not enough: a leader could keep its majority by detours, and be two of them away from the connected boxes. So a leader must have sound links of its own to a majority, or step down.
Any two majorities share a box, so every box with such links reaches every leader by one detour at most, and serves.

The box between passes a frame on once, by its own link, so nothing goes round in a circle. To Raft this is a network that delays and reorders. The sender that a detour names is a host's word, and [no frame is believed for it](detours-speak-for-any-seat.md).

**Cost.** A link that falls silent is left after up to 1.6 s. A detour through a third site adds a crossing of the wide area each way, and a follower whose link has closed gets its own copy of each entry. Neither was measured under load.
Links between boxes are now version 2.

**Test.** The simulator's `three_connected_sites_serve_whatever_else_is_cut` tries every directed graph of cuts between five sites, up to the sites' names, in which some site has whole routes to two others. Every box of each such site must serve.
It has one box a site, and three for one graph in 101. Links close in half of the graphs and fall silent in the rest. An ignored test does the other half, and every graph with two boxes a site.

The simulator's attack that parts the five leaders from each other now drops detours too, as hosts could. Otherwise those leaders would serve, and it would test nothing.

**Review.** An independent review found that this test had been split after it failed, and its graphs with only a chain of three sites ignored. It is whole again, as first written, and passes: see [the cause](chain-ends-tie.md).
The review also found that [a detour let one host speak for any seat](detours-speak-for-any-seat.md), and [could go round](detours-go-round.md). By reading, Raft's own frames name their sender and receiver inside, so a detour cannot fork a log.
