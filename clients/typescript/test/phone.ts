// The phone of clients/cases/README.md. Nothing here needs Node, so the same one runs in a browser.

import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { BadAccount, Client, isOtherPepper, parseFleet, type Account, type Outcome } from "../src/index.js";

let client: Client;
let account: Account;
let told: string[] = [];
let receipt = "none";
let folder = "";

export async function obey(line: string): Promise<string> {
  const [request, first = "", second = "", ...rest] = line.split("\t");
  // The cases must come out the same when the passwords were stretched ahead.
  if (request === "recover" || request === "change_password") account.typed("current", first);
  if (request === "enroll") account.typed("new", first);
  if (request === "change_password") account.typed("new", second);
  const calls: Record<string, () => Promise<string | Outcome>> = {
    account: async () => signIn(first, second, ...rest),
    prepare: () => account.prepare().then(() => "ok"),
    enroll: () => account.enroll(first, hexToBytes(second)),
    recover: () => account.recover(first),
    status: () => account.status(),
    change_password: () => account.changePassword(first, second),
    replace_key: () => account.replaceKey(first, hexToBytes(second)),
    erase: () => account.erase(first),
    reset_password: () => account.resetPassword(hexToBytes(first), second),
    repair: () => account.repair(hexToBytes(first), second),
    delete: () => account.delete(),
    move: () => account.moveToSuccessor(first),
    should_move: async () => String(account.shouldMove),
    renew: async () => renew(first),
    folder: async () => ((folder = first), "ok"),
    receipt: async () => receipt,
    acknowledge: async () => (account.acknowledge(), "ok"),
    stored: async () => (await account.loadReceipt()) ?? "none",
    resume: () => account.resume(first),
    refresh: () => client.refresh().then((signed) => (signed ? bytesToHex(signed) : "none")),
    adopt: async () => adopt(hexToBytes(first)),
    generation: async () => {
      const named = await client.nameInGeneration(first, Number(second), rest, {
        site: 0,
        deadlineMs: 60_000,
      });
      return "name" in named ? `confirmed\t${bytesToHex(new TextEncoder().encode(named.name))}` : named;
    },
    told: async () => ["told", ...told].join("\t"),
  };
  const reply = await calls[request!]!();
  return typeof reply === "string" ? reply : fieldsOf(reply).join("\t");
}

function signIn(file: string, name: string, credentials = "", deadlineMs = "", stored = ""): string {
  told = [];
  try {
    const options = {
      site: 0,
      deadlineMs: Number(deadlineMs),
      onObstacle: (obstacle: string) => told.push(obstacle),
      ...(folder && { keepReceiptsIn: "document" in globalThis ? localStorage : folder }),
      ...(stored !== "unsaved" && {
        storedReceipt: stored,
        onReceipt: (latest: string) => void (receipt = latest),
      }),
    };
    if (file) client = new Client(parseFleet(file, { allowTestFleets: true }));
    account = client.account(name, credentials, options);
    return "ok";
  } catch (error) {
    if (error instanceof BadAccount) return error.outcome.result;
    throw error;
  }
}

function renew(credentials: string): string {
  try {
    account.renew(credentials);
    return "ok";
  } catch {
    return "denied";
  }
}

function adopt(signed: Uint8Array): string {
  try {
    client.adopt(signed);
    return "ok";
  } catch {
    return "invalid";
  }
}

const fieldsOf = (outcome: Outcome) => [
  outcome.result,
  ...("key" in outcome ? [bytesToHex(outcome.key)] : []),
  ...("guessesLeft" in outcome ? [outcome.guessesLeft] : []),
  ...("obstacle" in outcome ? [outcome.obstacle] : []),
  ...("isOutdated" in outcome ? ["outdated"] : []),
  ...(isOtherPepper(outcome) ? ["other_pepper"] : []),
];
