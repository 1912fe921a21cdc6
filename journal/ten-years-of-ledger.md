# Ten years of ledger

**Problem.** The ledger is [a list of facts that is never compacted](ledger-as-facts.md), and a start replays it. We filled a twentieth of
[ten years' honest use](../docs/performance.md#ten-years-on), and it took 108 s and about 120 s of CPU to load. So the whole would take 8 to 36 minutes,
against a target of two. Apart from that, whoever can mint tokens could enroll names, or change each record a thousand times, until every box was out of memory.

## A short restart

| option | why not |
|---|---|
| Replay faster | [Five ways were tried](memory-for-wrong-guesses.md), and gained a factor of two. No factor is a bound. |
| Compact the ledger file | Every box would have to cut it alike, and "one valid file, of which every disk holds a prefix" would be gone. Little would be dropped, too: a wrong try's id is needed for ever. |
| Save the tables while serving | That is a fuzzy snapshot, or twice the memory. |
| Save them at every stop, or every start | A stop has 5 s. After a power cut all boxes would do it at once, with the vault closed. |
| **Save them from a stopped box, on an operator's command** | chosen |

The command loads the ledgers as a start does, writes them out and exits, so nothing changes under it. The saved tables are a cache of a prefix of the
ledger files. They are sealed under a fleet key, and the five files share a salt, since the logs share one table of guesses and half a saving would forget
some. A box uses them only if its ledger files reach the same blocks. Old tables are therefore no worse than an old disk, and anything else is ignored.

The twentieth then starts in **2.6 s**. These are single runs on a machine with two to four times as much work as cores, from the page cache.

| 200 million accounts | start | CPU, with another saving | tables |
|---|---|---|---|
| by replay | 17 and 26 s | 86 and 98 s | |
| the index rebuilt from the rows, in tables of the right size (`0e9c30f`) | 11.8 s | 60 s | 2.6 GB |
| each shard's slots saved, and the index built a shard at a time | **3.2 s** | 23 s | 3.4 GB |

**A wrong guess.** We thought that growing the index was most of its cost, and that saving only its sizes would do. The cost is a cache miss for each insert.

**The price.** An operator must do it, about every two months, and an alert says when. A start no longer reads the old blocks, so only the scrub finds damage in them,
within about a day. A rebuild still replays everything. The layout in memory is now a format: a test pins its bytes, and a change needs a new number in the key.

## An insider's writes

Enrollments, changes and resets share one budget, a fifth in each home log, as deletions do. All else that an account can add is bounded by its ten guesses.
An erasure is never refused. A change is turned down before its password is compared, so the answer says nothing about the password.

The budget is set by an amendment, with a default in the code, and is no field of the charter. So no fleet's id changed, and custodians can lower it. We decided against
a limit on the rate, since a launch needs 2,000 a second and an insider can be patient. The price is that he can spend the budget, and stop enrollments until it is raised.

## How it was checked

In the simulator's seeds with amendments, the custodians now set budgets as low as nothing, and three starts in ten save the tables first. 1,500 such seeds passed.
Planted, an enrollment past the budget was caught by 47 seeds of 400, and tables that forget their guesses by 142. The models were not extended: they have no storage, and a refused
write is one that never commits. Neither has been run on a TPM or under systemd.
