# Sealed calls

**Problem.** Every figure of the first version was taken with the phone in the boxes' own data centre. Earlier measurements at
`8f88994`, on 45 machines at peak, put p99 at 156 ms there, 728 ms on a good mobile link and 1,920 ms on a poor one. A recovery was
four round trips of the phone's link (TCP, TLS, `begin`, `finish`), none of which could start before the password was stretched, and
a browser could not connect at all. The cause was that each phone held a TLS connection to one box.

**The choice.** The secure channel moves into the message. An `open` is sealed to the fleet with HPKE and needs no password. It
returns the box's share and a ticket, which holds what the box would otherwise remember. A `finish` under that ticket can go to
any box. A throwaway prototype had shown 178 ms prepared and 263 cold on the good link. [performance.md](../docs/performance.md) has
what the real thing does. This entry has the decisions that the design left open.

## Every write opens first

The design lets an enrollment be one call sealed to the fleet. But once an enrollment has left the phone, no refusal clears the
doubt, because a gateway may deliver a copy later.

| option | round trips after stretching | a bad token, or no majority, ends as |
|---|---|---|
| one call | 1 | `unknown`, always |
| **open, then finish under the ticket** | 1, since the open runs while the phone stretches | `denied` or `refused` |

So everything that can change the vault is a `finish`: one datagram, under one kind of key, which expires with its ticket. A box
answers an open for a write without asking the logs. In load tests, where stretching is free, an enrollment pays one more round trip.

## The ticket carries the record

| option | ticket | the box that finishes |
|---|---|---|
| `y`, and where the record is | about 150 bytes | reads the disk again, and cannot if it is rebuilding or lags |
| **`y` with the record itself** | 320 bytes | needs nothing but its ledger |

The sizes are arithmetic; only the second was built. With 600 million accounts most reads miss the page cache, so a second read is a
second trip to the disk. The second option also makes "one `y` meets one record" true by construction: `BoxExchange` holds both, and
has no method that takes another verifier. The record leaves the box sealed under a key of the fleet, as it already lies on every disk.

A ticket may now come from a box that is ahead of the one that finishes. That needed no new rule. An attempt whose version the home
ledger does not show already waited for a barrier, and then looked again.

## Boxes refuse in the clear

We first meant to seal refusals, so that a phone could trust them. There is nothing in them to trust: no refusal clears a doubt. And
a gateway that cannot read a refusal cannot try another box. So `overload`, `no_majority` and `gave_up` are hints, and a box can
give the first two before it has spent anything on the call.

## A stale ticket still tells the fate of its try

In the old protocol a retry began again with the phone's share, so `begin` could answer "this try was counted". An `open` has no
share. If the answer to a tenth guess or an erasure were lost and the ticket then expired, the phone would open again and hear only
`locked` or `no_account`. So a `finish` under an expired ticket, or one from another era, compares nothing but still looks its try up.

## No address is ever validated

A gateway must not send an unvalidated address more than it got. The usual cure is a cookie, which costs a round trip or state.
Instead the sizes do it: a reply is 443 bytes, and the shortest datagram of a call is 653. A test holds that for every length of call.

## Opening cheaply

Medians of 3,001 on one busy machine (AMD EPYC with AVX-512), in µs:

| | |
|---|---|
| the `hpke` crate as it comes, which expands the private key for every call | 68.6 |
| **the same with the key expanded once (`protocol/src/kem.rs`)** | 48.6 |
| ML-KEM and X25519 alone, from `aws-lc-rs` | 15.0 + 16.7 |
| the token's signature | 20.4 |
| the box's share | 20.3 |
| the expected proof | 45.9 |
| sealing a ticket, or an answer | 1.0 |

That makes about 138 µs a try. The prototype's figures, 81 and 33, had led us to expect the expansion to be more than half of an
open. Here it is 20 µs, a seventh of a try. We kept the 100 lines, which implement a trait whose methods `hpke` hides from its
documentation, so an upgrade of that crate may need work. `aws-lc-rs` would save about 14 µs more. It would put C into the crate that
phones link, or need a second implementation of the same envelope, and was not built.

A profile of the busiest of 45 boxes at peak then showed X25519's ladder, which has no vector code, among the largest items. The same
product by way of the Edwards form uses the library's AVX-512 code: 22.1 µs against 38.6, and the whole open 36.9 against 48.0 (the
least of 9,001 and of 3,001, since the machine was by then saturated). That is about what `aws-lc-rs` offered, with no C.

## What it costs

- There is no forward secrecy: the fleet's key never changes. Whoever breaks a chip already has every record on every old disk, so
  recorded calls give them old tokens and little else.
- A record grew from 144 to 168 bytes, for its Argon2 cost and the check of its backup key.
- A box can no longer tell an attacker by what one connection does: see [admission without connections](admission-without-connections.md).
