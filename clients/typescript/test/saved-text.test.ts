// Credentials and fleet files as a shell prints them and an editor saves them.

import assert from "node:assert/strict";
import { test } from "node:test";
import { parseFleet } from "../src/index.js";
import { parseCredentials } from "../src/protocol/credentials.js";
import { OWNER, PEPPER, credentialsWith, fleetFile } from "./fake-fleet.js";

const SAVED: Record<string, (text: string) => string> = {
  "a final newline": (text) => `${text}\n`,
  CRLF: (text) => `${text}\n`.replaceAll("\n", "\r\n"),
  "a byte order mark": (text) => `\ufeff${text}`,
};

for (const [what, save] of Object.entries(SAVED)) {
  test(`credentials with ${what} are the same credentials`, () => {
    const clean = parseCredentials(credentialsWith(PEPPER), OWNER);
    assert.equal(typeof clean, "object");
    assert.deepEqual(parseCredentials(save(credentialsWith(PEPPER)), OWNER), clean);
  });

  test(`a fleet file with ${what} is the same file`, () => {
    assert.deepEqual(parseFleet(save(fleetFile())), parseFleet(fleetFile()));
  });
}

test("a fleet file in upper-case hex is the same file", () => {
  const clean = fleetFile({ fleet: "ab".repeat(32), root: "cd".repeat(32) });
  assert.deepEqual(parseFleet(clean.replace(/\w{64,}/g, (hex) => hex.toUpperCase())), parseFleet(clean));
});

test("a token may name its fleet in upper case, as it may for a box", () => {
  const aud = "AB".repeat(32);
  const claims = Buffer.from(JSON.stringify({ sub: "ana", aud })).toString("base64url");
  const owner = { ...OWNER, fleet: new Uint8Array(32).fill(0xab) };
  assert.equal(
    typeof parseCredentials(credentialsWith(PEPPER).replace(/\..*\./, `.${claims}.`), owner),
    "object",
  );
});

test("credentials that cannot be read are told the true cause", () => {
  const word = credentialsWith(PEPPER);
  for (const [text, cause] of [
    [" \n", "empty"],
    [`"${word}"`, "stray"],
    [`Bearer ${word}`, "stray"],
    [word.replace("~", "\n~"), "stray"],
    [word.split("~")[1]!, "parts"],
    [word.slice(4), "pass"],
    [word + "x".repeat(1500), "too_long"],
    [word.replace(/[\w-]*$/, ""), "algorithm"],
    [word.replace(/\..*\./, ".e30."), "malformed"],
  ] as const) {
    assert.equal(parseCredentials(text, OWNER), cause);
  }
});
