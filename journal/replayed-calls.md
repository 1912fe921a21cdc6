# Two replayed calls starved everyone

**Problem.** A box knew a repeated call by a table with one place for each hash, indexed alike on every box. Two calls that shared a place
erased each other, so both looked new for ever and ranked above every `open`. An independent review found such pairs among 3,000 overheard
calls by watching which ones never heard `overload`. At 75,000 replays a second it took honest p99 on five boxes from 0.1 s to 5 s.

## Options

| option | |
|---|---|
| Key the table differently on each box. | The search is then repeated for each box. Not built. |
| Give each hash several places. | A cycle of calls longer than the table still looks new, and it is a second table. Not built. |
| **Drop the table, and count copies in the token's entry.** | Chosen. It also saves 4 MiB. |

A token already has 32 bits, of which each call sets one. A call whose bit is set is taken for a copy, and the entry counts the copies that
this box has had since the token's last new call. The first copy keeps its rank, the second is `Repeated`, and the third `Hostile`. The first
must be free, because a phone may send a call through a second gateway, and because a new `finish` picks an earlier one's bit once in 16 times.
An `open` and a `finish` share no bit, so replaying the one cannot sink the other.

## Near variants

- **Two tokens could erase each other in the same way.** A full bucket gave up its least used entry, which was always the last newcomer. It now
  gives up the oldest, with credit for use and for copies, and has 16 places where it had 4. That first mend still failed where every other entry
  was recent and well used, as its own test showed on one run. So an entry of the present second now goes last.
- **So could two passes at a gateway,** whose tables had one place for each hash. They have eight.
- **Honest gateways never charged a repeated label,** and a refusal is not kept, so one label could be sent as fast as it was refused. A box now says
  whether it blames the sender or a copy. After a copy, the gateway treats that pass's repeats as suspects, and leaves its new calls alone.
- **An expired ticket ranked as a current one,** although its token is long forgotten. It is `Repeated` at best.

## Figures

`workloads/replay.toml` with phases of 15 s, on five boxes that shared 32 idle cores, three runs each in turn. The attack records 3,000 calls and keeps
those that are answered most.

| | before | after |
|---|---|---|
| straight to boxes: replays served a second, of 75,000 | 31,200 to 32,600 | 6,500 to 6,700 |
| and the boxes' cores | 9.5 to 9.8 | 5.3 to 5.9 |
| through gateways: served a second, of 21,000 | 4,000 | 2,800 |
| honest p99, ms | 101 to 103 | 100 to 103 |

Five boxes serve up to 5,000 hostile calls a second when they have time. These boxes had cores to spare, so nobody starved even before.

## Not solved

The first copy is free at each box. So whoever overhears a great many calls, and can reach the boxes, has each one served 45 times.
[Such a link now loses its standing](one-queue.md#a-second-look), so those copies wait behind honest calls.
