# The client's timers

**The problem.** Sealed calls leave two round trips and a commit. On a link that loses 2% of packets, the slowest 1% of tries have lost one,
so the wait is set by how a loss is repaired. A new phone knows neither its round trip, nor whether datagrams pass, nor whether its site is
alive. And every remedy is more load: hedges over HTTP collapsed the prototype's gateway.

**The choice.** Datagrams and HTTPS each make their own way through the gateways, and HTTPS stands down as soon as a datagram comes back.
The numbers are in `crates/client/src/machine/timing.rs`. [Acknowledgements and hedges](hedges.md) came later.

- Each datagram goes twice, 25 ms apart. After that it is repeated singly, at 1.25 round trips and 30 ms, doubling.
- TCP connects after 30 ms without a reply. TLS starts only at twice the round trip that the connection measured.
- A *probe* is 44 bytes and no box sees it, so every question that is not the call itself is a probe: whether datagrams pass while a box
  is slow, whether a silent gateway is far or stopped, which site is nearest, and whether a majority is back.
- A site that says that it is working keeps a call for 330 ms and two round trips, and then another gets it too.
- By HTTPS a call is posted at most twice to a gateway, and only once on a round trip under 30 ms, where silence means load and not loss.

## A model

**These figures are a model's, not a fleet's.** The real state machine runs in virtual time against fake gateways
(`tests/virtual_time/model.rs`), for 10,000 seeded tries a cell. A commit takes 95 ms. TCP repeats a first packet after 1 s, and any other after a
round trip and the larger of 200 ms or two more. It has no queues, no DNS and no fast retransmit. The last four columns are for one prepared try.

| p50 / p99 / p99.9 in ms | cold | prepared | packets | calls to boxes | TCP | TLS |
|---|---|---|---|---|---|---|
| none | 98 / 98 / 98 | 96 / 96 / 96 | 4.00 | 2.00 | 0.00 | 0.00 |
| none, HTTPS only | 100 / 100 / 100 | 96 / 96 / 96 | 2.00 | 2.00 | 1.00 | 1.00 |
| good, 1 copy | 238 / 380 / 473 | 165 / 174 / 399 | 4.03 | 2.00 | 1.00 | 0.00 |
| good, 2 copies | 236 / 257 / 269 | 163 / 173 / 194 | 7.00 | 2.00 | 1.00 | 0.00 |
| good, 3 copies | 235 / 257 / 268 | 162 / 172 / 192 | 10.00 | 2.00 | 1.00 | 0.00 |
| good, loss both ways | 236 / 260 / 271 | 163 / 173 / 193 | 7.00 | 2.00 | 1.00 | 0.00 |
| good, loss in bursts of 5 ms | 236 / 251 / 270 | 163 / 173 / 193 | 7.00 | 2.00 | 1.00 | 0.00 |
| good, loss in bursts of 20 ms | 236 / 254 / 271 | 163 / 173 / 194 | 7.00 | 2.00 | 1.00 | 0.00 |
| good, HTTPS only | 378 / 574 / 661 | 165 / 174 / 443 | 2.02 | 2.00 | 2.01 | 1.02 |
| good, datagrams blocked | 448 / 670 / 736 | 165 / 174 / 443 | 12.06 | 2.00 | 2.01 | 1.02 |
| poor, 1 copy | 651 / 1145 / 1487 | 370 / 856 / 889 | 5.18 | 2.03 | 1.00 | 0.00 |
| poor, 2 copies | 646 / 683 / 1029 | 366 / 394 / 412 | 8.01 | 2.00 | 1.00 | 0.00 |
| poor, 3 copies | 644 / 679 / 701 | 364 / 390 / 409 | 11.00 | 2.00 | 1.00 | 0.00 |
| poor, loss both ways | 646 / 688 / 1069 | 366 / 398 / 783 | 8.01 | 2.00 | 1.00 | 0.00 |
| poor, loss in bursts of 5 ms | 646 / 683 / 711 | 366 / 395 / 417 | 8.00 | 2.00 | 1.00 | 0.00 |
| poor, loss in bursts of 20 ms | 646 / 685 / 715 | 366 / 395 / 416 | 8.00 | 2.00 | 1.00 | 0.00 |
| poor, HTTPS only | 1201 / 1358 / 2090 | 361 / 385 / 391 | 4.00 | 2.00 | 2.04 | 2.00 |
| poor, datagrams blocked | 1479 / 1824 / 2371 | 361 / 385 / 632 | 22.99 | 2.00 | 2.04 | 2.00 |

