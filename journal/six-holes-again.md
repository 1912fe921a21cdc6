# The six holes, tried again

**Problem.** A review had reproduced six holes, and each was closed: [lying hosts](lying-hosts.md), [tokens and names](tokens-and-names.md),
and [a way out of a chip](no-way-out-of-a-chip.md). Then sealed calls through gateways replaced the path that three of those fixes were in. An
independent review, by someone who wrote none of the code, tried variations. It had half an hour, so the last section says what it only read.

## What it found

Each has a test in `crates/cli/tests/fleet/hostile/`, on five real boxes, that was seen to fail first.

| the attack | before | now |
|---|---|---|
| **A false `fleet.json` with the operator's own key.** The operator makes a root and an id, and signs the true fleet's statement with them. | `statement verify` exited 0, and printed the *true* id, custodians and seats. The guide says to compare just those. | Refused. |
| **Tickets outlive their issuer.** A thief of the issuer's key opens a ticket for each account, and keeps them. | After the custodians had retired the key, a saved ticket deleted the account. | `again`, and the next `open` is denied. |
| A test fleet's statement, which anyone can sign. | It verified, with no word that the fleet's secrets are public. | Refused, with the mark in the file or without. |
| A field whose name holds terminal codes. | `verify` failed, but printed the name raw, so it could write over the refusal. | Escaped. |
| Pings, or frames with no envelope, at a box's port for gateways. | No gate saw a ping: one link had 1,000 answered in 2.3 ms. | 500 a second on a link. |

**The statement** holds the id twice: in the part that the signature is checked against, and in the part that is printed. Nothing compared them.

**The ticket** was meant to end after ten minutes, and its comment called expiry "only hygiene". That holds for the count, but a ticket also stands in
for the token, and a host owns its box's clock. It can stop the clock, or set it ahead while tickets are made. So no bound on time would do. Ending all tickets
at every amendment would cost honest people a round trip. Instead the ticket names its issuer, in eight of the bytes that were padding.

**The pings** were a smaller thing than we first thought. We offered 3,000 pipelines a second of 1,000 pings each, about 100 Mbit/s, beside 200 recoveries
a second. That was five boxes in the debug profile, one run each, on a shared machine with a load average of 40 to 100 on 32 cores.

| | pipelines answered in full | recoveries that failed | box CPU a try, quiet and flooded |
|---|---|---|---|
| before | all 45,004 | 0 of 2,976 | 2,051 and 3,750 µs |
| a link pays after each read | 49% | 0 | 2,535 and 3,934 |
| a link pays after every 32 frames (kept) | 10% | 0 | 1,860 and 3,657 |

**So the fix saved no CPU that we could measure,** and the flood had hurt nobody. This attacker gives up on a stalled link and makes another, and we suppose that the
connections cost what the pings did. The fix stays because it bounds what one link can take. Only a firewall bounds the connections.

## What held

| tried on real processes | |
|---|---|
| Duplicate and escaped keys in `fleet.json`, other cases, `__proto__`, unknown fields at depth, a second document | All refused. |
| Tokens for the app's name in another case or width, or with a space, a zero or a byte order mark | The Rust client sends nothing. |
| `workloads/tokenless.toml`, at a gateway's two ports and at the boxes | No recovery failed. The worst p99 was 132 ms, against 131 with no flood. |
| Pipelines at all five admin ports: 30,000 reports a second, then 3,000 statements | All 600 recoveries got their keys. |

The gateway's wait for a pipeline with no pass had no test, since the old one went with the old path. It has one now.

## Read, but not attacked

- **The ceremonies.** Every decision rests on a report that the root signed for a fresh nonce. We found no new lie, and wrote none.
- **The peer port and the commands.** `hello.rs` welcomes only the key that holds a seat in a committed charter. We found no new way out, and did not look at the TPM's code.
- **The TypeScript client** compares names exactly, and refuses a name that is not well formed. The box compares the name again.
- **Minting.** The parser is strict, and a token with `sub` twice does not decode at a box.

## What is left

- A client cannot tell that a test fleet's mark was taken out of its file. All test fleets have one public key, so it could learn to.
- The command allows a test fleet if any `layout.json` lies beside the file.
- Enough links that keep pinging could turn a gateway's link out of a full lobby before it has proven itself. We did not try that, nor floods of TLS handshakes or of HTTP/2 resets.
