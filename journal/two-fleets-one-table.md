# Two fleets, one table

**Problem.** An independent review found six wrong answers with two fleets. The routing had grown by one special case for each earlier bug, and nothing said what every call must answer. Two facts also had no way to the successor: that a name is locked, and that a parked copy is dead.

**The table.** [The protocol](../docs/protocol.md#11-moving-to-another-fleet) now turns the two fleets' answers into one of six places, and gives each call's course for each. Both libraries follow it row by row.
`clients/cases/two_fleets.py` brings about 30 histories on real fleets, and checks nine calls on each, with what they leave behind. It repeats four with either fleet down, and two outside their scope.

**The notice.** The old fleet signs that a name has not left, and is at some version or is locked. Neither can be undone, so a notice never goes out of date, and anyone may carry it.

| other ways | why not |
|---|---|
| The phone deletes a locked name in the new fleet | A sign-in has no `delete`. And a deletion also takes a record that was enrolled a moment before, so a `status` could destroy a key. |
| A voucher for no guesses | A box of 0.2.0 would take it for one guess, and free the name. |
| Move each erased name, which evicts its copy | It needs the scopes of a move, and shuts older apps out of every erased name. |
| Tell of a parked copy in the whereabouts, to spare the notice where there is none | A library of 0.2.0 would take that name for the new fleet's. |
| Believe the new fleet's `locked` when the old one is silent | The account service could lock a name there, silence the old fleet, and have two live generations. |

A lock is stored as a leaving for *nowhere*, whose destination holds the predecessor's four keyed bytes. That command takes only a name with no record. It was first used in format 5 too, since 0.2.0 rules on it alike. But an independent test found that such a box then answers "moved", even to a deletion. So a notice is heeded only in format 6.

**Wrong guesses.** Answering `arrived` for a locked name looked like the whole of [that fix](bugs/moved-and-locked.md), but closing the account forgot the arrival minutes later. The table first said that a name which has gone on to a third fleet needs no first one. Its leaving replaces its arrival, so it is refused while the first is down, and that is a true answer.
The rewrite also left TypeScript's `prepare` without its ticket, which changed no result, so no test saw it. A case now counts its calls.
