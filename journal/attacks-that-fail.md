# Attacks that fail

[The proofs](../docs/proofs.md) cover the count, restored disks and retired keys, and [the protocol's rules](../docs/protocol.md#9-rules-for-a-client) cover lying gateways. These are the other attacks that we considered. [The threat model](../docs/promises.md#what-is-not-protected) has those that work.

| attack | why it fails |
|---|---|
| Hang up before the commit. | The box's share is random, and nothing has been compared. |
| Test a password by enrolling or resetting. | Neither compares verifiers. A locked account answers `locked` to every enrollment, so a replayed one cannot show whether a raced erasure had the right password. |
| Abuse the allowance's refunds. | A refund needs that account's right password, and happens once. |
| Mint a token on a host. | Boxes hold only the issuers' public keys. |
| Pose as the fleet, or record calls for a quantum computer. | Calls are encrypted to the fleet's key with ML-KEM-768 and X25519. A gateway sees only a pass, which is worthless at a box. |
| Replay or splice calls and answers. | Each ticket has its own key and `y`, and is the associated data of its calls. An answer opens only for its own call. |
| Make a machine's entropy repeat. | That key and `y` are a keyed hash of the entropy, the call and the record. |
| Flood with replays or reused tokens. | [Those are refused first](../docs/architecture.md#admission), at no guess, and no one sender gets all that is served of them. A replay lowers the priority only of further copies. Expired tickets rank low, and senders of junk are throttled. |
| Edit a config, or kill boxes, to shrink the quorum. | The seats and the limit are in the charter, and a dead box keeps its seat. |
| Start a second fleet from copied disks. | A chip joins one fleet, once. |
| Export a secret. | Only `hushvault-box` reads them. `fill` works only on test fleets, which their id marks, and which clients refuse. |
| Swap an order's file, or plant a link or a false report. | `order sign` reads its file once, and other commands write by rename. No addition to the file hides a warning or shows a false signer. |
| Lie to the operators' tools. | They believe only reports that the fleet signed for a fresh nonce, and count each seat once. One run of `reopen --custodians` signs for one era, so hiding its success earns no second order. |
| Use up eras, or name false custodians. | No order skips an era, or grows with the history of amendments. It can name later custodians only with a box's MAC, or by signed amendments. |
| Have the fleet sign a false fleet file. | Boxes sign only what an amendment says, and none can name a key, skip a serial or go below the founders' cost. |
| Replay a TPM's quote, or plant a key in it. | A quote names a key that lives for one boot. The endorsement key is derived afresh, a blank chip keeps nothing, and a wiped one has a new identity. |
| Swap the TPM, or make a release leak. | A release opens one device once, in one session. It refuses variables, links and stand-ins that would leak. |

## What some that work take

- One log's allowance takes 33 million guesses, and then 4,600 a second. Its reserve takes first guesses at 17 million accounts more. About 1.1 million accounts can spend the extra writes, and then no account past its eighth version can write. Only the budget for writes bounds how many names an insider enrolls.
- Against a flood with a fixed set of tokens, being newer wins a third of the turns, and being less used another. An overheard call is served two or three times in each site, and again once the box has forgotten it, after five minutes or a million other passes.
- Someone with the seed gets his own release approved by a TPM only if he also has the keys of a quorum of the last custodians that it has heard of.
- The point that a box multiplies is blinded. But a right guesser knows the result, and could look for it in the power draw, even after a lockout.
- A try is charged to the allowance once, however many logs got a copy, but tries of one typo at one moment are [each charged](bugs/charged-five-times.md#tags-bring-it-back). Tries avoid a log that has spent half its part, so the five refill as one, at 23,000 guesses a second. The last third of a log's part is a reserve for its own accounts, and each wrong guess closes a fifth of that to the account, so only first guesses can spend it all. A quarter of each refill is open to every account. The time for a refund shrinks above 1,500 wrong tries a second in one log, and after its first refill a log refunds no faster than it refills.
- A box with an old or empty disk does not know that custodians are retired. So with the hosts of a majority, who could close the vault anyway, they can take boxes out of their era and use up eras. A box that is over 1,024 eras ahead needs a new chip. They cannot get the secrets for a blank chip: only a box that serves gives those, or the founder before the first opening.
- A box that hears no majority agree on the time denies nobody. It serves only tokens that are valid both by its own clock and by one that has kept the last agreed time, or else by the median.
