# The history checker does its own search

**Problem.** Every account's history must be linearizable. A flood leaves accounts with tens of thousands of calls,
hundreds of them at once and many `unknown`, and those are the accounts on which an eleventh guess would happen. A checker
that gives up there checks nothing that matters.

**Tried: `porcupine-rs` 0.3**, a general checker, with the specification as its model. One valid history of one account
for each row; calls take effect 10 µs apart and reach up to the spread before and after.

| calls | spread | answers lost | porcupine | ours |
|---|---|---|---|---|
| 200 | 20 µs | none | 0.5 ms | 0.09 ms |
| 200 | 100 µs | none | 10 ms | 0.06 ms |
| 200 | 20 µs | 30% | 1.3 ms | 0.06 ms |
| 1,000 | 500 µs | 10% | undecided after 10 s | 0.24 ms |
| 50,000 | 5,000 µs | 30% | undecided after 3 s | 16 ms |

**Chosen.** An account takes only eleven steps, in a fixed order, which allows an exact decision in linear time
([the argument](../docs/benchmarking.md#histories)). Rules in plain words run first, as "not linearizable" does not tell anyone which
promise broke. Porcupine is not a test dependency either: it brings `criterion` along, and brute force takes 15 lines.

**Is it right?** On damaged random histories of up to 25 calls it agreed with porcupine on all of 100,000 (54,235 pass,
45,765 fail, 155 of those caught only by the search) and with brute force on all of 2,000,000. The tests repeat 30,000
of the second kind. Of 18 bugs planted in the checker by hand, the tests caught 16. One survivor concerned which rule is
named, and now has a test. The other drops the search's demand that steps come in order of time, which the windows
appear to imply; it stays, since it is the definition.

**Speed**, on a shared machine. 30 million lines (5.8 GB) over 5 million accounts, 50 of them with 50,000 calls: 51 s on
4 threads, in 2.5 GB. 100,000 histories of 20 calls from memory: 0.84 s on one thread.

**What failed.** The first violation that the checker reported was in its own model, which turned a refused enrollment
into `locked` but kept the early end of a client that had given up.

## A review of the search for changed accounts

The author of the vault's changes extended the checker (4da028c, b493ac6). This review used the documents, the checker and
the simulator's clients, and none of the vault's code.

**Accounts without changes: as strict as before.** They take the old path, and so do those whose changes were all refused.

**The specification: right about answers, too lenient about `unknown`.** No change hid an eleventh verdict or a reset
count. But a call in doubt could take effect on any later record, which the protocol rules out. So these passed:

- nine wrong tries, a right one whose phone died, a later change of password (even an `unknown` one), and a lockout;
- a delayed enrollment that brought back an erased account;
- a delayed replacement that put an older key over an acknowledged one.

Now a new version ends every call in doubt whose client had left by then. A change that names neither a new password nor
a key also passed, as doing nothing, and is now malformed. One leniency stays, as on all accounts: a try in doubt may
count after a *first* enrollment that came after its end.

**The pruning in b493ac6: sound.** Dropping dominated and overspent orders could at worst fail a good history, and merging
keys touches only those that no answer shows. On 300,000 damaged histories with changes, of up to 25 calls, the old search
agreed with brute force under the old specification (156,744 pass), and the new one under the new (156,031 pass). The tests
repeat 30,000. Brute force itself needed a fix first, at seed 92,415: it did not know that an enrollment that got `locked`
may have made the account. The simulator passes the stricter checker on seeds 0 to 1,999, with 5 boxes.

**The owners' `x = 0` (4da028c): the test was wrong.** The protocol asks for a fresh `x` for each try, and says that the
fleet takes an equal share for a retry. Seeds 0 to 499, with 5 boxes:

| owners use `x = 0` | seeds that fail |
|---|---|
| freely, as at first | 55 |
| once for each account and password, so no two tries have one share | 0 |
| never, as now | 0 |

So the cause is the repeated share, which a client that draws 64 random bytes does not meet. The failures look like
repeated answers: 25 a result of another kind of request, 14 one count twice, 3 more than ten `wrong`, 13 no order.

**Not covered.** Simulated attackers reuse a share only on accounts that never change. Simulated changes always store a
new key, so the two tries of a real change of password, which keeps the key, are not simulated.

## Why the check of linearizability is exact and fast

In the sequential specification an account is absent, then enrolled, then loses one guess for each wrong try until the
tenth locks it. That is at most eleven steps in a fixed order; every other call only looks.

1. An answer that shows a step puts a deadline on it: the end of that call. An answer that misses a step puts a floor
   under it: the start of that call. One pass gives each step its window, and the lookers need no further thought.
2. Each step needs a call of its own. The first needs an enrollment that fits every verdict; each that does is tried.
   The rest need a `wrong` answer, all of which must be used, or an `unknown` try with another password.
3. `unknown` tries differ only in when they began, so the earliest ten are as good as any others.
4. Taking a step as early as possible is never worse. So it is enough to keep, for each set of `wrong` answers already
   used, the earliest moment: at most 2^10 sets, and one when the answers carry counts.

An account that may have been changed, reset, erased or deleted has no fixed order of steps. The rules that look at single calls or count
verdicts hold for it as for any other. For the rest, `check/changes.rs` searches all orders of its calls against the specification,
in which no change lowers the count, and reports a failure as `linearizable`. That search is exact too, but can take exponential
time: past a fixed amount of work it fails the history. It was added later, by the author of the vault's changes, and then
reviewed and tightened independently.

For all other accounts there is no timeout and no undecided outcome. Passwords and keys are compared by 64-bit fingerprints, so two that differ
are taken as equal with a chance of 2^-64. The tests (`crates/check/tests`) break each rule by hand, and compare the
checker with brute force on damaged random histories.
