# A box that was unsure of the time served tokens from the future

**How it showed.** An independent review put one of three boxes a day ahead, stopped another, and sent a few tokens that were dated as far ahead. The box with the right clock served them. That raised the date in the logs, and once every clock was right again, valid tokens were denied as expired.

**Cause.** Since 6dc1e8c6, a box that hears an even split takes the later time, so that no expired token passes. That also let tokens pass that were not yet valid. No release had this bug.

**Fix.** Such a box serves a call only if it would at both times.

**Cost.** It opens each call twice. While half of the running boxes' clocks are far off, nobody is served.

**Test.** `a_box_that_hears_an_even_split_of_clocks_serves_no_token_from_the_future`.
