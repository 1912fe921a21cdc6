# Fuzzing

No bytes from a socket or a disk may crash a box. `verification/fuzz/run` drives libFuzzer over the targets, with overflow checks
on, and keeps a minimised corpus. The targets are plain Rust in `crates/fuzz-targets`, so `cargo test` replays the corpus
(about 3,500 inputs) on a stable compiler. A box has no switch for any of this: the targets call its own parsers.

Each target's last whole run, none of which failed:

| target | input | beyond not crashing | inputs | edges |
|---|---|---|---|---|
| request | a client's HTTP, token and JSON | never waits with a full buffer | 10 million | 1,741 |
| token | a token, raw or signed by the target | no forged or respelled token passes | 10 million | 1,460 |
| conversation | a body, into a live fleet of three | every ask is answered, and no key goes out | 10 million | 6,425 |
| hello | a peer's hello and charter | | 10 million | 471 |
| link | a link's framing | no frame above the limit | 10 million | 172 |
| frame | a frame, into a live fleet of three | | 10 million | 6,032 |
| admin | HTTP, orders and charters | no unsigned order passes | 10 million | 2,079 |
| ledger | a ledger file, raw or sealed by the target | | 10 million | 546 |
| journal | a segment, raw or sealed by the target | | 10 million | 555 |
| record | a slot | only the real bytes are believed | 10 million | 435 |
| chip | a chip file, damaged or given checksums | damage never frees a chip from its fleet | 10 million | 500 |

That table is from before calls were sealed. `request` and `conversation` have given way to `gateway-link` and `call`. The second seals the
fuzzer's bytes as an `Open`, or as a `Finish` under a real ticket, so that they reach the inside. These shorter runs refreshed the corpus, and none failed:

| target | input | beyond not crashing | inputs | edges |
|---|---|---|---|---|
| gateway-link | a gateway's frames, and the outside of each call | never waits with a full buffer | 3 million | 106 |
| call | a call, raw or sealed by the target, into a live fleet of three | only what was sealed opens; nothing is released or changed without its password | 1.5 million | 10,565 |
| token | as above, now EdDSA | | 3 million | 1,910 |
| frame, record | as above | | 500,000 each | 10,085 and 1,778 |
| ledger, journal, admin, hello | as above | | 300,000 each | 1,316, 934, 2,545 and 843 |

The target `tables` came later, and has had [only random inputs](late-additions-reviewed.md#what-held).

## Bugs

The table predates the last changes. On a rerun of all eleven at `6758e66`, 10 million inputs each, **the ledger's target crashed**: a
sealed block amended a seat that does not exist. The first run reached 546 edges and this one 964, so it probably predated amendments. Only
a holder of the fleet's secrets can seal a block. `f7c0eeb` mends it, the six inputs are in the corpus, and 10 million more passed.

Otherwise no parser crashed. But one well-formed frame from a peer could make `raft` 0.7 panic, in six ways. Peers run our code, so
a lie is outside the threat model; still, one box gone wrong should not kill the other 44. `RaftFrame::is_possible` now
turns these down. The simulator fails if it ever turns down an honest frame, so the check hides nothing there.

1. A heartbeat that commits past the end of the log. This came within the first 60,000 inputs.
2. A message with term 0, which Raft takes for its own and does not check.
3. An append after, or of, an entry with term 0, which matches wherever the log has nothing.
4. An append whose indexes have a gap.
5. A snapshot with no voters, a voter named twice, or a learner that also votes.
6. A snapshot at term 0 or index 0.

It also turns down an acknowledgement past the leader's log, which the fuzzer did not reach.

The worst was found by reading. **A leader committed proposals without parsing them.** One malformed batch, from a box of
another version for instance, became an entry that no box could apply, and that log stopped for good. The leader now
parses a batch first, at the price of decoding it once more. Without the fix, `a_proposal_that_is_cut_short_stops_no_log` fails.

## The gateway

Its target came later. It plays phones and boxes against the parsers and the policy, and checks that a packet earns one reply at most,
no longer than its datagram, that every request gets one, and that nothing is kept for good. It has had only 100,000 inputs (1,298
edges), with no failure. HTTP is left to `hyper`.

## What went wrong, and what is not covered

- The first seeds for `frame` were frames from the fleet's past. Raft drops those as stale, so once the first three bugs
  were fixed, 2.3 million inputs found nothing. With the frames that would come next as seeds, 40 seconds found two more crashes.
- A fleet costs too much to open for each input, so one serves 300 frames or 2,000 conversations. A failure may need the
  inputs before it. Most mutated bodies are not valid JSON and never reach the vault.
- Other lies can surely still stop Raft, or make it diverge. Nothing here claims otherwise.
- The journal's target covers what a start reads, not the copy that a reopening reads back; the simulator damages that.
  TLS, the config and the token keys' file are not fuzzed.
