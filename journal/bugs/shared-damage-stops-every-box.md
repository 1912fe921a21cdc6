# Damage that all boxes share stops every call for a while

**Open.** No key or guess is at risk.

**How it showed.** [An independent check](../every-scene-on-0.4.0.md) traced a late answer in the scene `unread_rotation`, which owes no service while its pages are spoiled. Fourteen boxes had the same spoiled pages in one log, and the fifteenth was down. The vault reopened, served for two seconds, and then served no account of any log for 11 s.

**Cause.** A box takes no calls while over half of one log's partitions have a gap, so that a box which rebuilds leaves its calls to the others: see `is_rebuilding` in `crates/host/src/policy/upkeep/mod.rs`. One spoiled page is a gap, and it counts until a majority has been unable to fill it. That log had two partitions, and both were struck. So every box stood aside for the others at once.

**How long.** Each box asks its peers in turn, and reads the segment again after each. The scene makes such a reading take a second. The outage ended as that fault did, so with 45 boxes and such disks it could last longer.

**Who is exposed.** Small fleets. At a billion accounts a log has 1,024 partitions, and over 512 would have to be damaged on every box that is up. Release 0.3.0 has the same rule, by reading.

**Not tried.** A gap could count only if its segments are absent, or by the share of pages that it lacks. A half-fetched segment looks damaged too, so the first would let a box take calls that it cannot serve.

**To see it.** In `unread_rotation`, spoil one page in 4 and not in 16, and ask each box for `/serving`. All 14 said `it has yet to fetch most of a log's segments`, for 14 s.

**Test.** `other_logs_are_served_while_every_box_mends_the_same_pages`, in `crates/sim/src/records/tests/shared_damage.rs`, is an expected failure. All five boxes meet the damage, their readings are held back, and each gives that same reason. With one sound box, an account of another log is served.
