# A broken box must not be enough

**The problem.** Every box holds the fleet's one seed. A review took the seed from one chip, opened one overheard `finish`, and ran a dictionary against
the record in its ticket. It got the password and the backup key. So one flaw in one of 45 boxes, in any year, undid the limit for everyone.

| option | stops | costs | |
|---|---|---|---|
| a threshold among sites | a broken site, unless the flaw is in the one program that all run | 80 ms, and quorums of 24 to keep ten guesses despite a lying box (the design's estimates) | not built |
| changing the seed now and then | reading old traffic | a ceremony; a box that is broken today still has every record | later |
| **a pepper from the account service** | anyone who breaks only boxes | three HMACs on the phone; a record grows from 168 to 172 bytes; a secret that must never be lost | built |

**The evidence** is an attack, `crates/cli/tests/fleet/hostile/broken_box.rs`, on five real boxes. It opens every call, ticket and record with the seed, and tries
10,000 passwords. It also takes every run of 32 bytes in those, on the wires and on the disks (400 kB) for the pepper or its secret.

| fleet | from the tickets | from the disks |
|---|---|---|
| no pepper | password and key | password and key |
| pepper | nothing | nothing |
| pepper, with its 32 bytes added to the loot | password and key | password and key |

That shows that no pepper is sent as it is. That none can be *derived* rests on HMAC: a box sees only part of one MAC under it, and values that follow from two others.

**Choices, all argued and not measured.**

- *The pepper stands before the `~` in the credentials.* Older clients send all that follows it to a box, as the token. They refuse a longer first part.
- *It goes into the salt and into a MAC after Argon2id.* With only the MAC, a thief could stretch a dictionary while waiting for the pepper. With only the salt, we would rest on a promise that Argon2id does not make.
- *The phone compares the check, and no box does.* A box that is not sent a proof cannot count one. It had three bytes, and [now has 16](bugs/a-wrong-pepper-passes.md).
- *The check is made where a `finish` is sealed,* and not where the first `open` is answered, since a retry opens again and may meet another record.
- *The founders' cost is in the fleet file.* The app's option `least_cost` defaulted to the least that Argon2id allows, so a broken box could sign a file that made new records cheap. The option is gone.
- *`token` refuses another secret, as the real service must.* The prober would then see only missing credentials, which is a ticket after ten minutes. So exit code 16 from its script means a wrong secret, and pages.
- *Shares come from `vsss-rs`,* which has had audits and is maintained. Plain Shamir gives a wrong secret silently, so the result must match the founders' fingerprint, and each share has a checksum that names the rotten one.
  A test pins the field by FIPS 197's own example, since shares will outlive the library's version.
- *`pepper restore` writes the secret before it proves it.* The proof needs credentials, and a service that has lost its secret gives none.

**Passes** had two faults that writing [the page](../docs/account-service.md) showed. An expiry in seconds where minutes belong made a pass for 3,000 years, and gateways took it.
And a wrong pass secret was reported as "expired". Gateways now refuse more than 24 hours, and call a pass expired only if its MAC is right.

**Not solved.** A phone cannot tell a wrong pepper at enrollment; that would take a verifiable function in place of HMAC, which stock libraries lack. Whoever once signed in
as a person has their pepper for good. Old shares cannot be revoked. That the pepper is given only for a sign-in is the account service's to keep: we test only our examples.
