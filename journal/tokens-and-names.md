# Tokens, names, and a flood with neither

An independent review reproduced three holes at `8f88994`. Each got a test first, and each test was seen to fail.

## Any host could mint tokens

Tokens were HS256, so the key that checked them could also make them, and it lay in a file on every host. A box also reloaded
that file. The first test wrote a key of its own into one box's file and guessed ten times there. The victim, asking at another
box with the right password, got `locked`. That file is gone, so the test that stays (`hostile/issuers.rs`) looks for the
signing key in a box's folder, and offers the box a charter with another issuer.

| option | why not, or why |
|---|---|
| Keep HS256, and put the key in the chip | The shared secret would have to travel to the fleet at each change, and amendments are public. |
| EdDSA, with public keys in the config | It stops minting, but a host could still add its own key. |
| **EdDSA, with public keys in the charter** | Chosen. A change needs the custodians, which also slows the answer to a leaked key. |

The check is `ed25519-dalek`'s strict one, since the protocol crate is to have no C in it. The `kid` follows from the public
key and is required, so a token costs one signature check at most, however many issuers there are. A token may run for 24 hours at most,
which bounds a theft and the overlap of two keys. Medians of 5,001 on a shared, busy machine, in a release build: 24 µs to
accept a token, 0.6 µs to deny an expired one, and 19 µs to mint one. HS256 took 1.1 and 2.0 in [an earlier measurement](exchange-suite.md).
The benchmark's `crypto_floor_us` now includes the check.

**Not foreseen:** a box on an old or empty disk knows only the founding issuers. It would accept a retired key, and it would
deny a current one, which ends an honest call where a refusal would move it to another box. So a box that does not serve
judges no token. A seated box that lags still uses the old list until it applies the amendment.

**The price** is that a forgery is no longer nearly free. In the set-up of the last section, with 40,000 forged tokens a second
in place of the pipelines, one run each: with HS256, p99 was 500 ms and no recovery of 3,960 failed; with EdDSA it was
5,960 ms and 7 failed. The machine's load was also higher in the second run. A connection gets 32 answers before it is made to wait, and
each can now cost a signature check. Admission should charge a forger before the check, not after. [It now does](one-queue.md): a call has its link's rank until it is opened,
a link that carries forgeries loses that rank, and a gateway holds them against their pass (`nothing_from_a_stranger_comes_before_a_proven_links_open`, `a_pass_that_a_box_has_flagged_is_a_suspect`).

The simulator has no tokens, and so does not issue this amendment. A test on five real boxes replaces the issuer while
recoveries go on, and then restarts a box on a disk from before.

## The account service could multiply the guesses

The client read its account from the token. The test gives an app tokens for four other names, as a service might that drops
the replies. Before the fix each enrollment was stored, and the service got 40 verdicts on one password. Now it gets none.

A call takes a `SignIn`, which holds the app's name and the token, and only gives up the token if it is for that name. The function
that returned a token's account is gone, in Rust and in TypeScript; what remains only compares. A name that the client object
remembers would be harder still to misuse, but one client serves thousands of accounts in the load generator. No library can stop an app
from decoding the token itself, so [the guide](../docs/apps.md#the-accounts-name-is-the-apps) gives the rules.

## A flood with no token was never throttled

A hostile connection waits only while the hostile gate is narrowed, and a gate narrows only if something asks it. Requests
with no token were turned down before any gate. The test of the policy got 100,000 answers on one connection with no pause. Now
each such request after a connection's 32nd is charged to the hostile gate, and one that finds no room waits.

`workloads/tokenless.toml` offers 780 pipelines a second of 1,000 requests each, or 112 Mbit/s, beside 200 recoveries a
second. Five boxes shared three cores, on a machine that others kept busy (load average 20 to 50 on 32 cores):

| | recoveries that failed | p50 | p99 |
|---|---|---|---|
| no flood | 0 | 87 to 88 ms | 97 to 102 ms |
| before, two runs | 21% and 14% | 1,920 and 915 | a failure |
| after, two runs | 0 of 3,960 in each | 89 and 87 | 103 and 99 |
| after, with about 1,900 connections a box | 0 of 3,960 | 91 | 226 |

After the fix the attacker's connections stall, so the generator reaches its limit of about 500 a box and drops the rest of
what it was to offer. The last row raises the rate to 4,500 to lift that limit.
