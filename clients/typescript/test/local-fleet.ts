// A real fleet for the tests, and the Rust client to compare with.

import { execFileSync, spawn, type ChildProcess } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";
import { parseFleet, type Fleet } from "../src/index.js";

export const WORKSPACE = fileURLToPath(new URL("../../../../", import.meta.url));

function binary(): string {
  if (process.env.HUSHVAULT) return process.env.HUSHVAULT;
  const target = resolve(WORKSPACE, process.env.CARGO_TARGET_DIR ?? "target");
  const [debug, release] = [join(target, "debug/hushvault"), join(target, "release/hushvault")];
  const built = [debug, release].find(existsSync);
  if (!built) execFileSync("cargo", ["build", "--locked"], { cwd: WORKSPACE });
  return built ?? debug;
}

/** Three sites of one box each, so that a site's number is also its box's. */
export class LocalFleet {
  private constructor(
    private readonly dir: string,
    private readonly up: ChildProcess,
  ) {}

  static async start(...options: string[]): Promise<LocalFleet> {
    const program = binary();
    const dir = mkdtempSync(join(tmpdir(), "hushvault-typescript-"));
    const command = ["up", "--dir", dir, "--sites", "3", "--boxes-per-site", "1", ...options];
    const up = spawn(program, command, { stdio: ["ignore", "pipe", "inherit"] });
    process.once("exit", () => up.kill());
    for await (const line of createInterface(up.stdout)) {
      if (line.startsWith("ready")) return new LocalFleet(dir, up);
    }
    throw new Error(`the fleet did not start; see its logs in ${dir}`);
  }

  async stop(): Promise<void> {
    if (this.up.kill()) await once(this.up, "exit");
    rmSync(this.dir, { recursive: true });
  }

  get file(): string {
    return readFileSync(join(this.dir, "fleet.json"), "utf8");
  }

  get shipped(): Fleet {
    return parseFleet(this.file);
  }

  signIn(account: string): { account: string; token: string } {
    return { account, token: this.#run(["token", account]).trim() };
  }

  /** The Rust client's answer to one request of `hushvault batch`. */
  rust(request: object): Record<string, unknown> {
    const { id: _, ...answer } = JSON.parse(
      this.#run(["batch"], `${JSON.stringify({ id: 1, ...request })}\n`),
    );
    return answer;
  }

  signal(box: number, signal: NodeJS.Signals): void {
    process.kill(this.#box(box).pid, signal);
  }

  async handshakes(box: number, group: string): Promise<number> {
    const metrics = await (await fetch(`http://${this.#box(box).admin}/metrics`)).text();
    return Number(new RegExp(`^hushvault_handshakes_total{group="${group}"} (\\d+)`, "m").exec(metrics)?.[1]);
  }

  #box(box: number): { pid: number; admin: string } {
    return JSON.parse(readFileSync(join(this.dir, "boxes.json"), "utf8"))[box];
  }

  #run(command: string[], input = ""): string {
    return execFileSync(binary(), [...command, "--dir", this.dir], { input, encoding: "utf8" });
  }
}
