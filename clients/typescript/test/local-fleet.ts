import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import type { TestContext } from "node:test";

/** A real fleet in `out/fleet` under `root`, until the test ends. `url` is that of a `--page`. */
export async function startFleet(
  t: TestContext,
  ...options: string[]
): Promise<{ root: string; url: string }> {
  const root = mkdtempSync(join(tmpdir(), "hushvault-fleet-"));
  const shape = ["--sites", "3", "--boxes-per-site", "1", "--cheap-stretching", ...options];
  const up = spawn(process.env.HUSHVAULT!, ["up", "--dir", join(root, "out/fleet"), ...shape], {
    stdio: ["ignore", "pipe", "inherit"],
  });
  t.after(async () => {
    if (up.kill()) await once(up, "exit");
    rmSync(root, { recursive: true, maxRetries: 5 });
  });
  let url = "";
  for await (const line of createInterface(up.stdout)) {
    if (line.startsWith("page")) url = line.split(" ")[1]!;
    if (line.startsWith("ready")) break;
  }
  return { root, url };
}
