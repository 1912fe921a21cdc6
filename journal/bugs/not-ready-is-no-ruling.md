# A test took "not ready" for the ruling on an amendment

**How it showed.** `.ci/run` found it, on 18 cores of a machine with a load of up to 220. A test that makes 60 changes of custodians on software TPMs heard "only a box that is ready takes an amendment" at the 21st.

**Cause.** By the boxes' logs, amendments then took up to four seconds, and no leader changed. A box that has heard nothing from four logs for 400 ms sends its callers elsewhere, as it should, and that is the likely reason here.
`order submit` then asks again. The test asked once.

**Fix.** It now asks until the box has ruled on the order. Every ruling is judged as before, and a box that stays unready for 5 s fails the test. An independent tester checked the change, and asked for that bound.

**Cost.** None.

**Test.** `a_vault_reopens_after_many_changes_of_custodians_though_most_disks_know_of_none`, and the others in `crates/cli/tests/fleet/hostile/ceremonies.rs` that post an amendment.
