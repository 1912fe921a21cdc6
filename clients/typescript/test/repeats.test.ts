// A call that ended as `unknown`, and what an app does next, against a box that judges real proofs.

import assert from "node:assert/strict";
import { test } from "node:test";
import { bytesToHex } from "@noble/hashes/utils.js";
import type { Account, Options, Outcome } from "../src/index.js";
import { ANSWER, COST, FakeFleet, PEPPER, credentialsWith, type Heard, type Script } from "./fake-fleet.js";
import { Vault, isWritingTry } from "./vault.js";

const [OLD, NEW, TYPO] = ["plum-tree-41", "pear-orchard-77", "plum-tree-14"];
const [KEY, NEW_KEY] = [new Uint8Array(32).fill(1), new Uint8Array(32).fill(2)];
const DEAR = { memory_kib: 64, passes: 2, lanes: 1 };

type Request = (account: Account) => Promise<Outcome>;
const change: Request = (account) => account.changePassword(OLD, NEW);
const WRITES: [Request, string][] = [
  [change, "changed"],
  [(account) => account.replaceKey(OLD, NEW_KEY), "changed"],
  [(account) => account.erase(OLD), "erased"],
];

/** A phone whose fleet file has a higher cost than the record. */
class Phone {
  readonly vault = new Vault().store(OLD, KEY);
  readonly fleet = new FakeFleet([this.vault.serve]);
  readonly held: Heard[] = [];
  receipt?: string;
  account = this.restart();

  restart(options?: Options): Account {
    const onReceipt = (receipt: string) => void (this.receipt = receipt);
    return (this.account = this.fleet.account({ onReceipt, ...options }, DEAR, COST));
  }

  async ask(request: Request, script: Script = this.vault.serve): Promise<string> {
    this.fleet.scripts = [script];
    const outcome = await this.fleet.run(request(this.account));
    const detail =
      "obstacle" in outcome ? outcome.obstacle : "guessesLeft" in outcome ? outcome.guessesLeft : "";
    return `${outcome.result} ${detail}`.trim();
  }

  /** The gateway loses the answers to such calls, or holds the calls back. */
  async doubt(request: Request, how: "lose" | "hold", isStruck = isWritingTry): Promise<void> {
    const said = await this.ask(request, (heard) => {
      if (!isStruck(heard)) return this.vault.serve(heard);
      how === "lose" ? this.vault.serve(heard) : this.held.push(heard);
      return "silence";
    });
    assert.match(said, /^unknown/);
  }

  /** It delivers what it has held just before the next `Finish`. */
  readonly atTheWorstMoment: Script = (heard) => {
    if (heard.kind === "finish") this.held.splice(0).forEach(this.vault.serve);
    return this.vault.serve(heard);
  };
}

const isFinish = ({ kind }: Heard) => kind === "finish";

test("a repeated write hears what it did, after a new cost, a preparation, a renewal and an hour", async () => {
  for (const [request, result] of WRITES) {
    for (const how of ["lose", "hold"] as const) {
      const phone = new Phone();
      await phone.doubt(request, how);
      phone.account.renew(credentialsWith(PEPPER));
      await phone.fleet.run(phone.account.prepare());
      await phone.fleet.run(phone.fleet.sleep(3600_000));
      assert.equal(await phone.ask(request, phone.atTheWorstMoment), result);
      assert.deepEqual([phone.vault.version, phone.vault.guessesLeft], [2, 10]);
    }
  }
});

test("a repeated write that another device has overtaken sends no proof", async () => {
  for (const [request] of WRITES) {
    for (const isStruck of [isFinish, isWritingTry]) {
      const phone = new Phone();
      await phone.doubt(request, "hold", isStruck);
      phone.vault.store("quince-hedge-7", KEY);
      assert.equal(await phone.ask(request), "refused overtaken");
      assert.equal(phone.vault.guessesLeft, 10);
    }
  }
});

test("a repeat that is cancelled while it starts is unknown, and loses nothing", async () => {
  const phone = new Phone();
  await phone.doubt(change, "lose");
  const cancelled: Request = (account) => account.changePassword(OLD, NEW, { signal: AbortSignal.abort() });
  assert.equal(await phone.ask(cancelled), "unknown cancelled");
  assert.equal(await phone.ask(change), "changed");
});

