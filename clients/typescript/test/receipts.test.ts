// The saved bookmark: any number of writes in doubt, the places where it is kept, and the receipts of 0.1.0.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import {
  cpSync,
  existsSync,
  mkdirSync,
  mkdtempSync,
  readFileSync,
  readdirSync,
  rmSync,
  symlinkSync,
  writeFileSync,
} from "node:fs";
import { tmpdir } from "node:os";
import { test, type TestContext } from "node:test";
import { numberToBytesBE } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { join } from "../src/protocol/primitives.js";
import { decodeReceipt, encodeReceipt } from "../src/protocol/receipt.js";
import { itemsOf } from "../src/store.js";
import { OWNER, PEPPER, credentialsWith, type Heard } from "./fake-fleet.js";
import {
  KEY,
  NEW,
  NEW_KEY,
  OLD,
  Phone,
  TYPO,
  WRITES,
  change,
  isFinish,
  newStorage,
  type Request,
} from "./troubled-phone.js";
import { idIn, isWritingTry } from "./vault.js";
import { workspaceFile } from "./vectors.js";

const recover =
  (password: string): Request =>
  (account) =>
    account.recover(password);
const reset =
  (password: string): Request =>
  (account) =>
    account.resetPassword(KEY, password);
const resume: Request = (account) => account.resume(account.receipt!);

function newFolder(t: TestContext): string {
  const folder = mkdtempSync(`${tmpdir()}/hushvault-receipts-`);
  t.after(() => rmSync(folder, { recursive: true }));
  return `${folder}/receipts`;
}

function fileName(receipt: string, account = "ana"): string {
  const stem = bytesToHex(sha256(join(receipt)));
  return `${stem}.${bytesToHex(sha256(join(stem, account))).slice(0, 16)}.receipt`;
}

/** What the next process finds if this one is killed now. */
function afterAKill(t: TestContext, place: Storage | string): Storage | string {
  if (typeof place === "string") {
    const folder = newFolder(t);
    cpSync(place, folder, { recursive: true });
    return folder;
  }
  const [storage, items] = [newStorage(), itemsOf(place)];
  for (const key of items.keys()) storage.setItem(key, items.getItem(key)!);
  return storage;
}

test("whichever of twelve resets in doubt arrives, the old password is not tried", async (t) => {
  let date = 0;
  t.mock.method(Date, "now", () => date);
  for (const arrives of [0, 5, 11]) {
    for (const resumes of [false, true]) {
      const [phone, held] = [new Phone(), [] as Heard[]];
      for (let count = 0; count < 12; count++) {
        date = 1000 + count;
        await phone.doubt(reset(`${NEW}-${count}`), "hold", isFinish);
        held.push(phone.held.at(-1)!);
        phone.restart({ storedReceipt: phone.receipt });
        assert.equal(await phone.ask(resume), "unknown not_yet");
      }
      phone.vault.serve(held[arrives]!);
      const expected =
        arrives === 11 ? ["refused earlier_change", "changed"] : ["refused own_change", "unknown own_change"];
      assert.equal(await phone.ask(resumes ? resume : recover(OLD)), expected[Number(resumes)]);
      assert.equal(phone.account.passwordSetAt, arrives === 11 ? undefined : 1000 + arrives);
      assert.equal(await phone.ask(recover(`${NEW}-${arrives}`)), "key 10");
    }
  }
});

test("a change that another device has since replaced is not reported as in force", async () => {
  const phone = new Phone();
  await phone.doubt(change, "lose");
  phone.vault.store("medlar-row-9", KEY);
  phone.restart({ storedReceipt: phone.receipt });
  assert.equal(await phone.ask(resume), "unknown maybe_changed");
});

