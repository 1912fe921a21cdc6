# Upgrades that roll, and a kept fleet

## The problem

Until 0.1.0, every change of format meant founding the fleet again. The runbook said that a release speaks the old version until all know the new, and nothing did that: the hello had one number, which had to match.
An upgrade across eleven commits stopped at its first box. `fleet status` said only `hears no leader`, and both builds called themselves 0.1.0.
[The first rehearsal](releases.md) changed only a box's own journal. Its new release marked the disk as it started, so going back meant emptying every disk.

## Who switches a format on

One number covers commands, rulings, relayed frames and disk files. Three ways to raise it were compared on paper, and only the last was built.

| option | for | against |
|---|---|---|
| A leader proposes it once every box has announced the new release | no ceremony | The way back ends as the last box is upgraded, just when operators want to watch it. One dead box blocks it, or a timeout must decide. |
| An operator's call to an admin port | simple | The attacker has every admin port, and a new format can change rulings. |
| **An amendment** | Amendments already reach all five logs in one order, are saved with the tables, end a ledger block, and lie under a TPM's floor. No line of the ledger changed. | One more ceremony for each format. Fleets on TPMs hold two for each release anyway. |

Whether the amendment is valid must not depend on the release, or old and new boxes would disagree on that very command. So the ledger asks only that the number rises by one.
Whether the seats are ready is checked outside it: custodians see a warning from the signed reports in the order's file, `submit` asks again, and the box that takes the order counts the hellos of its peers.
A host can get past the last of these, given a signed order and one upgraded box. The old boxes then halt, which costs service and no answer.

Our first plan had an old box apply the entry with the switch, and then halt. But commands that follow the switch in that entry would get the old rulings there, and the box would seal a block that differs from its peers'.
Letting the format begin with the next entry mends that, and sets a trap for whoever later reads `in_force.format` in a rule. So the old box stops before the entry.
The price: it also stops at a signed switch that lost its serial to a rival, until a restart gives it a snapshot.

A box that missed the switch may not even decode the snapshot that would tell it. So the hello carries the format in force. That refuses one link and halts nothing, or one broken box could halt all others.

## Links

TLS's ALPN would agree on a version for free, but a failure names neither side's versions, and it cannot carry the format. A message of its own before the hello costs a round trip between sites.
So the terms ride in the hello, whose encoding is now fixed. On the gateways' link the box answers the greeting with its own range; a gateway already waited for the box's first frame.

Frames travel through relays and detours, so what two boxes agree on cannot govern them. They belong to the format.

## The rehearsal

`bench/rehearsal/upgrade` builds a release with another ruling, fact, journal and both links. It rolls five boxes and five gateways forward, back and forward, and then switches with one box down.
With 100 recoveries a second and sites 80 ms apart, no call failed, in one run on stand-ins and one on software TPMs. On TPMs that was 8,222 recoveries, and the worst window's p99 was 380 ms, on a busy shared machine.

## The commit in `--version`

A build script reruns for its whole package, so each commit would rebuild the box's and the gateway's libraries, the simulator and the lab. An environment variable leaves a plain `cargo build` with no commit.
A macro in each `main.rs`, which includes git's own files so that cargo watches them, rebuilds only the three programs. It does not show uncommitted changes: that would mean watching every file.

## The kept fleet

[`verification/released`](../verification/released/README.md) is made by the release's own programs, with no way into its kernel. The states between two commits are caught by cutting the power with sites 600 ms apart.
The release then shows them on a copy: a status commits 9 entries for an unsettled change and 1 for a settled one, and the untallied hold opens one guess short.

The ledgers keep the latest date that a token has shown, so a machine with an earlier clock would have all its tokens denied. The kept order replaces the issuer, which ends those dates.
The test passed with the clock three years back and nine years ahead, in 8 s on a busy shared machine. The files take about 2 MB, most of it the padding of journal writes to 4 KiB.
