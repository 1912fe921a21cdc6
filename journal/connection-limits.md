# Bounding connections

**Problem.** Connections must be bounded, or clients can use up the file descriptors that peers and the disk need. But a
plain cap hands the port to whoever opens that many silent connections.

**Choice.** Each port keeps its connections in the order in which they began to keep the box waiting. A full port closes
the oldest to admit a newcomer, and one sweep closes all that have waited too long. A connection that is waiting for the
vault is not in the list, so it is never closed. The same small type guards the client, peer and admin ports.

We considered a shorter patience for handshakes than for requests, with the earliest deadline closed first. That would
close an honest handshake ahead of an attacker's idle connection, so each port has one patience.

**Checked.** With a limit of 20,000 files, 24,000 silent connections were opened to one box of 45. It held 19,636
descriptors and 266 MB, and a recovery through it took 0.2 s, at 80 ms between sites.

**Not solved.** An attacker who opens a full port's worth of connections within one client's round trip pushes honest
people out as well. Serving the right people first under a flood is a matter for admission.
