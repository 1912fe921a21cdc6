# A fleet on one machine

Scripts kill boxes by pid and start them again by hand, while other fleets run on the same machine.

- **Ports.** Asking the system for a free port gives an ephemeral one, which any outgoing connection may take while the
  box is dead. So ports come from 12000 to 32000, four to a box, and the lab keeps the fourth bound as its claim. Unlike
  a lock file, that works between users and ends with the process.
- **No orphans without `unsafe`.** The parent-death signal survives `exec`, so each box starts as `hushvault tethered`,
  which asks for it and then becomes the box. The signal follows the spawning *thread*, so each box has a keeper thread.
- **Cuts** are made by a relay that stops reading, so the box has no switch for tests.
- **A client's distance** is added to what it reads. Delaying writes would charge TLS's last flight and the first
  request a round trip each.
- **`batch` first ran 4,096 calls at once on any machine.** With 45 boxes and the clients on 2 busy cores, 772 of 8,000
  enrollments ended `unknown` and 2,818 of 8,000 recoveries missed their deadline. At 256 calls a core none did, in the
  same time. Real Argon2id peaks at 1.0 GB, on 32 cores.

Measured with 45 boxes 80 ms apart, on a machine that was busy with other work:

| cores | `up` until ready | again, with reopening | idle fleet | `batch` |
|---|---|---|---|---|
| 32 | 1.6 s | 1.6 s | 0.47 cores | 20,000 recoveries in 3.3 s |
| 2, with a 40 ms tick | 3.0 s | 5.2 s | 0.23 cores | 8,000 recoveries in 31 s |
