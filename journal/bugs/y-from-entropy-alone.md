# A box's `y` came from entropy alone

**How it showed.** By reading, and then in a kernel test. With the same entropy, as on a cloned machine, two accounts got the same `y`. Whoever knows the password of one can then test passwords for the other offline.
The two tickets also had the same key, so one caller could read the other's `finish`, and send his own under that ticket.
An independent review found this bug.

**Cause.** `y`, the ticket's key and the salts were a hash of the call's entropy and a label.

**Fix.** The entropy is first hashed with the call's bytes, under a key of the fleet's. Each value then also takes in what it is for: `y` the record and its version, and a key or salt the ticket or answer that it seals.
So even entropy that is constant and known repeats a value only for a copy of one call on one record, whose answer is then a copy too.

**Cost.** One more hash of each call, and of what each value is for. Not measured. No format changed.

**Test.** `entropy_that_repeats_gives_no_y_and_no_tickets_key_to_two_calls_or_two_records`. In a quarter of the simulator's seeds, all calls meet the same entropy. The planted bug is `y-from-entropy-alone`.

**Review.** An independent review read what each random value depends on, also where a reset's `finish` is answered with an exchange. It found no flaw.