test("a retyped typo hears the present count, and costs one guess though the record has another cost", async () => {
  const phone = new Phone();
  await phone.doubt((account) => account.recover(TYPO), "lose", isFinish);
  for (const left of [8, 7])
    assert.equal(await phone.ask((account) => account.recover(`typo ${left}`)), `wrong ${left}`);
  phone.vault.store(OLD, KEY, DEAR);
  assert.equal(await phone.ask((account) => account.recover(TYPO)), "wrong 7");
  assert.equal(phone.vault.guessesLeft, 7);
});

test("a repeat does not call a password wrong that has become right", async () => {
  for (const isReplaced of [false, true]) {
    const [phone, recover] = [new Phone(), (account: Account) => account.recover(NEW)];
    await phone.doubt(recover, "lose", isFinish);
    if (isReplaced) phone.vault.store(NEW, KEY);
    phone.fleet.scripts = [phone.vault.serve];
    const expected = { result: "wrong", guessesLeft: 9, ...(isReplaced && { isOutdated: true }) };
    assert.deepEqual(await phone.fleet.run(recover(phone.account)), expected);
    assert.equal(await phone.ask(recover), isReplaced ? "key 9" : "wrong 8");
  }
});

test("a repeat takes no answer that was made for the call before it", async () => {
  const recover: Request = (account) => account.recover(OLD);
  const enroll: Request = (account) => account.enroll(OLD, KEY);
  for (const [request, result] of [
    [recover, "key 9"],
    [enroll, "enrolled 9"],
  ] as const) {
    const phone = new Phone();
    if (request === enroll) phone.vault.record = undefined;
    const kept = new Map<string, ReturnType<Script>>();
    // The gateway withholds the answers that would end the call, and has them for any copy that comes later.
    const withholding: Script = (heard, id) => {
      const answer = phone.vault.serve(heard);
      if (!isFinish(heard) || !phone.vault.record) return answer;
      kept.set(id!, answer);
      return "silence";
    };
    assert.match(await phone.ask(request, withholding), /^unknown/);
    phone.vault.wrong.push("rival");
    assert.equal(await phone.ask(request, (heard, id) => kept.get(id!) ?? phone.vault.serve(heard)), result);
  }
});

test("a typo stays in doubt through a time with no record", async () => {
  const phone = new Phone();
  const typo: Request = (account) => account.recover(TYPO);
  await phone.doubt(typo, "lose", isFinish);
  const erased: Script = () => ANSWER.noAccount;
  assert.equal(await phone.ask((account) => account.recover(OLD), erased), "no_account");
  phone.vault.store(OLD, KEY);
  assert.equal(await phone.ask(typo), "wrong 9");
});

test("a password that a change in doubt has replaced is not tried", async () => {
  for (const how of ["lose", "hold"] as const) {
    const phone = new Phone();
    await phone.doubt(change, how);
    assert.equal(
      await phone.ask((account) => account.recover(OLD), phone.atTheWorstMoment),
      "refused earlier_change",
    );
    assert.equal(await phone.ask((account) => account.recover(NEW)), "key 10");
  }
});

test("a password that a reset in doubt may have replaced is not tried before the app has been told", async () => {
  for (const how of ["lose", "hold"] as const) {
    const phone = new Phone();
    phone.vault.store(OLD, KEY, DEAR);
    await phone.doubt((account) => account.resetPassword(KEY, NEW), how, isFinish);
    const recover: Request = (account) => account.recover(OLD);
    assert.equal(await phone.ask(recover, phone.atTheWorstMoment), "refused earlier_change");
    assert.equal(await phone.ask((account) => account.recover(NEW)), "key 10");
    assert.equal(await phone.ask(recover), "wrong 9");
  }
});

// A box could count the old one as just before a reset that came before the recall, and so before later writes.
test("a repeated reset that a recall has not found sends no old finish again", async () => {
  const [phone, reset] = [new Phone(), (account: Account) => account.resetPassword(KEY, NEW)];
  await phone.doubt(reset, "hold", isFinish);
  phone.vault.store(OLD, KEY);
  const said = await phone.ask(reset, (heard) => {
    const isOld = isFinish(heard) && phone.held.some((held) => String(held.ticket) === String(heard.ticket));
    return isOld ? ANSWER.changed : phone.vault.serve(heard);
  });
  assert.deepEqual([said, phone.vault.keyUnder(NEW)], ["changed", KEY]);
});

