# Ten years in 48 GB

**Problem.** After [ten years of honest use](../docs/performance.md#ten-years-on) a box needed 68 to 75 GB of memory, and the aim was 48. The model has
720 million live accounts, 670 million typos, 120 million lockouts, 120 million changes or resets and 60 million deletions. Earlier measurements and the layout gave:

| | bytes each | GB |
|---|---|---|
| an account's row and index | 24.6 | 17.7 |
| a first typo | 29.4 | 19.7 |
| a locked account: ten try ids, for ever | 121.6 | 14.6 |
| a change or a deletion: a hash table's entry, a list on the heap, and five fences | 100 to 140 | 21 |

## Options

Only the chosen one was built. The other figures are arithmetic.

| option | GB | why not |
|---|---|---|
| Pack what is kept of changes as the guesses are packed, and store equal fences once | 57 | It is part of every option below, and not enough. |
| That, and no header on an entry, two key bytes left to the bucket's number, 15-byte rows and a denser index | 49 or 50 | Four tricks with bytes for an auditor to follow, and still a miss. |
| Try ids of 48 bits, or 24 once an account is locked | 46 | A new try that collides with an old one is a free guess, or a false `wrong`. |
| One table for rows and guesses, so that an account's hash is stored once | 43 | Each enrollment would rewrite a bucket, and the scrub could no longer go from a slot to its account. |
| **The first, and forgetting a locked account's tries** | 45 | chosen |

A locked account's ten ids did two jobs. They kept each lane blocked, and they let a retry hear `wrong` again. A fence does the first job in two bytes. The second
matters only while a phone may still be retrying. So ten minutes after a lockout or a deletion, each log's leader proposes a fence at the last version, `CLOSED`.
A log that commits it drops its own holds, charges and tallies for the account. As a lane it declines every attempt, and as home it says `locked`. There is no new
command and no new fact, and a log still goes only by its own entries.

The fence is proposed only for an account that a ledger shows to be locked, which never changes. The list of accounts that are due is in memory alone, and bounded.
An account that falls off it, or whose time comes during an election, keeps its 120 bytes, and nothing else is lost.

**The price.** A try that was counted, and is retried more than ten minutes after the lockout, hears `locked` where it used to hear `wrong`.

## Measured

One box replayed a twentieth of the model: 45 million accounts, of which 33.5 million had mistyped, 6 were locked, 6 changed and 3 deleted.

```sh
hushvault fill workloads/scale-five-boxes.toml --dir big --account-scale 0.01 --accounts 45000000 \
    --mistyped 0.745 --locked 0.1333 --changed 0.154 --deleted 0.077 --boxes 0
```

Its peak was **2.32 GB resident, so 46.3 GB for the whole**, in one run. The same twentieth with no changes or deletions had taken 2.5 GB. The replay took 148 s on a machine
with twice as much work as cores, and the ledger files 7.0 GB. `fill` closes an account at once, where a fleet waits ten minutes.

## What went wrong

The first version waited ten minutes by the box's monotonic clock. In the simulator's seed 351 that clock leapt, the account was closed two seconds after its lockout, and
the tenth try, whose answer had been lost, heard `locked`. The history then showed a lockout after nine guesses. A box now counts the ticks in which it served.

A quarter of the simulator's seeds close accounts after one second. There, a try that lasts longer than that and hears `locked` of a closed account is recorded as `unknown`.
Two bugs are planted: a lane that keeps no fence, and a home log that takes a closed account for a new one.
