# A gateway that is short of CPU ignores most opens that return

**Open.**

**How it showed.** An independent review asked that a gateway which sheds a call say so. It does for every new `open`. But one that comes back after a refusal mostly hears nothing.

**Cause.** Returns have [a small socket of their own](../three-inboxes.md), and the system drops what overflows. A phone that was told to wait 500 ms or more takes silence for the same refusal, so its app hears the truth. A gateway that is short of CPU never tells less. So only a phone that met full boxes first, and was told less there, takes silence for loss and sends copies.

**An attempt that failed.** A gateway that is behind refused returns too, in each turn that had refused fewer than three batches of newcomers. The figures are for half a second in virtual time, on a core that can serve 5,000.

| offered: new, and returning | | served | returns served or told |
|---|---|---|---|
| 7,500 and 7,500 | as it is | 4,638 | 5% |
| | the attempt | 3,808 | 85% |
| 15,000 and 45,000 | as it is | over 3,300 | |
| | the attempt | 3,104 | 9% |

So 18% fewer got their keys, to tell the others what their phones already assume, and the storm's test failed. It also refused returns that would have been served after a short wait. We took it back.
No gateway can tell everyone at any load: a refusal costs an eighth of a try, so at eight times its limit [refusals take all its time](refusals-took-all-of-a-gateway.md).

**A second attempt that failed.** "Take silence after any refusal for another refusal" (f1da31b6) made the reply needless: a phone that was told to wait at all took silence for a wait of 500 ms. These figures are from virtual time, after one refusal for 200 ms.

| | as it is | the attempt |
|---|---|---|
| datagrams and connections, if it is then ignored for 5 s | 52 and 13 | at most 25, and none |
| median and p90 wait, if two sites have no power; 300 phones | 491 and 711 ms | 860 and 1,870 ms |
| p99 wait on a poor link; 300 phones | 1,418 ms | 2,114 ms |

Dead sites are the likeliest cause of an overload, so we took it back.

**Cost.** None, since nothing changed.

**Test.** `every_open_that_returns_in_a_storm_is_served_or_told` is expected to fail. The review also found that the storm's tests took 96% for "every newcomer". They now count each one that is read and ignored, and allow only the one that a shared fingerprint can cause.
