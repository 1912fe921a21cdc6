import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { bytesToHex as hex, hexToBytes as bytes } from "@noble/hashes/utils.js";
import { Exchange, M, N } from "../src/exchange.js";
import { isTokenFor } from "../src/fleet.js";
import { Secrets } from "../src/password.js";
import { scalarBytes } from "../src/primitives.js";
import { WORKSPACE } from "./local-fleet.js";

const vectors = JSON.parse(readFileSync(`${WORKSPACE}docs/vectors.json`, "utf8"));

test("M and N are the published ones", () => {
  assert.deepEqual([M.toHex(), N.toHex()], [vectors.m, vectors.n]);
});

for (const [index, vector] of vectors.exchanges.entries()) {
  test(`exchange ${index} gives the published values, and fails if one is altered`, async () => {
    const owner = { fleet: bytes(vector.fleet), account: vector.account };
    const secrets = await Secrets.stretch(vector.password, owner, vector.stretching);
    assert.equal(hex(scalarBytes(secrets.w0)), vector.w0);
    assert.equal(hex(scalarBytes(secrets.w1)), vector.w1);
    const { verifier, wrapped_key } = vector;
    assert.deepEqual(secrets.record(bytes(vector.backup_key)), { verifier, wrapped_key });

    const exchange = new Exchange(secrets, owner, bytes(vector.client_entropy));
    const { proof, openParcel } = exchange.prove(bytes(vector.box_share));
    assert.equal(hex(exchange.share), vector.client_share);
    assert.equal(hex(proof), vector.client_proof);
    assert.equal(hex(openParcel(bytes(vector.box_proof), bytes(vector.parcel))), vector.backup_key);

    assert.throws(() => openParcel(proof, bytes(vector.parcel)), /proof is false/);
    assert.throws(() => openParcel(bytes(vector.box_proof), bytes(vector.parcel).reverse()));
    assert.throws(() => exchange.prove(new Uint8Array(32)), /identity/);
    assert.throws(() => exchange.prove(new Uint8Array(32).fill(0xff)));
  });
}

test("the published tokens name their account", () => {
  for (const token of vectors.tokens.valid) assert.ok(isTokenFor(token, vectors.tokens.account));
});
