# False bypasses held up the elections after two sites died

**How it showed.** On 15 machines, the world map and more load than they could serve, two sites were killed. Their logs had new leaders after 2.1 and 3.0 s, where a light load takes 0.64. No link was cut, yet the boxes logged about 300 bypasses.

**Cause,** by those logs and by reading. Full boxes make links look silent, and [rested](copies-feed-a-shortage.md) only for a second after a late tick. Bypasses to two sites then counted as proof that links were failing, for which every candidate waits 1.6 s. That sign alone counted even against a leader whose link had closed.

**Fix.** Like the other signs, it now counts for such a leader only if links to most sites have closed. And a box rests while it has been full for 2 s, by its CPU or its queue. A shorter time would close a needed bypass when the calls that the cut had held up fill the box.

In the simulator, with links that had stalled 0.65 s before two sites died, the longest gap went from 1.3 to 0.31 s on the even map, and from 1.8 to 0.76 s on the world's. One seed of eight took 0.45 s more. With 0.4 s between them, another took 0.8 s more. Neither is traced, and we set the test's times after seeing them.

**Cost.** A fleet that is full leaves a cut link to the reports. A flood that fills it has the same effect.

**Tests.** `links_that_have_just_stalled_do_not_delay_the_heirs_of_dead_sites` and `a_box_that_has_been_full_for_seconds_sends_no_copies_until_it_has_time_again`. The 34 seeds of [lossy boxes](lossy-boxes-win-elections.md) still pass. Those machines have not run the fix.
