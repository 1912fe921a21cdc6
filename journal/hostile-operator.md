# A hostile operator

Promises 3, 8 and 9 are about someone who has every disk, config and wire. The simulator has no TLS, admin port, config
or chip file, so these are tests on five real processes: `crates/cli/tests/fleet/hostile`. The eleven take 12 s together.

| The operator | What is asserted | Planted bug that failed the test |
|---|---|---|
| wakes a stale minority beside a majority restored to the same moment | every box refuses; `reopen` fails; an order signed anyway gets 2 chips of 5; with the latest disks back, the account is locked | marks not checked |
| restores every disk, and has custodians who sign anything | no majority of chips accepts; the same order with the latest disks gets all 5 | marks not checked |
| restores one disk after another, in a running fleet | the lockout and every count stand | |
| restores whole machines, and replays the order that opened those very images | refused, and closed | incarnation not checked |
| sends 11 forged, edited or undersigned orders, then replays a real one | each is refused for its reason; no chip's era moves | signatures not counted |
| adds a counterfeit chip with a seat, and a genuine chip without one | neither chip ever holds the seed | seat not checked |
| edits configs, and offers a smaller charter | the box does not start, or 2 of 5 stay closed with a signed order | |
| founds a second fleet on copied disks | it knows no account, and a phone does not accept it | |
| copies disks and chips, and signs as custodians of their own | refused, and closed | signatures not counted |
| replays recorded client and peer connections | every replay fails its handshake; no count moves | |
| searches disks, logs, admin pages and every wire | no name, password, key, verifier, wrapped key, token, seed, root key or sealing key: raw, in hex or in base64 | seed written to the log |

The five bugs were planted together, once, by hand. Seven tests failed, each at the line meant for its bug. On every run
the search must also find a planted key, a planted password, and the sealing key in a chip.

A paused box is not stale for long: news of the guesses waits in its sockets. The first test therefore guesses only once
the sleepers' links have timed out.

## What was found

No test found a way in. Reading the box's code, the rule of lanes and pardons included, found no uncounted oracle, eleventh
guess, early lockout or export. It found one way to lose the fleet, which [fuzzing.md](fuzzing.md) lists last.

## What an operator can still do

- **Restore whole machines and get custodians to sign anew.** The guesses come back, and a test shows it. A stand-in chip
  is a file. For the same reason, whoever can read a chip can read the seed.
- **Spend anyone's guesses.** The token keys are a file beside the config.
- **Slow a box through its peer port.** Handshakes there run on the vault's thread, 128 at most at a time, and a flood
  turns out real peers' handshakes. This is from reading, and was not measured. Only boxes should reach that port.
