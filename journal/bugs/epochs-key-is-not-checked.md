# A chip takes an epoch's key without checking it

**Open.** [A review](../new-trust-reviewed.md) found this bug by reading.

**How it shows.** A peer, or someone with the seed, sends a false key under a real epoch's name. The chip keeps it, and no longer asks for the real one.

**Cause.** `Journal::add` never compares a key with the fingerprint in its name.

**What is left.** No fix has been tried. The comparison is simple, but the fingerprint has only 32 bits, so it would stop a mistake and not an attacker.

**Test.** `a_chip_takes_no_key_under_another_keys_name`, which is expected to fail.
