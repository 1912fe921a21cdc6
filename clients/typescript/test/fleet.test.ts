import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { bytesToHex as hex, randomBytes } from "@noble/hashes/utils.js";
import { Client, parseFleet } from "../src/index.js";
import { LocalFleet } from "./local-fleet.js";
import { lossyRelay } from "./lossy-relay.js";

const PASSWORD = "plum-tree-41";
const NEW_PASSWORD = "pear-orchard-77";
const TYPO = "plum-tree-14";

let cheap: LocalFleet;
let standard: LocalFleet;
let client: Client;

before(async () => {
  cheap = await LocalFleet.start("--cheap-stretching");
  standard = await LocalFleet.start();
  client = new Client(cheap.shipped);
});

after(() => Promise.all([cheap?.stop(), standard?.stop()]));

async function enrolled(account: string) {
  const [who, key] = [cheap.signIn(account), randomBytes(32)];
  assert.deepEqual(await client.enroll(who, PASSWORD, key), { result: "enrolled" });
  return { account, who, key };
}

const wrong = (guessesLeft: number) => ({ result: "wrong", guessesLeft });
const active = (guessesLeft: number) => ({ result: "active", guessesLeft });
const held = (key: Uint8Array, guessesLeft = 10) => ({ result: "key", key, guessesLeft });
const heldByRust = (key: Uint8Array, guesses_left = 10) => ({ result: "key", key: hex(key), guesses_left });

for (const cost of ["cheap", "standard"]) {
  // The second pair is one password as two keyboards spell it.
  for (const [name, typed, retyped] of [
    ["ana", PASSWORD, PASSWORD],
    ["zoe\u0308", "Cafe\u0301 ４１ ﬁg 한 🔑 ", "Caf\u00e9 41 fig \u1112\u1161\u11ab 🔑 "],
  ] as const) {
    test(`each client recovers the other's key for "${typed}" at ${cost} stretching`, async () => {
      const fleet = cost === "cheap" ? cheap : standard;
      const client = new Client(fleet.shipped);
      const [ours, theirs] = [randomBytes(32), randomBytes(32)];

      assert.deepEqual(await client.enroll(fleet.signIn(name), typed, ours), { result: "enrolled" });
      assert.deepEqual(fleet.rust({ op: "recover", account: name, password: retyped }), heldByRust(ours));

      const account = `${name} in Rust`;
      assert.equal(
        fleet.rust({ op: "enroll", account, password: typed, key: hex(theirs) }).result,
        "enrolled",
      );
      assert.deepEqual(await client.recover(fleet.signIn(account), retyped), held(theirs));
    });
  }
}

test("nine wrong guesses leave the key, and the tenth locks the account for both clients", async () => {
  const { account, who, key } = await enrolled("guessed");
  for (let left = 9; left > 0; left--) assert.deepEqual(await client.recover(who, TYPO), wrong(left));
  assert.deepEqual(await client.recover(who, PASSWORD), held(key, 1));
  assert.deepEqual(await client.recover(who, TYPO), wrong(0));
  assert.deepEqual(await client.recover(who, PASSWORD), { result: "locked" });
  assert.deepEqual(await client.enroll(who, PASSWORD, key), { result: "locked" });
  assert.deepEqual(cheap.rust({ op: "recover", account, password: PASSWORD }), { result: "locked" });
});

test("a new password and a new key hold for the other client, and the count stays", async () => {
  const { account, who, key } = await enrolled("changing");
  const recover = { op: "recover", account, password: NEW_PASSWORD };
  const newKey = randomBytes(32);
  assert.deepEqual(await client.changePassword(who, TYPO, NEW_PASSWORD), wrong(9));
  assert.deepEqual(await client.changePassword(who, PASSWORD, NEW_PASSWORD), { result: "changed" });
  assert.deepEqual(cheap.rust(recover), heldByRust(key, 9));
  assert.deepEqual(await client.replaceKey(who, PASSWORD, newKey), wrong(8));
  assert.deepEqual(await client.replaceKey(who, NEW_PASSWORD, newKey), { result: "changed" });
  assert.deepEqual(cheap.rust(recover), heldByRust(newKey, 8));
});

test("an account enrolls again only after its erasure, with the guesses that it had left", async () => {
  const { who } = await enrolled("erasing");
  const newKey = randomBytes(32);
  assert.deepEqual(await client.enroll(who, NEW_PASSWORD, newKey), { result: "exists" });
  assert.deepEqual(await client.erase(who, TYPO), wrong(9));
  assert.deepEqual(await client.erase(who, PASSWORD), { result: "erased" });
  assert.deepEqual(await client.status(who), { result: "no_account" });
  assert.deepEqual(await client.enroll(who, NEW_PASSWORD, newKey), { result: "enrolled" });
  assert.deepEqual(await client.recover(who, NEW_PASSWORD), held(newKey, 9));
});

