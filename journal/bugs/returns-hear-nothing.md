# A gateway that is short of CPU ignores most opens that return

**Open.**

**How it showed.** An independent review asked that a gateway which sheds a call say so. It does for every new `open`. But one that comes back after a refusal mostly hears nothing.

**Cause.** Returns have [a small socket of their own](../three-inboxes.md), and the system drops what overflows. A phone that was told to wait 500 ms or more takes silence for the same refusal, so its app hears the truth. One that was told less takes it for loss.

**An attempt that failed.** A gateway that is behind refused returns too, in each turn that had refused fewer than three batches of newcomers. The figures are for half a second in virtual time, on a core that can serve 5,000.

| offered: new, and returning | | served | returns served or told |
|---|---|---|---|
| 7,500 and 7,500 | as it is | 4,638 | 5% |
| | the attempt | 3,808 | 85% |
| 15,000 and 45,000 | as it is | over 3,300 | |
| | the attempt | 3,104 | 9% |

So 18% fewer got their keys, to tell the others what their phones already assume, and the storm's test failed. It also refused returns that would have been served after a short wait. We took it back.
No gateway can tell everyone at any load: a refusal costs an eighth of a try, so at eight times its limit [refusals take all its time](refusals-took-all-of-a-gateway.md).

**Cost.** None, since nothing changed.

**Test.** `every_open_that_returns_in_a_storm_is_served_or_told` is expected to fail. The review also found that the storm's tests took 96% for "every newcomer". They now count each one that is read and ignored, and allow only the one that a shared fingerprint can cause.