test("a reset that the app has heard of does not answer for a later one", async () => {
  const phone = new Phone();
  const reset: Request = (account) => account.resetPassword(KEY, NEW);
  await phone.doubt(reset, "lose", isFinish);
  assert.equal(await phone.ask((account) => account.recover(OLD)), "refused earlier_change");
  phone.vault.store("medlar-row-9", KEY);
  assert.equal(await phone.ask(reset), "unknown earlier_change");
  assert.equal(await phone.ask(reset), "changed");
  assert.equal(await phone.ask((account) => account.recover(NEW)), "key 10");
});

test("a write that is made again after another call does not claim a record that is gone", async () => {
  const reset: Request = (account) => account.resetPassword(KEY, NEW);
  for (const [request, result] of [...WRITES, [reset, "changed"] as const]) {
    for (const isReplaced of [false, true]) {
      const phone = new Phone();
      await phone.doubt(request, "lose", request === reset ? isFinish : isWritingTry);
      if (isReplaced) phone.vault.store("medlar-row-9", KEY);
      await phone.ask((account) => account.status());
      assert.equal(await phone.ask(request), isReplaced ? "unknown earlier_change" : result);
      assert.equal(phone.vault.guessesLeft, 10);
    }
  }
});

test("an enrollment that is made again after no_account is enrolled only if the key is stored", async () => {
  const enroll: Request = (account) => account.enroll(OLD, KEY);
  for (const how of ["lose", "hold"] as const) {
    const phone = new Phone();
    [phone.vault.record, phone.vault.version] = [undefined, 0];
    await phone.doubt(enroll, how, isFinish);
    if (how === "lose") [phone.vault.record, phone.vault.version] = [undefined, 2];
    assert.equal(await phone.ask((account) => account.status()), "no_account");
    if (how === "lose") assert.equal(await phone.ask(enroll), "unknown overtaken");
    assert.deepEqual([await phone.ask(enroll), phone.vault.keyUnder(OLD)], ["enrolled 10", KEY]);
  }
});

test("a reset whose password was found wrong does not answer for a later one", async () => {
  const phone = new Phone();
  const reset: Request = (account) => account.resetPassword(KEY, NEW);
  await phone.doubt(reset, "lose", isFinish);
  // Racing resets take effect together, and make one version.
  phone.vault.store("medlar-row-9", KEY).version--;
  assert.equal(await phone.ask((account) => account.recover(NEW)), "wrong 9");
  assert.deepEqual([await phone.ask(reset), await phone.ask(reset)], ["unknown earlier_change", "changed"]);
  assert.deepEqual(phone.vault.keyUnder(NEW), KEY);
});

/** One copy takes effect, and another is answered after a reopening. The next `Finish` gets no answer. */
async function sendAResetUnderTheVersionThatItMade(phone: Phone): Promise<void> {
  const said = await phone.ask(
    (account) => account.resetPassword(KEY, NEW),
    (heard) => {
      const [isFirst, answer] = [phone.vault.version === 1, phone.vault.serve(heard)];
      return !isFinish(heard) ? answer : isFirst ? ANSWER.again : "silence";
    },
  );
  assert.match(said, /^unknown/);
}

test("news of a reset leaves a change of the version that it made in doubt", async () => {
  const phone = new Phone();
  await sendAResetUnderTheVersionThatItMade(phone);
  await phone.doubt((account) => account.changePassword(NEW, "medlar-row-9"), "hold");
  phone.restart();
  // A resumption that got through would bring the news itself.
  const resume: Request = (account) => account.resume(phone.receipt!);
  assert.match(await phone.ask(resume, () => "silence"), /^unknown/);
  const recover: Request = (account) => account.recover(NEW);
  assert.equal(await phone.ask(recover), "refused earlier_change");
  phone.held.forEach(phone.vault.serve);
  assert.equal(await phone.ask(recover), "refused earlier_change");
});

test("a reset that was sent again under the version that it made is recalled too, also by a new process", async () => {
  for (const restarts of [false, true]) {
    const phone = new Phone();
    await sendAResetUnderTheVersionThatItMade(phone);
    if (restarts) {
      phone.restart();
      assert.match(
        await phone.ask(
          (account) => account.resume(phone.receipt!),
          () => "silence",
        ),
        /^unknown/,
      );
    }
    assert.equal(await phone.ask((account) => account.recover(OLD)), "refused earlier_change");
  }
});

