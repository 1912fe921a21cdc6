# A local fleet with distant sites never opened

**How it showed.** `up --rtt-ms 1000` with three boxes gave up after 100 s. With 450 it did not open either, and with 300 it did.
It began as a lead in an earlier review, and a developer reproduced it.

**Cause.** An election times out after 20 ticks, which is 400 ms, so [none ends over longer round trips](all-links-late.md). `up` took round trips of up to 2,000 ms, and left the tick as it was.

**Fix.** Above 240 ms, a local fleet's tick is a twelfth of its round trip. Three boxes then opened in 4, 8 and 24 s, at 450, 1,000 and 2,000 ms.

**Cost.** All of such a fleet's timeouts grow in proportion, and its clients' deadlines do not. A release has no `tick_ms`, so real sites must still be less than 400 ms apart. The promises are for 80.

**Test.** `a_local_fleet_opens_with_a_second_between_its_sites`.
