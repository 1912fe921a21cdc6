// Runs the app with which docs/apps.md begins, against a real fleet.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { resolve } from "node:path";
import { test } from "node:test";
import { startFleet } from "./local-fleet.js";

test("the guide shows the app whole, in under 50 lines", () => {
  const app = readFileSync("example/notes.ts", "utf8");
  assert.ok(readFileSync("../../docs/apps.md", "utf8").includes(app));
  assert.ok(app.split("\n").length < 50);
});

test("notes outlive a lost phone, a forgotten password and a lockout", async (t) => {
  const { root } = await startFleet(t);
  const run = (device: string, ...typed: string[]) =>
    execFileSync(process.execPath, [resolve("dist/example/notes.js"), "ana", device], {
      cwd: root,
      input: typed.join("\n") + "\n",
      encoding: "utf8",
    });
  const code = /HV\S+/.exec(run("first", "x7", "plum-tree-41", "one"))![0];
  assert.match(run("first", "two"), /\[ 'one' \]/);
  assert.match(run("second", "password", "typo", "password", "plum-tree-41", "three"), /left: 9[^]*'two' \]/);
  assert.match(run("third", "code", code, "pear-orchard-77", "four"), /'three' \]/);
  const typos = Array.from({ length: 9 }, (_, at) => ["password", `typo ${at}`]).flat();
  const wayBack = ["code", code, "quince-hedge-63", "forgot", "quince-hedge-63"];
  assert.match(run("fourth", ...typos, ...wayBack, "five"), /left: 0[^]*left: 10[^]*'four' \]/);
  assert.match(run("fifth", "password", "quince-hedge-63", "six"), /'five' \]/);
  assert.match(run("sixth", "forgot", "medlar-row-91", "anew"), /notes: \[\]/);
});
