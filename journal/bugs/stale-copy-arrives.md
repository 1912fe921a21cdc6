# A move brought an abandoned copy into force

**Open.** The fix that we built lost a key itself.

**How it showed.** A move was cut off after its `park`. A later one said `active`, and its own password then gave no key. An independent tester showed that in two ways: the tool of 0.2.0 had parked under a wrong pepper, or the old fleet was rolled back and used the same version for another password.

**Cause.** A copy was known only by its key and the old version. So a second `park` stored nothing, and heard `parked`.

**What was tried.** In `ae0ad1f1`, "Let a later move's copy replace an abandoned one", a copy kept the time and the token of the ticket that parked it, and a later ticket's copy replaced it unseen. Both of the tester's cases then kept the key.
A second tester sent the bad `park` last, after the old fleet had erased its record. It replaced the only good copy. We had taken later for better, and reverted it.

| option, on paper | why not |
|---|---|
| Compare the records, and replace or refuse only if they differ | Whoever has an old key could test passwords at no guess. |
| Let the copy's id depend on the password | The voucher would let him test them offline, and a late `park` could evict the copy that it names. |
| Let every `park` replace | Each retry would cost a deletion, and a replay would win. |

**Left to try.** Only a `park` that asks for it could replace, and only libraries that check their pepper would ask. Or a phone that finds a copy of its own version could first write the old record again, so that its copy has a later one.

**Test.** `a_move_brings_its_own_copy_into_force_and_not_an_abandoned_one_of_the_same_version` is expected to fail.
