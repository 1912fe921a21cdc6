import assert from "node:assert/strict";
import { test } from "node:test";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex as hex, hexToBytes as bytes } from "@noble/hashes/utils.js";
import { ml_kem768_x25519 as xWing } from "@noble/post-quantum/hybrid.js";
import { AEAD_ChaCha20Poly1305 } from "@panva/hpke-noble";
import { platformFor } from "#platform";
import { parseCredentials, type Credentials } from "../src/protocol/credentials.js";
import { openAnswer } from "../src/protocol/envelope.js";
import { Exchange, M, N } from "../src/protocol/exchange.js";
import { parseFleet } from "../src/protocol/fleet.js";
import { decodeAnswer, encodeFinish } from "../src/protocol/messages.js";
import { unpackReply } from "../src/protocol/packet.js";
import { Secrets, jobFor } from "../src/protocol/password.js";
import { Pepper, checkFor } from "../src/protocol/pepper.js";
import { normalised } from "../src/protocol/spelling.js";
import { scalarBytes } from "../src/protocol/primitives.js";
import { computeSealed, suiteWith, vectors } from "./vectors.js";

const { sealed } = vectors;
const [first] = vectors.exchanges;

test("M and N are the published ones", () => {
  assert.deepEqual([M.toHex(), N.toHex()], [vectors.m, vectors.n]);
});

test("every character is normalised as in Unicode 14", () => {
  const bytesOf = (typed: string) => new TextEncoder().encode(normalised(typed, "nfkc"));
  const { texts, every_character } = vectors.normalisation;
  const owner = { fleet: bytes(first.fleet), account: first.account };
  for (const text of texts)
    assert.equal(
      hex(jobFor(text.typed, owner, first.stretching, undefined, "nfkc").password),
      text.normalised,
    );
  const hash = sha256.create();
  for (let point = 0; point <= 0x10ffff; point++) {
    const typed = `a${String.fromCodePoint(point)}\u0323\u0307`;
    if (typed.isWellFormed()) hash.update(bytesOf(typed));
  }
  assert.equal(hex(hash.digest()), every_character);
});

test("every character is folded as published, and folding again changes nothing", () => {
  const { texts, every_character } = vectors.folding;
  for (const { typed, folded } of texts) assert.equal(normalised(typed, "folded"), folded);
  const hash = sha256.create();
  for (let point = 0; point <= 0x10ffff; point++) {
    const character = String.fromCodePoint(point);
    if (!character.isWellFormed()) continue;
    const folded = normalised(`${character}a${character}\u0323${character}`, "folded");
    assert.equal(normalised(folded, "folded"), folded);
    hash.update(Buffer.from(folded));
  }
  assert.equal(hex(hash.digest()), every_character);
});

test("a folded record has the published check", () => {
  const { fleet, account, pepper } = vectors.exchanges[3];
  const peppered = hex(checkFor("folded", new Pepper(bytes(pepper), { fleet: bytes(fleet), account }))!);
  assert.deepEqual({ peppered, plain: hex(checkFor("folded")!) }, vectors.folding.checks);
});

