# The weakenings, and how each ended

[The frozen list of promises](../verification/promises/PROMISE-LIST.md) names 21 places where a document said less than a promise, and some entries of this journal left a finding unmended.
Each must end in one of three ways: mended; no breach, or beyond any fix, by an argument; or an open bug with a test that is expected to fail.

## The list's 21

| # | the weaker words | how it ended | where |
|---|---|---|---|
| W1 | A reopening on TPMs can undo 25 minutes, and a restored stand-in everything. | Mended for an ordinary reopening. Beyond any fix after an unwarned power cut, and for a stand-in's file. | [the last write](bugs/tpm-rollback-gives-guesses.md), [giving up exactness](bugs/giving-up-exactness.md), [a restored stand-in](bugs/restored-stand-in.md) |
| W2 | Whoever copies a stand-in has the secrets, and on TPMs root has them. | Mended for a copy. Beyond any fix for root on a majority. That one host is enough follows from the design. | [sealing](bugs/stand-in-is-not-sealed.md), [the host](bugs/a-tpm-believes-its-host.md) |
| W3 | A call can end `unknown` while other devices rewrite its account. | Mended: writes wait in line. They still run one at a time, so many rivals on slow links can reach a deadline. | [the bug](bugs/writes-that-lose-every-race.md) |
| W4 | A flood that looks like people gets honest people refused. | Mended for copies, and for people whose accounts the flood leaves alone. Beyond any fix for a flood of fresh tokens. A burst of opens, and strangers at a box's port, are open bugs. | [copies](bugs/copies-outrank-people.md), [fresh tokens](bugs/fresh-token-flood.md), [a burst](bugs/a-burst-of-opens.md), [strangers](bugs/strangers-turn-out-a-new-gateway.md) |
| W5 | `refused` is not prompt, and a box that lags may answer an `open`. | No breach: gateways refuse within a second, and the app hears why within two. | [the argument](weakenings-argued.md#a-refusal-is-prompt) |
| W6 | A spent allowance withholds guesses, and then refuses right passwords. | Mended for the promised flood: the allowance refills. Beyond any fix for guessing that outruns the refills. | [the refills](bugs/spent-allowance.md), [the argument](bugs/guessing-outruns-the-refills.md) |
| W7 | Spent budgets refuse writes and deletions. | No breach: a million accounts can spend neither the writes nor the deletions. The extra writes are a bug of their own, a change that is overtaken is W3, and by default no record is above `most_cost`. | [`most_cost`](weakenings-argued.md#a-record-above-most_cost), [the argument](weakenings-argued.md#w7-the-budgets-for-writes-and-deletions), [the extra writes](bugs/extra-writes.md) |
| W8 | A token deletes an account, a broken box can lock or erase, and a lost pepper secret loses every key. | No breach. | [the argument](weakenings-argued.md#w8-deletion-by-a-token-a-broken-box-a-lost-pepper-secret) |
| W9 | A broken box and a broken account service together get most keys. | No breach, and beyond any fix. | [the argument](weakenings-argued.md#w9-a-broken-box-and-a-broken-account-service) |
| W10 | A retired release or chip, or a TPM outside a sound host, can get the secrets. | An open bug for a retired release, also on a chip that has lost its seat. Beyond any fix for the host. Mended for a blank chip. Retired custodians need the hosts of a majority, who could close the vault anyway. | [a retired release](bugs/retired-release-unseals.md), [the host](bugs/a-tpm-believes-its-host.md), [a blank chip](bugs/retired-blank-chip-gets-the-secrets.md) |
| W11 | Old disks keep erased records, encrypted. | Mended for a box's own files, whose journal kept them. Earlier copies are no breach. | [the bug](bugs/journal-keeps-erased-records.md), [the argument](weakenings-argued.md#w11-copies-of-erased-records) |
| W12 | The full scale was not measured, and some targets were missed. | No breach is known. The full size is still not measured. | [the argument](weakenings-argued.md#w12-scale) |
| W13 | A wrong pepper can pass its check of three bytes. | Mended: the check has 16 bytes. | [the bug](bugs/a-wrong-pepper-passes.md) |
| W14 | Only the same `Account` knows a retry, and a late retry hears `locked`. | A reset now has a receipt. The rest is no breach: a password that is typed again is another try. | [restarts](bugs/a-new-process-forgets.md), [a late retry](weakenings-argued.md#a-late-retry-hears-locked) |
| W15 | A chosen share makes a box multiply the identity exactly when the guess is right. | Mended: the point is blinded. A power meter at the box is the hardware's to defeat. | [the bug](bugs/right-guess-multiplies-the-identity.md) |
| W16 | A change of voters can stick, and a stranded box needs an order. | No breach by a change of voters, which cannot stick while 23 seated boxes stay up. A stranded box is an open bug. | [the argument](weakenings-argued.md#w16-a-change-of-voters-that-sticks), [the bug](bugs/stranded-box-needs-an-order.md) |
| W17 | A client cannot check its `fleet.json`, and sends before it has heard from the fleet. | No breach: the file is the trust anchor, and only its fleet can read a call. | [the argument](weakenings-argued.md#the-fleet-file-is-the-anchor) |
| W18 | Replays can make a call look like a copy. | Mended, but for copies that outrun the phone. | [the bug](bugs/replays-lower-the-next-try.md) |
| W19 | With a plain `cargo build`, whoever writes the config can have the secrets. | No breach: no TPM unseals for that build. Stand-ins are W2. | [the argument](weakenings-argued.md#w19-a-plain-cargo-build) |
| W20 | A host can set its clock back, and use an expired token. | Mended: the logs keep a floor under the time. It lags by minutes, or by 24 hours if tokens have no `nbf`, and no fix exists for hosts that serve nobody. | [the clock](bugs/clock-set-back-revives-tokens.md), [retired issuers](bugs/retired-issuer-outlives-its-order.md) |
| W21 | A stranger can spoil a blank chip. Nothing has run on phones or on real TPMs. | Mended for the stranger. The rest is no bug that we know of, and stays untested: we have no such hardware. | [a stranger](bugs/stranger-spoils-a-blank-chip.md) |

## What the journal left unmended

| entry | the finding | how it ended | where |
|---|---|---|---|
| [late additions](late-additions-reviewed.md), [tests](test-changes-reviewed.md) | A box on a TPM cannot save its tables, and the command fails with the TPM's own error. | Mended: a box saves them while it runs, on either chip, and the command is gone. | [saving by turns](saving-by-turns.md) |
| [late additions](late-additions-reviewed.md) | A withheld fleet file can lower a record's cost. | Mended: a new password keeps its record's cost, if that is higher. | [the bug](bugs/an-old-file-lowers-the-cost.md) |
| [late additions](late-additions-reviewed.md) | A change of password in doubt is known only by its stretched passwords. | Mended: a repeat is known by its text, and recalls its try. | [Rust](bugs/rust-repeated-change-costs-a-guess.md), [TypeScript](bugs/ts-repeated-change-costs-a-guess.md) |
| [late additions](late-additions-reviewed.md) | A box that has heard only one peer goes by that peer's clock. | Mended: it goes by its own. | [the review](late-additions-reviewed.md#mended-later) |
| [tokens and names](tokens-and-names.md) | A forged token costs a signature check before admission charges for it. | Mended: a call is ranked by its link before any cryptography. A flood of fresh passes is W4. | [the entry](tokens-and-names.md#any-host-could-mint-tokens) |
| [the pepper and closing](pepper-and-closing-reviewed.md) | A rollback can leave another log's fence, and no try on that account is answered. | Mended: home skips to the fence, or locks the account again. | [the bug](bugs/uneven-rollback.md) |
| [sealed calls](sealed-calls-reviewed.md) | Churn and bandwidth at a box's port, replays in a flood, aiming at one box, and the backup key as a credential. | Replays are W18. The others are no breach. | [the argument](weakenings-argued.md#what-the-review-of-sealed-calls-left) |
| [the TPM's bound](tpm-bound-reviewed.md) | A history can fork within an era. | mended | [the fork within an era](bugs/fork-within-an-era.md) |
| [the TPM's bound](tpm-bound-reviewed.md) | Frames that are fed slowly can stop an idle log's clock. | No breach: every command is still counted, so that time has nothing to undo. | [the entry](tpm-bound-reviewed.md#found) |
| [the TPM's bound](tpm-bound-reviewed.md) | A link that keeps forcing snapshots wears a TPM. | Mended for short cuts. [Long ones](bugs/long-cuts-wear-a-tpm.md) are an open bug. | [the bug](bugs/forced-snapshots-wear-a-tpm.md) |

**Review.** An independent review checked the arguments of W7 to W9, W11, W12, W15, W16, W19 and W20 by reading them and the code or tests that they name, and also the rows above on one peer's clock and on sealed calls. Of the other rows in that table it read only the words.
It added the exception for stand-ins to W9. It added to W20 that the floor lags further in a quiet fleet, and that a host needs no stolen key to raise it if the issuer dates tokens ahead. W12 is a gap in the evidence, and no argument closes it.
Another read W1, W2, W10, W21 and the rows on the TPM's bound against the files that they name. It narrowed W2, and added the rows on slow frames and on snapshots.

An independent review checked the arguments for W5, W14, W17, `most_cost` and the rest of the sealed calls, by reading them against the code, and found no breach.
It withdrew two claims: that [a retyped typo](bugs/a-new-process-forgets.md) is beyond any fix, and that whoever reaches a box's port can switch the box off.