test("a write that is done does not end the receipt of another that can still replace it", async () => {
  const phone = new Phone();
  await phone.doubt(reset(NEW), "lose", isFinish);
  // As if it had been sent once more, under the version that it made.
  const storedReceipt = encodeReceipt({ ...decodeReceipt(phone.receipt!, OWNER)!, last: 2 }, OWNER);
  phone.restart();
  await phone.doubt((account) => account.changePassword(NEW, "medlar-row-9"), "hold");
  phone.restart({ storedReceipt });
  assert.equal(await phone.ask((account) => account.resume(phone.receipt!)), "unknown own_change");
  assert.equal(await phone.ask(recover(NEW), phone.atTheWorstMoment), "refused maybe_changed");
});

test("with nowhere to save, a call that replaces the password sends nothing", async () => {
  const phone = new Phone();
  phone.restart({ onReceipt: undefined });
  for (const request of [change, reset(NEW), (account) => account.repair(KEY, NEW)] as Request[])
    assert.equal(await phone.ask(request), "refused not_saved");
  assert.deepEqual(phone.fleet.heard, []);
  for (const [request, result] of WRITES.slice(1)) assert.equal(await phone.ask(request), result);
});

test("no write leaves before its receipt is stored", async (t) => {
  const [phone, file] = [new Phone(), newFolder(t)];
  writeFileSync(file, "");
  for (const place of [
    { onReceipt: () => new Promise<void>(() => {}) },
    { onReceipt: () => Promise.reject(new Error("the disk is full")) },
    { keepReceiptsIn: { ...newStorage(), setItem: () => assert.fail("over the quota") } },
    { keepReceiptsIn: file },
  ]) {
    phone.restart(place);
    assert.deepEqual([await phone.ask(change), phone.account.receipt], ["refused not_saved", undefined]);
    assert.equal(await phone.ask(recover(OLD)), "key 10");
  }
  assert.ok(!phone.fleet.heard.some(isWritingTry));
});

test("a store keeps a receipt until the app has acted on the result", async (t) => {
  for (let keepReceiptsIn of [newStorage(), newFolder(t)]) {
    const phone = new Phone();
    const restart = () => phone.restart({ keepReceiptsIn, onReceipt: undefined });
    restart();
    assert.equal(await phone.ask(change), "changed");
    for (const _ of [1, 2]) {
      keepReceiptsIn = afterAKill(t, keepReceiptsIn);
      restart();
      assert.equal(await phone.ask(recover(OLD)), "refused earlier_change");
      await phone.ask((account) => account.status());
    }
    phone.account.acknowledge();
    assert.equal(restart().receipt, undefined);
  }
});

// See journal/bugs/refused-until-acknowledged.md.
test("a try is refused once though the app never acknowledges", async (t) => {
  for (const isShown of [true, false]) {
    for (const place of [newStorage(), newFolder(t)]) {
      const phone = new Phone();
      for (const [request, expected] of [
        [change, "changed"],
        [recover(NEW), "refused earlier_change"],
      ] as const) {
        phone.restart({ keepReceiptsIn: place });
        assert.equal(await phone.ask(request), expected);
      }
      if (isShown) phone.fleet.unshown.forEach((it) => it());
      phone.restart({ keepReceiptsIn: isShown ? afterAKill(t, place) : place });
      assert.equal(await phone.ask(recover(NEW)), "key 10");
    }
  }
});

test("a refusal that is shown late does not acknowledge a later write", async (t) => {
  const [phone, keepReceiptsIn] = [new Phone(), newStorage()];
  phone.restart({ keepReceiptsIn });
  await phone.doubt(change, "lose");
  assert.equal(await phone.ask(recover(OLD)), "refused earlier_change");
  assert.equal(await phone.ask(reset(OLD)), "changed");
  phone.fleet.unshown.forEach((it) => it());
  assert.ok(phone.restart({ keepReceiptsIn: afterAKill(t, keepReceiptsIn) }).receipt);
});

test("in Node a result counts as shown unless an exception or a signal ends the process", () => {
  const platform = new URL("../src/platform/node.js", import.meta.url).href;
  const start = `import { platformFor } from "${platform}"; platformFor().whenShown(() => console.log("shown"));`;
  const kill = `process.kill(process.pid, "SIGKILL")`;
  for (const [end, said] of [
    ["", "shown\n"],
    ["process.exit(1)", "shown\n"],
    [`setTimeout(() => ${kill}, 1500)`, "shown\n"],
    ["throw new Error()", ""],
    ["Promise.reject(new Error())", ""],
    [kill, ""],
  ]) {
    const { stdout } = spawnSync(process.execPath, ["--input-type=module", "-e", start + end]);
    assert.equal(String(stdout), said, end);
  }
});

