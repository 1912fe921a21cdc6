# Twice the limit

**Problem.** At twice its limit the fleet should keep 90% of its best throughput, and refuse the rest promptly. On 45 virtual
machines the load machines saturated first, so smaller boxes had to stand in. **The target is missed: the fleet keeps 76 to 89%.**

## Conditions

`bench/small-boxes` at `f11f4ac`, on one virtual machine of 32 cores that ran nothing else. Three boxes, 80 ms apart, had one core
each, three gateways two each, and 23 generators one each. There were 130,000 accounts and honest recoveries alone, a tenth mistyped.
The load climbed through 5,500, 6,000 and 6,500 tries a second in 8 s, was about 11,600 for 13 s, and then 3,000 for 12 s.
The limit for a p99 of 240 ms lies between 5,500 and 6,500. The checker found no violation in any run.

| three runs each, in turn | as it is | with a ration (not kept) |
|---|---|---|
| best served a second | 6,437; 6,460; 6,276 | 6,407; 6,433; 6,251 |
| served at 11,600 | 5,712; 5,435; 4,789 | 5,846; 5,763; 5,763 |
| share of the best | **89; 84; 76%** | 91; 90; 92% |
| recoveries that failed, then and afterwards | 40,741; 51,100; 57,245 | 46,072; 48,773; 48,306 |
| `unknown` outcomes in the overload | 5,500 to 6,200 | 2,700 to 3,000 |
| refusals by boxes a second | 66,000 to 71,000 | 29,000 to 34,000 |
| app told `overload`, p50; p99 | 1.5 s; 2.3 to 2.5 s | 1.5 s; 1.6 to 1.7 s |
| p99 in the twelfth second afterwards, ms | 171; 787; 190 | 307; 938; 175 |
| generator's lag at p99 in the overload | 33 to 36 ms | 30 to 42 ms |
| seconds that the cores waited for their host | 1; 48; 40 | 3; 20; 8 |

The client tells its app nothing before 1.5 s, and goes on trying until its deadline of 10 s. That crowd is why recovery takes 11 s
or more. The generator dropped nothing, but its lag is more than a clean run allows. The gateways were overloaded too: the machine
dropped over 150,000 datagrams a second. With so few accounts many ranked as busy, and their `finish` was refused after its `open` had
been paid for.

## What was tried

A gateway holds back `open` calls for 10 ms after a box has refused one. That is shorter than the way to another site, so some
distant box always seemed free: four calls in five went to another site, and most were refused there.

| option | served | |
|---|---|---|
| a ration: a full box is sent 1.2 calls for each answer, and full boxes elsewhere are avoided | above | The commit "Ration a full box by its answers" has it. |
| the ration, and a probe hears `overload` too | 5,846, one run | Boxes served a fifth more `open` calls than recoveries, probably since a phone also probes beside a call under way, and then leaves it. |
| the gate for `open` narrows at 20 ms instead of 50, and full boxes elsewhere are avoided | 6,230, one run | It ranks everyone below busy accounts, which an insider can flood. |
| all of these | 4,609, one run | The host took 158 s from the cores, so it says nothing. |

We did not keep the ration. It halves the refusals, but the two bad runs without it are those that the host disturbed most, and the
quiet one did about as well. It also changes where calls go in floods and faults, which we had no time to measure. Try it first.

Five boxes were too many for this machine. They served 10,894 a second at best and 7,778 at 15,400, but the generator ran 934 ms late.

## The move into folders cost nothing

On such a machine, 45 boxes at a tenth of peak for 8 s, three runs each in turn, with a generator at most 1.2 ms late at p99:

| | `a6ef230`, before | `3a7b90a`, after |
|---|---|---|
| box CPU a try, µs | 1,590; 1,532; 1,576 | 1,577; 1,587; 1,545 |
| gateway CPU a try, µs | 215; 210; 214 | 214; 215; 208 |
| p99, ms | 120; 114; 128 | 119; 111; 121 |

Five boxes at half of peak were to be measured alongside, but our own time limit ended those runs before they reported.
