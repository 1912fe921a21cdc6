# What custodians and operators lacked

A trial as a new user met each of these. [Weak passwords](weak-passwords.md) have their own page.

**The tool that custodians sign with** was not part of the reproducible build, and held the lab and the simulator. A second program for custodians would have
doubled every command in the documents. So `hushvault` has a feature `lab`, which `deploy/build` leaves out. Such a release refuses `--dir` and says why.
It keeps the TPM's library, so that inspectors get the same reproducible program.

**A gateway with `site = 17`** said that it was ready. "No box of my site answers" cannot be the test, since a gateway whose site is dead should go on serving
through the others. Sites are numbered without gaps, so the highest possible one is the highest that it has heard of, plus the boxes that it has not heard from.
That needs no change in a box. It does not notice `site = 2` in place of `site = 3`.

**An expired certificate** makes a gateway not ready, but it still starts and serves, since datagrams need no certificate and a renewed file is read within a second.

**The main job's p99** comes from boxes. A gateway cannot tell a right password from a wrong one, and wrong ones are slow by design, so its p99 shows typos.
A box's figure leaves out the phone's link and the gateway, which the prober and the gateway's own histogram cover.