| option | the model's p99 in ms | chosen |
|---|---|---|
| 1, 2 or 3 copies; poor link, cold | 1,145; 683; 679 | 2. A third helps only the 99.9th percentile |
| copies 0, 10 or 25 ms apart; poor link, cold, even loss | 664; 672; 683 | |
| the same, with loss in bursts of 5 ms | 1,121; 674; 683 | |
| the same, in bursts of 20 ms | 1,128; 1,105; 685 | 25 ms. 382ea76 has 10. A good link's prepared p99.9 is then 194, so there is little room for more |
| TCP at once, or after 50 ms; good link, datagrams blocked | 668; 672 | a short wait: no difference, and a near phone opens no connection at all. It was 50 ms in this table |
| HTTPS with no second post; poor link, cold and prepared | 2,110 and 1,217 | |
| a second post when the first is late (fbe32e2) | 1,922 and 847 | for round trips from 30 to 150 ms: 575 against 646 on a good link |
| both posts at once (382ea76) | 1,920 and 386 | |
| and a connection that is stuck is replaced (4b0bb0e) | 1,358 and 385 | from 150 ms. It costs two handshakes a phone |

## On a real fleet

One run of 4b0bb0e: 10 boxes and 10 gateways on one shared machine whose load average was about 90 on 32 cores, 80 ms between sites, 300 recoveries a
second, 6 s for each link. The links had delay and **no loss**, so this checks the count of round trips and not the repair. No call failed.

| p99 in ms | cold | prepared | HTTPS only, cold | HTTPS only, prepared |
|---|---|---|---|---|
| 70 ms | 270 | 188 | 482 | 196 |
| 275 ms | 751 | 383 | 1,270 | 405 |

With the busiest site killed, paused and cut, p99 in the worst 10 s was 273, 454 and 516 ms; for that site's own phones, 372, 459 and 528. After 6 s
without a majority it was 7.4 s. The run's first phase, with no link and no fault, had a p99 of 425 ms. That was not traced;
the later run of 7abaafe had 105 and 108.

At 4,400 tries a second the whole load generator took about 320 µs a try, of which a profile gave 48% to cryptography, 27% to the kernel and 4% to
this crate's own code. It fell behind in those runs, on a machine with a load average over 100, so they say nothing about waits.

## Wrong guesses

- Sending both posts at once was expected to mend the cold poor link, and did nothing for it. The tail was tries that lost a packet on one
  connection early and on the other later, while the client waited for the first to come free.
- A phone followed any site that answered a probe while its own was silent. On a path that drops only large datagrams every site does, so the call went
  round for ever, with no backoff and no HTTPS. Now only the first such move is free, and a probe no longer vouches for a path that has lost a call.
- With every gateway dead, a phone sent whole calls after each rest: 122 packets in 10 s. It now sends probes.
- We counted on a dead gateway's host to refuse datagrams at once, as it does on loopback and in the model. On 45 virtual machines at peak, with the
  busiest site killed, its phones waited 460 ms for as long as it stayed dead. That is the time of the path that hears nothing: 100 ms until the scout,
  and three trips to another site. Linux sends at most 1,000 such refusals a second, and each host was getting 9,000 datagrams. It refuses
  every TCP connection, though. So both ways now take the gateways in one order, a refused connection moves the datagrams on, and TCP starts at 30 ms.
- On the real fleet, 1% of apps heard of a lost majority only after 2.8 s. The likely cause is a box that took the call just before it noticed, and kept it for its 1.4 s of
  patience. A probe now goes out at 1.7 s, and in one run of 7abaafe, on a less busy machine, 99% were told within 1.8 s.

**The price.** A wrong password takes longer than a cut site may be given, so by datagram on a short link each one is sent to a second site. That is a
tenth more `finish` calls at peak. A gateway that could tell a slow verdict from a stuck one would save it, but would learn the verdict.

## Changing the way

The rules, as they ended:

- Add HTTPS once three gateways, or all that take datagrams, have failed the call. Do so too if a second gateway acknowledges a datagram and ignores its repeat, and no answer has ever come that way, or else at the third. One that acknowledges repeats has no answer yet: if answers have come that way, wait up to 4.5 s.
- After 3 s of silence by HTTPS, try every gateway. A paused one takes connections too, so shut down your half at once, and use the first that closes its own. Or else post a probe.
- A client that cannot see connections probes every other site after 800 ms with no answer and no `overload`.
