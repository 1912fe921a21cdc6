# Stale pings set a box's clock back, and it denied valid tokens

**How it showed.** An independent review paused one box for 45 s. As it resumed, right passwords heard `denied`, "not valid yet". If the fleet had shrunk meanwhile, that lasted until a restart. After any shrink, a step of all clocks had every box deny everyone.

**Cause.** `FleetClock` dated a ping by when it was read, and kept each seat's last reading for ever.

**Fix.** A reading counts only for a present seat, while its link lives and proves it fresh: the link is under 6 s old, or has carried the echo of a report that this box sent since. Setting the host's clock voids all readings. With no reading a box judges no call. With fewer than a majority, or an even split, it goes by the later time, and answers `gave_up` in place of a denial.

| option | against |
|---|---|
| Let readings age, and drop those of removed seats. | A ping that waited in a socket is young by the time of reading. |
| A new ping that echoes a nonce. | A new version of the link, though the hosts' reports already have an echo. |
| Refuse all calls while the host's clock differs from the median. | The runbook promises that such a box serves. |

**Cost.** After a pause or a step of its clock, a box gives up its calls for up to a second. With one box of three down, and another's clock hours ahead, both refuse; the right one used to serve, and the other to deny.

**Tests.** `pings_that_waited_through_a_pause_do_not_count` and its neighbours in `clock.rs`, and on processes `no_fresh_token_is_denied_as_all_clocks_are_set_or_one_goes_wrong`.
