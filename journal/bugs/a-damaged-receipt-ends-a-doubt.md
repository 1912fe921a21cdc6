# A damaged receipt ended a doubt that still lived

**How it showed.** An independent review held a `replace_key` back, and cut ten characters from the stored receipt. After one `resume` no receipt was left, and `recover` showed the old key. The app forgot the new key, and then the write arrived.

**Cause.** A damaged receipt stood for a write against version 0. Any version that the client heard was above that, so the write passed for dead.

**Fix.** Its `last` is unknown until a recall hears the present version, and is then that version. So it lasts until the record is replaced.

**Cost.** `resume` says `not_yet` until then, even if the write had taken effect long before.

Empty text from the app still means that it has no receipt. That was documented, and an app that passes it for "none" would have every new phone refused once.

**Test.** `a_damaged_receipt_lasts_until_its_write_can_no_longer_arrive`, and the case `a_damaged_receipt_stays_in_doubt_while_its_write_can_arrive`, which every client runs.
