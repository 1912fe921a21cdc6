# One way to do each thing

A reader who finds two ways of doing one thing must read both, and work out why they differ. A review listed eleven such doubles. The rule was to
keep one, unless the second is an independent check or is measurably worth its lines.

| doubled | verdict |
|---|---|
| four kinds of signed document | One, `SignedFile`, since `3de6d68`: see [ceremonies](ceremonies.md#one-kind-of-signed-document). Custodians' orders stay apart, since they have several signers and go into the logs. |
| three chains of sealed frames | One, since `fa07969`. |
| two fetchers of records | One, since `fa07969`: see [the rebuild](a-rebuild-that-finishes.md). |
| three budgets | One table with four rows, since `16fb2c7`. |
| two files of marks | One: see [the platform](platform.md#one-way-to-do-each-thing). |
| two each of Ed25519, ML-KEM and AES-GCM-SIV | Our code calls one of each, in pure Rust. The others are inside TLS. See below. |
| three runners of faults | Three. See below. |
| three makers of charts | Two. `plot.py` (50 lines) drew what each run's report draws, and is deleted. `bars.py` (58) draws the README's bars, which no report has. |
| `Request`, four types | The client's is now `AppRequest` and the lab's `BatchRequest`. The admin port's is `HttpRequest`, which leaves the kernel's. |
| `Try`, three types | The message keeps the name. The phone's side is `Prover`, as in RFC 9383, and the ledger's row is `CountedTry`. |
| `Slot`, five types | The client's is now `HeldPassword` and the gateway's `ConnectionSlot`. The TPM's is `RootSlot`, which leaves the ledger's. |

## The protocol's two halves

`protocol` had 1,765 lines, a third of which no promise rests on. It now has 1,183. The phone's side of the envelopes and of the exchange, passwords,
packets, passes, minting tokens and checking signed files went to `edge`, which no box compiles. The frames between gateway and box went to `link`.
A cargo feature would have been less work, but the lines would still lie in the files that an auditor reads.

- **No derivation was copied.** The masks, the transcript, the padding and the keys of a `finish` are public in `protocol` instead. They take their
  secrets as arguments, so they give a crate no more than `docs/protocol.md` gives a phone. The keys of a `finish` had been derived in two places, and now are in one.
- **The price is four traits,** such as `TicketExt`, since Rust lets only a type's own crate give it plain methods.
- **`check_claims` stayed,** though only phones call it. To move its 11 lines, `protocol` would have to give out the name in an unchecked token. No
  client may have that, and no box should.

The vectors are unchanged, and so is the simulator's fingerprint for seeds 0 to 99, `a3f5bb8a7fe9c322`. Three planted bugs were written anew for the moved lines,
and 9, 6 and 6 of 20 seeds catch them.

## Two libraries of cryptography

Phones link `protocol`, so it is pure Rust. A box's TLS brings `aws-lc` in any case. So neither library can leave a box, and the question is only which
of them our own code calls. In µs, on one core of a busy Intel Xeon with AVX-512, with LTO: medians of 601 samples, in three runs.

| | pure Rust | `aws-lc` |
|---|---|---|
| Ed25519, signing | 16.6 | 9.9 |
| Ed25519, checking with a known key, as for a token | 38.2 to 38.7 | 40.1 |
| the same strictly, and decoding the key first | 48.0 | 40.1 |
| ML-KEM-768, decapsulating | 11.2, once 15.8 | 17.8 |
| AES-GCM-SIV with a kept key, 150 bytes | 0.42 | 0.22 |
| 4 KiB | 1.35 | 1.12 |
| 64 KiB | 16.3 | 15.9 |

On an AMD EPYC, [pure Rust checked a token twice as fast](a-quarter-less-cpu.md). Here it is level, so that gain belongs to the processor.

- **ML-KEM:** our code calls only the pure one. The other is inside `rustls`.
- **Ed25519:** custodians and the simulator's chips now sign with the pure one, which is shorter to call and gives the same bytes. The fuzzer and the example
  of an account service keep `aws-lc`, as an independent check of our tokens. Certificates and the issuer's PEM need its PKCS #8.
- **The disks' cipher and the check of orders** called `aws-lc`, which saved 0.2 µs for a record and 8 µs for an order. They now call the pure ones, so the kernel's only code that is not Rust is inside `blake3`.

## Three runners of faults

| | lines, about | why it stays |
|---|---|---|
| `lab`'s `faults.rs` and `target.rs` | 540 | One process owns the fleet. It cuts links in relays, needs no root, and can ask who the leaders are. |
| the rehearsal's `faults.py` and `server.py` | 320 | Each machine applies its own share, and cuts with routes. |
| the audit's `schedule.py` and part of `local.py` | 110 | An independent check. |

The first two repeat the choice of targets and the counting of faults that overlap. One runner could do both, if `hushvault` gained a command that plays one
machine's share. We did not build it. It would draw other boxes for `random:` from the same seed, and so change every recorded fault test on separate
machines. The danger of two is that they drift: the rehearsal would have reported a kind of fault that it did not know as applied. It now refuses one.

## Smaller things

- **Waiting for a ledger.** The rehearsal searched each box's log for a line, because `found` gave up on boxes that were still loading. Now `found --dir` waits while
  any box says that it is loading. With five boxes whose loading was held up for 125 s, the old command failed and the new one opened the vault.
  `reopen` keeps its limit, since a host can say "loading" for ever.
- **`GLIBC_TUNABLES`** was spelt out four times. `up` now reads it from the box's unit. The gateway's unit and the rehearsal go to machines without that file,
  so they keep a copy, and a test compares them.
- **A search for repeated runs of six lines** found 102 pairs, 71 of them alike only in shape and punctuation. We merged the reporting loop of the audit's three
  programs of probes, and the search for a flaw in the three models of lanes. Most of the rest are signatures of traits, and the setting up of tests.