test("common, empty and broken passwords and bad tokens cost nothing", async () => {
  const { who, key } = await enrolled("careless");
  for (const password of ["", "123456", "Password", "ｑｗｅｒｔｙ", "üüüüüüüü", "half \ud83d a pair"]) {
    assert.equal((await client.enroll(who, password, key)).result, "invalid");
    assert.equal((await client.changePassword(who, PASSWORD, password)).result, "invalid");
  }
  assert.equal((await client.recover(who, "")).result, "invalid");
  assert.equal((await client.recover({ account: "careless", token: "no token" }, TYPO)).result, "denied");
  assert.equal((await client.recover(standard.signIn("careless"), TYPO)).result, "denied");
  assert.deepEqual(await client.status(who), active(10));
});

test("a token for another name is denied, and nothing is stored under either name", async () => {
  const alias = cheap.signIn("ben#0");
  const who = { account: "ben", token: alias.token };
  assert.equal((await client.enroll(who, PASSWORD, randomBytes(32))).result, "denied");
  assert.equal((await client.status(who)).result, "denied");
  for (const one of [alias, cheap.signIn("ben")])
    assert.deepEqual(await client.status(one), { result: "no_account" });
});

test("a try whose verdict is lost is retried at another box, and takes effect once", async () => {
  const { who, key } = await enrolled("retried");
  const tries: [(client: Client) => Promise<object>, object][] = [
    [(client) => client.recover(who, TYPO), wrong(9)],
    [(client) => client.recover(who, PASSWORD), held(key, 9)],
    [(client) => client.replaceKey(who, PASSWORD, randomBytes(32)), { result: "changed" }],
    [(client) => client.erase(who, PASSWORD), { result: "erased" }],
  ];
  for (const [call, outcome] of tries) {
    const relay = await lossyRelay(cheap.shipped, "recovers");
    assert.deepEqual(await call(new Client(relay.fleet)), outcome);
    assert.ok(relay.lostAVerdict());
  }
  assert.deepEqual(await client.enroll(who, PASSWORD, key), { result: "enrolled" });
  assert.deepEqual(await client.status(who), active(9));
});

test("a counted try that no box confirms is unknown, not refused", async () => {
  const { who } = await enrolled("cut off");
  const relay = await lossyRelay(cheap.shipped, "stays down");
  assert.deepEqual(await new Client(relay.fleet, { deadlineMs: 4000 }).recover(who, TYPO), {
    result: "unknown",
  });
  assert.deepEqual(await client.status(who), active(9));
});

test("a fleet under another root is refused, and is sent nothing", async () => {
  // The root alone differs, so the boxes would store this enrollment if it reached them.
  const wary = new Client({ ...cheap.shipped, root: standard.shipped.root }, { deadlineMs: 2000 });
  const who = cheap.signIn("wary");
  assert.equal((await wary.enroll(who, PASSWORD, randomBytes(32))).result, "refused");
  assert.deepEqual(await client.status(who), { result: "no_account" });
});

test("a fleet file with no root, of another version or of a test fleet is refused", () => {
  for (const flaw of [{ root: "" }, { version: 2 }, { test_fleet: true }, { sites: [[]] }]) {
    assert.throws(() => parseFleet(JSON.stringify({ ...JSON.parse(cheap.file), ...flaw })), /cannot be used/);
  }
});

test("the box counts this client's handshakes as plain X25519", async () => {
  const earlier = await cheap.handshakes(0, "x25519");
  const boxZeroOnly = new Client({ ...cheap.shipped, sites: cheap.shipped.sites.slice(0, 1) });
  assert.deepEqual(await boxZeroOnly.status(cheap.signIn("nobody")), { result: "no_account" });
  assert.ok((await cheap.handshakes(0, "x25519")) > earlier);
});

// These come last, because box 0 stays dead. The client asks it first.
for (const [state, signal] of [
  ["paused", "SIGSTOP"],
  ["dead", "SIGKILL"],
] as const) {
  test(`the client gets past a ${state} box`, async (t) => {
    const { who, key } = await enrolled(`past a ${state} box`);
    cheap.signal(0, signal);
    if (state === "paused") t.after(() => cheap.signal(0, "SIGCONT"));
    assert.deepEqual(await client.recover(who, TYPO), wrong(9));
    assert.deepEqual(await client.recover(who, PASSWORD), held(key, 9));
  });
}
