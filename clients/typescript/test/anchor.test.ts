// A typo is charged once, until the person has seen a verdict. See journal/one-anchor.md.

import assert from "node:assert/strict";
import { mkdtempSync, readdirSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { test } from "node:test";
import { Anchor } from "../src/anchor.js";
import { folder } from "../src/platform/node-folder.js";
import { platformFor } from "../src/platform/node.js";
import { itemsOf, storeIn } from "../src/store.js";
import { KEY, NEW, OLD, Phone, TYPO, isFinish, newStorage, type Request } from "./troubled-phone.js";

const recover =
  (password: string): Request =>
  (account) =>
    account.recover(password);

test("a typo that gets no answer is one guess, however often the page is loaded again", async () => {
  const [phone, keepReceiptsIn] = [new Phone(), newStorage()];
  for (let load = 0; load < 13; load++) {
    phone.restart({ keepReceiptsIn });
    await phone.doubt(recover(TYPO), load % 2 ? "hold" : "lose", isFinish);
  }
  assert.equal(await phone.ask(recover(OLD), phone.atTheWorstMoment), "key 9");
  phone.account.acknowledge();
  assert.equal(keepReceiptsIn.length, 0);
});

test("a tab that was open before another's typo got no answer pays nothing for it", async () => {
  const [phone, keepReceiptsIn] = [new Phone(), newStorage()];
  const earlier = phone.restart({ keepReceiptsIn });
  phone.restart({ keepReceiptsIn });
  await phone.doubt(recover(TYPO), "lose", isFinish);
  phone.account = earlier;
  for (let again = 0; again < 3; again++) assert.equal(await phone.ask(recover(TYPO)), "wrong 9");
});

test("a repeat is not called wrong once a rollback has given its version that password", async () => {
  const [phone, keepReceiptsIn] = [new Phone(), newStorage()];
  phone.restart({ keepReceiptsIn });
  await phone.doubt(recover(NEW), "lose", isFinish);
  phone.restart({ keepReceiptsIn });
  assert.equal(await phone.ask(recover(NEW)), "wrong 9");
  phone.vault.store(NEW, KEY);
  [phone.vault.version, phone.vault.era] = [1, 1];
  assert.equal(await phone.ask(recover(NEW)), "key 9");
});

test("a verdict that one tab acknowledges late does not make another's later typo cost again", async () => {
  const [phone, keepReceiptsIn] = [new Phone(), newStorage()];
  const first = phone.restart({ keepReceiptsIn });
  assert.equal(await phone.ask(recover("another typo")), "wrong 9");
  phone.restart({ keepReceiptsIn });
  await phone.doubt(recover(TYPO), "lose", isFinish);
  first.acknowledge();
  phone.restart({ keepReceiptsIn });
  assert.equal(await phone.ask(recover(TYPO)), "wrong 8");
});

test("a typo that gets no answer is one guess though the storage is full", async () => {
  const [phone, keepReceiptsIn] = [new Phone(), newStorage()];
  keepReceiptsIn.setItem = () => assert.fail("the quota is exceeded");
  for (let load = 0; load < 3; load++) {
    phone.restart({ keepReceiptsIn });
    await phone.doubt(recover(TYPO), "lose", isFinish);
  }
  assert.equal(await phone.ask(recover(OLD)), "key 9");
});

test("an anchor that could not be stored stays the same until its verdict is seen", () => {
  const [storage, verdicts] = [newStorage(), new Map<string, () => void>()];
  const owner = { fleet: new Uint8Array(32), account: "ana" };
  const screen = () => new Anchor(owner, verdicts, storeIn(itemsOf(storage)).anchors);
  const setItem = storage.setItem.bind(storage);
  storage.setItem = () => assert.fail("the quota is exceeded");
  const [first, later] = [screen().get(), screen()];
  storage.setItem = setItem;
  assert.deepEqual(later.get(), first);
  later.noteVerdict();
  later.acknowledge();
  assert.notDeepEqual(screen().get(), first);
});

test("a person who sees each verdict locks the account with one wrong password", async () => {
  const [phone, keepReceiptsIn] = [new Phone(), newStorage()];
  for (let left = 9; left >= 0; left--) {
    phone.restart({ keepReceiptsIn });
    assert.equal(await phone.ask(recover(TYPO)), `wrong ${left}`);
    phone.account.acknowledge();
  }
  assert.equal(await phone.ask(recover(OLD)), "locked");
});

test("two phones pay separately", async () => {
  const phone = new Phone();
  for (const keepReceiptsIn of [newStorage(), newStorage()]) {
    phone.restart({ keepReceiptsIn });
    await phone.doubt(recover(TYPO), "lose", isFinish);
  }
  assert.equal(phone.vault.guessesLeft, 8);
});

test("a box that knows no anchors judges the same try without", async () => {
  const phone = new Phone();
  phone.vault.knowsNoAnchors = true;
  phone.restart({ keepReceiptsIn: newStorage() });
  const kinds: number[] = [];
  const serve: typeof phone.vault.serve = (heard) => {
    if (isFinish(heard)) kinds.push(heard.message[0]!);
    return phone.vault.serve(heard);
  };
  assert.equal(await phone.ask(recover(TYPO), serve), "wrong 9");
  assert.equal(await phone.ask(recover(OLD), serve), "key 9");
  assert.deepEqual(kinds, [7, 0, 0]);
});

test("a folder keeps the first anchor, and the latest mark", (t) => {
  const path = mkdtempSync(`${tmpdir()}/anchor-`);
  t.after(() => rmSync(path, { recursive: true }));
  const [{ anchors }, filled] = [folder(path), (length: number, byte: number) => Buffer.alloc(length, byte)];
  anchors.use("name", filled(32, 1), filled(8, 2));
  anchors.use("name", filled(32, 3), filled(8, 4));
  assert.deepEqual(anchors.read("name"), Buffer.concat([filled(32, 1), filled(8, 4)]));
  anchors.remove("name");
  assert.deepEqual(readdirSync(path), []);
});

test("with no home, no anchor goes to the working folder or to one that all users can write", (t) => {
  const [path, { env }] = [mkdtempSync(`${tmpdir()}/anchor-`), process];
  t.after(() => ((process.env = env), rmSync(path, { recursive: true })));
  for (const home of [{}, { HOME: "" }, { HOME: "home", XDG_STATE_HOME: "state" }]) {
    process.env = home;
    assert.equal(platformFor().anchors?.(), undefined);
  }
  process.env = { HOME: path };
  platformFor().anchors?.()?.use("name", Buffer.alloc(32), Buffer.alloc(8));
  assert.deepEqual(readdirSync(`${path}/.local/state/hushvault/anchors`), ["name.anchor"]);
});