// See journal/bugs/receipt-of-a-dropped-fleet.md.
test("a receipt of an unknown fleet refuses one try, only if the account may have come from there", async (t) => {
  const writer = new Phone();
  await writer.doubt(change, "lose");
  const text = encodeReceipt(decodeReceipt(writer.receipt!, OWNER)!, {
    ...OWNER,
    fleet: sha256(OWNER.fleet),
  });
  const unmarked = fileName(text).replace(/\..*\./, ".");
  for (const [name, hasArrived, first] of [
    [fileName(text), true, "refused maybe_changed"],
    [fileName(text), undefined, "refused maybe_changed"],
    [fileName(text), false, "key 10"],
    [unmarked, true, "refused maybe_changed"],
    [unmarked, false, "key 10"],
    [fileName(text, "ben"), true, "key 10"],
  ] as const) {
    const [storage, folder] = [newStorage(), newFolder(t)];
    storage.setItem(`hushvault receipt ${text}`, name.replace(".receipt", ""));
    mkdirSync(folder);
    writeFileSync(`${folder}/${name}`, text);
    for (const keepReceiptsIn of [storage, folder]) {
      const phone = new Phone();
      phone.vault.hasArrived = hasArrived;
      for (const expected of [first, "key 10"]) {
        phone.restart({ keepReceiptsIn });
        assert.equal(await phone.ask(recover(OLD)), expected);
        // What it has learned is kept.
        phone.vault.hasArrived = undefined;
      }
    }
  }
});

test("a receipt with no mark is read whole, and gets one", async (t) => {
  const [phone, keepReceiptsIn] = [new Phone(), newFolder(t)];
  await phone.doubt(change, "lose");
  const name = fileName(phone.receipt!);
  mkdirSync(keepReceiptsIn);
  writeFileSync(`${keepReceiptsIn}/${name.replace(/\..*\./, ".")}`, phone.receipt!);
  phone.restart({ keepReceiptsIn });
  assert.equal(await phone.ask(resume), "changed");
  assert.deepEqual(readdirSync(keepReceiptsIn), [name]);
});

test("accounts that share a store hear of each other's writes, and leave a stranger's receipt alone", async (t) => {
  const [phone, keepReceiptsIn] = [new Phone(), newFolder(t)];
  const otherTab = phone.restart({ keepReceiptsIn });
  phone.restart({ keepReceiptsIn });
  await phone.doubt(change, "lose");
  const strangers = encodeReceipt(decodeReceipt(phone.receipt!, OWNER)!, { ...OWNER, account: "ben" });
  const file = fileName(strangers, "ben");
  writeFileSync(`${keepReceiptsIn}/${file}`, strangers);
  phone.account = otherTab;
  assert.equal(await phone.ask(recover(OLD)), "refused earlier_change");
  assert.equal(await phone.ask(recover(NEW)), "key 10");
  phone.account.acknowledge();
  assert.deepEqual(readdirSync(keepReceiptsIn), [file]);
});

test("a stored receipt that is damaged costs one refusal, and no guess", async () => {
  const phone = new Phone();
  await phone.doubt(change, "lose");
  phone.restart({ storedReceipt: phone.receipt!.slice(0, 50) });
  assert.deepEqual(
    [await phone.ask(recover(OLD)), await phone.ask(recover(NEW))],
    ["refused maybe_changed", "key 10"],
  );
  phone.restart({ storedReceipt: `\ufeff${phone.receipt!.toUpperCase()}\r\n` });
  assert.equal(await phone.ask(resume), "changed");
});

