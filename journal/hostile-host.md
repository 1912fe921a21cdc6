# A hostile host

**Problem.** The box was split so that its host need not be trusted: "it may stop the service, and breaks no other promise". The
simulator ran only the honest host, so nothing tested that. This is an independent attempt to break it.

## What it does

`hushvault simulate --hostile` (`crates/sim/src/hostile`) wraps the real policy in one that tells 37 kinds of lie. It calls only what
`hushvault-platform` exports. Any number of hosts take up a few lies each, for a second or for the whole storm, on top of the usual faults.
They share what they have seen, and remember it across restarts, which real hosts could do only in part.

| through | it |
|---|---|
| frames | drops, delays, repeats, misdirects, misattributes, feeds back and replays them; damages and invents hosts' messages; fakes links |
| parcels | jumbles, readdresses, bundles, relays and replays them; silences a leader until it has a tail to lose |
| the `Host` trait | gives false beats, usages, paces, handovers, ranks and repairs |
| `Files` | calls every method out of turn, with true, cut, damaged and misplaced blocks |
| jobs | delays, withholds, reorders and drops them; delays and swaps results; runs them on a disk that lies and forgets |
| calls | delays them; swaps outcomes and records; reuses a request's id |

Every check of safety stays on. Two checks of liveness are off: that a lying host's box answers every request in time, and that no box gets a
bad frame. When the storm ends the hosts reform, their boxes restart, and service is owed as in any run. Four lies can cost a box its own
copy of something, and count as tampering with its disk. All others must leave the disk sound.

## What it found

1. **A retired chip got its seat back, and a wrong guess was lost (promises 1 and 5).** `Files::absorb` lends a ledger to the store, and a host
   can keep it. Raft goes on, so the box can be handed every log. As leader it then seated newcomers by the amendments in its frozen
   ledger, and swapped a new chip for the retired one. A minority and that chip acknowledged a guess, and an honest reopening by the true
   majority forgot it. Nothing bounded that rollback. Reading found it, and 3,000 random seeds with amendments did not. Staged
   (`hostile/scheme.rs`), it broke 28 of 28 runs. Now a leader seats nobody while its ledger is lent (23b8a0f). An honest box that saves
   its tables while it leads also waits now, so the fingerprint of runs with amendments moved.
2. **A checkpoint ahead of its ledger.** A host could flush a ledger that had just come back, before the vault had applied what it missed. The
   journal then dropped the entries in between. A log that was reopened from that copy never served, through three reopenings with honest
   hosts. One seed in 600 on TPMs found it. Such a flush now makes no checkpoint (09c50c6).
3. **One replayed append cut an honest box off until it restarted.** A follower sends acknowledgements back the way that the last append came. If
   that was a box in another site, they were dropped there. The leader then sent only snapshots, which do not change the way. One seed in
   5,000 found it. The host now uses only a neighbour (d77edd7).
4. **The Rust client reported `locked` for a call made while no majority ran (promise 6).** The answer was true, and older than the call: it was
   to a preparation, which the call took over. The host's only part was a crash. One seed in 2,000 on 3 boxes found it. The client now asks
   again, as it did for `no_account` (e8754bd). The TypeScript client never takes over a preparation.

A host can also make its own kernel panic, which counts as the box stopping. No honest box panicked. A release build aborts on a panic, so these lies
are told only in builds that unwind, such as the tests or `CARGO_PROFILE_RELEASE_PANIC=unwind`. Seeds that draw one differ between the two.

| panic | cause |
|---|---|
| a request's id is never reused | it reused one |
| capacity overflow, in Raft | `Pace::Window(usize::MAX)` |
| overflow when adding durations | `next_beat` gave `Duration::MAX` |
| a lent ledger would say that no slot is filled | it asked a ledger that it had borrowed |

## Runs

| code | seeds | failed |
|---|---|---|
| while the liar was written | 5,000; 3,000 with amendments; 2,100 on TPMs | 2 and 3 above, once each, and every staging of 1 before its fix |
| 0cdc40e, with three fixes | 3,000; 2,000 with amendments; 600 on TPMs; 2,000 on 3 boxes | 4 above |
| 42f2ea1 | 10,000; 2,500 with amendments; 200 on 15 boxes; 16 on 45 | none |
| e8754bd, with all four | 3,000 in a build that aborts; 600 on TPMs; 2,000 on 3 boxes | none |

With the simulator's change alone (9086469), runs without the option keep their fingerprints.

## Can it fail?

Three planted bugs, `verification/planted/hostile-*`. With all three in at once, 1,500 seeds with honest hosts pass.

| bug | seeds of 200 that name a broken promise |
|---|---|
| a call takes another request's outcome | 62 |
| any parcel can be readdressed, votes and heartbeats included | 7 |
| a leader seats by a lent ledger | 22 |

The first liar caught the second in none of 300 seeds: it mostly lied to a vault that it had already closed. So some hosts now leave out the lies that
only hinder, half the seeds have few other faults, and leaders are silenced. Three more bugs survived 300 seeds of the earlier liars, and were dropped (0cdc40e).
Readdressing an acknowledgement is harmless, since a term has one leader. A reused request id, and an acceptance counted for the seat that the host
names, do harm only after several more steps. The simulator does not guard those two checks.

## Tests of compilation

`crates/host/tests/forgeries` has 58 lines that must each get a named error. They cover the three edits that once compiled, and every type that
carries an attempt through the host. Inside the kernel the compiler proves less than its comments said:

- An encoded `Command` shows the presented proof, and `Attempt::new` encrypts whatever it is told to expect. Together they tell right from wrong
  before the commit. The simulator's load needs `new` to be public, so a test of the source keeps it to `calls/finish.rs`, which has both proofs anyway.
- Any part of the kernel can decode a `Command` from bytes of its own, and so a `Pardon`. The host cannot.

## What it cannot do

- It runs no code of the platform: no links, hellos, reports or TPM. It always calls `follow`, so it does not try retired issuers or eras on calls.
- It builds no value that the types allow and an honest host never makes, such as a decoded `Tip`. The forged goal was found by reading.
- Chance finds only plots of one or two steps.
- A host can read the facts in a `Tip`, which are committed and name accounts and tries only by keyed hashes.
- An honest box that rebuilds believes one peer's word that a record is superseded, and lacks it until the scrub comes by. No seed lost a record that way, but [real processes did](bugs/superseded-lie.md), and it is mended.