for (const [index, vector] of vectors.exchanges.entries()) {
  test(`exchange ${index} gives the published values, and fails if one is altered`, async (t) => {
    const owner = { fleet: bytes(vector.fleet), account: vector.account };
    const pepper = vector.credentials && (parseCredentials(vector.credentials, owner) as Credentials).pepper;
    const job = jobFor(vector.password, owner, vector.stretching, pepper, "nfkc");
    const platform = platformFor();
    platform.prepare!(t.signal);
    const secrets = new Secrets(await platform.stretch(job, t.signal), job.cost, pepper, "nfkc");
    assert.equal(hex(scalarBytes(secrets.w0)), vector.w0);
    assert.equal(hex(scalarBytes(secrets.w1)), vector.w1);
    const record = secrets.record(bytes(vector.backup_key), owner);
    assert.deepEqual([hex(record.verifier), hex(record.wrappedKey)], [vector.verifier, vector.wrapped_key]);
    if (pepper)
      assert.equal(
        hex(encodeFinish({ kind: "enroll", id: new Uint8Array(), version: 0, record })),
        `0100${vector.record}`,
      );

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

test("X-Wing gives the values of its own specification", () => {
  for (const { seed, eseed, ss, pk_sha256, ct_sha256 } of vectors.x_wing) {
    const publicKey = xWing.getPublicKey(bytes(seed));
    const { cipherText, sharedSecret } = xWing.encapsulate(publicKey, bytes(eseed));
    assert.deepEqual([sha256(publicKey), sha256(cipherText), sharedSecret].map(hex), [
      pk_sha256,
      ct_sha256,
      ss,
    ]);
  }
});

test("HPKE over X-Wing gives the values of its own specification, which has none for our cipher", async () => {
  const { skRm, ikmE, info, aad, pt, ct, exporter_context, exported_value } = vectors.hpke_with_chacha20;
  const publicKey = xWing.getPublicKey(bytes(skRm));
  const suite = suiteWith(publicKey, bytes(ikmE), AEAD_ChaCha20Poly1305);
  const { ctx } = await suite.SetupSender(await suite.DeserializePublicKey(publicKey), { info: bytes(info) });
  assert.equal(hex(await ctx.Seal(bytes(pt), bytes(aad))), ct);
  assert.equal(hex(await ctx.Export(bytes(exporter_context), 32)), exported_value);
});

test("messages, envelopes, packets, passes and the reset secret have the published values", async () => {
  for (const [name, value] of Object.entries(await computeSealed(sealed)))
    assert.deepEqual(value, sealed[name], name);
});

test("every published answer decodes as what it is, and only with zeros after it", () => {
  for (const [kind, answer] of Object.entries<string>(sealed.answers)) {
    const heard = decodeAnswer(bytes(`${answer}00`));
    assert.equal(heard.kind === "exchange" && heard.isSameKey ? "same_key" : heard.kind, kind);
    assert.throws(() => decodeAnswer(bytes(`${answer}0001`)));
  }
  assert.deepEqual(
    openAnswer({ answerSecret: bytes(sealed.open_answer_secret) }, bytes(sealed.open_answer)),
    {
      kind: "exchange",
      ticket: { sealed: bytes(sealed.ticket), key: bytes(sealed.ticket_key) },
      share: bytes(first.box_share),
      version: 300,
      cost: first.stretching,
    },
  );
});

test("an answer opens for its own call only, and a reply for its own id", () => {
  const answer = unpackReply(bytes(sealed.call_id), bytes(sealed.answer_reply)) as Uint8Array;
  assert.equal(openAnswer({ answerSecret: bytes(sealed.finish_answer_secret) }, answer).kind, "key");
  assert.throws(() => openAnswer({ answerSecret: bytes(sealed.open_answer_secret) }, answer));
  assert.equal(unpackReply(bytes(sealed.call_id), bytes(sealed.no_majority_reply)), "no_majority");
  assert.throws(() => unpackReply(new Uint8Array(8), bytes(sealed.no_majority_reply)));
});

test("the published tokens are taken for their own account and fleet only", () => {
  const owner = { fleet: bytes(vectors.tokens.fleet), account: vectors.tokens.account };
  for (const token of vectors.tokens.valid) {
    const word = sealed.credentials.replace(/~.*/, `~${token}`);
    assert.deepEqual(parseCredentials(word, owner), {
      pass: bytes(sealed.pass),
      passKey: bytes(sealed.pass_key),
      pepper: undefined,
      token,
    });
    assert.equal(parseCredentials(word, { ...owner, account: "ben" }), "other_account");
    assert.equal(parseCredentials(word, { ...owner, fleet: new Uint8Array(32) }), "other_fleet");
  }
});

test("a fleet file with no key, of another version or of a test fleet is refused", () => {
  const sites = [[{ url: "https://eu1.vault.example" }]];
  const file = {
    version: 4,
    fleet: first.fleet,
    key: sealed.fleet_key,
    stretching: first.stretching,
    least_stretching: first.stretching,
    pepper: null,
    sites,
  };
  assert.ok(parseFleet(JSON.stringify(file)));
  const nearest = { url: "https://vault.example" };
  assert.equal(parseFleet(JSON.stringify({ ...file, sites: [], nearest })).nearest, nearest.url);
  const flaws = [
    { key: "" },
    { version: 3 },
    { pepper: undefined },
    { least_stretching: undefined },
    { test_fleet: true },
    { sites: [[]] },
    { stretching: {} },
  ];
  for (const flaw of flaws)
    assert.throws(() => parseFleet(JSON.stringify({ ...file, ...flaw })), /cannot be used/);
});
