# Two good reopenings at once kept the vault closed

**How it showed.** Two independent reviews each ran `order submit` for two different orders together. The vault stayed closed while both ran, and the chips went through hundreds of eras, each of which wears a TPM.

**Cause.** A box gave up its ballot whenever it was offered another order than the one that it held, and each tool offers its own every 100 ms.

**Fix.** Only an order that is new to the box does that, and at most 1,024 until it serves. We first allowed 16, which retired custodians used up in `no_chip_skips_an_era_even_for_custodians_in_office_or_retired_ones_that_it_has_forgotten`.

**Cost.** An earlier order that is submitted again waits for the present ballot to time out.

**Test.** `two_orders_that_are_offered_in_turn_end_no_ballot_once_both_are_known`.
