// A call that ended as `unknown`, and what an app does next, against a box that judges real proofs.

import assert from "node:assert/strict";
import { test } from "node:test";
import { bytesToHex } from "@noble/hashes/utils.js";
import type { Account } from "../src/index.js";
import { ANSWER, PEPPER, credentialsWith, type Script } from "./fake-fleet.js";
import {
  DEAR,
  KEY,
  NEW,
  NEW_KEY,
  OLD,
  Phone,
  TYPO,
  WRITES,
  change,
  isFinish,
  type Request,
} from "./troubled-phone.js";
import { isWritingTry } from "./vault.js";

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
    assert.equal(await phone.ask(recover), isReplaced ? "key 9" : "wrong 9");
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
  assert.equal(await phone.ask(reset), "unknown maybe_changed");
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
      assert.equal(await phone.ask(request), isReplaced ? "unknown maybe_changed" : result);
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
    if (how === "lose") assert.equal(await phone.ask(enroll), "unknown maybe_changed");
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
  assert.deepEqual([await phone.ask(reset), await phone.ask(reset)], ["unknown maybe_changed", "changed"]);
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

test("word of a reset leaves a change of the version that it made in doubt", async () => {
  const phone = new Phone();
  await sendAResetUnderTheVersionThatItMade(phone);
  await phone.doubt((account) => account.changePassword(NEW, "medlar-row-9"), "hold");
  phone.restart();
  // A resumption that got through would bring the news itself.
  const resume: Request = (account) => account.resume(phone.receipt!);
  assert.match(await phone.ask(resume, () => "silence"), /^unknown/);
  const recover: Request = (account) => account.recover(NEW);
  assert.equal(await phone.ask(recover), "refused own_change");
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
  assert.deepEqual([await phone.ask(replace), await phone.ask(replace)], ["unknown own_change", "changed"]);
  assert.deepEqual(phone.vault.keyUnder(OLD), NEW_KEY);
});

test("a change that a later write has followed can be repeated for ever at no guess", async () => {
  const phone = new Phone();
  await phone.doubt(change, "lose");
  await phone.doubt((account) => account.replaceKey(NEW, NEW_KEY), "lose");
  for (const why of ["own_change", "maybe_changed"]) assert.equal(await phone.ask(change), `unknown ${why}`);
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
    for (const obstacle of ["own_change", "overtaken"]) {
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
  for (const result of ["changed", "unknown maybe_changed"]) {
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
  assert.equal(await phone.ask(replace, phone.atTheWorstMoment), "refused own_change");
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

test("a write that may yet arrive does not hide an earlier one that has", async () => {
  for (const [request] of WRITES.slice(0, 2)) {
    for (const repeated of [undefined, request]) {
      const phone = new Phone();
      await phone.doubt(request, "lose");
      assert.equal(await resumeBehindALiveReset(phone, repeated), "unknown own_change");
      assert.equal(await resumeAnew(phone), "unknown not_yet");
    }
  }
});

test("an app is not sent to the password of a change that never left, or that may yet arrive", async () => {
  for (const isStruck of [isFinish, isWritingTry]) {
    const phone = new Phone();
    await phone.doubt((account) => account.replaceKey(OLD, NEW_KEY), "lose");
    await phone.doubt(change, "hold", isStruck);
    assert.equal(await resumeAnew(phone), "unknown own_change");
    assert.equal(await phone.ask((account) => account.recover(OLD)), "key 10");
  }
});

test("a change that may yet arrive is not reported as one that may have", async () => {
  const phone = new Phone();
  await phone.doubt((account) => account.replaceKey(OLD, NEW_KEY), "lose");
  await phone.doubt(change, "hold");
  assert.equal(await resumeAnew(phone), "unknown own_change");
  assert.equal(await resumeAnew(phone), "unknown not_yet");
  assert.equal(await phone.ask((account) => account.recover(OLD)), "key 10");
});

test("a new key that arrives after a try was refused is reported", async () => {
  const phone = new Phone();
  await phone.doubt((account) => account.resetPassword(KEY, NEW), "lose", isFinish);
  await phone.doubt((account) => account.replaceKey(NEW, NEW_KEY), "hold");
  assert.equal(await phone.ask((account) => account.recover(OLD)), "refused own_change");
  phone.held.forEach(phone.vault.serve);
  assert.equal(await phone.ask((account) => account.changePassword(NEW, OLD)), "refused earlier_change");
});

test("an erasure that came last is the result of the writes before it", async () => {
  const phone = new Phone();
  await phone.doubt((account) => account.replaceKey(OLD, NEW_KEY), "lose");
  await phone.doubt(change, "lose");
  await phone.doubt((account) => account.erase(NEW), "lose");
  assert.equal(await resumeAnew(phone), "erased");
});

test("a repeat does not end the receipt of a later write that may yet arrive", async () => {
  const [phone, replace] = [new Phone(), (account: Account) => account.replaceKey(OLD, NEW_KEY)];
  await phone.doubt(replace, "lose");
  await phone.doubt(change, "hold");
  assert.equal(await phone.ask(replace), "unknown own_change");
  assert.equal(
    await phone.ask((account) => account.recover(OLD), phone.atTheWorstMoment),
    "refused own_change",
  );
});

test("a mistyped write does not hide a new password before it", async () => {
  const phone = new Phone();
  await phone.doubt(change, "lose");
  assert.equal(await phone.ask((account) => account.replaceKey(TYPO, NEW_KEY)), "refused earlier_change");
  assert.equal(phone.vault.guessesLeft, 10);
});

test("a new password is reported though a new key came before it", async () => {
  for (const byATry of [false, true]) {
    const phone = new Phone();
    await phone.doubt((account) => account.replaceKey(OLD, NEW_KEY), "lose");
    await phone.doubt(change, "lose");
    if (byATry) assert.equal(await phone.ask((account) => account.recover(OLD)), "refused earlier_change");
    else assert.equal(await resumeAnew(phone), "changed");
  }
});

test("a change that is made again after not_yet is not taken for another device's", async () => {
  const phone = new Phone();
  await phone.doubt(change, "hold");
  assert.equal(await resumeAnew(phone), "unknown not_yet");
  await phone.doubt(change, "lose");
  assert.match(await phone.ask((account) => account.recover(NEW)), /^key/);
  assert.equal(await phone.ask((account) => account.recover(OLD)), "refused earlier_change");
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
  await phone.doubt((account) => account.resetPassword(KEY, "medlar-row-9"), "hold", isFinish);
  assert.match(await phone.ask(change, () => "silence"), /^unknown/);
  const storedReceipt = phone.receipt;
  assert.equal(await resumeAnew(phone), "unknown maybe_changed");
  phone.restart({ storedReceipt });
  assert.deepEqual([await phone.ask(change), phone.vault.guessesLeft], ["refused maybe_changed", 10]);
});

test("a damaged receipt is invalid", async () => {
  const phone = new Phone();
  await phone.doubt(change, "hold");
  for (const text of ["", "junk", phone.receipt!.slice(2), `81${phone.receipt!.slice(2)}`]) {
    assert.equal(await phone.ask((account) => account.resume(text)), "invalid");
  }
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
