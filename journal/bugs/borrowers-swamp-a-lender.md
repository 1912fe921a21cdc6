# Many new boxes swamped their lenders by asking again

**How it showed.** In seed 38 of the simulator's resizings from three boxes, seven new boxes took a minute to load their ledgers from two lenders. The vault served meanwhile.

**Cause.** A borrower gave a request up after 0.8 s and asked again, but the lender still had the first in its queue. So once that queue was 0.8 s long, most answers came too late to be used, and each was asked for again. In that seed one lender had over 600 jobs waiting, which is 9 s.

We first suspected voting on presence, and then the links that new boxes make to retired chips. The trace showed neither: the box asked only the two sound lenders.

**Fix.** An answer to a request that was given up shows that its lender is slow, and not silent. That lender then gets 8 s more for each answer, while its link carries reports. The first request that it never answers ends this.

| three boxes become nine, in four seeds | before | after |
|---|---|---|
| disk jobs of up to 30 ms | 14 to 16 s | 14 s |
| 45 ms | 41 to 52 s | 19 to 25 s |
| 60 ms | 67 to 104 s | 33 to 39 s |

A simulated box has one queue for all its disk jobs. A real one lends on threads of its own, so it would take a slower disk to show this. We have not tried real processes.

| considered, and not built | against |
|---|---|
| The lender drops a request that it already has. | Its answer still comes after the borrower has moved on. |
| Every lender gets longer. | A dead one would hold up each fetch for that long. |
| Give the simulator threads for loans. | That would be truer, but would only hide this. |

**Cost.** A lender that was once late and then halts holds up a log's fetch for 9 s, where it was 0.8.

**Test.** `six_new_boxes_get_their_seats_though_their_lenders_answer_late`

## A hostile lender

**How it showed.** An independent review saw that any reply renewed a lender's time, even one that nobody had asked for. A host that sent junk, or said `Busy` for ever, was never given up, and sound lenders went unasked.

**Fix.** A transfer ends once its lender has sent no page that was asked for in 49 s, which is the longest that a slow link is waited for. That lender is then asked last for 16 minutes. To put it last only once, as a silent one is, would not do: neighbours get another chance at each listing, and it would hold up every file in turn.

**What is left.** A lender that answers each request just in time cannot be told from a slow link, and slows a rebuild as much.

**Test.** `a_lender_that_only_sends_junk_or_says_that_it_is_busy_is_given_up_and_then_asked_last`
