# The load generator must not be what is measured

A wait runs from a try's scheduled start, so every delay in the generator lands in the product's number. The report
therefore shows the generator's lag, drops and CPU time beside the waits. All figures here are from one 32-core machine
that other work kept at a load average of 45 to 200, so they compare options and say little about the vault.

**Priority.** Our first guess was to run honest clients at niceness 5, like a box's client threads, so that they could not
starve the boxes. The other work starved them instead. On 45 boxes at a tenth of peak:

| honest threads | lag p99 | dropped | recovery p99 |
|---|---|---|---|
| niceness 5 | 3,100 ms | 48,995 | a failure |
| normal priority | 2.5 ms | 0 | 252 ms |

That is one run each, and the load around them was not the same (65 to 104, and 76 to 82). We kept normal priority and a cap
of half the cores. Attackers stay at niceness 10: an attack that falls short is reported as such, and adds nothing to the
honest clients' lag.

**Cost.** An honest try costs the generator about 0.9 ms. The flood's mix costs about 150 µs a request, because a guess
hands the box its own share back with a random proof, and only `own` does curve arithmetic. A twenty-fifth of the flood
should then take about three cores. That is an estimate: here the attackers held 12,000 requests a second only for some
seconds at a time, and 8,400 on average.

**Bounds.** Attackers first had room for two seconds' worth of requests. With a site frozen, requests hang for ten, and 221
of 1,809 were dropped at only 20 a second. They now have a reserve of 1,000 more.

**Chosen without a comparison.**
- One thread sleeps until each arrival and hands it to the async runtime, whose own timer ticks only once a millisecond.
- Waits go in a sparse map, rounded up to three digits. A run keeps one for each second and site, and they merge by adding.
- A `locked` answer takes a recovery out of the waits. That would be a place to hide failures, were it not that the
  checker rejects any lock that ten wrong tries did not precede.
- A typo that gets no answer fails its recovery. Leaving it out would hide a tenth of every outage.

## One fleet for many workloads

Three runs each of six workloads on 45 machines would have cost more machine time than we had. Founding a fleet, filling it and checking
its history took about 100 s around each 60 to 100 s of load. We could have used fewer accounts, or made fewer runs. Instead
`workloads/tour.toml` plays all six on one fleet, in about 485 s. The price is that the phases are not independent: later ones meet
more accounts that are short of guesses, and one sick machine colours them all. We did not run both ways on the same code.
