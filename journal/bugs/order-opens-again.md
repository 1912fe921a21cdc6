# One signed reopening opened restored stand-ins again and again

**How it showed.** An independent review copied every machine while the vault was closed, and put them back after each lockout. The same order opened them each time: 20 wrong guesses on one signing. Release 0.1.0 refused that.
An order that was never needed also opened the vault at any later closing, on any chips.

**Cause.** So that one signing would [outlast restarts](../freeze-then-choose.md#what-it-costs), an order no longer named incarnations. Only the chips' marks said that it was spent, and a stand-in's are in a file.

**Fix.** An order names one incarnation for each seat. No other takes it, or follows a ballot under it. Nor does one that has served beyond the order's copies. Two openings would need two majorities of those incarnations, and one that is in both remembers the first.
With real keys, `hushvault reopen` does not sign again for boxes that restart while it runs, since their hosts could be putting them back. [The decision](../orders-name-incarnations.md) has the options.

**Cost.** If a majority restarts between the proposal and the opening, custodians sign again. So they do if a bare majority was up and one of those restarts. `submit` says so at once, where it used to call an order good that uncommitted entries had spent. A box that comes up after the proposal has no say in that opening, and joins afterwards. Boxes refuse a reopening that the tool of 0.2.0 proposed.

**Tests.** `whole_machines_restored_with_their_chips_stay_closed_unless_custodians_sign_anew` has the demand of 0.1.0 again. `an_order_that_was_not_needed_opens_nothing_at_a_later_closing` and `a_box_acts_on_no_order_that_was_drafted_before_all_started_or_it_last_served` are new.
