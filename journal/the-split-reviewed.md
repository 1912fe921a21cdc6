# The tests after the split: an independent review

A fault test may be replaced only by one as strict. A reviewer who wrote none of the changes read every test, workload, watch and fuzz target that changed
after `736f10a`, when a box was divided into kernel, platform and host. A script compared the tests by name and by body, wherever they had moved: 720 before, 761 after.
Eight names went. Seven of them have a successor, and the eighth is back.

## Weaker, and restored

| change | what it let through | now |
|---|---|---|
| `72baada` counted only a lender's last ten seconds | Any burst of up to 20 s. The old test had failed because the burst grew fifteenfold, on purpose. | All three tens of seconds are pinned. |
| Two tests of the dependency tree replaced the search of the box's symbols | A host whose `lab` feature brought in the twin, which exports the keys. | The search is back, and the host may not name the twin. |
| The fuzzer's kept inputs stayed in the old formats | Nothing failed, since they must only not panic. But 124 of 513 frames got another verdict, so they no longer reached the code that they were kept for. | Frames, hellos and chips are translated. Right after that, 8 frames, 2 hellos and 1 chip differed. |
| The simulated network ignored a frame for no seat, for the hostile host's sake | An honest box that sends one. That used to panic. | It fails every run without hostile hosts. |

## As strict, or stricter

| change | why |
|---|---|
| `440948a`: the test of 25 minutes idles before the staged attacks too | The seed, the later idling and the assertions are the same. With `tpm-leader-keeps-no-time` planted it fails at 1,507.7 s. |
| The kernel's tests of consensus, requests and the journal | They have the same shapes, limits and assertions, and run the host's real policy. Every relation between constants is still asserted. |
| The simulator's machines and timing harness, and the fuzzer's fleet | The same stages are timed, and a fetch must be answered once, as a request must. A host's bad message still fails a run. |
| The charter's weak key | It now demands that the forgery fails, since verification is strict. The charter must still refuse the key. |
| The link's test of frames and pings became three, in two crates | Together they check the same. The pings' period is tied to the silence by an assertion. |
| The gateway's and both clients' tests | They add cases, but for a hedge that must now come sooner, and a backlog that must now stop hostile calls earlier. |
| `9b6a051`: a proposal's length is one byte further on | The test still demands that it finds proposals. |
| `dea8f80`: the tables' hash, and the sixteenth try | The hash changed with the key's number, as its test demands. A test that expected a panic now expects the right count. |

Two assertions went with what they tested: that a chip's identity can be read while it is held, and that a gateway [avoids a box that has just come back](the-price-in-parts.md).
The benchmark `spread.toml` has half as many accounts, more faults and another order, so its earlier figures do not compare.

## The planted bugs

**The most important two had been blunt since before the split.** `compare-before-commit` and `answer-before-commit` still counted as caught, at `736f10a` as after it, but
only because the fleet stalled or ledgers differed. The guard against [abandoned forks](abandoned-forks.md) stops a box whose ledger is ahead of the commit, so no early
answer left it, and the runner accepts any broken promise. Both patches now undo that guard too. In 178 seeds of 200 the watch again sees a key that was released before its attempt was synced.

Ten others were refitted and plant the same bugs. None had to undo a new guard, and below no new assertion fired before the watch.

- `closed-lane-compares-again` escaped seeds 0 to 299, where one seed had caught it before. Seeds 481, 845, 853 and 921 of the first 1,000 do, so the runner's usual 500 just suffice. A test of the ledger catches it too.
- `under-load-lost-appends-fill-the-window` fell from 10 seeds of 40 to 3. We did not find out when.
- Three bugs that were written for the hostile host were dropped in `0cdc40e`, since no seed found them. The simulator says nothing of those guards.

These are at `42f2ea1`. The same seeds pass with no bug.

