import assert from "node:assert/strict";
import { test } from "node:test";
import { bytesToHex } from "@noble/hashes/utils.js";
import { destination, parkingId } from "../src/protocol/moving.js";

// Two libraries that named one record differently could evict each other's copy.
test("a parked record has the names of the specification", () => {
  const fleet = new Uint8Array(32).fill(2);
  const id = parkingId(new Uint8Array(32).fill(1), { fleet, account: "ana" }, 258);
  assert.equal(bytesToHex(id), "96da8226de4e904173edf8c72798b532");
  assert.equal(bytesToHex(destination(fleet, id)), "de610e8b7472e088876c2f89ef68554f");
});
