# Upgrades go one way

**Problem.** Release 0.3.0 could run beside 0.2.0, and earlier measurements put the code for that at about 440 lines, with 17 bugs in and around it. Worse, an upgraded fleet stayed in format 5 until custodians ordered otherwise. There a lagging box can serve a record that was just erased, and a rollback of one log undoes lockouts. Nothing made anyone give that order.

## What went, and what stayed

A box now links only with 0.3.0 or later. These went: reading records out of a peer's pages, the host's word for a peer's holes, gateway links without tags, and the tool's choice of judges. The tool instead gives no amendment while an older box answers.

| stayed | why |
|---|---|
| format 5's rulings | One box may have applied an entry that another must still replay. |
| the gateway's refusal of an `untagged` nonce | It looked dead once link 3 had gone. But a box of 0.3.0 still knows link 3, and someone on the path can lower the greeting to it. |
| reading the prefix of newer frames | 0.3.0 sends it. This release no longer does. |
| reading a reopening order of 0.1.0 | It is a stored file, and `order inspect` still shows it. |
| following a segment from beyond the ledger | It was written for peers that send no inventory, and also covers hosts that drop one. |

## Leaving format 5

Release 0.3.0 knows format 6, but enters a format only by a signed amendment. Every option follows from that.

| option | verdict |
|---|---|
| A warning, or a step in the changelog | It can be forgotten. |
| Refuse to serve in format 5 | A roll in format 5 would fail calls. |
| `hushvault up` signs the order | It helps only local fleets, and takes the serial of any order that is signed and waiting. |
| Switch in the reopening | A roll has none, and boxes of 0.3.0 may take part in one. |
| An unsigned amendment | A box of 0.3.0 that replays it declines it, and forks in silence. |
| A new command, stored in blocks as an amendment that 0.3.0 follows | It would keep the way back. But it hides a new thing in an old field, and shows custodians an order that nobody signed. |
| A new command that goes to format 6 | 0.3.0 would take the disk for its own, and the blocks for damage. So disks and hellos would have to say 7 while the logs ruled by 6, and there would still be no way back. |
| **A new command that goes to format 7** | Chosen. 0.3.0 already refuses such a disk and such a peer, and says why. |

None but the last was built.

The leader of log 0 proposes `LeftFormat5` once it has a link to every seat, and each seat's last hello has shown format 7. Hellos are inside TLS between chips, and only the platform can pass them to the vault. The command is a binding decision, like an amendment, and takes no serial.

**Every seat, and not a majority.** A box that is down may return on 0.3.0, and on a TPM one that missed the upgrade could never return. The cost is that one dead box keeps the fleet in format 5. `fleet status` names it, and the custodians' order still works. A time limit was dropped: an outage of one site in mid-roll would end the way back.

**What a host gains.** It can delay the switch, by keeping its box down. The leader's host can hide that a peer has gone back since its last hello. That peer then stays out until it is upgraded again, and gives no wrong answer.

**What it costs.** A fleet in format 5 has no way back once its last box is upgraded, unless custodians first order format 6. It also serves in format 5 for the moment between a reopening and the switch.

## The conversion, and the ceiling

All conversion is in `migrate/`, but for what the running logs need: the commands of `ledger/takeover.rs`, and the repair of missing records. The first try made `ledger/released` a plain child of that folder, and gave 33 errors of privacy: `put_head`, `follow` and `Head::learn` would have been open to the whole kernel. So the files moved, and `ledger` still declares them with `#[path]`. The layers test forbids any other mention.

The same test puts a ceiling on the rest of the kernel. The whole had 22,196 lines in release 0.3.0. A higher ceiling needs its reason here.

| ceiling | reason |
|---|---|
| 21,000 | The aim. The changes above left 20,912. |
| 21,400 | Mending known losses added about 460 lines: [tags](one-anchor.md), [moves that outlast a rollback](moves-and-rollbacks.md), tickets that name their opening, and [the digests](comparing-ledgers.md). Little of what they replace could go. Apps of 0.3.0 still send memos and the old steps of a move, and stored logs hold both. |
| 22,100 | About 190 lines for voting before the disk is read, 160 for moves that wait out the old fleet's rollback, 130 for catching up, and 90 for speed. Each adds a state or a rule beside one that must stay: a box is still whole only by reading, and 0.3.0's boxes and apps still take part. So nothing was deleted to pay for them, which the aim asks for. |
