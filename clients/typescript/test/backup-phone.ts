// The phone of clients/cases/backup.py, whose README has the requests. It runs in Node and in a browser.

import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { Client, parseFleet, type Backup, type Done, type Field, type Setback } from "../src/index.js";

let backup: Backup;

function begin([fleet, name, script, deadlineMs, checks, lockFolder]: string[]): Done {
  const ask = async (...request: unknown[]) =>
    (await (await fetch(`http://${script}`, { method: "POST", body: request.join("\t") })).text())
      .split("\t")
      .slice(1);
  backup = new Client(parseFleet(fleet!)).backup(name!, {
    site: 0,
    deadlineMs: Number(deadlineMs),
    passwordCheck: checks === "checks",
    store: {
      lockFolder,
      getItem: async (item) => (await ask("get", item))[0],
      setItem: (item, text) => ask("set", item, text),
    },
    async credentials({ startOver }) {
      const [credentials, generation, ...earlier] = await ask("grant", startOver);
      return { credentials: credentials!, generation: Number(generation), earlier };
    },
  });
  return { result: "done" };
}

const bytes = (hex: string) => Uint8Array.from(hexToBytes(hex));

const REQUESTS: Record<string, (...fields: string[]) => Done | Promise<Done | Setback>> = {
  backup: (...fields) => begin(fields),
  prepare: () => backup.prepare().then(() => ({ result: "done" })),
  typed: (field, text) => (backup.typed(field as Field, text), { result: "done" }),
  status: () => backup.status(),
  keys: () => backup.keys(),
  turn_on: (it) => backup.turnOn(it),
  restore: (it) => backup.restore(it),
  change_password: (it) => backup.changePassword(it),
  start_over: (it) => backup.startOver(it),
  check_password: (it) => backup.checkPassword(it),
  turn_off: (it) => backup.turnOff(it),
  recovery_code: () => backup.recoveryCode(),
  restore_with_code: (it) => backup.restoreWithCode(it),
  wrap_for_passkey: (it) => backup.wrapForPasskey(bytes(it)),
  restore_with_passkey: (wrapped, it) => backup.restoreWithPasskey(wrapped, bytes(it)),
};

export async function obey(line: string): Promise<string> {
  const [request, ...fields] = line.split("\t");
  const shown = Object.entries(await REQUESTS[request!]!(...fields)).filter(([name]) => name !== "reason");
  const values = shown.flatMap(([, value]) => value as unknown);
  return values.map((it) => (it instanceof Uint8Array ? bytesToHex(it) : String(it))).join(" ");
}
