# Refusing once

**Problem.** With gateways as the narrow part, three times the limit got [15% of the best rate](starving-people.md#figures) served, and the fleet was not back 6 s later.
The targets were 95%, a median under 300 ms at 1.4 times, and calm waits 2 s after the load falls.

## The trace

`bench/surge/run` prints the gateways' counters and threads for each step. Three gateways shared one core of a quiet AMD EPYC of family 25.

| offered a second | served | the pumps, % of the core | the HTTP threads | datagrams shed | connections |
|---|---|---|---|---|---|
| 14,373 | 14,151 | 85 | 0 | 0 | 1 |
| 16,630 | 6,753 | 64 | 31 | 48,055 | 5,099 |
| 19,275 | 2,248 | 50 | 50 | 65,810 | 9,828 |

So the cliff was a tenth past the limit. At 45,000 a second, three quarters of all datagrams overflowed the sockets, finishes among them.

1. **Refusing is not cheap.** A profile gives about 1.7 µs to reading a datagram and 7 to sending one. So a refusal costs 10 µs, where a try costs about 55.
2. **Each person was refused three or four times.** That alone fills the core at twice the limit.
3. **Silence multiplies.** A phone that hears nothing sends about 50 datagrams, and connects again and again.
4. **The HTTP threads then get half of the core,** since the system shares it by threads. That keeps the pump behind after the load has gone.

## Design

1. **A person is refused once.** Whoever was told to wait 0.5 s or more may be ignored on returning. The phone sends such a call once to a gateway, with no hedge and no HTTPS, and takes silence for the same refusal.
   After its first silence it asks a third site at once, so a liar and a dead site together hold nobody. A liar and two silent sites hold it for the wait.
2. **A socket filter draws the lots** (classic BPF, which needs no privilege). It drops returns, cuts a refused `open` to one header, and passes every `finish`. A controller sets its shares every 25 ms.
3. **Connections are paced** while people are refused by datagram, and one that has hung up gets no handshake.
4. **Spare replies go:** the refusal of a second copy, and a second acknowledgement.

## Figures

The same three gateways on one core, with three boxes of three cores and lean phones. The old and the new ran in turn, three times each, and no run had a violation.
In parentheses is the median wait in ms, or a dash if most failed. The old gateways' generator was 1 to 2 s behind from the third column on.

```sh
bench/surge/run target/release 4000x2,13500x3,19000x5,40500x7,4000x2,4000x4 --sites 3 --boxes-per-site 1 --box-cores 3 --gateway-cores 0.33
```

| tries served a second | 14,900 offered | 1.4 times | 3 times | 2 to 6 s after, median |
|---|---|---|---|---|
| before | 14,313; 14,302; 14,319 | 11,429 (462); 2,604 (-); 15,133 (166) | 1,388; 830; 1,272 | 10,200; 11,300; 10,500 |
| **now** | 14,333; 14,333; 14,354 | 16,267 (150); 16,457 (150); 16,207 (153) | 11,301; 12,527; 11,687 | 150; 131; 128 |
| without the filter, one run | 14,333 | 14,852 (183) | 4,173 | 305 |
| without pacing, and with second acknowledgements, one run | 14,345 | 16,126 (150) | 12,524 | 125 |

- **At 3 times they serve 69 to 76% of what they serve at 1.4. The target of 95% is missed.**
- The median at 1.4 times is met. The multiples are of the old limit. At 1.4 times the new one, an earlier tuning's median was 3.9 s; the last was not run there.
- **Calm is missed by 35 to 57 ms,** since it is 93. The refused go on returning for ten seconds, and keep the core full. Idling would fail their calls.
- Pacing gains nothing here, since everyone is heard. It is kept for greater loads. With the first controller, which left people unheard, it cut the HTTP threads from half of the gateways' CPU to a quarter.
- The other parts were not timed apart.

One gateway with a whole core, in one run of the earlier tuning, served 21,983 of 22,119 a second, 20,664 of 30,406 and 12,989 of 58,876.

## The roofline

If a try costs `c`, and each of the others is refused once for `r`, three times the limit leaves `(c - 3r) / (c - r)` of the best rate.
With our 56 and 10 µs that is 57%, or 12,000 a second at the 44,700 that we offered. With the least that loopback allows, about 33 and 4, it is 72%.
**95% needs a refusal of 1.4 µs, which is less than any datagram costs.** So it cannot be had together with telling everyone at once.

Dropping new opens in the filter would show far more here, and we chose not to. On loopback the sender pays for what the kernel drops, and a real gateway would pay for each silent phone's 50 datagrams.
The figures above have the same flaw for the dropped returns, about seven datagrams a person. Against that, they charge the gateway for the phone's side of each reply. No real network card was measured.

## Boxes as the narrow part, and floods

Nothing was changed for these. All are from that quiet machine.

| three boxes of one core, two runs | 12,100 offered | 1.4 times | 3 times | 2 to 6 s after, median |
|---|---|---|---|---|
| tries served a second | 11,646; 11,650 | 14,725 (190); 14,384 (208) | 13,904; 14,374 | 119; 119, where calm is 92 |

So 3 times gives 94% and 100%, the median at 1.4 times is met, and calm is missed by 27 ms.

| honest p99 in ms, three runs; no call failed | calm | flood |
|---|---|---|
| `flood-after-calm.toml`, five boxes of one core. The generator reached 5.3 times the honest calls, and not ten. | 136; 121; 125 | 133; 147; 172 |
| the replay of `admission-attacks.toml` at half its rates, which is 37 times the honest calls, with a stolen gateway key; three boxes on one core | 105; 111; 107 | 252; 295; 267 |

The first adds under 50 ms. **The replay misses that.** Each box serves three copies of a call before it takes them for a replay. In a traced run that was 3,550 finishes a second, which fills the shared core.
Fewer copies would turn hedges away, so we left it.

## What failed

- **The filter alone** ("Filter a late gateway's opens in the kernel, and refuse each person once") served 3,000 to 3,500 of 40,000 a second, and did not come back. With paced connections it served 2,100 to 3,200, on a disturbed host.
  Its controller passed our model, which had no stalls. After a stall it grew by 6% a period, and meanwhile left most people unheard.
- **Steering by the mean wait** cannot tell a queue from a shared core. It now steers by the shortest wait of a period.
- **With no floor under the share that is served,** refusals again took all the time.
- **A backlog of 6 ms, and taking the best period for the capacity** ("Steady the filter's controller"), overshot. It served 7,800 to 9,300 at 3 times. We chose 4 ms in a model with a shared core and stalls.
- A profile showed that a gateway's first handshake seeds TLS's random numbers, from timing jitter. That fell on the first moment of an overload, and is now done at the start.

## A second attempt

The same fleet and kind of machine, with `4000x2,13500x3,19000x4,40500x6,54000x3` and 400,000 accounts, three times each in turn.

| tries served a second | 20,700 offered (median, ms) | 42,500 | 57,000 |
|---|---|---|---|
| before | 16,194 (152); 14,780 (168); 13,884 (180) | 12,211; 8,787; 9,137 | 4,983; 4,531; 7,303 |
| with `sendmmsg` | 15,056 (155); 15,190 (173); 15,204 (167) | 12,476; 12,030; 9,082 | |
| and with [calls kept in their site](bugs/busy-gateways-left-idle-sites.md) | 18,832 (119); 18,047 (121); 18,792 (122) | 11,154; 10,743; 13,205 | 11,557; 6,662; 5,148 |

- The best rate rose by nearly a quarter, and the rate in a deep overload hardly moved. **So 42,500 now get 59 to 70% of the best, and 57,000, which is three times the new limit, 27 to 61%. The target is missed.**
- There the kernel takes 76% of the gateways' time, and no function of ours over 2%. In a loop of C on loopback, reading a header took 1.0 µs and sending a refusal 4.5, or 3.6 with `sendmmsg`. The target allows 1.4 for both.
- In the worse runs, phones that heard too late connected, and the HTTP threads took 10 to 19% of the core. That was not mended.
- "Send a gateway's replies in batches" is within the noise, so it was taken back; the last row was not run again without it. It needed `unsafe`. `nix` 0.32 offers the call, but reads uninitialised memory when asked how many were sent.
- After the old build's third run the audit got no answers. That fits [an abort of the gateways](bugs/gateways-aborted-after-an-overload.md), which was mended since, but no log was kept. No other run had a violation.
