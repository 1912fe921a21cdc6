# Stopping and restarting boxes

A vote lives in memory, so a planned restart is as final as a crash, and 23 of them close the vault.

**The stop.** A leaving box closes its client port, keeps answering the connections that it has, and hands its logs to a
box in the same site if it can. Refusing requests instead would have cost each phone a handshake to learn what a closed
port says at once. To keep leaders from handing a log *to* it, it announces itself as a joining box does, which they
already avoid. That needed no new frame. The limit is 5 s, since an attacker can hold a connection for ever.

It keeps its seat while away. Giving the seat up would shrink the quorum, which an operator must never be able to do.

**The restart** goes one box at a time, and surveys all the boxes before each. `/ready` alone is not enough: it is true
of a box while some other seat is being swapped, when a commit needs the old holders as well. It also waits for a new
incarnation, or a command that did nothing would pass for a restart. By default it keeps a quarter of the fleet to spare,
because a site can die between the survey and the stop.

**Measured** once, with 45 boxes 80 ms apart on one overloaded 32-core machine, a development build, and 500 recoveries
and 30 enrollments a second for 150 s. Restarting all 45 took 60 s, from 1.0 to 2.1 s each, and every stop ended before
its limit. None of 74,826 recoveries failed, and the checker found no violation. The worst second's p99 was 299 ms during
the restarts and 351 ms after them, so the machine's other work hides whatever they cost.

In the simulator, graceful restarts come after the storm and its audit, so that seeds which once failed still replay their
storms. They meet lost, repeated and delayed frames there, but no other fault.
