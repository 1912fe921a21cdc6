# A cheaper gateway

**Problem.** A try cost a gateway 95 µs by datagram and 330 by HTTPS. The aims were 50 and 220, and the rooflines about 33 and 120. **Both aims are missed.**

All figures are from a machine with a load average of 30 to 80, three runs each, in turn. One gateway on one core took 3,300 tries a second from lean phones, for three real boxes 80 ms apart.

| each change alone | µs a try | median |
|---|---|---|
| before | 111, 102, 118 | 111 |
| rounds of 1.5 ms, in place of 0.5 | 86, 85, 93 | 86 |
| no assistant on one core, and the pump takes more itself | 98, 121, 108 | 108, which is within the noise |
| both copies of an answer in one system call, by segmentation offload | 95, 111, 95 | 95 |
| all three | 85, 90, 74 | 85 |
| before, with real phones | 118, 105, 125 | 118 |
| all three, with real phones | 91, 86, 84 | 86 |

## How long a round

`examples/load.rs` shows the gateway's own wait. It has four sockets and nine boxes, and sends both copies at once.

| | µs a try | median wait, ms |
|---|---|---|
| before | 145, 157, 149 | 2.5 to 2.7 |
| the other two changes | 137, 141, 133 | 2.5 to 2.6 |
| **and rounds of 1 ms** | 130, 129, 119 | 4.4 to 4.6 |

A try passes four times, so rounds of 1.5 ms would add 4 ms, where calm waits may grow by 3. **We took 1 ms,** and so less than the first table shows.
[An earlier entry](gateway-threads.md) judged the same 2 ms not worth 10 µs. What has changed is that boxes now gain from batches: with rounds of 1.5 ms they took 267, 295 and 262 µs, against 302, 292 and 332.

## What stands between this and the roofline

A profile of 90 µs, with all three changes:

| | µs | |
|---|---|---|
| sending five datagrams | 30 | On loopback that includes the phone's side. Three are needed. The other two answer second copies, which cover for a lost reply, so we kept them. |
| writing to boxes, and waking them | 10 | Only longer rounds help. |
| reading six datagrams, and the links | 9 | |
| sleeping, waking and other kernel work | 6 | |
| allocating and copying | 11 | Most is the policy's: a call's pieces, its callers and its cached answer. It was not changed. |
| cache misses in the tables of passes and sources | 4 | |
| MACs | 3 | |
| the rest of the policy and the pump | 17 | No function has 2 µs. |

`sendmmsg` was not built. A prototype gained nothing by it alone, and the library that sets a reply's source address does not offer it.

## HTTPS

These changes gain it 3 to 5%: 317, 263 and 348 µs against 328, 276 and 359, with both builds at once on one core, at 790 tries a second each.
Half of a profile is the program's own, of which X25519 alone is a quarter; a third is the kernel's, and an eighth allocating and copying. Each try has a new connection, so the rest needs fewer handshakes, which is up to the phone.
Rounds of 2 ms for the HTTP threads were tried, but the generator fell behind in those runs, so they say nothing.

## A second attempt

Rounds should add nothing to a calm wait. So a thread now pauses only above a tenth of a core, and for the whole millisecond only from three tenths. **Both aims are still missed, and a try costs no less than before.**

Seven fleets ran at once on a quiet AMD EPYC of family 25, three times, on other cores each time. Each had one site, three boxes on two cores, and one gateway on one: `bench/surge/run` with `300x3,720x5h,3000x6`.

| | µs by datagram, 3,300 a second | µs by HTTPS, 810 a second | median wait in ms, 325 a second |
|---|---|---|---|
| before | 71, 67, 67 | 376, 368, 338 | 31.2, 30.8, 29.1 |
| **now** | 72, 72, 72 | 380, 360, 393 | 27.3, 30.6, 27.0 |
| now, but always rounds of 1 ms | 65, 65, 66 | 352, 338, 354 | 33.4, 31.1, 33.2 |
| now, but never a pause | 112, 110, 111 | 456, 431, 435 | 27.5, 27.4, 27.1 |
| now, but with a second copy of a call that was acknowledged at once | 77, 75, 75 | | |
| now, with mimalloc | 72, 71, 70 | 361, 397, 378 | |
| now, without "Copy and hash a call less often in a gateway" | 73, 73, 71 | 390, 373, 342 | |

