# `fleet restart` and a pending replacement each counted on the other's box

**How it showed.** On three boxes, a new machine took its seat while the restart's command was still copying the program. The restart then closed the vault. An independent review found this bug.

**Cause.** The tool waited for a swap that was under way, but not for one that an order still held in store.

**Fix.** It counts neither the seats that are to go nor one of those that are to be replaced. It also names the seats that it passes over since they are being added.

**Limit.** An order that is submitted while the command runs is like any fault at that moment. Having boxes refuse it under the restart's lock was dropped: anyone at the admin ports could then block a stolen chip's retirement.

**Cost.** A small fleet must finish or cancel such an order before a rolling restart.

**Test.** `a_box_that_an_order_is_about_to_take_away_is_not_counted_on`.
