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
([the argument](../docs/history.md)). Rules in plain words run first, as "not linearizable" does not tell anyone which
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
