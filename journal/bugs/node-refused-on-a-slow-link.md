# Node never connected over a slow link with only IPv4

**How it showed.** With a round trip above 250 ms, and gateways whose names had both kinds of address, a right password was always `refused`. An independent review found it.

**Cause.** Node does not race a name's addresses. It gives each but the last 250 ms, and then drops that handshake.

**Fix.** `node-connect.ts` races them, 100 ms apart, and keeps every handshake until one ends. A longer limit would only have moved the fault, and made a silent address cost that much more.
Like the Rust client, Node now resumes no TLS session.

**Test.** `a slow handshake is not given up for a name's next address` in `clients/typescript/test/node.test.ts`.
