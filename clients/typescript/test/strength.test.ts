import assert from "node:assert/strict";
import { test } from "node:test";
import { COMMON, weaknessOf } from "../src/strength.js";
import { workspaceFile } from "./vectors.js";

test("the common passwords are the Rust client's", () => {
  const [, also = ""] =
    /ALSO_COMMON: &str = "([^"]*)"/.exec(workspaceFile("crates/client/src/strength.rs")) ?? [];
  const listed = `${workspaceFile("crates/client/src/common-passwords.txt")} ${also.replaceAll("\\", "")}`;
  assert.deepEqual(COMMON, new Set(listed.trim().split(/\s+/)));
});

test("favourites, runs and repeats are common in any case or width, whatever the app allows", () => {
  for (const typed of ["PassWord", "ｐａｓｓｗｏｒｄ", "987654321", "lkjhgf", "пароль", "zqzqzqzqzq"]) {
    assert.equal(weaknessOf(typed, 0)?.kind, "common", typed);
  }
  assert.equal(weaknessOf(" ")?.kind, "empty");
});

test("a short password is told how much it lacks, by the least strength that the app sets", () => {
  assert.match(weaknessOf("x7")!.reason, /add 2 or more/);
  assert.match(weaknessOf("4821")!.reason, /add 3 or more/);
  assert.match(weaknessOf("plum-tree-41", 80)!.reason, /add 2 or more/);
  assert.equal(weaknessOf("4821", 13), undefined);
  for (const typed of ["plum-tree-41", "pw-17", "83510462", "kqzvtmwa"])
    assert.equal(weaknessOf(typed), undefined);
});