test("a resume whose signal is already aborted keeps the receipt", async () => {
  const phone = new Phone();
  await phone.doubt(change, "lose");
  const [stored, account] = [phone.receipt!, phone.restart()];
  assert.equal((await account.resume(stored, { signal: AbortSignal.abort() })).result, "unknown");
  assert.equal(account.receipt, stored);
  assert.equal(await phone.ask((account) => account.resume(stored)), "changed");
});

test("a write that is taken up again does not claim a record that a later write may have replaced", async () => {
  const phone = new Phone();
  const replace: Request = (account) => account.replaceKey(OLD, NEW_KEY);
  await phone.doubt(replace, "lose");
  phone.account.renew(credentialsWith(PEPPER));
  await phone.doubt((account) => account.replaceKey(OLD, KEY), "lose");
  assert.deepEqual(
    [await phone.ask(replace), await phone.ask(replace)],
    ["unknown earlier_change", "changed"],
  );
  assert.deepEqual(phone.vault.keyUnder(OLD), NEW_KEY);
});

test("a change that a later write has followed can be repeated for ever at no guess", async () => {
  const phone = new Phone();
  await phone.doubt(change, "lose");
  await phone.doubt((account) => account.replaceKey(NEW, NEW_KEY), "lose");
  for (const _ of [1, 2]) assert.equal(await phone.ask(change), "unknown earlier_change");
  assert.equal(phone.vault.guessesLeft, 10);
});

test("a new process learns from a receipt what a write did", async () => {
  for (const [request, result] of WRITES) {
    const phone = new Phone();
    await phone.doubt(request, "hold");
    assert.equal(phone.account.receipt, phone.receipt);
    const resume: Request = (account) => account.resume(phone.receipt!);
    phone.restart();
    assert.equal(await phone.ask(resume, () => "reset"), "unknown unreachable");
    assert.equal(await phone.ask(resume), "unknown not_yet");
    phone.vault.serve(phone.held[0]!);
    assert.deepEqual([await phone.ask(resume), phone.account.receipt], [result, undefined]);
  }
});

test("a wrong that resume has reported is not said again of a later record", async () => {
  const phone = new Phone();
  const erase: Request = (account) => account.erase(NEW);
  await phone.doubt(erase, "hold");
  phone.vault.serve(phone.held[0]!);
  assert.equal(await phone.ask((account) => account.resume(phone.receipt!)), "wrong 9");
  phone.vault.store(NEW, KEY);
  assert.deepEqual([await phone.ask(erase), phone.vault.guessesLeft], ["erased", 9]);
});

test("a right try names a typo that resume has reported", async () => {
  const phone = new Phone();
  await phone.doubt((account) => account.erase(TYPO), "lose");
  phone.restart();
  assert.equal(await phone.ask((account) => account.resume(phone.receipt!)), "wrong 9");
  await phone.doubt((account) => account.recover(OLD), "hold", isFinish);
  assert.ok(bytesToHex(phone.held[0]!.message).includes(`01${phone.vault.wrong[0]}`));
});

test("a receipt does not answer for a later call that has no entry in it", async () => {
  const laterCalls: Request[] = [
    (account) => account.changePassword(OLD, "medlar-row-9"),
    (account) => account.enroll(OLD, KEY),
    (account) => account.delete(),
  ];
  for (const later of laterCalls) {
    for (const obstacle of ["earlier_change", "overtaken"]) {
      const phone = new Phone();
      await phone.doubt(change, "hold");
      await phone.doubt(later, "hold", isFinish);
      assert.equal(phone.account.receipt, phone.receipt);
      obstacle === "overtaken" ? phone.vault.store(NEW, KEY) : phone.vault.serve(phone.held[0]!);
      phone.restart();
      assert.equal(await phone.ask((account) => account.resume(phone.receipt!)), `unknown ${obstacle}`);
    }
  }
});

test("a receipt answers for a repeat that was cut off only if no other call came between", async () => {
  const replace: Request = (account) => account.replaceKey(OLD, NEW_KEY);
  for (const result of ["changed", "unknown earlier_change"]) {
    const phone = new Phone();
    await phone.doubt(replace, "lose");
    if (result !== "changed") await phone.doubt((account) => account.erase(OLD), "lose");
    await phone.doubt(replace, "hold", () => true);
    phone.restart();
    assert.equal(await phone.ask((account) => account.resume(phone.receipt!)), result);
  }
});