| patch | seeds that catch it | first | mostly by promise |
|---|---|---|---|
| `ack-before-sync` | 198 of 200 | 0 | 5 |
| `amended-enroll-past-the-budget` | 22 of 200 | 11 | budget |
| `amended-one-past-the-allowance` | 19 of 200 | 4 | 1 |
| `amended-tables-forget-guesses` | 82 of 200 | 2 | 5 |
| `answer-before-commit` | 198 of 200 | 0 | 5 |
| `answer-not-bound-to-call` | 43 of 200 | 2 | 2 |
| `answer-without-salt` | 199 of 200 | 0 | 8 |
| `closed-account-is-new` | 33 of 300 | 13 | 5 |
| `closed-lane-compares-again` | 4 of 1,000 | 481 | 3 |
| `compare-before-commit` | 185 of 200 | 0 | 4 |
| `compare-before-pardon-check` | 112 of 200 | 2 | 1 |
| `deletion-spares-an-empty-name` | 3 of 200 | 26 | 3 |
| `deletion-without-fences` | 18 of 200 | 24 | 3 |
| `enrolled-after-lockout` | 3 of 200 | 22 | 3 |
| `enrolled-with-ten-guesses` | 81 of 200 | 2 | 5 |
| `erasure-charges-nothing` | 44 of 200 | 12 | 1 |
| `erasure-misses-late-tallies` | 15 of 200 | 23 | 1 |
| `error-on-identity` | 74 of 200 | 0 | 4 |
| `finish-not-bound-to-ticket` | 67 of 200 | 2 | 2 |
| `forged-pardon` | 29 of 200 | 0 | 1 |
| `fork-lends-its-records` | 15 of 200 | 9 | 7 |
| `fork-passes-for-the-log` | 9 of 200 | 10 | 5 |
| `hostile-any-parcel-readdressed` | 7 of 200 | 14 | 5 |
| `hostile-lent-ledger-seats` | 22 of 200 | 2 | 5 |
| `hostile-outcome-for-any-call` | 62 of 200 | 4 | 5 |
| `no-account-without-barrier` | 193 of 200 | 0 | 5 |
| `no-horizon-before-key` | 6 of 200 | 43 | 5 |
| `no-horizon-before-wrong` | 25 of 200 | 2 | 5 |
| `no-pardon-check` | 32 of 200 | 6 | 1 |
| `no-pardon-for-duplicate` | 45 of 200 | 2 | 2 |
| `no-sync` | 87 of 200 | 3 | 5 |
| `one-budget-for-all-writes` | 4 of 200 | 22 | 10 |
| `one-key-for-all-tickets` | 200 of 200 | 0 | 8 |
| `one-x-for-every-password` | 112 of 200 | 1 | 8 |
| `order-skips-eras` | 21 of 200 | 23 | 5 |
| `refund-on-wrong-password` | 104 of 200 | 0 | 1 |
| `refund-twice` | 81 of 200 | 0 | 1 |
| `refusal-clears-doubt` | 7 of 200 | 5 | 2 |
| `reopen-without-marks` | 42 of 200 | 6 | 5 |
| `reset-names-no-version` | 6 of 200 | 22 | 5 |
| `reset-refuses-the-right-key` | 25 of 200 | 2 | 2 |
| `reset-repeated` | 12 of 200 | 22 | 5 |
| `reset-with-any-key` | 16 of 200 | 5 | 5 |
| `retry-charged-twice` | 162 of 200 | 0 | 2 |
| `retyped-password-takes-new-x` | 107 of 200 | 1 | 2 |
| `right-proof-is-longer` | 10 of 200 | 7 | 4 |
| `same-raft-id` | 193 of 200 | 0 | 6 |
| `six-pardons` | 30 of 200 | 6 | 1 |
| `status-without-barrier` | 176 of 200 | 0 | 5 |
| `success-resets-count` | 175 of 200 | 0 | 1 |
| `ticket-outlives-its-version` | 32 of 200 | 6 | 5 |
| `ticket-without-salt` | 200 of 200 | 0 | 8 |
| `token-for-any-account` | 82 of 200 | 2 | 7 |
| `tpm-amendment-above-the-floor` | 99 of 100 | 0 | 5 |
| `tpm-leader-keeps-no-time` | 11 of 100 | 7 | 5 |
| `tpm-start-keeps-old-marks` | 1 of 100 | 45 | 5 |
| `try-id-chosen-by-client` | 106 of 200 | 0 | 4 |
| `try-id-per-ticket` | 155 of 200 | 0 | 2 |
| `under-load-backlogs-flood-the-links` | 8 of 40 | 0 | 5 |
| `under-load-lost-appends-fill-the-window` | 3 of 40 | 2 | 5 |
| `wrong-proof-does-not-open` | 185 of 200 | 0 | 4 |
| `y-from-the-request` | 191 of 200 | 0 | 8 |
