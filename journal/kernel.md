# A kernel behind a wall that the compiler keeps

**Problem.** All 17,460 lines of a box could reach the keys, so an auditor could skip none. A review showed it with three edits to code that was "only for speed". Each
compiled and passed the tests: the beat logged the seed, the pacing set Raft's `matched`, and admission told right from wrong by serialising an uncommitted `Attempt`.

| lines | before | after |
|---|---|---|
| `protocol` and the kernel | 12,005 | 9,486 |
| the platform, with the chips | among the rest | 2,457 |
| the whole box | 17,460 | 17,240 |

No line was packed and no comment dropped. [The protocol's halves](one-way-to-do-each-thing.md#the-protocols-two-halves) and [the platform](platform.md) have entries of their own.

## Where the wall runs

| option | verdict |
|---|---|
| A second process | An earlier estimate put it at 140 to 240 µs a try, a third or more of all its CPU. There is no enclave to put it in. Not built. |
| Narrower modules in one crate | `pub(crate)` reaches every folder, and one edit widens anything. That was the state which the review broke. |
| The host drives: it takes the kernel's outputs after a poll, and feeds its answers to the next | Pacing, relays and fetching act in the middle of a tick. Every answer would come a poll late, so the move would change behaviour, and no fingerprint could check it. Not built. |
| **The kernel calls a trait, `Host`,** where it used to call its own modules | The order of events stays exactly as it was. The whole boundary is one file, `context/host.rs`. |

The host does not depend on the kernel's crate at all. All that is dangerous takes `&Keys`, which only the platform has.

| went to the host | what the kernel keeps |
|---|---|
| admission | nothing but a keyed name for a call |
| relays and routes | A `Parcel` shows its addresses and hides its entries. Only an append can be readdressed: a heartbeat carries a commit that is true of one follower alone. |
| pacing, and when to hand a log over | The host gets a copy of the followers' progress, and answers with one of four words. None moves `matched`. |
| the beat; who stands for election first | Raft's own rules, and who may stand in a new era |
| fetching, repair and the scrub | It opens every block and record itself, and decides what counts as durable. |

## What we had not expected

Treating the other side as hostile showed that three things had been true only by good manners.

- **An outcome was not tied to its call.** A host that gave one call's `Right` to another would have had that call's key released. An `Outcome` now opens only with the `Receipt` of its own request.
- **Request ids could be reused,** and a late commit of the first request would have been the ruling of the second. They must now rise.
- **The clock came in with each event.** On TPMs it paces the bound on a rollback. The platform now gives it to the kernel once.

**The first wall had holes,** though it passed every test that we had. [A reader](a-first-reading.md#a-second-reading-of-the-kernel-alone), [an attack](third-attack-on-the-box.md) and [a hostile host in the simulator](hostile-host.md) found four ways in which a host
could break a promise. All four were found by reading, one of them after 3,000 random seeds had missed it. All are mended. We had thought of the boundary as its methods, and it is also every field, and every thing that an honest host does in passing.

**Privacy was not enough for `Attempt`.** It must be encoded to go into a log, and any code that can encode a `Command` can read the bytes. Our first idea, a mask that only the rule knows, fails
too, since a mask on both proofs keeps them equal. The expected proof is now encrypted with one block of AES, by a method that only `ledger/rule/attempt.rs` can call. Equal proofs then look unrelated to the rest of the kernel.
`Attempt` and `Pardon` have no `Serialize` or `Deserialize` of their own.

**What remains inside the kernel,** and not for the host: code could decode a whole `Command` from bytes of its choice, with a pardon in it. It could also encode an attempt, pass the presented proof to `Attempt::new`, and compare the two encodings.
A test of the source text keeps `new` to `calls/finish.rs`, but the compiler does not. Encrypting the presented proof under a second key would close that, but the simulator's wiretap finds proofs by their bytes, and we did not rebuild it.

**`no_std` was not used.** `raft` needs `std`, so `extern crate std` would be one line away, and `io::Error` is in the disk's trait. A test instead lists the parts of `std` that the kernel may name, and bans printing and clocks.

## Tools that need the insides

The lab fills ledgers and the simulator replays overheard logs. Both were features of the kernel, and Cargo unites features, so the README's build compiled them into the box and only the linker took them out.
A public API for them would have been 414 more lines to trust. So `crates/twin` compiles the kernel's source a second time with those files added, and values cross by their encoding.
The price is one more compilation of the kernel, and three hooks in it.

## The move changed no behaviour

A fingerprint is a hash of every event of a run of the simulator. One preparatory commit, `3faafbc`, added the byte by which the host's own messages are now framed. These are the same there and after the move, at `f90069b`:

| seeds | fingerprint |
|---|---|
| 300 of five boxes | `69d95dddc59b04f0` |
| 100 with amendments | `c53b97c2dfbb6202` |
| 30 on TPMs | `6facae3773326084` |
| 6 under load | `a6305988ae9865cf` |
| 30 of 15 boxes | `4ae1f22a1795bc81` |
| 8 of 45 boxes | `faae6e549d83b971` |

At the first attempt they differed: the simulator's jumps of the clock did not reach the clock that the kernel now reads. No test had noticed. The later move of the handover, `9016488`, also left all six as they were just before it.

## CPU

peak.toml for 15 s on one virtual machine of 32 cores, with the box built as a release is. `ae92b73` is the old layout and `06f0ee1` the new, with all else alike. They ran in turn. No call failed.

| µs of box CPU a try | old | new | medians |
|---|---|---|---|
| five boxes, 0.3 of peak | 568, 561, 548, 567, 546 | 529, 580, 548, 553, 564 | −1.4% |
| 45 boxes, 0.1 of peak | 1,623, 1,440, 1,428, 1,503, 1,395 | 1,529, 1,511, 1,475, 1,510, 1,445 | **+4.9%** |
| the same, on another machine | 1,735, 1,681, 2,310, 1,669, 1,670, 1,578, 1,599, 1,595 | 1,699, 1,638, 1,782, 1,676, 1,629, 1,549, 1,678, 1,747 | +0.4% |

The second row missed the aim of 3% and lay within the noise, so we added the third. Over all 13 pairs with 45 boxes the median change is +0.4%, and single pairs differ by more than 3% either way.
On 45 machines a box took [4 to 8% more](../docs/performance.md) than at `608d172`, of which hedges explain a part. We have not shown that none of the rest is the move's.

## Invariants that are now asserted

A wrong try is held before its ruling returns, and no hold is missed. Entries are applied in order, once. A chip has kept the marks before the journal says that it wrote. A change of seats is a swap. Request ids rise. A lent ledger rules on nothing.
