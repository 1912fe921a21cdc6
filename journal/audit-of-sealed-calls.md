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

## An independent review of the port

Its author read the documents and `verification/audit/`, and none of the vault's source. The changes in the table follow the protocol, but the port was
looser than it says in four places. Each is mended.

| the gap | now |
|---|---|
| An answer of another size "stops the audit", but it only killed the recorder, whose exit status nobody read. | Every recorder must end with status 0. |
| A repeated share "must hear the same verdict", but only its first count was checked. | All copies of a try must hear one count. |
| A site's fault spared its gateway, so no phone ever lost its way in, as it did when it spoke to boxes. | Gateways die and freeze with their site, alone, and in the power cut. |
| An erasure with a wrong password, if it ended as `unknown`, excused a change as overtaken. | The rival must have had a password or key that was once right. |

The review added four stories, the hostile gateway and the probes of the charter. The older stories of a seed are as they were. The hostile gateway
has its own links to the boxes, because a proxy in front of a true gateway would have most of its copies merged.

**The new checks can fail.** `doctor.py` has 14 more cases. Five planted bugs were also built into one fleet of five boxes: `reset-with-any-key`,
`refusal-clears-doubt`, `deletion-spares-an-empty-name`, `finish-not-bound-to-ticket` and `refund-on-wrong-password`. That run had 432 violations, among
them 40 resets with another key and 126 answers to calls that had been tampered with. The fourth bug shut out the raw client, so the refund probes
failed there for the wrong reason. They were run again with the fifth alone, and caught it. The search for secrets found a token and a reset secret that were put in its way.

**Two trials of the new tools,** on five boxes with seed 99, broke no rule of safety. They had one and two resets that were not served, as
[the first full run](../docs/testing.md#the-internal-audit) then had 18.

## The three runs

**This version has been audited on one machine only,** with 15 boxes and 10 gateways. [The audit on 45 machines](first-audits.md), at peak,
was of the first version, which had no gateways and no sealed calls.

The last run, at `b024020`, broke no rule, and all 30 probes of the operator and the charter held. The checker noticed each of the 30 ways in
which that run's record was then doctored. All three runs had the same seed, stories and faults: sites and
gateways killed and frozen, old disks, a majority frozen, seven boxes wiped, and then every process killed and the vault reopened. Each had
1,180 accounts, and about 200 other calls a second in the background, in which `hushvault check` found no violation.

| commit | calls | through the hostile gateway | heard exactly ten `wrong` | keys after nine wrong | calls without a majority | had to be served | violations |
|---|---|---|---|---|---|---|---|
| `0e9c30f` | 29,362 | 3,760 | 869 | 652 | 167 | 13,353 | **18**, all "not served" |
| `65a2bb5` | 29,325 | 3,760 | 894 | 713 | 164 | 13,336 | **0** |
| `b024020` | 29,320 | 3,760 | 894 | 734 | 167 | 11,519 | **0** |

The first run found two things, and neither was a matter of safety.

- **A reset with a key that the account did not hold ended as `unknown`** if another write overtook it, though a majority was up. Those are the
  18. The client was mended, and such a reset now hears `invalid`. The audit's rule was not changed.
- **Forged `bad_pass` hints end a call as `denied`,** where the protocol said `refused`. Nothing is counted either way. The protocol now says so.

**What these runs could not judge.** The machine was shared and busy, with a load average of 18 to 133 on 32 cores. So no wait was judged but the
10 s within which a call must be served, and nothing is known of "promptly" or of leaks by timing. No network was cut, and a killed process
loses no unsynced write. The load was under 1% of peak. Promise 10 was not audited under a large flood: its check ran once, at `0e9c30f`, on five boxes
with only its own 20,927 attacks, and all 595 honest calls were served.
