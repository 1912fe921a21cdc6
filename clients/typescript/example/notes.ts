import { readFileSync } from "node:fs";
import { Client, openStore, parseFleet } from "hushvault-client";
import { decrypt, encrypt } from "./backup.js";
import { ask, cloud, grant } from "./stand-ins.js";

const [name = "ana", device = "phone"] = process.argv.slice(2);
const client = new Client(parseFleet(readFileSync("out/fleet/fleet.json", "utf8")));
const backup = client.backup(name, {
  store: openStore(`out/${device}`),
  credentials: (need) => grant(name, need), // Ask your account service.
});

async function getBackIn() {
  const way = await ask("Type password, code or forgot:");
  if (way === "password") return backup.restore(await ask("Password:"));
  if (way === "forgot") return backup.startOver(await ask("This may destroy the old backup. New password:"));
  const restored = await backup.restoreWithCode(await ask("Recovery code:"));
  return restored.result === "done" ? backup.changePassword(await ask("New password:")) : restored;
}

let state;
while ((state = await backup.status()).result !== "done") {
  if (state.result === "failed") throw new Error(state.reason);
  console.log(state.reason);
  const step = await (state.result === "set_password"
    ? backup.turnOn(await ask("New password:"))
    : getBackIn());
  if (step.result !== "done") console.log(step.reason);
  if ("guessesLeft" in step) console.log(`Tries left: ${step.guessesLeft}`);
}

const [held, code] = [await backup.keys(), await backup.recoveryCode()];
if (held.result !== "done") throw new Error(held.reason);
if (code.result === "done") console.log(`Write this down: ${code.recoveryCode}`);
const tries = cloud.download(name).flatMap((upload) => held.keys.map((key) => decrypt(key, upload)));
const notes = (await Promise.allSettled(tries)).findLast((it) => it.status === "fulfilled")?.value ?? [];
console.log("Your notes:", notes);
cloud.upload(name, await encrypt(state.key, [...notes, await ask("Add one:")]));
