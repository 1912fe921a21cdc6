# A change of password can bring back a key that a rollback undid

**Open.** We found it by reading, and the libraries' simulated vault shows it.

**What it takes.** A change of password first recovers the key, and then writes it under the new password. Between the two, or before a repeat on the same `Account`, the fleet is rolled back past that key. Another device then stores a third key under the same password, at the same version.

**Cause.** The phone writes the key only over the version that it read it from. The rollback has handed that version out again. The old ticket is out of date, but the phone gets a new one, and cannot tell the two records apart. No box can either, since a change that keeps the key and one that replaces it are the same message.

| option, on paper | why not yet |
|---|---|
| A new aim, "keep the key", which the box checks against the record's reset check | This would do. It needs a fallback in both libraries for boxes that do not know it. |
| Recover again under each new ticket | The first write may have taken effect, and the old password would then cost a guess. |

**Test.** `nor_does_it_if_a_rollback_gives_that_record_the_same_version` is expected to fail.
