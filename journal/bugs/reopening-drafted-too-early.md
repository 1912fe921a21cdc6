# A reopening was drafted while the logs still grew

**How it showed.** Three of five boxes died under load, and one came back at once. An order that was proposed then lapsed, 8 times in 8. `submit` waited 60 s, and advised `--without` for sound boxes.
Another order was proposed during an election, and stranded two boxes. An independent tester found this bug.

**Cause.** `order propose` drafted from one look, if fewer than a majority were ready. But a leader appends until it misses its majority, and a majority that has its votes needs no order.

**Fix.** It waits up to 10 s until no box leads and two looks show the same logs, and up to 30 s while a majority has its votes. If the vault serves by then, it drafts nothing.
`submit` says at once that an order has lapsed, if too few of its chips can accept it.

**Cost.** A proposal takes one more look at the boxes, which lasts 2 s if one is silent. A host that claims to lead can put it off by 10 s.

**Test.** `no_reopening_is_drafted_for_a_vault_that_is_only_between_leaders`. Orders no longer lapse, so `an_order_that_is_drafted_while_four_logs_elect_is_carried_out` has replaced two others.