test("the receipt of a new key lasts until a recovery has shown that key", async () => {
  const phone = new Phone();
  await phone.doubt((account) => account.replaceKey(OLD, NEW_KEY), "lose");
  phone.restart({ storedReceipt: phone.receipt });
  assert.deepEqual([await phone.ask(recover(TYPO)), phone.account.receipt], ["wrong 9", phone.receipt]);
  assert.deepEqual([await phone.ask(recover(OLD)), phone.account.receipt], ["key 9", undefined]);
});

test("a password that was called wrong costs no second guess until the record changes", async () => {
  const phone = new Phone();
  assert.equal(await phone.ask(recover(NEW)), "wrong 9");
  assert.equal(await phone.ask(recover(TYPO)), "wrong 8");
  for (const again of [recover(NEW), recover(NEW), (account) => account.erase(NEW)] as Request[])
    assert.equal(await phone.ask(again), "wrong 8");
  assert.equal(phone.fleet.finishes.length, 2);
  phone.vault.store(NEW, KEY);
  assert.deepEqual([await phone.ask(recover(TYPO)), await phone.ask(recover(NEW))], ["wrong 7", "key 7"]);
});

/** As release 0.1.0 wrote it. */
function receiptOfVersion4(...entries: [flags: number, version: number, finish: Heard][]): string {
  const body = join(
    ...entries.map(([flags, version, finish]) =>
      join(
        flags,
        numberToBytesBE(version, 4),
        hexToBytes(idIn(finish).padEnd(64, "0")),
        numberToBytesBE(Date.now(), 8),
      ),
    ),
  );
  return bytesToHex(
    join(body, sha256(join("hushvault v4 receipt", OWNER.fleet, body, "ana")).subarray(0, 4)),
  );
}

test("a receipt of version 4 still says what its write did", async () => {
  for (const [kind, [request, result]] of [...WRITES, [reset(NEW), "changed"] as const].entries()) {
    const phone = new Phone();
    await phone.doubt(request, "hold", kind === 3 ? isFinish : isWritingTry);
    const old = receiptOfVersion4([kind + 128, 1, phone.held[0]!]);
    phone.restart();
    assert.equal(await phone.ask((account) => account.resume(old)), "unknown not_yet");
    phone.vault.serve(phone.held[0]!);
    assert.equal(await phone.ask((account) => account.resume(old)), result);
  }
});

test("a receipt that release 0.1.0 saved is read", () => {
  const read = (file: string) => JSON.parse(workspaceFile(`verification/released/0.1.0/${file}`));
  const { receipt } = read("expected.json").accounts.settled;
  const owner = { fleet: hexToBytes(read("test-fleet/fleet.json").fleet), account: "settled" };
  const write = { kind: "password", name: hexToBytes(receipt.slice(10, 74)), isLatest: true };
  assert.deepEqual(decodeReceipt(receipt, owner), {
    ...write,
    floor: 1,
    first: 1,
    last: 1,
    date: parseInt(receipt.slice(74, 90), 16),
    earlier: [],
    hasUnnamed: false,
  });
});

test("a full receipt of version 4 stands also for the write that it dropped", async () => {
  const phone = new Phone();
  await phone.doubt(change, "lose");
  await phone.doubt((account) => account.replaceKey(NEW, NEW_KEY), "hold");
  phone.restart({
    storedReceipt: receiptOfVersion4(
      ...Array(10).fill([1, 2, phone.held[0]!]).with(0, [1, 2, phone.fleet.finishes[0]!]),
    ),
  });
  assert.deepEqual(
    [await phone.ask(recover(OLD)), await phone.ask(recover(NEW))],
    ["refused maybe_changed", "key 10"],
  );
});

test("a receipt that cannot be removed refuses one try, and not all", async () => {
  const phone = new Phone();
  const keepReceiptsIn = Object.assign(newStorage(), { removeItem: () => assert.fail("read-only") });
  phone.restart({ keepReceiptsIn });
  await phone.doubt(change, "lose");
  phone.restart({ keepReceiptsIn });
  for (const expected of ["refused earlier_change", "key 10", "key 10"])
    assert.equal(await phone.ask(recover(NEW)), expected);
});

