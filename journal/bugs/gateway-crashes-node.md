# One gateway's reply ended the app's process

**How it showed.** On Node 20.20, a response with six content encodings and a body that was cut short ended the process with an uncaught `SocketError`.
An independent review found this bug.

**Cause.** Node's own `fetch` rejects such a response, and then leaves its body with no listener for errors.

**Fix.** The client uses the undici that it depends on, [as Node 26 needs too](node-26-reaches-no-gateway.md). About 3,000 other malformed responses, of many statuses, encodings and lengths, raised no uncaught error in it.

**Cost.** None known.

**Test.** `clients/typescript/test/node.test.ts` sends 13 hostile responses over real sockets. The first fails on Node 20.20 without the fix.
