# A box asks every neighbour for a page that its whole site lacks

**Open.** [An independent check](../the-last-checks-of-0.4.0.md#a-whole-site-with-the-same-damage) found it, with the scene `unread_rot` on 45 boxes.

**How it showed.** 22 boxes restarted on the same rotten pages, in two segments of one log, and each reading of a segment took 2 s. Four had a sound neighbour, and were mended in time. The other 18 made up two whole sites, and still took no calls after the scene's 60 s.
They were seated in all five logs, or in the other four. The rest of the fleet served every call.

**Cause.** A box asks its neighbours first, one after another. A lender offers a segment by its name, damaged or not. The borrower reads its whole copy before it fetches the pages, and again afterwards.
So eight neighbours with the same damage cost 16 readings of each segment, before any other site is asked. That is 64 s here. With one segment it should be 32 s and the fetch itself, and such boxes served after 43 to 51 s.
Meanwhile a box [takes no calls](shared-damage-stops-every-box.md) if over half of a log's partitions have a gap. So that needs a small fleet, or damage to most segments.

**No fix was tried,** since it was found after the last change to a box. A lender could leave out a file that it knows to have the same bad pages, or a borrower could try another site after one neighbour has failed it.

**Test.** `a_box_mends_a_page_in_few_readings_if_its_whole_site_lacks_it`, in `crates/sim/src/records/tests/shared_damage.rs`, is an expected failure. It allows four readings of a segment, and counts six beside two damaged neighbours. With one damaged neighbour it passes.
`verification/faults/run --boxes 45 --scenes unread_rot` fails if the damage falls on two segments.
