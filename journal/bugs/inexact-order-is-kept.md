# An order that gives up exactness could be kept for a later day

**How it showed.** Two of five boxes lose power and a third is cut off. Shown only those three, the custodians sign `reopen --give-up-exactness`. The vault then comes back with no order.
Any time later the operator copies the files, guesses, cuts the power, puts the copies back and submits the old order. The vault opened, with no new signature. An independent review found it. It was never released.

**Cause.** An order was spent only once every log had begun its era. That need never happen: the old era may serve on, or another order may open a lower one.

**Fix.** Such an order is also spent once every log has outgrown the copy that it names. Logs on TPMs grow every second, so within 25 minutes of service the floors refuse all that it allows.

**Cost.** If fresher copies of all five logs turn up after the signing, that order cannot use them all. Propose again.

**Test.** `an_order_that_gives_up_exactness_cannot_be_kept_for_a_later_day` and `an_order_that_gives_up_exactness_lapses_once_every_log_has_outgrown_it`.
