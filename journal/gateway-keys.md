# Gateways prove a key

**Problem.** Anyone could link to a box as a gateway, so a box inferred each link's reputation from the calls that it had carried. That took two ranks, reserved places at the port, and crowds counted by address.
Two bugs could not be mended so: [a link could earn a reputation and then lie](bugs/a-proven-link-lies.md), and [strangers could keep a new gateway out](bugs/strangers-turn-out-a-new-gateway.md).

| option | |
|---|---|
| A list of addresses | Gateways may share one, or move. A firewall does this already. |
| One secret for all gateways | One theft lets the thief be any number of gateways, and replacing it touches every machine. |
| Keys in the charter | Each new gateway would need three custodians, for something that no promise about secrets rests on. |
| Mutual TLS | It would also stop someone on the path, but encrypts every sealed call again, and a stranger's hello costs a box a key exchange. |
| **A key for each gateway, listed in the boxes' configs** | Chosen. One signature for each link, and nothing for each call. |

These were weighed by reading. None but the last was built.

**Details that mattered.**

- The config lists a *hash* of the public key. So a full port tells a gateway from a stranger by its first bytes, with no signature check, even if the stranger has read the config.
- The challenge names the box's seat. Otherwise one box's host could pass for a gateway at the others.
- `gateways` has no default. A config that is cut short while it is rewritten must not read as "revoke everyone".
- A key has at most four links, and the oldest is kept: after a theft it is probably the owner's.
- Pings, junk and refusals never enter the queue, so turns do not bound them. They are charged to the key, as time in which its links are not read.
- Each gateway hears `full` by its own calls' wait. Otherwise a thief's flood would send all other gateways away.

**What it gains.** On the queue alone, with a box that serves 2,000 calls a second: a true gateway that offers 600 beside a hundred lying addresses got a three-hundredth of the turns, and now gets all 600 served.

**What is left.** Frames were not signed, so someone on the path could take over a link, [until version 4](bugs/gateway-link-is-taken-over.md). A stolen key competes with its owner until it is revoked.
