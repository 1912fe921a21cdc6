import assert from "node:assert/strict";
import { test } from "node:test";
import { inspect } from "node:util";
import { recovered } from "../src/outcome.js";

test("an outcome that is logged does not show its key", () => {
  const key = new Uint8Array(32).fill(201);
  const outcome = recovered(key, 9);
  assert.deepEqual(outcome, { result: "key", key, guessesLeft: 9 });
  for (const logged of [inspect(outcome), JSON.stringify(outcome)]) {
    assert.match(logged, /guessesLeft/);
    assert.doesNotMatch(logged, /201/);
  }
});
