// All that an app does with the vault. `hushvault up --page` serves this, and plays the account service.

import { Client, parseFleet, weaknessOf, type Account, type Outcome } from "hushvault-client";
import { decrypt, encrypt } from "./backup.js";
import * as view from "./view.js";

// A real app ships its fleet file.
const fleet = parseFleet(await (await fetch("fleet.json")).text());
const client = new Client(fleet, { fetch: view.timedFetch });

// The name is what the app itself knows. It never comes from the account service.
const name = `ana-${crypto.randomUUID().slice(0, 6)}`;
view.showName(name);

async function credentials(): Promise<string> {
  for (;;) {
    const response = await fetch("credentials", { method: "POST", body: name }).catch(() => undefined);
    view.notify(response?.ok ? "" : "Can't sign in. Check the network.");
    if (response?.ok) return response.text();
    await new Promise((resolve) => setTimeout(resolve, 1000));
  }
}

/** The password screen appears. Preparing now leaves one round trip for after the tap. */
async function signIn(): Promise<Account> {
  const account = client.account(name, await credentials(), {
    onObstacle: (_, why) => view.notify(`Still trying: ${why}.`),
  });
  void view.logPreparation(() => account.prepare());
  return account;
}

/** Gives the encrypted backup. Its key is forgotten when this returns. */
async function protect(chats: string[]): Promise<Uint8Array<ArrayBuffer>> {
  const key = crypto.getRandomValues(new Uint8Array(32));
  const account = await signIn();
  for (;;) {
    const password = await view.askPassword("enroll", (text) => {
      account.typed("new", text);
      return weaknessOf(text)?.reason;
    });
    const outcome = await view.timed(() => account.enroll(password, key), wordsFor);
    if (outcome.result === "enrolled") return encrypt(key, chats);
  }
}

/** A new phone has the name and the backup, and nothing else. It keeps one `Account` through all its typos. */
async function restore(backup: Uint8Array<ArrayBuffer>): Promise<string[] | undefined> {
  const account = await signIn();
  for (;;) {
    const password = await view.askPassword("recover", (text) => void account.typed("current", text));
    const outcome = await view.timed(() => account.recover(password), wordsFor);
    if (outcome.result === "key") return decrypt(outcome.key, backup);
    if (outcome.result === "locked" || (outcome.result === "wrong" && outcome.guessesLeft === 0))
      return undefined;
  }
}

function wordsFor(outcome: Outcome): string {
  switch (outcome.result) {
    case "enrolled":
      return outcome.guessesLeft === 10
        ? "Your backup is protected."
        : `Warning: wrong passwords were tried on this account before. Tries left: ${outcome.guessesLeft}.`;
    case "key":
      return "Right password. It cost no try.";
    case "wrong":
      if (outcome.isOutdated)
        return "That password was wrong, but may have been changed since. To type it again is a new try.";
      return `Wrong password. ${outcome.guessesLeft} ${outcome.guessesLeft === 1 ? "try" : "tries"} left.`;
    case "refused":
      return `No try was used, but ${outcome.reason}.`;
    case "unknown":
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

const backup = await protect(CHATS);
for (let chats: string[] | undefined = CHATS; chats; chats = await restore(backup))
  await view.showChatsUntilLost(chats);
await view.showLocked();
location.reload();
