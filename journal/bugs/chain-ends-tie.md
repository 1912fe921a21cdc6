# The ends of a chain of sites tied in elections

**How it showed.** In [the test of every graph of cuts](partial-partition.md), where three sites form only a chain. One graph was not served after 8 s, and which one changed with the code.
An independent review found this bug.

**Cause.** A box took its turn in an election whatever its links were. The ends of a chain do not hear of each other's logs, so they took the same turn, and votes by detours take longer than a turn.
An end that won had to step down 1.5 s later, and it all began again.

**Fix.** A box whose links do not befit a leader stands three turns late. It still stands, since it may have the only log that can win. A box with quick links to a majority does not wait for the turns of those that lack them.

**Cost.** If only such a box can win, the election takes 420 ms longer. No format changed.

**Test.** `three_connected_sites_serve_whatever_else_is_cut`. It also passed once with other seeds and 4 s to settle in place of 8, so the limit has room.
