// What a box says in place of a handshake: section 4 of docs/protocol.md.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, type AddressInfo } from "node:net";
import { test } from "node:test";
import { dial, turnedAway } from "../src/connection.js";

for (const [alert, reason] of [
  [80, "overload"],
  [49, "no_majority"],
  [40, undefined],
] as const) {
  test(`alert ${alert} in place of a handshake is ${reason ?? "no refusal"}`, async (t) => {
    const box = createServer((socket) => socket.resume().end(Uint8Array.of(21, 3, 3, 0, 2, 2, alert)));
    t.after(() => box.close());
    await once(box.listen(0, "127.0.0.1"), "listening");
    const address = { host: "127.0.0.1", port: (box.address() as AddressInfo).port };
    const error = await dial(address, "", new AbortController().signal).catch((error: unknown) => error);
    assert.ok(error instanceof Error);
    assert.equal(turnedAway(error)?.reason, reason);
  });
}
