# Independent reviews of the first version

Someone who wrote none of the code read all that a box runs (`crates/protocol`, `crates/core`, `crates/box`), looking for
ways to break [the promises](../docs/promises.md). It was one short reading by one person, from inside the project. It is not an
outside audit, and "nothing found" below means that an argument held, not that it was proved. It covers the code
up to `da0071d`; [three later readings](#later-readings) cover the rest.

It found **no uncounted oracle, eleventh guess, early lockout, lost acknowledgement, wrong key or exported secret.**

## Fixed

Each has a test that failed before its fix.

| finding | harm | fix | test |
|---|---|---|---|
| A box signed the fleet's statement whenever its own clock said that it was ready. | An operator who delays one box's links could have it sign an auditor's fresh nonce over an old state, and so hide an amendment or a run of guesses. | A barrier in every log comes first. | `a_box_that_has_not_yet_missed_its_majority_signs_no_statement` |
| A request that was turned away before the core saw it (bad bytes, a bad token, overload) ended an exchange for admission but not for the conversation. | Exchanges could be kept open for ever, past their tokens' expiry, and then finished all at once with the best rank. Each was still counted. | Every response but a share ends the exchange. | `a_request_that_never_reaches_the_vault_still_ends_an_exchange` |
| `enrolled` never counted against a token. | One token could send one enrollment without end, a commit on every box each time, and never rank as hostile. | It counts like any other answer. | `one_enrollment_sent_over_and_over_sinks_its_token_…` |
| The Rust client reported a spent allowance as "the vault is busy". | People would retry for what only custodians can mend. | It has a reason of its own. | `an_insider_with_tokens_for_everyone_is_stopped_at_the_allowance` |

Two rules had no check that noticed their removal: a leader seats only the rightful chip, and an older copy waits for its
own order. `crates/core/src/consensus/tests/retired.rs` now has a test for each, and each failed when its rule was taken out.

## Left as they are

These come from reading, not from a test. The [threat model](../docs/promises.md#threat-model) states them.

- A try that is sent to all five lanes at once is one guess, but is charged to the allowance five times. An account can
  spend at most 40, and 10 in one lane. So five million accounts in an attacker's hands can spend one lane's default share,
  which withholds one guess from everyone until a top-up.
- Enrollments, changes and erasures are outside the allowance, and the ledger keeps each for ever. An account has at most
  1,000 versions, but the number of accounts is bounded only by the account service.
- A lane's leader looks once for a held try whose box died. If it dies too, the count shows that try only when a later one needs its lane.
- The admin port's signature checks and status reports run on the vault's thread, so whoever reaches that port can slow replication at that box.

## Where nothing was found

| area | what was tried, and why it fails |
|---|---|
| before the commit | Every error, branch and size from `begin` to the lane's ruling depends on the share, the new verifier's encoding or the ledger, never on the record's verifier. `exists`, `vacant` and `changed` go by ids and versions. Admission treats `key` and `wrong` alike. Proposed records are sealed deterministically, but reach no disk or wire without a second layer. |
| the limit | With `k ≥ 5` tries tallied, `k − 5` lanes are blocked and each other lane holds at most one more. A lane never returns to a try that it has held, so a batch that commits twice or late compares nothing new. Neither erasure nor enrollment touches holds or tallies. |
| all ten | A lane holds a try until its tally commits, so no two late tries name one lane. A duplicate in another lane is pardoned. |
| changes | Nothing shows between the change and its settling, every lane is fenced first, and what the lanes hold is tallied first. A late copy of a change, an erasure or an enrollment is stopped by its version or its id. |
| `refused` | After a command has left the box, it is said only once a later version is settled, when no copy can take effect. |
| acknowledging | Acknowledgements and the leader's own count wait for the journal and the mark. A snapshot waits for its records. A commit notice names a term, and so an era. A relay only copies frames. |
| reopening | The chips that count in a copy are those that held their seats at the first commit that it lacks, whatever its uncommitted tail says. Two orders for one era need majorities that share a chip. |
| secrets | They leave only by `Hello::Welcome`, to a certified chip in a committed charter. `ledger/fill.rs` needs the keys already. The root and the chips sign only 32-byte digests with separate purposes, which can be neither a certificate nor a TLS transcript. |
| bounds | Errands, batches, windows, wants, sightings, link queues and connections are all capped. A full batch fits in an entry, and a full block in a chunk. A stalled shelf chokes its log instead of filling memory. |

## Changes to tests

| commit | change | verdict |
|---|---|---|
| `23b6fb6` | Simulated custodians skip to the highest era that was ever signed. | The ending needed it, as it waits for that era. But it applied to every ceremony, so no honest one opened *below* an era that retired chips had taken. **Tightened:** only the ending does it now. |
| `23b6fb6` | They wait 100 ms before signing the last top-up. | As strict. The top-up must still reach every log. |
| `23b6fb6` | The insider's test was rewritten. | Its first form was never committed, so it was judged alone. It bounds the verdicts and checks that refused tries cost nothing, but it took any refusal. **Tightened** to require the right reason, which found the client's bug above. |
| `3ad1b0f` | With more than five load machines, `bench` keeps fewer calls open while it enrolls and audits. | As strict: the measured load, the faults, the accounts audited and the failure on silence are unchanged. It does remove an accidental overload of enrollments, which had brought an earlier build down. Admission fixed that before the bound was added, but no workload repeats it. |

After the fixes the simulator passed 500 seeds, and 1,000 more with amendments.

## Later readings

Three more people, who wrote none of the code either, read it again from `b557bfd` on. The first read the core and the clients' path, with
an eye to load; the second that one's fixes, and the chip, links, orders and amendments; the third what came after. They too found no
uncounted oracle, eleventh guess, early lockout or exported secret. Three small fixes came after the third: the last row, the client's shorter backoff, and [a crash that fuzzing found](fuzzing.md#bugs).

| finding | how known | outcome |
|---|---|---|
| One short stall of the relays' links began a storm of resends that never ended. | a model, now `consensus/tests` | [fixed](relays.md#the-storm) |
| A laggard that could not hear its relay never caught up. A far site never regained its relay. A slow relay held nine boxes back. | the model | fixed |
| A leader that was cut off kept a few followers from voting for 2 s. | the model | fixed |
| A batch that was sent again in vain made all the others look lost. | a test | fixed |
| Attempts left behind in a dead lane could make a box refuse everyone. | reading | fixed, with no test of its own |
| One hostile token could save up exchanges, finish them together, and shut out newcomers. | reading | fixed. A *fresh* token can still begin many at once, for a handshake each |
| A charter could name a custodian's key of small order, such as a placeholder of zeros. **Anyone can sign for such a key.** | reading, then a forged signature | fixed: it is refused |
| Damage to the stand-in chip's newest slot looks like a torn write, and undoes one raise of its marks. | reading | left: a chip is believed |
| A snapshot that must be sent again costs up to 1.5 s. | reading | left |
| BBR's own pauses could keep a link on BBR for ever. | reading | fixed |
