# On Node 26 no gateway was reached

**How it showed.** Every call was `refused` as `unreachable`.
An independent review found this bug.

**Cause.** The client gave an `Agent` from its own undici 6 to Node's `fetch`, which is another version of undici. Node 26's no longer works with it. Only one version of Node was ever tested.

**Fix.** The client takes `fetch` from the same package as the `Agent`. `clients/typescript/check` also runs on Node 20.19.0 and 26.15.1.

**Cost.** The check fetches two more programs, once.

**Test.** `clients/typescript/test/node.test.ts`, on Node 26.
