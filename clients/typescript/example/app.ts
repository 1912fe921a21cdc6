// All that an app does with the vault. `hushvault up --page` serves this, and plays the account service.

import { Client, parseFleet, weaknessOf, type On, type Setback } from "hushvault-client";
import { decrypt, encrypt } from "./backup.js";
import * as view from "./view.js";

const CHATS = [
  "Did you get home safely?",
  "Yes! Thanks for dinner.",
  "The gate code is 4417, by the way.",
  "I'll keep it here, where it can't get lost.",
];

// A real app ships its fleet file.
const client = new Client(parseFleet(await (await fetch("fleet.json")).text()), { fetch: view.timedFetch });

// The name is what the app itself knows. It never comes from the account service.
const name = localStorage.getItem("name") ?? `ana-${crypto.randomUUID().slice(0, 6)}`;
localStorage.setItem("name", name);
view.showName(name);

// Here `localStorage` stands in for the phone's secure store, and for the cloud.
const [ON_THE_PHONE, UPLOAD] = [`${name} phone `, `${name} upload`];
const backup = client.backup(name, {
  store: {
    getItem: (item) => localStorage.getItem(ON_THE_PHONE + item),
    setItem: (item, text) => localStorage.setItem(ON_THE_PHONE + item, text),
  },
  async credentials() {
    const response = await fetch("credentials", { method: "POST", body: name });
    if (!response.ok) throw new Error(response.statusText);
    return { credentials: await response.text() };
  },
  onObstacle: (_, why) => view.notify(`Still trying: ${why}.`),
});

const WORDS: Record<string, string> = {
  wrong_password: "Wrong password.",
  locked: "No password can open this backup now.",
  no_credentials: "Can't sign in. Check the network.",
  unreachable: "Can't reach the vault. Type the same password again: it costs no second try.",
  unfinished_password: "Your last password was not confirmed. Set one once more.",
};

function wordsFor({ code, reason, guessesLeft: left }: Setback): string {
  const count = left === undefined ? "" : ` ${left} ${left === 1 ? "try" : "tries"} left.`;
  return (WORDS[code] ?? view.sentence(reason)) + count;
}

const SCREENS = {
  enroll: { call: (typed: string) => backup.turnOn(typed), success: "Your backup is protected." },
  change: { call: (typed: string) => backup.changePassword(typed), success: "Your new password is set." },
  recover: { call: (typed: string) => backup.restore(typed), success: "Right password. It cost no try." },
};

/** Preparing as the screen appears leaves little for after the tap. */
async function passwordScreen(screen: keyof typeof SCREENS): Promise<On | Setback> {
  const { call, success } = SCREENS[screen];
  void view.logPreparation(() => backup.prepare());
  for (;;) {
    const typed = await view.askPassword(screen, (text) => {
      backup.typed(screen === "recover" ? "current" : "new", text);
      return screen === "recover" ? undefined : weaknessOf(text)?.reason;
    });
    const next = await view.timed(
      () => call(typed),
      (it) => (it.result === "done" ? success : wordsFor(it)),
    );
    if (next.result !== "retype" && next.result !== "failed") return next;
  }
}

async function chatScreen(key: Uint8Array): Promise<On | Setback> {
  if (!localStorage.getItem(UPLOAD)) localStorage.setItem(UPLOAD, (await encrypt(key, CHATS)).join());
  const upload = Uint8Array.from(localStorage.getItem(UPLOAD)!.split(","), Number);
  if ((await view.showChats(await decrypt(key, upload))) === "change") return passwordScreen("change");
  for (const item of Object.keys(localStorage))
    if (item.startsWith(ON_THE_PHONE)) localStorage.removeItem(item);
  return backup.status();
}

// Each result names the next screen, so a restart goes on where the app was.
for (let state = await backup.status(); state.result !== "locked";) {
  if (state.result === "done") state = await chatScreen(state.key);
  else if (state.result === "restore") state = await passwordScreen("recover");
  else if (state.result === "set_password") {
    if (state.code !== "no_backup") view.notify(wordsFor(state));
    state = await passwordScreen("enroll");
  } else {
    view.notify(wordsFor(state));
    await new Promise((resolve) => setTimeout(resolve, 1000));
    state = await backup.status();
  }
}
await view.showLocked();
// Another tab may have started again already.
if (localStorage.getItem("name") === name) localStorage.clear();
location.reload();
