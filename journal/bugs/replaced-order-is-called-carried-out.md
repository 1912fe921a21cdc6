# `submit` called an order carried out that a later one had cancelled

**How it showed.** An independent review cancelled a move to new machines while `order submit --wait` followed it. That said "the order is carried out", and so did a repeat. The runbook's next step destroyed the old chips, and with them every key.

**Cause.** The tool waited for whatever target was in force. For every other amendment it asked only whether the order had once been committed, and it called `rotate` carried out before any epoch had begun.

**Fix.** `ceremony/effect.rs` asks of each kind of order whether its own effect is in force now, and otherwise `submit` fails. `resize` waits for its own target too. `rotate` is carried out once the new epoch is in force.

**Cost.** A wait also fails if a later order only amends the target, for example to replace a stuck box. The operator then waits for that one.

**Test.** `an_order_that_a_later_one_has_replaced_is_not_called_carried_out`.
