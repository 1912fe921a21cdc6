# A chip took an epoch's key without checking it

[A review](../new-trust-reviewed.md) found this bug by reading.

**How it shows.** A peer, or someone with the seed, sends a false key under a real epoch's name. The chip keeps it, and no longer asks for the real one.

**Cause.** `Journal::add` never compares a key with the fingerprint in its name.

**Fix.** A chip keeps only a key that fits its name. The fingerprint has 32 bits, so someone with the seed can still search for a match. A longer one would need a new format and gain nothing, since he can also [forge the log that names it](retired-release-unseals.md). Nobody without the seed can send a key.

**Cost.** None.

**Test.** `a_chip_takes_no_key_under_another_keys_name`.