test("a change that is made again after not_yet costs no guess, whenever the first arrives", async () => {
  const phone = new Phone();
  await phone.doubt(change, "hold");
  phone.restart();
  assert.equal(await phone.ask((account) => account.resume(phone.receipt!)), "unknown not_yet");
  assert.equal(await phone.ask(change, phone.atTheWorstMoment), "refused earlier_change");
  assert.equal(phone.vault.guessesLeft, 10);
});

test("a write that is made again after not_yet is refused once if another has got there first", async () => {
  for (const [request] of WRITES) {
    const phone = new Phone();
    await phone.doubt(request, "hold");
    phone.restart();
    assert.equal(await phone.ask((account) => account.resume(phone.receipt!)), "unknown not_yet");
    phone.vault.store(NEW, KEY);
    assert.equal(await phone.ask(request), "refused overtaken");
    assert.equal(await phone.ask((account) => account.recover(NEW)), "key 10");
    assert.equal(phone.account.receipt, undefined);
  }
});

test("a new key that arrives after not_yet is not taken for another device's", async () => {
  const phone = new Phone();
  const replace: Request = (account) => account.replaceKey(OLD, NEW_KEY);
  await phone.doubt(replace, "hold");
  phone.restart();
  assert.equal(await phone.ask((account) => account.resume(phone.receipt!)), "unknown not_yet");
  assert.equal(await phone.ask(replace, phone.atTheWorstMoment), "refused earlier_change");
  assert.equal(await phone.ask((account) => account.recover(OLD)), "key 10");
});

/** A reset is held back, and the app then repeats an earlier write without a network. A new process resumes. */
async function resumeBehindALiveReset(phone: Phone, repeated?: Request): Promise<string> {
  await phone.doubt((account) => account.resetPassword(KEY, "medlar-row-9"), "hold", isFinish);
  if (repeated) assert.match(await phone.ask(repeated, () => "silence"), /^unknown/);
  return resumeAnew(phone);
}

async function resumeAnew(phone: Phone): Promise<string> {
  phone.restart();
  const said = await phone.ask((account) => account.resume(phone.receipt!));
  phone.receipt = phone.account.receipt;
  return said;
}

/** Leaves a write in doubt, and gives the time of its call. */
async function doubtAt(phone: Phone, ...write: Parameters<Phone["doubt"]>): Promise<number> {
  const at = Math.floor(phone.fleet.now);
  await phone.doubt(...write);
  return at;
}

/** The app does as the guide says, knowing when it asked for each new password. */
function recoverByTheNews(phone: Phone, chosen: Record<number, string>): Promise<string> {
  const at = phone.account.news.passwordSetAt;
  return phone.ask((account) => account.recover(at === undefined ? OLD : chosen[at]!));
}

test("a write that may yet arrive does not hide an earlier one that has", async () => {
  for (const [request] of WRITES.slice(0, 2)) {
    for (const repeated of [undefined, request]) {
      const phone = new Phone();
      const at = await doubtAt(phone, request, "lose");
      assert.equal(await resumeBehindALiveReset(phone, repeated), "unknown earlier_change");
      assert.deepEqual(phone.account.news, request === change ? { passwordSetAt: at } : { hasNewKey: true });
      assert.equal(await resumeAnew(phone), "unknown not_yet");
    }
  }
});

test("an app is not sent to the password that a partly done receipt has replaced", async () => {
  const phone = new Phone();
  const at = await doubtAt(phone, change, "lose");
  await resumeBehindALiveReset(phone);
  assert.equal(await recoverByTheNews(phone, { [at]: NEW }), "key 10");
});

test("an app is not sent to the password of a change that never left, or that may yet arrive", async () => {
  for (const isStruck of [isFinish, isWritingTry]) {
    const phone = new Phone();
    await phone.doubt((account) => account.replaceKey(OLD, NEW_KEY), "lose");
    const at = await doubtAt(phone, change, "hold", isStruck);
    assert.equal(await resumeAnew(phone), "unknown earlier_change");
    assert.deepEqual(phone.account.news, { hasNewKey: true });
    assert.equal(await recoverByTheNews(phone, { [at]: NEW }), "key 10");
  }
});

test("a change that may yet arrive is not reported as one that may have", async () => {
  const phone = new Phone();
  await phone.doubt((account) => account.replaceKey(OLD, NEW_KEY), "lose");
  await phone.doubt(change, "hold");
  assert.equal(await resumeAnew(phone), "unknown earlier_change");
  assert.equal(await resumeAnew(phone), "unknown not_yet");
  assert.equal(await phone.ask((account) => account.recover(OLD)), "key 10");
});