test("a receipt that is damaged in its store refuses one try, and not all", async (t) => {
  for (const damage of [
    (it: string) => it.replace(/.$/, (digit) => (digit === "0" ? "1" : "0")),
    (it: string) => it.slice(0, 40),
    () => "",
  ]) {
    for (let keepReceiptsIn of [newStorage(), newFolder(t)]) {
      const phone = new Phone();
      phone.restart({ keepReceiptsIn });
      await phone.doubt(change, "lose");
      if (typeof keepReceiptsIn === "string") {
        const file = `${keepReceiptsIn}/${readdirSync(keepReceiptsIn).find((it) => it.endsWith(".receipt"))!}`;
        writeFileSync(file, damage(readFileSync(file, "utf8")));
      } else {
        const key = `hushvault receipt ${phone.receipt}`;
        keepReceiptsIn.setItem(key.replace(phone.receipt!, damage), keepReceiptsIn.getItem(key)!);
        keepReceiptsIn.removeItem(key);
      }
      // The first process ends before the person has seen anything.
      for (const _ of [1, 2]) {
        keepReceiptsIn = afterAKill(t, keepReceiptsIn);
        phone.restart({ keepReceiptsIn });
        assert.equal(await phone.ask(recover(OLD)), "refused maybe_changed");
      }
      phone.account.acknowledge();
      phone.restart({ keepReceiptsIn });
      assert.equal(await phone.ask(recover(NEW)), "key 10");
    }
  }
});

test("a receipt that release 0.2.0 left in the storage is read", async () => {
  const [phone, keepReceiptsIn] = [new Phone(), newStorage()];
  await phone.doubt(change, "lose");
  keepReceiptsIn.setItem(`hushvault receipt ${phone.receipt}`, "");
  phone.restart({ keepReceiptsIn });
  assert.equal(await phone.ask(resume), "changed");
});

test("a store that cannot be read does not pass for one with no receipt", async (t) => {
  const [phone, keepReceiptsIn] = [new Phone(), newFolder(t)];
  symlinkSync(keepReceiptsIn, keepReceiptsIn);
  assert.ok(phone.restart({ keepReceiptsIn }).receipt);
  assert.deepEqual(
    [await phone.ask(resume), await phone.ask(recover(OLD))],
    ["unknown not_saved", "refused not_saved"],
  );
});

function fill(storage: Storage): void {
  const roomy = { ...storage };
  storage.setItem = (key, value) => {
    assert.ok(value.length <= (roomy.getItem(key)?.length ?? -1), "over the quota");
    roomy.setItem(key, value);
  };
}

test("a receipt in a full storage does not answer for the change that was refused", async () => {
  const [phone, keepReceiptsIn] = [new Phone(), newStorage()];
  phone.restart({ keepReceiptsIn });
  await phone.doubt(change, "lose");
  fill(keepReceiptsIn);
  assert.equal(await phone.ask(reset("medlar-row-9")), "refused not_saved");
  phone.restart({ keepReceiptsIn });
  assert.equal(await phone.ask(resume), "unknown own_change");
});

test("a reset that was sent again under its own version refuses one change, and not all", async () => {
  const phone = new Phone();
  await phone.doubt(reset("medlar-row-9"), "hold", isFinish);
  await phone.doubt(reset(NEW), "lose", isFinish);
  phone.restart({
    storedReceipt: encodeReceipt({ ...decodeReceipt(phone.receipt!, OWNER)!, last: 2 }, OWNER),
  });
  for (const expected of ["refused own_change", "erased"]) {
    assert.equal(await phone.ask((account) => account.erase(NEW)), expected);
    phone.restart({ storedReceipt: phone.account.receipt });
  }
});

test("a new password that took effect is named though another device has written since", async (t) => {
  t.mock.method(Date, "now", () => 1000);
  const phone = new Phone();
  await phone.doubt(change, "lose");
  phone.vault.store(NEW, NEW_KEY);
  assert.deepEqual(
    [await phone.ask(recover(OLD)), phone.account.passwordSetAt],
    ["refused maybe_changed", 1000],
  );
});

