# Ten thousand passes take a gateway's connections

**How it showed.** By reading. A pass counts for eight connections, so ten thousand held 80,000 of the 100,000. The gateway then turned away up to three quarters of new phones.
When it was full it closed the idlest connection, which is that of a person who is typing.
An independent review found this bug.

**Cause.** A pass's eighth connection counted as much as another's first.

**Fix.** When the table is full, eighth connections give way first, then sevenths, and so on. Only a pass's first three count towards turning phones away.

**Cost.** None was measured. 25,000 passes can still have phones turned away, to another site, and 75,000 with one connection each look like so many people. A newcomer that is not turned away always gets a place.

**Test.** `ten_thousand_passes_neither_push_phones_out_nor_have_them_turned_away` in `crates/gateway/src/web/connections.rs`.

**Review.** An independent review found no way for ten thousand passes. A connection counts as the nth only while n − 1 others of its pass are open, so closing and reconnecting gains no place:
`passes_that_keep_reconnecting_push_no_phone_out` shows that. A connection keeps its number when older ones close, which can only make it give way sooner.
A million passes can still fill the table. Phones by HTTPS then need four connections on average, and one that types may have to connect again. Datagrams are not affected.

The fix changed three tests. Two had filled the table under one pass, and now use eight passes, with the same assertions: they are as strict.
`one_pass_makes_no_crowd_and_leaves_nothing_behind` counted the 92 strangers in place of the pass's eight, and so would have missed a lost entry. It now checks the total too.
