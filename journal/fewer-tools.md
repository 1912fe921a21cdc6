# Fewer tools, and a quick test command

## The problem

An independent review counted five runners of faults, three history checkers and two preloaded libraries, and CI ran none of the audits.
The cost showed when this work began: the older audit's raw client still spoke version 2 of the gateways' link, so most of that audit could no longer run, and nothing had said so.
`cargo test --workspace` took 18 minutes on eight shared cores.

## The audits

| option | |
|---|---|
| Merge all into `verification/promises`. | No. Its worth is that it was frozen before the fixes that it judges. |
| Keep the older judge, which knows raw attempts. | It has no rule for health, deadlines or readiness, and the frozen tool needs its own judge anyway. |
| **Keep the frozen runner and judge, and extend both from `verification/faults`.** | Chosen. Copies of one raw try are folded into one call, and the frozen search then explains them. |

- The runners `local.py`, `rough.py`, `local_flood.py` and `stalling.py` became scenes, with their timetables. The three sets of probes and `hedges.py` have one command.
- `check.py`, `model.py` and `flood_check.py` are gone. Their 41 doctored records are told to the remaining judge after every run with stories, and it must notice each telling.
- The remaining judge is stricter in three ways. It excuses no change of password that was overtaken, no `exists` from a locked account, and no try that heard `locked` and yet was counted.
  The closing audit now wants the key before every guess, and the raw client opens its parcel.
- It owes service by the servers' health, where the older one went by the timetable. That would have excused a box that is slow to come back, so the older rule stays too.
- `faults/disk.c` became four settings of `bench/rehearsal/host.c`.
- Python's `cryptography` replaced the hand-written AES, GCM, GCM-SIV, X25519, ML-KEM, Ed25519 and Argon2id. It is built on OpenSSL, and the vault is not.
  It has no ristretto255, and its HPKE exports no secret, so those stay. Each raw call now has an ML-KEM ciphertext of its own, where all had shared one.
- Dropped: the steps for running the older audit on separate machines, which predated gateways. `bench` and `hushvault check` remain for that.

One guess was wrong: that `denied` never comes to a phone with good credentials. A hostile gateway can forge the hint of a bad pass, and the client then reports `denied`. The judge holds such a call to having had no effect.

## The tests

No test was shortened. Those over about 6 s got `#[ignore = "slow"]`, but for one or two in each area, and CI runs them all.
`cargo test --workspace` then took 4 min 6 s after the build, in one run on two cores of a busy machine. The fleets took 144 s of that, since they run five boxes to a core.