test("a file that is saved anew and damaged again is heeded again", async (t) => {
  const [phone, keepReceiptsIn] = [new Phone(), newFolder(t)];
  phone.restart({ keepReceiptsIn });
  await phone.doubt(change, "lose");
  for (let round = 0; round < 4; round++) {
    for (const file of readdirSync(keepReceiptsIn)) writeFileSync(`${keepReceiptsIn}/${file}`, "");
    phone.restart({ keepReceiptsIn });
    assert.equal(await phone.ask(recover(OLD)), "refused maybe_changed");
    phone.account.acknowledge();
  }
});

test("a typo that began under an old ticket is known too", async () => {
  const phone = new Phone();
  assert.equal(await phone.ask(recover(OLD)), "key 10");
  phone.vault.store(NEW, KEY);
  for (const _ of [1, 2, 3]) assert.equal(await phone.ask(recover(TYPO)), "wrong 9");
});

test("no password is named after an erasure", async () => {
  const phone = new Phone();
  await phone.doubt(reset(NEW), "lose", isFinish);
  await phone.doubt((account) => account.erase(NEW), "lose");
  assert.equal(await phone.ask(reset("1234")), "invalid");
  assert.deepEqual(
    [await phone.ask(resume), phone.account.passwordSetAt],
    ["unknown maybe_changed", undefined],
  );
});

test("a typo in a change that no record can follow costs no guess", async () => {
  for (const [version, result] of [
    [998, "wrong 9"],
    [999, "invalid"],
  ] as const) {
    const phone = new Phone();
    phone.vault.version = version;
    assert.equal(await phone.ask((account) => account.changePassword(TYPO, NEW)), result);
  }
});

test("a typo stays known when an earlier write is repeated", async () => {
  const [phone, replace] = [new Phone(), WRITES[1]![0]];
  await phone.doubt(replace, "lose");
  assert.deepEqual(
    [await phone.ask(recover(TYPO)), await phone.ask(replace), await phone.ask(recover(TYPO))],
    ["wrong 9", "changed", "wrong 9"],
  );
});

// A folder that has the next receipt's name stands for a full disk, and is a damaged receipt too.
test("a damaged file on a full disk refuses one try, and not all", async (t) => {
  const [phone, keepReceiptsIn] = [new Phone(), newFolder(t)];
  mkdirSync(`${keepReceiptsIn}/any.receipt`, { recursive: true });
  for (const expected of ["refused maybe_changed", "refused maybe_changed", "key 10"]) {
    const first = phone.restart({ keepReceiptsIn }).receipt!;
    assert.equal(await phone.ask(recover(OLD)), expected);
    const paths = [first, phone.account.receipt!].map((it) => `${keepReceiptsIn}/${fileName(it)}`);
    if (existsSync(paths[1]!)) phone.account.acknowledge();
    for (const path of paths) {
      rmSync(path, { force: true, recursive: true });
      mkdirSync(path);
    }
  }
});

test("a full disk keeps the receipt that the last release reads", async (t) => {
  const [phone, keepReceiptsIn] = [new Phone(), newFolder(t)];
  phone.restart({ keepReceiptsIn });
  await phone.doubt(change, "hold");
  const receipt = phone.account.receipt!;
  writeFileSync(`${keepReceiptsIn}/any.receipt`, "");
  const blocked = fileName(phone.restart({ keepReceiptsIn }).receipt!);
  mkdirSync(`${keepReceiptsIn}/${blocked}`);
  phone.account.acknowledge();
  const readable = readdirSync(keepReceiptsIn).filter((it) => it.endsWith(".receipt") && it !== blocked);
  assert.deepEqual(readable.map((it) => readFileSync(`${keepReceiptsIn}/${it}`, "utf8")).sort(), [
    "",
    receipt,
  ]);
});

