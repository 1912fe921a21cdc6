// What notes.ts needs around it: a person, a cloud, and an account service for the fleet in out/fleet.

import { spawnSync } from "node:child_process";
import * as fs from "node:fs";
import { createInterface } from "node:readline";
import type { Grant, Need } from "hushvault-client";

const lines = createInterface(process.stdin)[Symbol.asyncIterator]();

export async function ask(question: string): Promise<string> {
  console.log(question);
  const line = await lines.next();
  return line.done ? process.exit(1) : line.value;
}

const fileOf = (name: string, ending: string) => `out/${Buffer.from(name).toString("hex")}.${ending}`;
const read = (file: string) => (fs.existsSync(file) ? fs.readFileSync(file, "utf8") : "");

/** It keeps every upload, the oldest first. */
export const cloud = {
  download: (name: string): Uint8Array<ArrayBuffer>[] =>
    (read(fileOf(name, "uploads")).match(/.+/g) ?? []).map((it) => Uint8Array.from(Buffer.from(it, "hex"))),
  upload(name: string, bytes: Uint8Array): void {
    fs.appendFileSync(fileOf(name, "uploads"), `\n${Buffer.from(bytes).toString("hex")}`);
    process.stdin.destroy();
  },
};

function hushvault(words: string[], input = ""): string {
  const program = process.env.HUSHVAULT ?? "hushvault";
  const run = spawnSync(program, [...words, "--dir", "out/fleet"], { input, encoding: "utf8" });
  if (run.status !== 0) throw run.error ?? new Error(run.stderr);
  return run.stdout.trim();
}

/** A real service first checks the sign-in, and wants a fresh one to start over. */
export function grant(name: string, { startOver }: Need): Grant {
  const account = (number: number) => (number ? `${name}\x1f${number}` : name);
  const token = (number: number, scope: string) => hushvault(["token", account(number), "--scope", scope]);
  let generation = Number(read(fileOf(name, "generation")));
  if (startOver === generation) {
    const answer = hushvault(
      ["batch"],
      `${JSON.stringify({ op: "delete", account: account(generation) })}\n`,
    );
    if ((JSON.parse(answer) as { result: string }).result !== "locked") throw new Error(answer);
    fs.writeFileSync(fileOf(name, "generation"), String(++generation));
  }
  const earlier = Array.from({ length: generation }, (_, number) => token(number, "status"));
  return { credentials: token(generation, "enroll,recover,change,erase,reset"), generation, earlier };
}
