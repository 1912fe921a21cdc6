# A third attack from outside

An independent review attacked [hedges](hedges.md), [late answers](late-answers.md), [crowds](https-in-a-crowd.md), [stretching ahead](typing.md), [the pepper](pepper.md)
and the custodians' tools. Its attacker had every host, gateway and admin port, and the account service. It found no eleventh guess, no key, no offline test,
and no way to make one typed password cost two guesses. It found three faults, and each has a test that failed before its mend.

## What it found

**1. A gateway that was late on purpose kept its phones until their deadline.** By HTTPS, a phone gave a gateway five round trips and 600 ms, and it measured
that round trip at the same gateway. So one that took 2 s to accept a connection got over 10 s. The call failed, though four sites were healthy. A gateway could also say
`overload` late, several times, and each refusal started the clock again. Datagrams held, since they hedge before anything is measured.

| the longest wait for the key, in virtual time | before | after |
|---|---|---|
| Rust, a site that is late and then silent | fails | 2.8 s |
| Rust, a site that serves the `open` late and drops the `finish` | fails, from 1.1 s late | 5.0 s |
| Rust, a site that refuses late | fails, from 1.2 s late | 4.7 s |
| TypeScript, with no time for handshakes or a commit | 9.99 s | 4.3 s |

Now a measured round trip can only shorten that wait, and in Rust the time that one gateway takes over its refusals adds up (`6a4edb1`, `ae0d231`).
A link with a true round trip of up to 1.9 s waits no longer than it did, since a post that is left can still win. From about a second on, it may send a call twice.
Our first mend left the race against datagrams uncapped, so a phone on such a link with datagrams blocked moved on before it had posted, and failed.
**A liar still costs seconds,** where a silent gateway costs a prepared phone half of one.

**2. One pass could take all of a gateway's connections.** A connection that had shown any good pass counted as a phone's. A probe that was overheard as a datagram
would do. With three quarters of the places taken so, the gateway took itself for crowded and reset new phones. Holding a place cost one request in 90 s.

| the real gateway, with 500 open files | before | after |
|---|---|---|
| handshakes that succeeded, of 1,000 in about a second, with as many bare connections beside them | 379 | 1,000 |
| another phone's idle connection | closed | kept |

That was one run each. Now a pass counts for eight connections, and its others stay strangers (`d563295`, `f4f8117`). An eavesdropper can so cut a phone's connection
to 10 s, which costs a handshake. **Whoever has ten thousand passes can still do it,** as the account service can. That is the [careful flood](../crates/gateway/README.md#floods).

**3. A host could draw on an operator's terminal, through a signed report.** The tools filter what a host says, but printed whatever a box had signed. A box signs why it has halted,
and that may name a file. We gave a box's folder a name with escape codes and a false instruction, and moved it away. `fleet status` printed both, and `reopen` prints the same field.
Now the tools keep 200 printable characters of it (`e9aa178` has the test). Plain words of the host's can still appear, on that box's own line.

## Limits that the documents lacked

None is mended. The first two have tests in `tests/virtual_time/pepper.rs`.

- **The pepper's check stops accidents, not malice.** A script found another pepper with the same three bytes after 26 million HMACs. With it the right password is `wrong`, and
  costs a guess. That is against the letter of promise 2. But only the account service can give a phone a pepper, and it can spend those guesses with a token anyway.
  It learns nothing. A longer check would cost 600 million records more bytes, and take no power away from it. It has since been [mended](bugs/a-wrong-pepper-passes.md).
- **`denied` for another pepper can be out of date.** A box opens an exchange without a barrier, so one that has missed a repair names the old check. That call costs no guess,
  and the next may succeed. A barrier would add a commit's time to every `open`. It has since been [mended](bugs/stale-denied.md).
- **Timing shows a little of the typing** (by reading). No packet before the tap follows a key. But the time from `open` to `finish` is about as long as the typing. And where a packet leaves at the tap,
  as a cold try's `open` does, the gap to the `finish` shows whether the stretch was ready, and so whether the password was pasted.
- **Three gateways in three sites can keep a call** (by reading). Once three have said `overload`, the Rust client keeps to them, even if a fourth site would serve.
  Three sites could already end a call by calling its pass bad, so liars gain no new power. One or two gain nothing.
- **Probes have no budget,** and one that was overheard serves until its pass expires. A replayed probe cost a gateway 3.4 µs, against 1.7 to 2.2 for a bad pass, on a busy machine's loopback.
  Its reply is a quarter of its size. A table of probes would cost each honest one a look-up, and at best halve such a flood's work.

## What held when it was run

- **Hints cannot make a phone flood.** Gateways switched among nine ways to serve, refuse, die and lie, at intervals from 1 ms to 1 s, and withheld every verdict. Over 900 tries of 10 s
  a phone sent at most 113 packets, caused 13 calls to boxes and made 19 handshakes. No typo cost more than one guess, and no outcome claimed a verdict.
- A password that is given up before its `finish` is never sent, though its ticket and its stretch arrive during the next request.
- A typo in doubt stays one guess when credentials with a wrong pepper come and go between its tries.
- The history checker already notices a false `invalid`, and has tests for it.

## What was only read

- A datagram earns at most an answer and an acknowledgement, and is as long as both. Calls in pieces, held calls and held probes keep that. Phones send only to the fleet file's gateways.
- A gateway can reply to a phone's probes unasked only once it has been probed, and it wins the phone only if the phone's own gateway is late.
- Both clients look a stretch up by text, salt and cost, and the salt covers the account, the fleet and the pepper. The browser's helpers all stop before their memory is wiped or used again.
- Both clients refuse the same later fleet files. Hints end a call only as `refused`, `denied` or `unknown`.
- `reopen`, `restart` and `statement verify` decide by signed reports alone. A host's unsigned words only choose how long to wait.

## Not reached

No real browser, and neither Kotlin nor Swift, was run. The slow links and the liars are a model's. We did not try the signing of papers, the pepper's shares, the two Argon2 implementations,
HTTP/2, or whether a flood of probes at one gateway can drive its phones to a lying neighbour.
