// All that an app does with the vault. `hushvault up --page` serves this.

import { Client, openStore, parseFleet, weaknessOf, type On, type Setback } from "hushvault-client";
import { decrypt, encrypt } from "./backup.js";
import { createPasskey, passkeySecret } from "./passkey.js";
import { grant } from "./service.js";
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

// Here `localStorage` stands in for the cloud.
const [UPLOADS, WRAPPED] = [`${name} uploads`, `${name} wrapped`];
const backup = client.backup(name, {
  store: openStore(name),
  credentials: (need) => grant(client, name, need),
  passwordCheck: true,
  onObstacle: (_, why) => view.notify(`Still trying: ${why}.`),
});

const WORDS: Record<string, string> = {
  wrong_password: "Wrong password.",
  not_the_password: "That is not your password. It cost no try, and you can change it.",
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
  restart: { call: (typed: string) => backup.startOver(typed), success: "Your new backup is protected." },
};

/** Preparing as the screen appears leaves little for after the tap. Gives nothing if the person leaves the screen. */
async function passwordScreen(screen: keyof typeof SCREENS): Promise<On | Setback | undefined> {
  const { call, success } = SCREENS[screen];
  void view.logPreparation(() => backup.prepare());
  for (;;) {
    const typed = await view.askText(screen, (text) => {
      backup.typed(screen === "recover" ? "current" : "new", text);
      return screen === "recover" ? undefined : weaknessOf(text)?.reason;
    });
    if (typed === undefined) return screen === "recover" ? otherWays() : undefined;
    const next = await view.timed(
      () => call(typed),
      (it) => (it.result === "done" ? success : wordsFor(it)),
    );
    if (next.result !== "retype" && next.result !== "failed") return next;
  }
}

/** For a password that is forgotten, or locked out. */
async function otherWays(): Promise<On | Setback | undefined> {
  const way = await view.show("forgot");
  if (way === "restart") return passwordScreen("restart");
  if (way === "back") return undefined;
  const restored =
    way === "code"
      ? await backup.restoreWithCode(view.typedCode())
      : await backup.restoreWithPasskey(localStorage.getItem(WRAPPED) ?? "", await secretOrNone());
  if (restored.result !== "done") return (view.notify(wordsFor(restored), "bad"), otherWays());
  view.notify("The key is back. Choose a new password.", "good");
  return passwordScreen((await backup.status()).result === "locked" ? "restart" : "change");
}

/** The person may close the browser's dialog. */
const secretOrNone = () => passkeySecret().catch(() => new Uint8Array());

/** Opens the latest upload that it can, with any key that this phone has held, and uploads at once under a new one. */
async function chatsUnder(key: Uint8Array): Promise<string[]> {
  const [held, uploads] = [
    await backup.keys(),
    JSON.parse(localStorage.getItem(UPLOADS) ?? "[]") as number[][],
  ];
  const open = async (keys: Uint8Array[]) => {
    const tries = uploads.flatMap((upload) => keys.map((it) => decrypt(it, Uint8Array.from(upload))));
    return (await Promise.allSettled(tries)).findLast((it) => it.status === "fulfilled")?.value;
  };
  const chats = (await open(held.result === "done" ? held.keys : [key])) ?? (uploads.length ? [] : CHATS);
  if (!(await open([key])))
    localStorage.setItem(UPLOADS, JSON.stringify([...uploads, [...(await encrypt(key, chats))]]));
  return chats;
}

async function chatScreen(key: Uint8Array): Promise<On | Setback | undefined> {
  const choice = await view.showChats(await chatsUnder(key));
  if (choice === "change") return passwordScreen("change");
  if (choice === "lost") {
    indexedDB.deleteDatabase(`hushvault.${name}`);
  } else if (choice === "remind") {
    const typed = await view.askText("remind", () => undefined);
    if (typed === undefined) return undefined;
    const checked = await backup.checkPassword(typed);
    view.notify(checked.result === "done" ? "You remember it." : wordsFor(checked));
  } else if (choice === "code") {
    const got = await backup.recoveryCode();
    view.notify(got.result === "done" ? `Write this down, and guard it: ${got.recoveryCode}` : wordsFor(got));
  } else if (await createPasskey(name).catch(() => false)) {
    const got = await backup.wrapForPasskey(await secretOrNone());
    if (got.result === "done") localStorage.setItem(WRAPPED, got.wrapped);
    view.notify(got.result === "done" ? "Your passkey can now restore this backup." : wordsFor(got));
  } else view.notify("No passkey was made. It takes an authenticator with a PRF, and the address localhost.");
  return undefined;
}

// Each result names the next screen, so a restart goes on where the app was.
for (let state: On | Setback | undefined; ;) {
  state ??= await backup.status();
  if (state.result === "done") state = await chatScreen(state.key);
  else if (state.result === "restore") state = await passwordScreen("recover");
  else if (state.result === "set_password") {
    if (state.code !== "no_backup") view.notify(wordsFor(state));
    state = await passwordScreen("enroll");
  } else {
    view.notify(wordsFor(state), "bad");
    state = await (state.result === "locked"
      ? otherWays()
      : new Promise<undefined>((go) => setTimeout(go, 1000)));
  }
}
