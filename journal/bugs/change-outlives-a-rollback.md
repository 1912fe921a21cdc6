# A change of password could bring back a key that a rollback undid

**How it showed.** We found it by reading. A change of password first recovers the key, and then writes it under the new password. Between the two, or before a repeat on the same `Account`, the fleet was rolled back past that key. Another device then stored a third key under the same password, at the same version. The phone wrote the undone key over it.

**Cause.** The phone wrote the key only over the version that it read it from. The rollback had handed that version out again. The old ticket was out of date, but the phone got a new one, and could not tell the two records apart. No box can either, since a change that keeps the key and one that replaces it are the same message.

**Fix.** It is in the two libraries alone. The write leaves only under the ticket that the key was read under, or one that came with `same_key`. Under any other ticket for that version, the second try first goes with the aim `recover`, and then writes the key that this returns.

- That costs a right password no guess. The ticket is for the version that the write would replace, and is compared with no other.
- The try keeps its `x`. So if an earlier copy of the write has taken effect, the phone hears `changed`. If the new record has another password, it is one guess, and the receipt names it.
- If the key is another, there was a rollback, which has ended the earlier copies' tickets. Before format 7, [restored stand-ins may not have](ticket-outlives-a-rollback.md).

| option, on paper | why not |
|---|---|
| A new aim, "keep the key", which the box checks against the record's reset check | It changes the box, and both libraries would need a fallback for boxes that do not know it. |
| Begin again under each new ticket, with a fresh `x` | The first write may still arrive, so two tries would be in doubt. We had also feared that the old password would cost a guess, but that takes a ticket for a later version. |
| Wait until a recall finds the write dead | At an equal version it never does. |

**Cost.** One more `finish`, and only when the write needs a second ticket for its version, as after a reopening. Older apps keep the bug.

**Tests.** `nor_does_it_if_a_rollback_gives_that_record_the_same_version` and the two after it, their twins in `rivals.test.ts`, and on real processes `a_change_of_password_does_not_bring_back_an_undone_key`.
