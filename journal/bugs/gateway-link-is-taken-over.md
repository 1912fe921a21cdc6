# Anyone on the path could take over a gateway's link

**How it showed.** An independent review found it by reading. A gateway proved its key once, and the frames after that were bare. Whoever was on the path could then use that gateway's share of a box, and run up what its key owes on its other links. No secret was at stake.

**Cause.** [The design](../gateway-keys.md) took this for no worse than cutting the link.

**Fix.** In version 4 of the link, the box's nonce is a fresh X25519 key. With the gateway's key, that gives both ends a key for [a GMAC on all that the gateway sends](../../crates/link/src/tags.rs). The handshake's messages are the same.

Version 3 stays, for the upgrade. A box marks its nonce if it was greeted with that version, as TLS 1.3 does, and a new gateway signs no such nonce. Otherwise changing one byte of the greeting would have switched the tags off.

| option | why not |
|---|---|
| Mutual TLS | A stranger's hello would cost a box a key exchange. |
| Tags on the box's frames too | A gateway knows no key of a box's, so the path could answer in its place anyway. Answers are sealed, and hints are not believed. |

**Cost.** 18 bytes, a GMAC and a copy for each write of up to 8 KiB, which was not timed apart. A gateway of 0.2.0 stays unprotected.

**Tests.** `nobody_on_the_path_can_speak_on_a_link_that_a_gateway_has_opened`, and the one after it.
