# Nineteen conflicts between the documents

**Problem.** An independent review listed what the documents promised at `d6d6d373`, and found 19 places where one contradicted another.

**Rule.** Where the stronger statement was a promise, we mended the system, or list an open bug. We changed the text only where it was a slip.

| # | one document said | another said | settled by |
|---|---|---|---|
| 1 | `changed` is a committed fact. | Resets that race may all hear it. | Text. That is [linearizable](../docs/proofs.md#rival-writes): no phone can tell it from two resets in turn. The guide for apps now says so. |
| 2 | A retired release opens no later epoch. | A TPM that missed the retirement gives it the seed. | [An open bug.](bugs/retired-release-unseals.md) |
| 3 | A box fetches what is damaged before it votes. | It reads only a sample. | System: [it reads its whole disk](wholeness.md). |
| 4 | Later releases open 0.1.0's orders. | Its reopenings open nothing. | System: [its amendments are signed and carried out](bugs/old-order-is-said-to-be-refused.md). Its reopenings are read too. They name running processes, which the upgrade ends, so 0.1.0 would refuse them as well. |
| 5 | A fix needs no outage. | The only upgrade took a stop. | System: CI rolls a fleet from 0.2.0. `SECURITY.md` now names 0.1.0 as the exception. |
| 6 | The chip is a stand-in. | It may be a TPM. | Text. |
| 7 | Back up no chip. | A TPM's file may be backed up. | Text: the first is about stand-ins. |
| 8 | An old disk is useless. | It may hold the last copy. | Text. |
| 9 | A false gateway can only fail to deliver. | Three sites could have a call `denied`. | System: [such a call is `refused`](bugs/one-site-denies-an-errand.md). |
| 10 | Replays never count against a pass. | A gateway's thief can use one up. | Text. The thief has the pass secret, so his calls are neither replays nor badly signed. |
| 11 | A sign-in needs five scopes. | Apps can also delete and move. | Text. Both are left out on purpose, and the page now says when to add them. |
| 12 | Any fleet file recovers any record. | `most_cost` refuses some, and old gateways go. | Text. The cap keeps a broken box from exhausting a phone's memory, and no file can reach a gateway that it does not name. |
| 13 | A retired issuer's tokens do nothing. | A lagging box still shows a version and a cost. | Text. The proof was about logs that have committed the retirement. A box cannot act on what it has not heard. |
| 14 | Stolen credentials last until they expire. | A ticket lasts ten minutes more. | Text. Someone who is still typing relies on that. A ticket that is handed on keeps its expiry, so tickets cannot be chained. |
| 15 | Only two settings matter for safety. | With `lab`, the config's writer has the secrets. | System: [such a box takes no real fleet](bugs/lab-box-in-a-real-fleet.md). The page now says that it means a release. |
| 16 | A box takes 1.5 GB. | It takes 1.7 to 3.3. | Text. The README has the worst figures that were measured; 3.3 is arithmetic. |
| 17 | All libraries have the same calls. | TypeScript listed two fewer, and refuses a second tap. | Text. It has both calls. Both ways with a second tap were documented, so programs rely on each, and the guide now gives them together. |
| 18 | A reader hears of every event, or of a gap. | Recoveries in a gap cannot be learnt. | Both hold. System: [gaps beside live boxes](bugs/gap-beside-live-boxes.md) were mended. |
| 19 | Sites may be 350 ms apart. | `up` lengthens timeouts above 240 ms. | System: [it no longer does so within that distance](bugs/far-sites-had-longer-timers.md). |

**A wrong guess.** We took the last for a slip of the text. It hid that no real process had run the shipped timers at that distance.
