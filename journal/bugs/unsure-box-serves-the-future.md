# A box that was unsure of the time served tokens from the future

**How it showed.** An independent review put one of three boxes a day ahead, stopped another, and sent a few tokens that were dated as far ahead. The box with the right clock served them. That raised the date in the logs, and once every clock was right again, valid tokens were denied as expired. With two of five boxes down and two clocks slow, they were denied as not yet valid.

**Cause.** Since 6dc1e8c6, a box that hears an even split takes the later time, so that no expired token passes. That also let tokens pass that were not yet valid. A box was also sure once it had heard a majority, though no majority agreed. No release had these bugs.

**Fix.** A box is sure only if a majority of the seats agree. Otherwise it serves a call only if it would at both the earlier and the later time.

**Cost.** It opens each call twice. Unless a majority of the seats run with clocks that agree, one clock that is far behind stops all service. Release 0.2.0 served then.

**Not checked.** By reading, a fast box that hears only other fast ones still accepts such tokens. It could commit their calls only through relays.

**A first attempt** took the earlier of the box's own time and the median. Two fast clocks of five, with two boxes down, then still raised the date.

**Tests.** `a_box_that_hears_an_even_split_of_clocks_serves_no_token_from_the_future` and `clocks_that_are_most_of_those_heard_but_no_majority_make_no_box_sure`.
