# Refusing in the network driver

**The program has since been [deleted](#deleted).**

**Problem.** At three times its limit a gateway served 25 to 74% of its best, against a target of 90%. [A refusal costs two reads and a send](three-inboxes.md#where-a-full-gateways-time-went), and phones that hear too late connect by HTTPS.
With a try at `c` and a refusal at `r`, `(c - 3r) / (c - r)` is left. So 90% needs `r` under `c / 21`, which is 2 µs, and the cheapest system calls take 2.8.

## The options

| option | result |
|---|---|
| Refuse in the gateway, as before. It needs no privilege. | 2,400 and 3,600 served of 62,000. It stays, for gateways that cannot attach, and it is what starts the driver refusing. |
| Cut refused opens to a header in the socket; `sendmmsg` | Both were built earlier, and gained nothing: see [three inboxes](three-inboxes.md#what-failed) and [refusing once](refusing-once.md#a-second-attempt). |
| Tell only one refused call in eight | 3,500 of 46,000, and it had not recovered 8 s later. Silent phones send copies, and connect. |
| Close the port, so that the system replies by ICMP | On paper. The system sends 1,000 of those a second. |
| **An XDP program that turns an `open` into its refusal** | 16,000 and 17,400 of 64,000. Shipped, but [off by default](#an-independent-review). |

The gateway gives the program room for as many datagrams as it has served, up to 160. The program refuses only for 50 ms after the gateway last asked, so a hung gateway falls silent, and phones go elsewhere.

Stable Rust cannot compile to eBPF, and the crates that load it want a compiler's output. So 400 lines of Rust write the instructions, with the port, the address and the bytes of a refusal taken from the gateway's own types.
Tests run it in Linux, and compare 140,000 refusals in both families with frames that are built another way.

## Figures

One gateway on one core, one box on seven, and lean phones, on an idle AMD EPYC. `bench/surge/compare` ran them by turns: it is in "Try a gateway with each of its mechanisms for overloads switched off". No run had a violation.

| tries served a second, two runs | 18,000 offered | 24,000 | 63,000 | the generator's lag there, ms |
|---|---|---|---|---|
| without the program | 16,900; 16,900 | 15,600; 20,400 | 2,400; 3,600 | 737; 882 |
| **with it** | 15,300; 17,000 | 18,000; 19,200 | 16,000; 17,400 | 26; 23 |
| with room for 80 | 15,300; 17,300 | 18,400; 18,600 | 16,500; 16,000 | 22; 18 |

- That is 89 and 91% of its own best, and **78 and 85% of the best of any run. The target is missed,** narrowly.
- Without the program the generator fell behind, under its own phones' handshakes. Those cells show a collapse, but not its depth.
- **Loopback distorts both ways.** It charges the program's work to the phones, which is about 0.2 µs a datagram. It also runs the program on all that the gateway sends, which costs that up to 8%. No network card has run it.
- The gateway itself still read 8,000 overdue datagrams a second, and its thread used only 82 to 86% of the core. We did not trace either.

| honest p99 in ms, at half the limit beside 60,000 junk calls a second | quiet host | disturbed host |
|---|---|---|
| without the program | 76 | 71 |
| with it | 641 | 2,380 |

The program stands open in such a flood, so we suspect stalls of the host: in both worse runs the generator was 12 to 17 ms late, against 3. That is not shown.

[Later runs](timing-two-syncs-and-vectors.md) repeated that flood, by turns. The generator dropped 141,000 to 148,000 calls in each, so only about half of the junk was sent. No recovery failed, and time ran out before a third run with the program.

| | honest p99, ms | the generator's lag, p99 | in its worst second | the gateway's µs a try |
|---|---|---|---|---|
| without the program | 76; 74; 794 | 3.0; 2.9; 13.6 | 3; 3; 42 | 60; 60; 69 |
| with it | 106; 89 | 10.4; 3.6 | 36; 28 | 61; 61 |

The program was worse in both pairs, so in all four so far. But each worse run had a late generator, and one without the program had that too. These runs cannot tell the program's harm from the host's stalls.

**A wrong guess.** The first version stopped refusing whenever a worker's inbox ran empty. Each stall then let the whole overload in for 30 ms, and it served 14,400 of 48,000. It now stays narrow, and only refills the room.

## Each mechanism, switched off

The same method, with a switch for each. Most of these runs had a late generator, or a disturbed host, so only large differences count.

| mechanism | its case | on | off | kept |
|---|---|---|---|---|
| the gate | one box of one core at 30,000 a second; served | 4,300; 1,900 | 2,900; 2,000 | yes |
| handshakes come last | 9,000 a second by HTTPS; served | 2,300; 2,100 | 800; 1,000 | yes |
| refusing overdue opens | 47,000 a second; served then, and of the backlog 5 s later | 4,800; 20,700 | 10,900; 10,400 | yes: loopback charges the dropped datagrams to the phones, and the driver's program starts from it |
| pacing connections | the same | 4,800; 20,700 | 4,200; 20,600 | undecided |
| telling a flood from people | the junk above; p99 | 71 | 636 | yes |
| holding probes; holding opens | `starved-gateway.toml`; p99 | 193; 180 | 177, 182; 181, 181 | undecided: the gateway had over half of its core to spare, so neither was needed |

We deleted none. The three that are undecided have about 70 lines together, and [a starved gateway](a-starved-gateway.md) has a run in which two of them helped.
Holding probes did harm in [an overload of the boxes](what-feeds-an-overload.md), where every gateway held them. It now ignores boxes that say that they are short of time.

## The cost of a try

| µs a try, at 10,000 a second; two runs | |
|---|---|
| 0.3.0 | 46; 44 |
| now | 44; 43 |
| with link-time optimisation | 47; 42 |
| and jemalloc | 41; 39 |

**The target of 18 is missed, and nothing was changed for it.** The system has three fifths of a profile, so even free code of our own would leave about 25. jemalloc's 8% was not taken, since nothing yet shows that it gives a crowd's memory back.
What is left to try is to take the datagrams past the system's sockets too (AF_XDP). Loopback cannot measure that.

## An independent review

It only read the code. It found no way to amplify, to loop, or to keep a privilege.

- **Open: a flood can have people refused beside an idle gateway.** Frames that Linux drops after the program, as for a bad length, take room and are never seen. Once the driver is refusing, one full batch with good passes every 50 ms keeps it so. Renewing only while the gateway is behind would bring back our wrong guess. A shorter lease might do, and was not tried.
- With a wildcard address it answers for any destination, and before the firewall.
- Mended: copies could leave the room in debt; under the plain unit, `--xdp` aborted where it should warn; the unit locked too little memory for Linux before 5.11.

`install-gateway` had turned it on by default. We took that back, since the first find is a new way to refuse people.

## Deleted

"Delete the gateway's program for network drivers" took it out, with its 1,100 lines. **The target of 90% is missed: a gateway keeps 44%, and a slow one 14 to 31%.**

The generator had been late in every deep overload, so two things changed. [Its phones now hear their replies when their thread is behind](a-lean-generator.md#prepared-phones). And a real-time process takes two thirds of the gateway's core, in slices of 0.3 ms, so that a third of the load overloads it.
`bench/surge/compare` in "Try a cheaper gateway with its overload mechanisms switched off, on a slowed core" ran these on an idle AMD EPYC of family 25. Each cell is one run, and none had a violation. The best rates were 5,900 to 7,200 on a near link, and at least 4,600 on the other.

| tries served a second; the generator's lag in ms | a near link, 16,500 offered | a link of 70 ms, 11,200 offered | a whole core, 54,000 offered; its best is 21,000 or more |
|---|---|---|---|
| 0.3.0 | 1,000; 565 | | |
| [the cheaper gateway](a-cheaper-gateway.md#a-fifth-attempt) | 900; 854 | 4,100; 17 | 9,900; 491 |
| with the program | 5,100; 11 | 5,200; 3 | 21,700; 4 |
| **without it, and connections at niceness 10** | 3,800; 9 | 4,400; 3 | |
| without pacing connections | 4,700; 24 | 700; 36 | |
| without refusing overdue opens | 3,000; 571 | | |

- **Connections deepen the collapse.** In each run that collapsed, the thread for connections had about half of the gateway's time, and a third on the whole core. In the others it had a thirtieth or less. Phones that hear late connect, and Linux shares the core evenly, so still more hear late. A lower priority for that thread needs no privilege.
- **That evidence is thin.** A run can fall either way, as the row without pacing shows, and only two runs had the lower priority.
- **Its price, by arithmetic:** while datagrams fill a gateway's cores, HTTPS gets a tenth of them and not half. That holds in a flood of junk too, so it [was reverted](#a-review-of-the-lower-priority).
- **The program served a fifth to a third more than that,** at these loads. Loopback charges its work to the phones, so a real card would show less.
- **It harmed people in a flood again,** with a punctual generator this time. Beside 18,500 junk calls a second, honest p99 was 1,320 ms with it and 770 without. It has been worse in all five pairs.

**A wrong guess.** From those two runs we expected a half to two thirds. Then we timed the final code at a full three times its best, with "Time the gateway as it is, against 0.3.0". The host was less quiet, and the generator at most 29 ms late.

| tries served a second | its best | offered | served | share |
|---|---|---|---|---|
| a whole core, two runs | 20,700; 19,800 | 64,000 | 9,200; 8,600 | 44%; 43% |
| a third of a core, four runs | 6,100 to 6,400 | 17,600 | 900; 1,900; 1,400; 1,400 | 14 to 31% |
| the same on a link of 70 ms, one run | 4,200 | 14,200 | 900 | 21% |
| 0.3.0 there; its generator was 422 ms late | 3,000 | 13,900 | 500 | 17% |

Connections now stayed at a tenth of the core, but refusals took the rest. On the whole core a try cost about 45 µs and a refused person about 10, and the formula above gives 43% for that. The slowed core did worse than the formula, and we did not trace why.
**So without a privilege 90% is out of reach, and at three times the limit the program served over twice as many.** A cheaper try only makes the share smaller.

We still left it deleted, and that was close. It cost three capabilities and an open way to refuse people, it was off by default, and no card had run it. By arithmetic, half as many cores again keep gateways from being the narrow part, and the manual asks for that.

### The undecided mechanisms

The starved gateway had half a core, in `starved-gateway.toml`'s flood. The generator was at most 4 ms late.

| two runs each | honest p99, ms | calls forwarded a second | the boxes' µs a try | |
|---|---|---|---|---|
| with both | 331; 305 | 5,200; 4,900 | 551; 543 | |
| without holding probes | 327; 344 | 5,200; 5,100 | 547; 556 | **deleted,** in "Answer probes at once, since holding them shortened no wait" |
| without holding opens | 363; 285 | 5,300; 5,700 | 564; 571 | kept, narrowly: it spares the boxes 4% |

Pacing connections is kept, for the link of 70 ms above. The gate is kept: at three and a half times the limit of a box on one core, 5,400 were served with it and 4,100 without, in one pair.
Holding probes was meant for a queue in a gateway's network too, which no run here had.

### Calm after an overload

**Hints cannot mend this, and nothing was changed.** After those 6 s of overload the box had 35 s of people left to serve, beside its newcomers, and waits were still long 16 s later. New opens already go first, but their finishes share a full box with those who return.
A gateway could keep its boxes calm only by leaving them partly idle, or by telling the refused to stay away past their deadline. Either fails people who are now served. We built neither.

### A review of the lower priority

An independent review reverted it, in "Give a gateway's connections the priority of its datagrams again".

**The later runs do not show its gain.** With it a slowed core served 900 to 1,900, and a whole one about 9,000. Without it they had served 900 and 9,900, though at a lower load and with a late generator. The reverted code was not timed at three times its best.

**Its price is real.** Eight clients fetched the fleet file, each time on a new TLS connection, from a gateway on one core. It was a release build from before the fifth attempt, whose thread we reniced by turns. The machine's load was over 140, and no request failed.

| three runs of 4 s each | requests served | median wait, ms |
|---|---|---|
| in a flood of junk datagrams, as an equal | 556, 556, 638 | 49 to 56 |
| the same at niceness 10 | 288, 252, 236 | 105 to 142 |
| beside four busy loops, as an equal | 640, 695, 613 | 45 to 51 |
| the same at niceness 10 | 142, 166, 164 | 196 to 240 |

So a flood that needs no pass halved the way to which phones turn in a flood. The same threads also answer `/ready`, dial the boxes, and take the lock that the pump needs.
