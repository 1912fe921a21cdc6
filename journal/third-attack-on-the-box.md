# A third attack on the box

An independent review attacked [the new boundary](platform.md), [the bound on a rollback](bounding-a-rollback.md) and the ledger's tables. Its attacker had every
machine, gateway and admin port and the account service, and wrote the host: safe Rust, with only what the platform exports. The method was to read every item that a
host can name or infer, and then to aim a test at each doubt.

**The lesson.** The split kept every check that we compared. What it lost were checks that nobody had written down, because an honest host
made them without trying: it stopped after an error, it let a frame die with its link, and it passed a call on at once.

## Found

| | breaks | needs | test | mend |
|---|---|---|---|---|
| 1 | every promise | hostile code on one box | 19e7f92 | e72e9b6 |
| 2 | the 25 minutes, and "no amendment" | hostile code on a majority, TPMs, and a signed reopening | 73641dd | 0518c7e |
| 3 | promise 5, for a write made after a rollback | hostile code on one box, and a rollback | bf1177d | 99f5e03 |
| 4 | "nothing may crash a box" | a rollback of some logs and not of others | cbb0771 | an entry may grow |

**1. A host could write the ledger.** `Files::goal` was a public field, a `Tip` can be decoded, and its last facts are believed. The test gave the operator's own chip a seat by an
amendment that nobody had signed, and a member gives the seed to any blank chip with a seat. Another reader found it in the same minutes. The field is now private, so
the test no longer compiles. `Tip` still prints and decodes: no function that a host can call may take one and believe it.

**2. Failed advances left marks for the future.** An advance writes the marks with the next count, and then increments the TPM. The old box advanced only from its journal, and stopped at the
first failure. `Member::advance_tpm` let a host ask at will and carry on, and each failure wrote a copy one count further ahead. After five, the chip believed marks from before four
later advances. One failure is enough to leave a copy that outlasts the journal's next advance, which may be an amendment's. The test cuts the bus, and by our reading a disk that fails one sync does the same.
Now no advance begins after one has failed. Reading the TPM's count first would not do, since it leaves that one copy. Keeping the call for the lab's build would, but no test could show it.

**3. The abandoned history could act on the next.** A rollback reuses an account's versions, so tickets name their era, and a box drops its commands when it stops serving. But the host tells the era, by calling
`Member::follow` or not, and it can keep a call, a request, an open batch or a proposal's frame for as long as it likes. In the test an erasure from before the rollback destroyed a key that was
enrolled and acknowledged after it. In another, a kept proposal fenced an account for good. That is outside the 25 minutes that [the limit](../docs/tpm.md#the-limit) admits.
Now a request and a proposal each name their era, and a box that enters an era forgets both. We found no eleventh extra guess in it: old pardons exist only for tries that were already compared.

**4. A sixteenth try stopped every box.** The five ledgers share one entry for an account, with room for fifteen tries, since the rule allows ten. But one lane can have charged all ten, and keep
them through a rollback of the other four logs. The sixth new wrong try then finds no room, and `judge` asserts. Its entry is committed, so by our reading every box stops there again after each reopening, and the vault is
lost. This needs no hostile code, and is older than the split. The threat model says of such a rollback only that one account goes unanswered. The same attacker could close the vault by destroying the disks.

| option | verdict |
|---|---|
| Decline the attempt | Room depends on how far this box has applied the other logs, so boxes would rule differently. |
| Drop a try that is only charged | Boxes would drop different ones, and then differ on a refund, and so in their blocks. |
| **Let an entry grow** | Chosen. Held and tallied tries are at most fifteen, so they can come first and keep their four-bit numbers, and the length gives the count. Only a signed rollback adds more than ten. The saved tables changed format. |

## Limits that stay

- **The boundary needs `panic = "abort"`.** `resume_unwind` skips the platform's hook. A host that unwound out of `Effect::Usages` would have its ledger skip the rest of an entry, holds included.
  The release profile aborts, and its manifest now says why. Tests and the profile `mobile` unwind.
- A host that never calls `follow` serves by an old list of issuers, and one that never calls `tend_tpm` serves on a retired release. The threat model has custodians check for both.
- A host can read a ledger's last facts and each slot's account hash, by printing a `Tip` or a `Locator`. They are committed, and say which account had a wrong try. It sees each answer's name anyway.
- By replaying requests to join, it can stop an idle log's clock for as long as it likes. Commands are still counted.
- Two checks that spare the custodians a typo are now on the host's word: which seats are linked, and that an amendment keeps the running release. Either takes a signed order to exploit.

## What held

All of this is by reading, except where a test is named.

| attack | why it fails |
|---|---|
| learn something of the password before the commit | `Call`, `Request`, `Wire` and `Parcel` show only sizes and routes, and an attempt's size is fixed. Objections depend on the share and the new record alone. |
| find two shares with one try id, by asking the box | An id shows only in a fact, once its try is counted or was right. |
| make an `Operation`, `Keys` or `Start` by inference | None has `Default` or `Deserialize`, and a variant or a literal needs the name. |
| reuse a request; swap outcomes or records | Nothing there is `Clone`. Receipts pair by address, ids must rise, and a record opens only under its whole locator. |
| forge a frame through `Wire::of_host`, with a `Serialize` that lies | The first byte is the kernel's in both passes. |
| readdress an append, even to its sender or a new incarnation | It is a true statement about the leader's log, whoever gets it. Nothing else can be readdressed. |
| pass one acceptance off as a majority's | The box enters the era, as its own chip's acceptance would make it. No log opens until each signature is checked. |
| replay a proposal within its era | Each command is harmless to repeat. Two attempts that pardon each other, and would spend the allowance for ever, need two orders of the same tallies. |
| flush while the ledger is behind the log, for a checkpoint that claims too much | A copy opens only with a ledger that reaches its start. So it loses a copy, as a lying disk can. |
| reorder or drop jobs; `mend`; `vouch_for_records`; a `Disk` that answers twice differently | The same. Each frame is read once, and opened. The journal has one job at a time. |
| `Pace`, ranks, beats, usages, `Tuning`, the time of day | None moves `matched`, the tick or the bound. |
| mix saved tables of two boxes, savings or forks | One salt means the same five tips, and each part opens only after its own predecessor. |
| confuse the batched index | `facts_that_share_one_flush_give_the_index_that_they_gave_one_by_one`: 200 histories of 1,000 facts. |
| aim accounts at one bucket of a packed table | At about 25 bytes each, all 600 million accounts have some hundred for any one bucket. |

## What we missed, and did not reach

The simulator's hostile host found what this reading had passed over: a leader whose ledger is kept lent seats a retired chip by its stale charter. We then read the other uses of a lent ledger's charter
(`carry_out`, `judge_copy`, `submit`), and each is checked again or needs a ledger that reaches far enough.

We compared the old vault, flush, TPM keeper, admin server, hello, calls and boot with the new, and not the old relay, routes or repair. We did not attack the libraries, timing, or a real TPM. Findings 2 and 4 were shown on one chip and one set of ledgers, and not on a running fleet.
