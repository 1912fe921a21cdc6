# A box with links to a minority never caught up, and could keep the vault closed

**How it showed.** It began as a lead in an earlier review, and a developer reproduced it in the simulator. Three boxes of five came back from a power cut in a chain, in which the two ends had no route to each other.
The custodians' order was accepted, and the vault stayed closed. Likewise a box with one link never got its seat back, though it heard every leader by [a detour](partial-partition.md). Nothing was lost.

**Cause.** A snapshot or a copy may name records that later entries have replaced on every disk. A box goes on without those only [once a majority has denied them](gives-up-records.md).
Hosts' own messages take no detour, so a box with links to less than a majority asked for ever.

**Fix.** Such a box goes on once every box that it has a sound link to has answered, if one of them has sound links to a majority. It still waits for its leader, if it has a link to it. A box that is cut off keeps asking.

**Cost.** It may acknowledge a snapshot without a record that only a box out of its reach has. It then counts the record as missing, keeps asking, and is not whole. If it is a newcomer, it does not ask for its seat.
A neighbour whose store hangs, and whose ledger still names the record, holds it up.

**Test.** `three_boxes_in_a_chain_reopen_though_their_copies_name_erased_records` and `a_box_with_one_link_gets_its_seat_though_its_snapshot_names_erased_records`, in `crates/sim/src/records/tests.rs`.

**Review.** An independent tester ran both stories on real boxes. The chain opened, where it had stayed closed for 100 s, and the box with one link was seated. No key was lost when the only full disk was slow or hung, and then gone.
It found one more cost. Such a box takes its site's calls although it lacks records. If its one neighbour keeps losing them too, the median wait there doubles, and no call fails.