test("several writes in doubt in a full store refuse one process, and not all", async (t) => {
  for (const keepReceiptsIn of [newStorage(), newFolder(t)]) {
    const phone = new Phone();
    for (const how of ["lose", "hold", "hold"] as const) {
      phone.restart({ keepReceiptsIn });
      await phone.doubt(reset(NEW), how, isFinish);
    }
    if (typeof keepReceiptsIn === "string") {
      // A folder that has the next receipt's name leaves no room for it. The note keeps it from passing for damage.
      const next = encodeReceipt({ ...decodeReceipt(phone.receipt!, OWNER)!, floor: 2 }, OWNER);
      const name = `${bytesToHex(sha256(join(next)))}.receipt`;
      mkdirSync(`${keepReceiptsIn}/${fileName(next)}`);
      writeFileSync(`${keepReceiptsIn}/${bytesToHex(sha256(join(name, OWNER.fleet, "ana")))}.noted`, "");
    } else fill(keepReceiptsIn);
    const inANewProcess = async () => {
      phone.restart({ keepReceiptsIn });
      return (await phone.ask(recover(NEW)).finally(() => phone.account.acknowledge())).split(" ")[0];
    };
    assert.deepEqual([await inANewProcess(), await inANewProcess()], ["refused", "key"]);
    phone.vault.serve(phone.held[0]!);
    assert.deepEqual([await inANewProcess(), await inANewProcess()], ["refused", "key"]);
  }
});

test("a save that stalls is not overtaken, even by another account's", async () => {
  const [phone, stored, stalls] = [new Phone(), [] as string[], [] as (() => void)[]];
  const onReceipt = async (receipt: string) => {
    if (stalls.length === 0) await new Promise<void>((resolve) => stalls.push(resolve));
    stored.push(receipt);
  };
  const client = phone.fleet.client();
  for (const _ of [1, 2]) {
    phone.account = client.account("ana", credentialsWith(PEPPER), { site: 0, onReceipt });
    for (const _ of [1, 2]) assert.equal(await phone.ask(change), "refused not_saved");
  }
  stalls[0]!();
  await phone.doubt(change, "lose");
  assert.equal(stored.at(-1), phone.account.receipt);
});

test("a write that comes during another call does not get an earlier write's result", async () => {
  for (const isDuringAStatus of [true, false]) {
    const phone = new Phone();
    const withASecond =
      (first: Request): Request =>
      async (account) => {
        const outcome = first(account);
        assert.equal((await reset("medlar-row-9")(account)).result, "invalid");
        return outcome;
      };
    await phone.doubt(isDuringAStatus ? change : withASecond(change), "lose");
    if (isDuringAStatus) await phone.ask(withASecond((account) => account.status()));
    assert.equal(phone.account.receipt, phone.receipt);
    phone.restart({ storedReceipt: phone.receipt });
    assert.equal(await phone.ask(resume), "unknown own_change");
  }
});

test("a receipt of 0.2.0 in a full storage refuses one try, and none after a reload", async () => {
  const [phone, keepReceiptsIn] = [new Phone(), newStorage()];
  phone.fleet.sessionStorage = newStorage();
  for (const how of ["lose", "hold"] as const) {
    phone.restart({ keepReceiptsIn });
    await phone.doubt(reset(NEW), how, isFinish);
  }
  keepReceiptsIn.setItem(keepReceiptsIn.key(0)!, "");
  fill(keepReceiptsIn);
  const afterAReload = async () => {
    phone.restart({ keepReceiptsIn });
    return (await phone.ask(recover(NEW)).finally(() => phone.account.acknowledge())).split(" ")[0];
  };
  assert.deepEqual([await afterAReload(), await afterAReload()], ["refused", "key"]);
  phone.vault.serve(phone.held[0]!);
  assert.deepEqual([await afterAReload(), await afterAReload()], ["refused", "key"]);
  assert.equal(phone.fleet.sessionStorage.length, 0);
});

test("a store is listed once as an account is made", () => {
  const [phone, storage, listed] = [new Phone(), newStorage(), [] as number[]];
  storage.setItem("the app's own", "");
  storage.key = (at) => (listed.push(at), "the app's own");
  phone.restart({ keepReceiptsIn: storage });
  assert.deepEqual(listed, [0]);
});