test("a new key that arrives after the news of a try is reported", async () => {
  const phone = new Phone();
  const passwordSetAt = await doubtAt(phone, (account) => account.resetPassword(KEY, NEW), "lose", isFinish);
  await phone.doubt((account) => account.replaceKey(NEW, NEW_KEY), "hold");
  assert.equal(await phone.ask((account) => account.recover(OLD)), "refused earlier_change");
  assert.deepEqual(phone.account.news, { passwordSetAt });
  phone.held.forEach(phone.vault.serve);
  assert.equal(await phone.ask((account) => account.changePassword(NEW, OLD)), "refused earlier_change");
  assert.deepEqual(phone.account.news, { hasNewKey: true });
});

test("an invalid call does not keep the news of the call before", async () => {
  for (const invalid of [(account) => account.resume("zz"), (account) => account.recover("")] as Request[]) {
    const phone = new Phone();
    await phone.doubt(change, "lose");
    assert.equal(await resumeAnew(phone), "changed");
    assert.equal(await phone.ask(invalid), "invalid");
    assert.deepEqual(phone.account.news, {});
  }
});

test("an erasure leaves no news of the writes before it", async () => {
  const phone = new Phone();
  await phone.doubt((account) => account.replaceKey(OLD, NEW_KEY), "lose");
  await phone.doubt(change, "lose");
  await phone.doubt((account) => account.erase(NEW), "lose");
  assert.equal(await resumeAnew(phone), "erased");
  assert.deepEqual(phone.account.news, {});
});

test("the news has the time of the last call that sent the write", async () => {
  const [phone, reset] = [new Phone(), (account: Account) => account.resetPassword(KEY, NEW)];
  await phone.fleet.run(phone.fleet.sleep(1000));
  await phone.doubt(reset, "hold", isFinish);
  const passwordSetAt = await doubtAt(phone, reset, "lose", isFinish);
  assert.equal(await resumeAnew(phone), "changed");
  assert.deepEqual(phone.account.news, { passwordSetAt });
});

test("a repeat does not end the receipt of a later write that may yet arrive", async () => {
  const [phone, replace] = [new Phone(), (account: Account) => account.replaceKey(OLD, NEW_KEY)];
  await phone.doubt(replace, "lose");
  await phone.doubt(change, "hold");
  assert.equal(await phone.ask(replace), "unknown earlier_change");
  assert.equal(
    await phone.ask((account) => account.recover(OLD), phone.atTheWorstMoment),
    "refused earlier_change",
  );
});

test("the news names whichever of several resets took effect", async () => {
  for (const arrives of [0, 1, 2]) {
    const [phone, chosen, held] = [new Phone(), {} as Record<number, string>, [] as Heard[]];
    for (const password of [NEW, "medlar-row-9", "oak-leaf-74"]) {
      const reset: Request = (account) => account.resetPassword(KEY, password);
      chosen[await doubtAt(phone, reset, "hold", isFinish)] = password;
      held.push(phone.held.at(-1)!);
      assert.equal(await resumeAnew(phone), "unknown not_yet");
    }
    phone.vault.serve(held[arrives]!);
    assert.equal(await phone.ask((account) => account.recover(OLD)), "refused earlier_change");
    assert.equal(await recoverByTheNews(phone, chosen), "key 10");
  }
});

test("the result of the latest write does not hide a new password or key before it", async () => {
  for (const password of [NEW, TYPO]) {
    const phone = new Phone();
    await phone.doubt((account) => account.replaceKey(OLD, NEW_KEY), "lose");
    const passwordSetAt = await doubtAt(phone, change, "lose");
    await phone.doubt((account) => account.replaceKey(password, KEY), "lose");
    assert.equal(await resumeAnew(phone), password === NEW ? "changed" : "wrong 9");
    assert.deepEqual(phone.account.news, { passwordSetAt, hasNewKey: true });
    assert.equal(phone.receipt, undefined);
  }
});

test("a new password does not hide the new key before it", async () => {
  for (const byATry of [false, true]) {
    const phone = new Phone();
    await phone.doubt((account) => account.replaceKey(OLD, NEW_KEY), "lose");
    const passwordSetAt = await doubtAt(phone, change, "lose");
    if (byATry) assert.equal(await phone.ask((account) => account.recover(OLD)), "refused earlier_change");
    else assert.equal(await resumeAnew(phone), "changed");
    assert.deepEqual(phone.account.news, { passwordSetAt, hasNewKey: true });
  }
});

