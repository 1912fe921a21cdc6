# Each part of the price, taken out

**Problem.** A gateway's [price for a box](gateway-routing.md) had grown a part for each trouble, and nobody had shown which were needed.

`8a1c9e4` has a switch for each. [`spread.toml`](../workloads/admission-spread.toml) ran on nine boxes of one core, three times for each, on a machine that ran two such fleets and nothing else.
Its overload came first and spilled into the slow box's phase, so that column is from runs at a third of the rate on a shared machine. The overload now comes last.
Figures are p99 in ms. No run had a violation. The last column is what fails among the tests in virtual time, which have 45 boxes.

| without | 4,400 a second | a slow box | a paused site | a box that stalls | a restart | tests |
|---|---|---|---|---|---|---|
| nothing | 139, 167, 163 | 147, 146, 144 | 328, 377, 334 | 353, 244, 354 | 220, 241, 230 | |
| the queue | 134, 140, 141 | **271, 274, 266** | 345, 361, 342 | 312, 229, 340 | 203, 219, 211 | 3 |
| its doubling, and overdue pings | 135, 167, 143 | 146, 144, 174 | 337, 339, 346 | 348, 365, 369 | 195, 215, 221 | a frozen site is found box by box |
| pinging a site in doubt | 186, 138, 141 | 178, 187, 145 | 343, 345, 329 | 344, 382, 338 | 227, 219, 207 | the same |
| distance | | 144, 146, 154 | | | | 4: light traffic leaves its site |
| distance in steps | 161, 206, 133 | | 329, 375, 332 | 377, 395, 384 | 215, 362, 206 | a slow box is used again |
| the load | 170, 162, 153 | | **363, 386, 399** | 388, 393, 383 | 265, 214, 207 | 2 |
| the price of a full box | 150, 162, 144 | | 342, 329, 340 | 380, 378, 334 | 239, 238, 274 | calls stay in a full site |
| runs of eight calls | 202, 178, 172 | | 336, 377, 342 | 342, 178, 306 | 197, 198, 213 | |
| *half the load for a distant box* | 134, 134, 175 | | 354, 340, 361 | 327, 338, 335 | 211, 216, 222 | |
| *probation* | 135, 186, 145 | | 339, 325, 327 | 331, 354, 340 | 216, **180, 170** | only its own |
| *a higher price for leaving* | 234, 130, 141 | | 344, 336, 360 | 388, 386, 192 | 233, 207, 207 | |

**The three in italics went.** Probation, which avoided a box for a second after silence or a lost majority, did not help with a box that stalls, and seems to have made restarts slower.
A leaving box now costs what a full one does.

The evidence for the rest is thin but for the queue. Most stay for a test in virtual time, since three boxes to a site cannot show what nine do. Runs stay because a gateway would otherwise price
45 boxes for every packet of a flood. The steps at 5,500 and 7,000 a second overloaded every variant, and varied fourfold between runs, so they showed nothing.

## The count

We count the named constants in the `tuning.rs` of box and gateway, wherever they have moved since. There were 182, and 222 before [one queue](one-queue.md).
This took out four, and [a starved gateway](a-starved-gateway.md) added three. **That is 181, and the aim of 111 is missed.** Numbers in the code are not counted: one went, and two came.
Only about 60 of the 181 are admission's or the gateway's. The rest belong to Raft, storage and links, so no pruning here could have halved them.