- The shorter pauses save 2 to 4 ms of a calm wait, and cost 7 µs at 3,300 a second. There they are about 0.7 ms.
- Sparing the second copy saves 4 µs, but only for phones within 25 ms.
- The last row is within the noise, so that change was taken back. So was "Allocate with mimalloc in a gateway", which also fails `the_memory_that_a_crowd_took_is_given_back`. We had expected 7% of it, since a profile gave the C library 11%.

**Much of the cost is for waking, and not for a try.** In one run, a gateway took 84 µs at 3,000 tries a second, 48 at 11,000 and 40 at 22,000, against the roofline's 33. So at 3,300 the aim needs longer rounds, and longer waits.
By HTTPS, X25519 is about a tenth of a profile, and no other function of the program has over 2%.

## A wrong guess

We took segmentation to be invisible to every receiver. A socket that asks for joined datagrams gets both answers as one, and `examples/load.rs` had asked without knowing. It lost every try. No client library asks.

## A third attempt

**Both aims are still missed, and a try costs no less.** The method is that of the second attempt.

| | µs by datagram, 3,400 a second | µs by HTTPS, 810 a second |
|---|---|---|
| before | 73, 74, 71 | 389, 367, 368 |
| with `sendmmsg`, which was [taken back](refusing-once.md#a-second-attempt) | 71, 74, 74 | 359, 377, 408 |
| and with link-time optimisation, as the box has | 68, 72, 73 | 331, 371, 385 |

The last was 1 to 8% cheaper than the build that ran beside it. `deploy/build` does not use it for the gateway, since it lengthens the build.

Profiles on a busy machine are flat. By datagram, the kernel takes three fifths of the pump's time, and `sendmsg` alone a third. Even with all of our own code free, a try would cost about 43 µs at this rate.
By HTTPS the kernel takes 43%, the C library 12% and the handshake's curves about 12%. That is some 250 µs before any HTTP or TLS record is parsed, so 220 needs fewer connections.

## A fourth attempt, and what stands in the way

**Both aims are still missed.** The method is that of the second attempt, with four fleets at once.

| | µs by datagram, 3,300 a second | its median wait, ms | µs by HTTPS, 820 a second |
|---|---|---|---|
| before | 74, 72 | 34.8, 33.2 | 386, 390 |
| [three inboxes](three-inboxes.md), and both of the next two changes | 72, 71 | 34.8, 33.9 | 393, 371 |
| without "Keep a gateway's cached answers in one ring" | 74 | 34.7 | 393 |
| without "Wake the pump once for all the requests that are ready" | 72 | 35.0 | 380 |
| with rounds of 2 ms from 0.15 of a core | 56 | 37.1 | 348 |

Those two changes are within the noise, and were taken back. The ring saved in `malloc` what it lost in page faults.
**Only longer rounds gain,** and they save the boxes a tenth too. But they add 3 ms to every wait, to save the time of a core that is three quarters idle. At its limit, which is what decides how many gateways a fleet needs, a try costs **41 to 53 µs by datagram, and 330 to 380 by HTTPS.**
"Search a gateway's tables, hash a label and encode an answer in fewer steps" was not timed apart.

Profiles with the kernel, on a busy machine of family 26:

| by datagram, 3,300 a second; the roofline is 33 | µs | what would remove it |
|---|---|---|
| sending three datagrams | 14 | Each is needed, and no other system call is cheaper. |
| the phone's and the box's side of loopback | 14 | A network card, which has costs of its own. |
| reading three datagrams; the links; sleeping and polling | 18 | Most is paid once a round, so longer rounds. |
| MACs | 3 | |
| cache misses in the tables of passes and sources | 3 | Huge pages might save half. Not tried. |
| the policy, allocating, hashing and copying | 22 | No function has 3 µs. Four attempts gained nothing that a run shows. |
| not sampled: interrupts and switching threads | 10 | Longer rounds. |

| by HTTPS, 810 a second; the roofline is 120 | µs | what would remove it |
|---|---|---|
| X25519, ECDSA on P-256, the key schedule and AES-GCM | 115 | They are aws-lc's assembly, and the cheapest that browsers take. A person connects once, so nothing can be resumed, and no ticket is sent. |
| the phone's connection in the kernel, with its side of loopback | 109 | A trace shows 14 system calls, of which 4 send. Only an `accept` that finds nobody and a last write that fails are spare. |
| rustls, hyper and tokio, their allocations and copies, and our handlers | 145 | An HTTP/1.1 server of our own might save half. Browsers would still need hyper, for HTTP/2. |
| the links, the policy, and crossing to the pump and back | 110 | One thread for both might save a third. |
| not sampled | 26 | |

So a second HTTP server inside the pump would take 505 µs to about 395 there, or 380 to 300 on the quiet machine. That still misses 220, so we did not write one.

## A fifth attempt

The aims were 18 µs by datagram and 220 by HTTPS, at a full gateway. **Both are missed, at about 36, and 295 to 350.**

`examples/load.rs` now pins the gateway, and its phones work in rounds. On a machine with a load average of 110 it gave these, for one core at 20,000 tries a second, by turns.

| each adds to the last | µs a try, three runs |
|---|---|
| before | 63, 48, 48 |
| a round's replies in one `sendmmsg`, no control message that we do not need, and read buffers that do not share cache sets | 55, 43, 43 |
| one hash for each call, and cached answers in runs of 64 | 43, 41, 40 |
| huge pages for the tables of passes | 40, 40, 39 |

Earlier attempts had found nothing in the first two. They were timed at 3,300 a second, where waking hides them. A gateway that listens on every address still needs one control message for each datagram, and was not timed.

The rest is from an idle AMD EPYC of family 25, with [the same script as for overloads](refusing-in-the-driver.md#deleted). Two or four runs shared the machine.

| µs a try | 0.3.0 | those changes | and jemalloc | and link-time optimisation |
|---|---|---|---|---|
| full, with `examples/load.rs` | 44, 43 | 36, 34 | 34, 40 | 34, 34 |
| the same, at 20,000 a second | 43, 47, 46 | 39, 38, 39 | 38, 36, 38 | 35, 38, 37 |
| by HTTPS, 2,500 a second | 427, 333, 356 | 456, 350, 440 | | |
| **and the pump pauses by the whole gateway's load** | | 323, 294 | 295, 284 | 275, 290 |

By HTTPS the pump had had too little work of its own to pause, so each request switched threads twice. The median wait fell too, from 67 to 198 ms to 62 to 69.
jemalloc and link-time optimisation together gain 3 to 8%. We left them out, since the tests would then run another allocator than a release has. A gateway on Debian's jemalloc did pass `the_memory_that_a_crowd_took_is_given_back`.

| at 1,500 tries a second | the gateway's µs, alone | with a real box | that box's µs | median wait, ms |
|---|---|---|---|---|
| pauses from a tenth of a core | 140, 137 | 115 | 530 | 36 |
| **the whole pause from a twentieth** | 91, 92 | 85 | 451 | 37 |

[The fourth attempt](#a-fourth-attempt-and-what-stands-in-the-way) refused 3 ms for such a gain. This one costs about 1, and spares the box 15%. The runs had a step at 0.04 of a core, on every thread. The code has a ramp from 0.03 to 0.05, for the pump alone.

The final code was timed once more, on a less quiet host, with "Time the gateway as it is, against 0.3.0".

| µs a try | 0.3.0 | now |
|---|---|---|
| full, with `examples/load.rs` | 51, 51, 46 | 37, 44, 34 |
| the same, at 1,500 a second | 137, 141 | 84, 89 |
| by HTTPS, 2,500 a second | 501, 480 | 347, 337 |
| by HTTPS, 900 a second | 417, 404 | 387, 391 |

**What is left of a full gateway's time.** Sending three datagrams takes 32%, reading three 12%, and writing to boxes 9%. So system calls alone take the aim's 18 µs, and about a third of that is the other side of loopback. MACs, the allocator and the tables of passes take 5 to 7% each.
By HTTPS the kernel has 44%, the curves 12% and the allocator 9%. Each try has a new connection, so nothing can be resumed.

### An independent review

It [reverted the lower priority of connections](refusing-in-the-driver.md#a-review-of-the-lower-priority), which the last table's code had. Reading found no fault in the rest. Three boxes of 0.3.0 served 7,779 calls through the new gateway, with no violation.

- **`sendmmsg`.** A datagram that fails is tried alone and passed over, so no other is lost or repeated. The longest control messages fill their 64 bytes exactly. `rustix` cannot name a source address or a segment size, and `nix` gives all datagrams the same ones.
- **Cached answers.** The hash has the secret seed, and a hit compares the whole label. The bounds and the order of leaving are as before.
- **Amplification.** A reply goes twice only in place of two that were each earned.