test("a dead key is no news", async () => {
  const phone = new Phone();
  await phone.doubt((account) => account.replaceKey(OLD, NEW_KEY), "hold");
  const passwordSetAt = await doubtAt(phone, change, "lose");
  assert.equal(await resumeAnew(phone), "changed");
  assert.deepEqual(phone.account.news, { passwordSetAt });
});

test("a new key is news once", async () => {
  const phone = new Phone();
  await phone.doubt((account) => account.replaceKey(OLD, NEW_KEY), "lose");
  assert.equal(await resumeAnew(phone), "changed");
  const passwordSetAt = await doubtAt(phone, change, "lose");
  assert.equal(await phone.ask((account) => account.recover(OLD)), "refused earlier_change");
  assert.deepEqual(phone.account.news, { passwordSetAt });
});

test("a change that is made again after not_yet is not taken for another device's", async () => {
  const phone = new Phone();
  await phone.doubt(change, "hold");
  assert.equal(await resumeAnew(phone), "unknown not_yet");
  const passwordSetAt = await doubtAt(phone, change, "lose");
  assert.equal(await phone.ask((account) => account.recover(NEW)), "refused earlier_change");
  assert.deepEqual(phone.account.news, { passwordSetAt });
  assert.match(await phone.ask((account) => account.recover(NEW)), /^key/);
  assert.equal(phone.vault.guessesLeft, 10);
});

test("resume does not call a password wrong that has become right", async () => {
  for (const story of ["unchanged", "replaced", "resent"]) {
    const phone = new Phone();
    const said = await phone.ask(
      (account) => account.erase(NEW),
      (heard) => {
        const answer = phone.vault.serve(heard);
        if (!isFinish(heard)) return answer;
        if (story !== "resent" || phone.vault.version > 1) return "silence";
        phone.vault.store(NEW, KEY, phone.vault.record!.cost);
        return ANSWER.again;
      },
    );
    assert.match(said, /^unknown/);
    if (story === "replaced") phone.vault.store(NEW, KEY);
    phone.fleet.scripts = [phone.vault.serve];
    const expected = { result: "wrong", guessesLeft: 9, ...(story !== "unchanged" && { isOutdated: true }) };
    assert.deepEqual(await phone.fleet.run(phone.restart().resume(phone.receipt!)), expected);
    assert.equal(phone.account.receipt, undefined);
  }
});

test("a write that may yet arrive does not vouch for the password of an earlier one that is dead", async () => {
  const phone = new Phone();
  await phone.doubt(change, "hold");
  phone.vault.store("oak-leaf-74", KEY);
  assert.equal(await resumeBehindALiveReset(phone, change), "unknown not_yet");
  assert.equal(await resumeAnew(phone), "unknown not_yet");
  assert.deepEqual([await phone.ask(change), phone.vault.guessesLeft], ["refused overtaken", 10]);
});

test("a damaged receipt is invalid", async () => {
  const phone = new Phone();
  await phone.doubt(change, "hold");
  for (const text of ["", "junk", phone.receipt!.slice(2), `81${phone.receipt!.slice(2)}`]) {
    assert.equal(await phone.ask((account) => account.resume(text)), "invalid");
  }
});

test("no write leaves before its receipt is stored", async () => {
  const phone = new Phone();
  phone.restart({ onReceipt: () => new Promise(() => {}) });
  assert.match(await phone.ask(change), /^unknown/);
  phone.restart({ onReceipt: () => Promise.reject(new Error("the disk is full")) });
  await assert.rejects(phone.ask(change), /disk is full/);
  assert.ok(!phone.fleet.heard.some(isWritingTry));
});

test("a call has one deadline, through both halves of a change and a second stretch", async () => {
  const phone = new Phone();
  const { fleet, vault } = phone;
  fleet.stretchMs = 20_000;
  // The `open` takes 4 s beyond the first two stretches, and names a cost that needs a third.
  const late: Script = (heard) =>
    isWritingTry(heard)
      ? "silence"
      : fleet.sleep(heard.kind === "open" ? 44_000 : 4000).then(() => vault.serve(heard));
  assert.match(await phone.ask(change, late), /^unknown/);
  assert.equal(fleet.now, 3 * 20_000 + 10_000);
});
