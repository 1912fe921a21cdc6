# Weakenings that break no promise, or that no fix can mend

These are the arguments for some rows of [the table](weakenings.md). Each takes the promise in [its strict reading](../docs/promises.md).

## W7: the budgets for writes and deletions

The question is whether a flood of a million accounts can stop an honest enrollment or deletion. Take the worst case, in which all of them have their home in one log.

| budget | one log has | one account can spend | the flood spends |
|---|---|---|---|
| deletions | 2 million | 1, since a deleted name is locked for good | 1 million |
| writes | 150 million, of which 600 million people take 120 | 8, however it enrolls, changes, resets and erases | 8 million |

So it cannot: `a_million_accounts_of_one_log_stop_nobodys_enrollment_or_deletion`. Honest use does spend both budgets in time, and custodians must raise them when the alerts fire. An insider with tokens for any number of names can spend them too.
But each name takes memory for good, so without a budget he would stop the boxes instead. The [extra writes](bugs/extra-writes.md) are a bug of their own.

## W8: deletion by a token, a broken box, a lost pepper secret

- **A token deletes an account.** Promises 1 and 3 demand that ten wrong guesses lock it for good, and a guess takes only a token. So its holder could do the same harm without that call. The account is then locked, and promise 7 is for one that is not.
- **A broken box locks, erases or gives back an earlier key.** The promises take a box to keep its secrets and run its code, as the brief does. They name crashes, pauses, partitions and restored disks, and no box that lies. Nor could they hold if enough boxes did.
- **A lost pepper secret loses every key.** If the fleet could do without it, so could someone who has broken the fleet, and that is what the pepper is to prevent. Founders choose between the two, and the secret is kept in shares.

## W9: a broken box and a broken account service

A new phone has only the password and a sign-in. So the fleet and the account service together hold all that it takes to tell a right password from a wrong one. Whoever has the secrets of both can run copies of both, and put their counts back.
No design prevents that. It could only make him break more boxes than one, which no promise asks: promise 8 is about wires, disks and log files, and none of those has a chip's secrets. A stand-in's file and its key do, which is W2.
The pepper goes beyond the promises. So would forward secrecy, since recorded calls also open only with a chip's secrets.

## W11: copies of erased records

A box's own files [now drop an erased record](bugs/journal-keeps-erased-records.md). A copy that was taken earlier is out of any program's reach, and what matters is what it gives.

- **The fleet does not serve it.** The ledger says which record is in force, and a restored disk does not set the ledger back. That is the second half of promise 3.
- **Its holder cannot open it.** It is sealed under a key that only chips have.
- **With a broken chip he can,** and needs the pepper too before he can test a password. He then has every live record as well, which is W9.

To shut him out, the chips would have to forget a key for each erased record, or seal all 103 GB anew and forget the old key. That would guard against a chip that is broken later, which no promise covers.

## W12: scale

This is a limit of the evidence, and no known fault. The brief's load was served on 45 machines, from a ledger of 600 million accounts of which 20 million had records. A try reads one slot at a known offset, however many there are.
But no run had all 600 million records, so **the full size is not shown**, and only such a run can show it. The targets that were [missed](../bench/README.md#large-disks) are this project's own. The promises set no figure for the wait, and ask that it be reported.

## W16: a change of voters that sticks

A swap of seats needs a majority of the old voters and of the new. It can stick if boxes die meanwhile, but not while 23 that have their seats stay up.

A box counts as seated only if it is among the old voters and the new (`Node::is_seated`), so a newcomer does only once its swap has ended. A seat changes hands only after its box has restarted or lost its chip.
So 23 seated boxes that stay up are a majority on both sides of every later swap. The one with the longest log holds every commit, and needs only to hear that the last swap has ended. If just the newcomer knows that, its requests for votes say so:
`a_majority_that_has_its_seats_elects_a_leader_though_only_the_newcomer_knows_that_its_swap_is_over`.

With fewer than 23, a majority has restarted or died before the first of them was back in its seat. The promises say that the vault then stays closed until it is reopened.

A stranded box was [an open bug](bugs/stranded-box-needs-an-order.md).

## W19: a plain `cargo build`

That build can be told where its TPM is, since a local fleet runs 45 software TPMs on one machine. Whoever can do that to a real box is on its bus.

On TPMs this gains an operator nothing. A TPM unseals only for a release that custodians have approved, by its measurement, and this build is another program (`a_chip_with_a_seat_gets_no_secrets_unless_it_proves_its_maker_and_release`).
Custodians rebuild what they approve with `deploy/build`, and `.ci/release` checks that its box refuses each of those fields. Custodians who approve something else could approve any program, so no change to this one would help.
On stand-ins, whoever chooses the program has the secrets already, which is W2.

## A refusal is prompt

Promise 6 asks that a request be refused promptly without a majority, and the fleet does so: the check of the promises demands `no_majority` or `no_box` from every gateway within a second.
The libraries pass that to the app within two seconds, by `on_obstacle`, and the app may cancel there. `no_majority_is_told_before_the_deadline_and_costs_nothing` in `clients/cases` holds every client to it.

The call itself retries until the deadline that its caller chose, as [the interface](../docs/interface.md) says. It must. A gateway in a minority says the same while a majority serves elsewhere, any gateway says it during an election,
and a hostile one can forge it. A client that stopped there would break promise 5.

A box that lags may answer an `open`, but that answer has no count, no verdict and no key, and the app never sees it as a result. Whatever follows is judged by a majority.

## A late retry hears `locked`

Ten minutes after a lockout or a deletion the fleet forgets the account's tries. A retry then costs nothing, so promise 2 holds, and `locked` is true for ever.
Its first answer would be the misleading one: `wrong` with guesses left, or `changed` for a record that is gone. And if it was `key`, promise 3 forbids giving it again, at any time after the lockout.

## The fleet file is the anchor

To verify the fleet is to compare it with something already trusted, and `fleet.json` is that thing. Whoever can replace it inside the signed app can replace the code that would check it.
Later files are checked against it.

The first call is sealed to the file's key, so only that fleet can read the name and the token. An impostor gets a ciphertext and a pass, which names nobody, and can make no answer that opens.
No proof or record leaves before a sealed answer has come. A handshake first would hide nothing more.

## A record above `most_cost`

A library writes a record only at the cost of a fleet file, or of the record before it. Boxes sign no file above 256 MiB and 12 passes, which is the default `most_cost`, and the shipped file's own cost always passes.
So with the default no such record is refused. An app that lowers the option has chosen a refusal, which costs no guess, over running out of memory.

## What the review of sealed calls left

- **Churn, junk and bandwidth at a box's port.** Only gateways reach that port, behind the operators' firewall. Whoever is there has one of the operators' machines, and no promise of service holds against those. What strangers can do there is [a bug of its own](bugs/strangers-turn-out-a-new-gateway.md). The same goes for
  [junk in the shape of a `finish`](pepper-and-closing-reviewed.md) on strangers' links.
- **Aiming at one box.** Such calls pass the same admission as any, and gateways move other calls away. At worst that box serves nobody, and promise 5 holds without it. A flood of all boxes is W4.
- **The backup key as a credential.** A reset needs the token and the key, and returns no key. So it gives away nothing that the caller lacks, and the token alone can already delete. It says nothing of any password,
  and to find the key by trying takes 2^128 calls.
