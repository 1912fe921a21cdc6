# The eight holes, tried again

An independent review attacked the mends in [ceremonies.md](ceremonies.md), [replayed-calls.md](replayed-calls.md) and [budgets-attacked.md](budgets-attacked.md).
It found no wrong verdict, and five holes in what the mends had added or left. Each has a test that failed first. The first four ran on a fleet of five.

| hole | mend |
|---|---|
| **Retired custodians reopened the vault.** A roster bore the serial of the latest amendment of any kind. Two top-ups, a rollback and a change of custodians left the old roster with the higher serial. | A roster bears the serial of the amendment that appointed its custodians. |
| **One `reopen --custodians` signed for era after era.** Hosts hid that the vault was ready, cut the power, and got the next order. The command ended in success, in era 3. With a rollback between them, each era is ten more guesses. | It signs for one era. `reopen --dir`, for a lab, still goes on. |
| **An old report in an order's file hid every warning.** The order then looked out of turn, so its one warning said that the boxes would refuse it, which was false. | The report must be from just before the amendment. |
| **A made-up succession made 200 strangers the signers of a reopening,** and their keys scrolled its words away. Boxes pass over such a succession, so the order stayed good. | The tool asks the function that boxes ask. |
| **A busy box never blamed a replay.** It took each refused copy off the count, so while it refused `Repeated` calls no copy reached the third. Each still cost an honest gateway's link its standing. | Only a call that had not sunk is taken off the count. |

The last was reproduced in the ranking code, and **we did not get it to starve anyone.** On three boxes with 200 ms syncs, 6,000 replays a second went through a gateway
for 15 s. Attackers got 11,972 answers before the mend and 6,597 after, and honest p99 was 968 and 939 ms, with no failure. That is one run each, in a debug build on
a busy machine. With 100 ms syncs and reused ports there was no difference. The mend has a price: an honest seventh call on one token sinks if one box refuses it three times.

## Left, and now in the threat model

These come from reading the code. None has a test.

- A new try shares an earlier one's bit once in 16 times, and then inherits its copies. The threat model said "never". Keeping more of the copied call's hash would let two calls reset each other again.
- A rollback of stand-in chips can undo a change of custodians, whose roster stays good until the serials catch up. On TPMs no rollback undoes an amendment.
- A home that has spent its allowance refuses every erasure. That takes millions of accounts.
- About 15,000 ordinary accounts can stop the writes of everyone past their eighth version. An insider can put a future user there beforehand.
- Locking a name that has not enrolled need not cost even one guess: a right try just ahead of the tenth can list that one for a refund.

## What held

The fleet's tests for holes 1, 2, 3, 5, 6 and 8 were run again. Hole 7 and the variants below were traced through the code, and not run.

- **Heirs.** Each log, a reopening and the founding apply one rule. A repeated or spoiled signature gains nothing.
- **Signed documents.** No purpose is the start of another, and a statement names every gap in its list.
- **`order sign`.** It signs the digest of what it showed, whatever the key's kind, and checks an agent's signature.
- **Calls and tokens have one spelling each,** so an eavesdropper cannot make one call count as thirteen.
- **After a lockout** an enrollment, a try, a reset and a deletion hear the same whether or not a raced change had the right password.
- **Before a commit** the budgets refuse by the account's version and the call's aim, and never by its password.
- **`guesses_left` with `enrolled`** misses no try, since an erasure settles only after every held try is tallied.

## The changed tests

The review read the changes to the fleet's tests, the simulator, the checkers and the clients' cases since `06d61c3`. It planted no bugs of its own.

| change | verdict |
|---|---|
| Pepper: the edited fleet files, the least cost, the hints, the broken box | As strict or stricter. |
| Ceremonies: heirs sign, liars edit inside signed text, forgeries in the merged format | As strict. The same attacks meet the same refusals. |
| No limit on all fleet files together | Sound. It kept a block under 1 MiB, and each amendment closes its block. |
| Budgets: exact counts with `enrolled`, a gauge for each log | Stricter. `small.rs` took any count, and now demands ten. |
| The simulator's allowance, and the audit's model | The old bounds stand. The first trusts the box's figure for erasures, but the wiretap checks the total by itself. |
| Forks: a snapshot for a heartbeat, and one box exempt from the digests | As strict. The exemption is only in the new stage, for a box that does not serve. |
| TPMs: a borrowed certificate is refused before the challenge | As strict, since `evidence_holds_only_for_…` still puts one to the challenge. |
| TPMs: attacks on the limit must now fail, and `--since` is gone | Stricter. Other seeds are untouched by `--tpm`. |
| `--tpm` seeds with a tiny log in memory got a bound of 90 s after they failed at 7.5 s | **Weaker than its draft,** though it replaces no older test. The average seed lasts about 35 s, so these hardly test the time. The other seeds must still come close to the bound. |
| Not listed: `invalid` in the checker, the ticket for a deletion, the gateway's blame, shared cases of weak passwords | As strict or stricter. |
