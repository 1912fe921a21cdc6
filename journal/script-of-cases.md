# One script of cases for every client

**The problem.** Kotlin, Swift and TypeScript must pass the same cases against a real fleet. Three copies of a fault test drift apart.

**The options.** Each language could run the cases from a data file and ask a helper to stage the faults. Each would then need a parser, a runner and
assertions, and each could get them wrong. We turned it round: [one script](../clients/cases/README.md) stages and judges, and a language supplies
only a *phone* that makes the calls that it is told to. The lines are tab-separated and carry the fleet file's text, so a phone needs no JSON
library and no shared folder. The same phone runs in Node and inside a web page. The script is Python with no packages.

**No race with the clock.** A fault is tied to an event, never to a time: a relay loses the answer to a `finish` once the fleet has given it. A call that
should succeed has 60 s. Only those that can end in no other way have a short deadline. So the script shows that the app is told of a lost majority,
but not how soon. Each library tests that in virtual time.

**The false fleet** has working gateways and passes, and lacks only the key. With another fleet's gateways the call would stop at the certificate
or the pass, and the case would hold even if the sealing were broken.

**What it replaced.** Every case of the TypeScript client's `fleet.test.ts` is here, but for one that counted TLS handshakes at a box, and two checks that need no
fleet and are now unit tests. The lost reply now also covers enrollments and forged answers.
