// All that an app does with the vault. `hushvault up --page` serves this, and plays the account service.

import { Client, parseFleet, weaknessOf, type Account, type Outcome } from "hushvault-client";
import { decrypt, encrypt } from "./backup.js";
import * as view from "./view.js";

// A real app ships its fleet file.
const fleet = parseFleet(await (await fetch("fleet.json")).text());
const client = new Client(fleet, { fetch: view.timedFetch });

// All that must outlive a restart is in `localStorage`. A real app has its key in a keystore, and its backup in a cloud.
// Another tab may start again at any time, and a screen that began under the old name must then change nothing.
const isCurrent = (name: string) => localStorage.getItem("name") === name;
function save(name: string, item: string, bytes: Uint8Array | undefined): void {
  if (!isCurrent(name)) return;
  if (bytes) localStorage.setItem(item, bytes.join());
  else localStorage.removeItem(item);
}
function load(item: string): Uint8Array<ArrayBuffer> | undefined {
  const text = localStorage.getItem(item);
  return text ? Uint8Array.from(text.split(","), Number) : undefined;
}

async function credentials(name: string): Promise<string> {
  for (;;) {
    const response = await fetch("credentials", { method: "POST", body: name }).catch(() => undefined);
    view.notify(response?.ok ? "" : "Can't sign in. Check the network.");
    if (response?.ok) return response.text();
    await new Promise((resolve) => setTimeout(resolve, 1000));
  }
}

/** The password screen appears. Preparing now leaves one round trip for after the tap. */
async function signIn(name: string): Promise<Account> {
  const account = client.account(name, await credentials(name), {
    keepReceiptsIn: localStorage,
    onObstacle: (_, why) => view.notify(`Still trying: ${why}.`),
  });
  void view.logPreparation(() => account.prepare());
  return account;
}

/** A screen may stay open for longer than its credentials last. The same call again costs no second try. */
const ask = <T extends Outcome>(name: string, account: Account, call: () => Promise<T>) =>
  view.timed(async () => {
    const outcome = await call();
    const isStale = "obstacle" in outcome && ["credentials", "bad_pass"].includes(outcome.obstacle);
    if (outcome.result !== "denied" && !isStale) return outcome;
    account.renew(await credentials(name));
    return call();
  }, wordsFor);

const askNewPassword = (screen: string, account: Account) =>
  view.askPassword(screen, (text) => {
    account.typed("new", text);
    return weaknessOf(text)?.reason;
  });

const isGone = (outcome: Outcome) =>
  ["locked", "no_account"].includes(outcome.result) ||
  (outcome.result === "wrong" && outcome.guessesLeft === 0);

// Each of the next three is one screen, and gives false if the vault no longer has the key.

async function protect(name: string, chats: string[]): Promise<boolean> {
  // The key is saved before it is sent, since an enrollment may arrive after the app has ended.
  const key = load("key") ?? crypto.getRandomValues(new Uint8Array(32));
  save(name, "key", key);
  const account = await signIn(name);
  for (;;) {
    const password = await askNewPassword("enroll", account);
    const outcome = await ask(name, account, async () => {
      const enrolled = await account.enroll(password, key);
      // Such an enrollment has this key, but perhaps another password.
      return enrolled.result === "exists" ? account.resetPassword(key, password) : enrolled;
    });
    account.acknowledge();
    if (isGone(outcome)) return false;
    if (outcome.result === "enrolled" || outcome.result === "changed") break;
  }
  save(name, "backup", await encrypt(key, chats));
  return true;
}

/** A phone that has the key needs no old password. So whatever is in doubt, one reset that is confirmed settles it. */
async function changePassword(name: string, key: Uint8Array): Promise<boolean> {
  const account = await signIn(name);
  // There is a receipt if the app ended in the middle of a change.
  const { receipt } = account;
  let outcome = receipt ? await view.timed(() => account.resume(receipt), wordsFor) : undefined;
  while (!outcome || !(outcome.result === "changed" || isGone(outcome))) {
    const password = await askNewPassword("change", account);
    outcome = await ask(name, account, () => account.resetPassword(key, password));
  }
  localStorage.removeItem("is changing");
  account.acknowledge();
  return !isGone(outcome);
}

/** A new phone has the name and the backup, and nothing else. It keeps one `Account` through all its typos. */
async function restore(name: string): Promise<boolean> {
  const account = await signIn(name);
  for (;;) {
    const password = await view.askPassword("recover", (text) => void account.typed("current", text));
    const outcome = await ask(name, account, () => account.recover(password));
    if (outcome.result === "key") save(name, "key", outcome.key);
    if (outcome.result === "key" || isGone(outcome)) return !isGone(outcome);
  }
}

function wordsFor(outcome: Outcome): string {
  switch (outcome.result) {
    case "enrolled":
      return outcome.guessesLeft === 10
        ? "Your backup is protected."
        : `Warning: wrong passwords were tried on this account before. Tries left: ${outcome.guessesLeft}.`;
    case "changed":
      return "Your new password is set.";
    case "key":
      return "Right password. It cost no try.";
    case "wrong":
      if (outcome.isOutdated)
        return "That password was wrong, but may have been changed since. To type it again is a new try.";
      return `Wrong password. ${outcome.guessesLeft} ${outcome.guessesLeft === 1 ? "try" : "tries"} left.`;
    case "refused":
      return `No try was used, but ${outcome.reason}.`;
    case "unknown":
      if (["not_yet", "maybe_changed", "own_change"].includes(outcome.obstacle))
        return "Your last change of password was not confirmed. Set the password once more.";
      return "We couldn't confirm that. Type the same password again: it costs no second try.";
    default:
      return "reason" in outcome ? view.sentence(outcome.reason) : `The vault says "${outcome.result}".`;
  }
}

const CHATS = [
  "Did you get home safely?",
  "Yes! Thanks for dinner.",
  "The gate code is 4417, by the way.",
  "I'll keep it here, where it can't get lost.",
];

/** What is saved decides the screen, so a restart goes on where the app was. */
async function nextScreen(name: string): Promise<boolean> {
  const [key, backup] = [load("key"), load("backup")];
  if (!backup) return protect(name, CHATS);
  if (!key) return restore(name);
  if (localStorage.getItem("is changing")) return changePassword(name, key);
  if ((await view.showChats(await decrypt(key, backup))) === "change")
    localStorage.setItem("is changing", "yes");
  else save(name, "key", undefined);
  return true;
}

for (;;) {
  // The name is what the app itself knows. It never comes from the account service.
  const name = localStorage.getItem("name") ?? `ana-${crypto.randomUUID().slice(0, 6)}`;
  localStorage.setItem("name", name);
  view.showName(name);
  if (await nextScreen(name)) continue;
  if (isCurrent(name)) await view.showLocked();
  if (isCurrent(name)) break;
}
localStorage.clear();
location.reload();
