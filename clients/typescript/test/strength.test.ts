import assert from "node:assert/strict";
import { test } from "node:test";
import { COMMON, weaknessOf } from "../src/strength.js";
import { workspaceFile } from "./vectors.js";

test("the common passwords are the Rust client's", () => {
  const [, also = ""] =
    /ALSO_COMMON: &str = "([^"]*)"/.exec(workspaceFile("crates/client/src/strength.rs")) ?? [];
  const listed = `${also.replaceAll("\\", "")} ${workspaceFile("crates/client/src/common-passwords.txt")}`;
  assert.deepEqual(COMMON, listed.trim().split(/\s+/));
});

test("every client says the same of the shared cases", () => {
  for (const line of workspaceFile("crates/client/tests/passwords.txt").trim().split("\n").slice(1)) {
    const typed = line.slice(line.indexOf(" ") + 1);
    assert.equal(`${weaknessOf(typed)?.kind ?? "ok"} ${typed}`, line);
  }
  assert.equal(weaknessOf("hunter2", 0)?.kind, "common");
  assert.equal(weaknessOf(" ")?.kind, "empty");
});

test("a short password is told how much it lacks, by the least strength that the app sets", () => {
  assert.match(weaknessOf("x7")!.reason, /add 2 or more/);
  assert.match(weaknessOf("4821")!.reason, /add 3 or more/);
  assert.match(weaknessOf("plum-tree-41", 80)!.reason, /add 2 or more/);
  assert.equal(weaknessOf("4821", 13), undefined);
});
