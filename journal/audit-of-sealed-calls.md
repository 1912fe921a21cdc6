# The audit's client, for sealed calls

**The problem.** The audit's raw client spoke HTTPS to one box, which no box does any more. Its machines have Python and no packages.

**Where it connects.** Through a gateway it would meet a phone's path, but a gateway keeps calls from a box that has no majority, and that is the box
that the audit wants to ask. So the raw client is its own gateway, on a box's link, as an attacker would be. `hushvault batch` covers the path through gateways.

**Its cryptography** is written out from the standards, in `ciphers.py`, and checked against the vectors. Calling the Rust would have made the audit
share code with what it audits. The first `open` takes about 100 ms, nearly all of it ML-KEM, and the check of floods wants 240 a second. The audit has
no secrets, so its calls share one ML-KEM ciphertext and differ in a short X25519 scalar. Sealing an `open` then took 1.8 ms, and opening its answer 1.5.

**Checks that had to change.**

| check | before | now |
|---|---|---|
| a refusal after a proof | `refused`, and held to having had no effect | A hint promises nothing, so it is `unknown`, which may count once. A sealed `again` or `allowance_spent` is still held to no effect, since the raw client makes no copies. |
| a repeated share | answered at `begin` | opens and finishes again, and must hear the same verdict |
| the size of answers | one size of share for each version | that, and any sealed answer that is not 432 bytes stops the audit |
| a change of password need not be served | whenever it was `refused`, for any reason | only if it says that another change overtook it, as `refused` or `unknown`, and the record has such a change. `doctor.py` has a case for it. |
| a phone that is sent to another fleet | stopped at the pinned certificate | is given that fleet's certificates and passes, so that only the sealing stops it |
| the flood on an owner | `begin` with a share | an `open`, which has none; no two are the same bytes |
| the search for secrets | boxes' folders | gateways' too |

**The first run** was on one shared, busy machine: 53,694 calls, no broken safety rule, and 30 calls that were not served.

- 29 were changes of password that lost a race. They now end as `unknown` [by design](client-doubt.md), so the rule above was changed after this run.
- One was a fault. A recovery raced an erasure, was judged in a lane other than its home, and heard `again`. Its next `open` heard `no_account`, which cannot clear
  the doubt about a proof. The box now waits for a barrier at home and says `no_account` to the `finish` itself. Of 4,500 recoveries that raced 900 erasures on
  five boxes 80 ms apart, 43 ended as `unknown` before the change, and none after it.

**The second run,** with that fix and that rule, had 53,714 calls and no violation, and every probe held. The recorders of the flood check ran against 45 boxes
with only their own flood, at 0.4 of a core each, and found none either. Boxes refused 56% of those attacks.
