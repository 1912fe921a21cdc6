# Release 0.1.0 under the harder workloads

These are the figures that later work is judged against. The programs are those of `aa270df3`, and the load is from [lean phones](a-lean-generator.md). Sites are 80 ms apart, with one box of one core each. No run had a violation.

## The limit

`hushvault limit workloads/limit.toml --programs OLD --seconds 5 --account-scale 0.25 --rate-scale 1.2`, on a quiet machine: 32 cores of an AMD EPYC without AVX-512.

| | first run | second | third |
|---|---|---|---|
| tries a second within a p99 of 240 ms | 9,168 | 8,475 | 9,570 |
| µs a try at boxes | 483 | 538 | 470 |
| and at gateways | 126 | 137 | 124 |

In the first, the generator fell behind at the step above the limit, which was 5% higher. In the third, offers of 10,500 to 18,000 a second got 2,000 to 2,900 served, but the generator was 2 s behind too.

## The tenth year, and mass enrollment

The target has 30 cores of boxes, so five cores got a sixth of each rate. Each workload had 500,000 aged accounts, and the two ran side by side on that machine, with two gateways to a core.
Release 0.1.0 cannot read today's `fill`, so that of `0a1b4435` wrote the disks, and `bench --lean --dir FILLED --programs OLD` ran them. In the third run the host withheld much CPU.

| p50/p99 in ms | tenth year | | | mass enrollment | | |
|---|---|---|---|---|---|---|
| calls served a second | 5,620 | 5,618 | 5,561 | 5,056 | 5,059 | 5,055 |
| right, with no wrong guess | 110/232 | 111/262 | 141/734 | 105/129 | 106/158 | 120/249 |
| right, after seven | 193/299 | 193/308 | 212/527 | 190/214 | 189/217 | 202/279 |
| wrong | 425/580 | 425/596 | 477/907 | 418/526 | 418/528 | 454/594 |
| enroll | 194/301 | 195/329 | 221/746 | 191/214 | 191/217 | 204/307 |
| status | 187/273 | 187/280 | 204/570 | 185/203 | 185/208 | 195/275 |
| change | 658/936 | 658/948 | 728/1,370 | | | |
| µs a call at boxes | 686 | 683 | 748 | 549 | 543 | 613 |
| the generator's lag at p99, ms | 11 | 28 | 200 | 5 | 5 | 23 |

Fewer than one recovery in a thousand failed.

## The storm

This ran on six cores of a busy machine with AVX-512, with 150,000 aged accounts. Each of the three boxes that stay had a core, the gateways shared one, and the load had two. Figures are for the phase `storm`, three runs each. No recovery failed.

| share of the storm's rate | a fiftieth | a twenty-fifth |
|---|---|---|
| calls served a second | 1,545, 1,545, 1,544 | 3,064, 3,066, 3,065 |
| recoveries: p50, ms | 109, 104, 107 | 174, 161, 158 |
| recoveries: p99 of the worst 10 s | 459, 452, 456 | 614, 467, 479 |
| wrong passwords: the same | 775, 769, 772 | 890, 775, 785 |
| enrollments: the same | 544, 540, 539 | 707, 547, 557 |
| µs a call at boxes | 650, 597, 635 | 552, 500, 486 |
| the generator's lag at p99, ms | 6, 4, 6 | 50, 7, 8 |

**The target's load for each core, a sixth, has no valid run.** By arithmetic three boxes serve at most 5,500 tries a second, and a sixth is 12,500.
On the quiet machine, 98 to 99.5% of recoveries failed at a sixth and at a sixteenth. But the generator was 13 to 19 s behind, by [a fault of its own](a-lean-generator.md#what-went-wrong), and those runs were not repeated after the fix.
