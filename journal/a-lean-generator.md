# A lean generator, and the command that finds the limit

**Problem.** A real phone cost the generator 440 to 710 µs a try, about as much as the boxes spend. So one machine could overload only a few boxes, through two scripts that could not compare builds.
The aim was 100 µs a try, with every proof, key and count still checked, and the same work for the fleet within 5%.

## Options

| | µs a try | |
|---|---|---|
| real phones | 363 to 441 | |
| a prototype with its own state machine | 100 to 120, in an earlier study | It had no retries, hedges, HTTPS or popular accounts. A storm is made of those, and a second client would have to follow each change of the first. |
| **the real library, with cheaper inputs** | 169 to 225 | Encapsulations and credentials are made ahead, the secret scalar has 41 bits, and a thread's phones share a socket and work in rounds. |

The first and last rows are from a busy machine with AVX-512, at 1,500 to 3,300 tries a second. On a quiet one without it, lean phones took 190 and 219 µs at 8,000 a second against a real one's 516, and 199 to 237 at 24,000.
By HTTPS they take 440 to 660. The three savings were not timed apart.

**So the aim of 100 µs is missed by half.** A profile of about 190 µs gives 38 to curves, 30 to allocating and copying, about 45 to the kernel, and the rest to the library, in which no function has 2%.
The curves' part is one multiplication by the password's full scalar, without which no proof can be checked. The rest goes only with a second client.
By arithmetic, 22 cores play 110,000 tries a second. We have run 24,000, with a lag of 2.4 ms at p99 in the best of three runs, 26 ms in the second, and a collapse in one where the host withheld CPU.

## Does the fleet do the same work?

Runs in turn differed by up to 30%. So two fleets ran at once on the same cores, one with each kind of phone, at 1,465 tries a second for 8 s.

| µs a try, three runs | lean | real | |
|---|---|---|---|
| boxes | 370, 515, 348 | 364, 523, 349 | within 2% |
| gateways | 97, 99, 89 | 111, 114, 100 | **11 to 13% less** |
| median wait, ms | 101, 110, 100 | 95, 104, 95 | 5 to 6 more |

So gateways miss the 5%. On loopback a sender pays for the receiver's side too, and we take that to be the cause: a real phone must be woken for each reply, and a lean one's socket takes [two answers](a-cheaper-gateway.md) unsplit.
Before answers were sent in pairs, runs in turn differed by 3 to 6%. Time a gateway with real phones.

## What went wrong

- **Too few threads.** Their number followed the workload's rate. In a storm each person costs several times as much, and the generator fell 13 to 19 s behind with most of its cores idle.
  Now another thread joins for each 500 people who wait, and a call by HTTPS counts three times.
- **Another build cannot read our `fill`,** once accounts have a past. [The baseline](baseline-of-0.1.0.md) used an older commit's.

## The search

One fleet gets one rate after another, since a new fleet for each would spend most of the time enrolling. The cost is that a step inherits the wear of those before. Three searches of one build differed by 12%, so take three.
Another build's fleet is run by its own `hushvault up`, so its configs and ceremonies may be any.
