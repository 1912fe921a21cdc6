# A chip from another factory never joined, and nothing said why

**How it showed.** `factory.key` was made anew. The order for a chip from it succeeded, and the box stayed `unfounded` with nothing in its log. No document said that the key must be kept.
An independent tester of the operator's tools found it.

**Cause.** A refused certificate looked like any failed connection, which a box that seeks its fleet does not log.

**Fix.** The box logs the reason and the remedy, and the documents say to keep the key. The refusal itself stays: the certificate is all that shows a stand-in to be genuine, and without it an order could give the secrets to any key. So a fleet on stand-ins that loses `factory.key` still can replace no chip.

**Cost.** None.

**Test.** `a_chip_of_another_factory_says_why_it_cannot_join`.
`a_fleet_that_has_lost_its_factorys_key_can_replace_a_chip` is expected to fail.

**What was weighed.** An order could name a second factory. But a box with an empty disk knows no order, and must link with the new chips to get one. So every chip would have to store the list, in a new format. To drop the certificate would let an order seat any key. We built neither.
