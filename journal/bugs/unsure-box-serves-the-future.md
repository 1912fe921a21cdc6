# A box that was unsure of the time served tokens from the future

**How it showed.** An independent review put one of three boxes a day ahead, stopped another, and sent a few tokens that were dated as far ahead. The box with the right clock served them. That raised the date in the logs, and once every clock was right again, valid tokens were denied as expired. With two of five boxes down and two clocks slow, they were denied as not yet valid.

**Cause.** Since 6dc1e8c6, a box that hears an even split takes the later time, so that no expired token passes. That also let tokens pass that were not yet valid. A box was also sure once it had heard a majority, though no majority agreed. No release had these bugs.

**Fix.** A box is sure only if a majority of the seats agree. Otherwise it denies nobody, and serves a call only if it would both by its own clock and by the median.

That still served tokens from the future where half the clocks that it heard were fast, its own among them. So a box now remembers the time on which a majority last agreed, and carries it on by its monotonic clock. While it is unsure, any clock that has kept that time takes the median's place.
This is the host's guard against accidents. The kernel trusts neither clock.

**A fix that was undone** had an unsure box ask the slowest clock too. With no box to spare, one slow clock then stopped all service, which 0.2.0 had kept up. No rule on clocks alone can do both jobs: two right clocks beside a slow one look just like two fast ones beside a right one.

**Cost.** An unsure box whose clock is off the median opens each call twice, and leaves most to its peers. If all clocks were wrong together, the fleet stays as wrong until a majority of the seats have been put right.

**A limit.** A box that has heard no majority agree since it started has only the median, for the reason above. `a_box_that_starts_among_fast_clocks_takes_no_token_from_the_future` is expected to fail.

**Tests.** `a_bare_majority_keeps_the_time_though_most_of_its_clocks_jump_ahead`, `clocks_that_jump_ahead_are_outweighed_by_one_that_has_kept_the_agreed_time`, `a_bare_majority_serves_though_one_of_its_clocks_is_wrong`, `one_slow_clock_has_no_say_however_few_are_heard`, `a_box_that_hears_an_even_split_of_clocks_serves_no_token_from_the_future` and `clocks_that_are_most_of_those_heard_but_no_majority_make_no_box_sure`.

**Tickets.** CI then saw the first of those tests fail now and then, with a recovery that ended `unknown`. By reading, an unsure box with a fast clock took good tickets for expired, and said so. It now leaves those to its peers too.
