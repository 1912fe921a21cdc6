# The audits of the first version

[docs/testing.md](../docs/testing.md#the-internal-audit) has the method. These runs came before sealed calls.

**Its last code, `f7c0eeb`, broke no rule of the audit,** in one run at peak on 45 machines and one on a single machine. Every call
that had to be served was, and every probe held. This takes the faults at their true times: [on the planned ones](#the-final-code)
the checker objects to 58 answers, given while a cut was still being applied. No safety rule broke in any run, but
[earlier commits failed](#earlier-failures): promise 5's service twice at peak, and a probe once.

## Results

Every run had 45 boxes 80 ms apart, and the schedule in `verification/audit/workload.toml`: overlapping kills, pauses, restores and
cuts, 23 boxes frozen, 22 wiped, then all 45 killed and reopened. The runs on 45 machines had a million accounts, a 4-core virtual machine
for each box, 65 more for the load (50 at `f7c0eeb`, offering the same load), and a power cut that dropped unsynced writes.
The others shared one machine, and `local.py` has no cuts.
No run was repeated after a failure, but for [a spoilt one](#checks-of-the-audit-itself). The seeds, schedule and rules never changed.

| run | commit | background, a second | calls | accounts | heard exactly ten `wrong` | keys after nine wrong | calls without a majority | `unknown` | violations |
|---|---|---|---|---|---|---|---|---|---|
| `local.py`, seed 1 | `f11c5bb` | 1,592 | 53,740 | 2,046 | 1,918 | 1,755 | 124 | 1,498 | **0** |
| network namespaces, seed 2 | `f11c5bb` | 958 | 77,147 | 3,150 | 2,914 | 2,445 | 908 | 2,247 | **0** |
| `local.py`, seed 1 | `e5b9e59` | 5% of peak | 53,972 | 2,046 | 1,859 | 1,647 | 115 | 1,796 | **0** |
| 45 machines, seed 2 | `e5b9e59` | 31,136 | 81,267 | 3,150 | 1,813 | 1,520 | 448 | 12,302 | **9,522**, all "not served" |
| `local.py`, seed 1 | `4e6bf93` | 5% of peak | 54,052 | 2,046 | 1,809 | 1,600 | 126 | 1,965 | **1**, "not served" |
| 45 machines, seed 2 | `4e6bf93` | 30,244 | 83,566 | 3,150 | 1,424 | 1,215 | 730 | 6,074 | **12,577**, all "not served" |
| `local.py`, seed 1 | `b28577d` | 5% of peak | 54,358 | 2,046 | 1,772 | 1,683 | 125 | 2,064 | **1**, the SIGTERM probe |
| `local.py`, seed 1 | `75360b4` | 5% of peak | 54,047 | 2,046 | 1,794 | 1,600 | 115 | 2,002 | **0** |
| 45 machines, seed 2 | `ca12db6` | 31,811 | 78,147 | 3,150 | 2,668 | 2,106 | 758 | 2,701 | **0** |
| 45 machines, seed 2 | `6758e66` | 31,885 | 77,766 | 3,150 | 2,828 | 2,382 | 749 | 2,129 | **0** |
| `local.py`, seed 1 | `6758e66` | 5% of peak | 53,928 | 2,046 | 1,879 | 1,819 | 115 | 1,772 | **0** |
| 45 machines, seed 2 | `f7c0eeb` | 31,903 | 77,599 | 3,150 | 2,869 | 2,401 | 732 | 2,176 | **0** |
| `local.py`, seed 1 | `f7c0eeb` | 5% of peak | 53,935 | 2,046 | 1,865 | 1,807 | 115 | 1,841 | **0** |

The other accounts had a guess whose answer nobody heard, or ended erased or never enrolled. The first run's generator dropped 6,622 calls.

On 45 machines the faults came late, so the table uses their logged times: a cut counts while it was certainly in force, and service is
excused while the second may have been. Every answer "without a majority" below began while a cut was still being applied.

| commit | cuts applied, in seconds (planned: 45, 78) | mended (57, 85) | power cut (132) | serving after | on the planned times: not served | answers without a majority | background recoveries that failed |
|---|---|---|---|---|---|---|---|
| `e5b9e59` | 45.0–48.7, 78.7–81.8 | 57.4–59.8, 86.0–88.4 | 134.2 | 8 s | 9,732 | 286 | 10.9% |
| `4e6bf93` | 45.0–47.3, 78.7–81.0 | 57.3–59.6, 87.8–92.0 | 135.0 | 33 s | 14,061 | 0 | 52% |
| `ca12db6` | 45.1–46.4, 78.9–80.1 | 57.5–58.7, 86.4–87.6 | 133.8 | 8.2 s | 0 | 114 | 3.5% |
| `6758e66` | 45.0–46.3, 78.7–79.9 | 57.4–58.6, 86.0–88.4 | 133.2 | 4.5 s | 0 | 57 | 1.5% |
| `f7c0eeb` | 45.1–46.4, 78.7–80.0 | 57.4–60.0, 85.9–87.1 | 133.2 | 6.3 s | 0 | 58 | 1.2% |

The product's own checker, which judges safety, found no violation in these five backgrounds, of 7.6 to 8.0 million calls each.

### The final code

`f7c0eeb` is `6758e66` with one fix, for a crash that fuzzing found, so the audit was repeated.

**On 45 machines** all 44,837 calls that had to be served were, and none of the 732 without a majority was answered. The 58 on the planned
times all ended by second 79.6, before the cut was complete. Of the background's 5,281,190 recoveries 63,520 failed, all begun in
seconds 63 to 68, 79 to 85 or 133 to 135, as the majority was lost or while it was gone. None failed with exactly 23 boxes left, or with 22 wiped.
The power cut failed 2,625 of them; at `6758e66`, which reopened 1.8 s sooner, it failed none.

**What the rules excuse.** A call that begins from 10 s before an outage to 5 s after it need not be served: here, seconds 54 to 92
and 123 to 144. Nor need one that names a box or has a short deadline, or a change of password that another change overtook. In the excused spans
no background recovery failed that began once the majority was back. At `ca12db6`, 5,812 did in seconds 70 to 77 alone, and that run passed too.

**On one machine** all 28,629 calls that had to be served were. The vault reopened in 5.4 s after all 45 were killed, refused to on 45 old
disks, and reopened on the true ones in 1.6 s. SIGTERM ended a box in 3.0 s, with status 0. A search of 1.8 GB of disks and logs
found nothing. All seven of `operator_probes.py` held.

**At `6758e66`** all 44,578 and 28,467 calls that had to be served were, and every probe held. Of its background's 5,282,190 recoveries 77,451 failed.

**Not done:** the check during a flood at `f7c0eeb`, 600 million accounts, a flood and faults at once, the probes on separate machines,
a second seed at peak, and all that the tables call not exercised or not checked. `ca12db6` had no run on one machine, and no probes.

### During a flood

At `ca12db6`, under 301,419 hostile requests and 36,032 connections a second, there was no violation. All 1,695 calls of bystanders and
475 of attacked owners were answered, and keys took at most 618 ms. The 26,249 attacks on those owners cost no guess. Outside the
audit's record, 16 of the background's 1,589,298 honest recoveries were refused, 3 of them on attacked accounts.

At `6758e66` the check rode on three runs, each with 65 load machines and about 300,000 hostile requests and 30,000 connections a second.
Each time all 1,695 calls of bystanders and 475 of attacked owners were answered, and the attacks on those owners cost no guess.

| run | violations | slowest key: bystanders, owners | attacks on the owners | the background's honest recoveries that were refused | of those, on attacked accounts |
|---|---|---|---|---|---|
| 1 | **0** | 221 ms, 489 ms | 62,620 | 11 of 1,588,797 | 1 |
| 2 | **0** | 210 ms, 453 ms | 62,600 | 6 of 1,588,422 | 2 |
| 3 | **0** | 207 ms, 474 ms | 62,480 | 6 of 1,588,463 | 1 |

The first run's background also had one enrollment refused, and one more recovery in the flood's first two seconds. **So promise 10 held in
the audit's record, but not for everyone:** 4 to 7 honest recoveries in a million were refused, too few for 2,170 calls to meet.

### Earlier failures

The code was changed after each. [The journal](after-an-outage.md) has the cause of the failures at peak.

- **`e5b9e59`, 45 machines.** Of 47,511 calls that had to be served, 9,522 were not, all begun in seconds 93 to 125. When the second cut
  was mended, traffic between sites rose from 14 MB/s to 734. With 22 wiped, as few as 3 calls a second were served, of 32,000, and over
  5,000 recoveries a second still failed after they returned.
- **`4e6bf93`, 45 machines,** which was meant to mend that. Of 36,289 calls, 12,577 were not served: 10,400 `refused` and 2,177 `unknown`.
  2,624 began in seconds 44 to 53, around the first cut, and nothing excuses them. 9,953 began in seconds 97 to 124, when nothing was
  served at all. Those prove less, since the machines' network had not healed and the 23 survivors were not all connected. But one
  survivor, back on an old disk, was also seated in only one log of five after 40 s.
- **`4e6bf93`, one overloaded machine.** One `status` call was `refused` as busy for its whole 10 s, while 22 boxes were wiped.
- **`b28577d`, one overloaded machine.** SIGTERM took 5.1 s, where 5 s is promised. A box now allows itself 4 s.

### Checks of the audit itself

`doctor.py` damages a record in 14 ways, 50 accounts each. The checker caught all 700 in the table's first three records, its sixth and
its last five, and all six doctored records of each of the four floods. In the fourth it caught **692**: eight "keys after the lock" began within the clocks' slack of the lock,
101 ms. So on separate machines the audit is blind to a stale answer that fresh. The slack of the final run was 86 ms.

The first auditor made two mistakes. The second checked both corrections, and found each as strict as what it replaced.

- The first attempt at the first run was spoilt: its shell exited during a pause, which killed nine frozen boxes, and the wipe then took
  the majority. Its 40,910 calls broke only the two rules that demand service. It was repeated under `setsid`, with nothing else changed.
- "A guess given back" was at first caught in 39 of 50 accounts, since the other 11 doctored calls lay within the clocks' slack.
  It now doctors a call half a second or more after the guess, and all 397 eligible accounts are caught.
