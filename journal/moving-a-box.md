# Moving a box to another address

**Problem.** Of two boxes, the one in the lower seat dials, at the address that its config gave when it started. So a box that moved got no
call from any lower seat and stayed unseated. It logged nothing either, since only a dialer complained, and it was not the dialer.

**Options,** weighed on paper.
1. Restart every other box with a new config. That is a rolling restart of 44 boxes for one move.
2. Let both sides dial. Every pair would then need a rule for which of two links survives, and two boxes that both moved would still be lost.
3. Let boxes announce their addresses to each other. One host could then send everyone's calls astray.
4. **Read `peers` again while running.** An address never mattered for safety, since the chip that answers says who is there.

We chose 4. A thread rereads the file every second, which needs no signal and no further command. A file that does not parse, or lists another number of seats,
changes nothing. A box also logs which lower seats have not called it, whenever that list changes.

`fleet restart` had a like fault of silence. Asked to restart a box that was started by hand, `hushvault up` started a second process, which could not get
the chip, and the command ended with "has not come back" beside a table that showed the box ready. It now refuses such a box at once. After any other
command that leaves the same process running, it says that.
