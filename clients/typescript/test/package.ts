// The package as an app gets it: packed from a fresh checkout, installed, and used through Vite with no settings.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { cpSync, mkdirSync, mkdtempSync, readFileSync, rmSync, symlinkSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { fileURLToPath } from "node:url";
import { build, createServer, preview } from "vite";
import { launch } from "./browser.js";
import { PEPPER, credentialsWith, fleetFile } from "./fake-fleet.js";

const repository = fileURLToPath(new URL("../../../..", import.meta.url));
const folder = mkdtempSync(join(tmpdir(), "hushvault-package-"));
after(() => rmSync(folder, { recursive: true }));
const run = (cwd: string, program: string, ...words: string[]) =>
  execFileSync(program, words, { cwd, encoding: "utf8" }).trim().split("\n");

const [source, root] = [join(folder, "clients/typescript"), join(folder, "app")];
for (const path of run(repository, "git", "ls-files", "LICENSE", "clients/typescript", "crates/client/src"))
  cpSync(join(repository, path), join(folder, path));
symlinkSync(join(repository, "clients/typescript/node_modules"), join(source, "node_modules"));
const tarball = join(source, run(source, "npm", "pack", "--silent").at(-1)!);

// No gateway answers, which the call reports only if it could stretch.
const APP = `
  import { Client, parseFleet } from "hushvault-client";
  const client = new Client(parseFleet(${JSON.stringify(fleetFile())}), { fetch: () => Promise.reject(new Error()) });
  const account = client.account("ana", "${credentialsWith(PEPPER)}", { deadlineMs: 4000 });
  account.recover("plum-tree-41").then(({ obstacle }) => console.log(globalThis.obstacle = obstacle));`;
mkdirSync(root);
writeFileSync(join(root, "package.json"), JSON.stringify({ type: "module" }));
writeFileSync(join(root, "index.html"), `<script type="module" src="/app.js"></script>`);
writeFileSync(join(root, "app.js"), APP);
run(root, "npm", "install", "--prefer-offline", "--ignore-scripts", "--no-audit", tarball);

async function obstacleAt(url: string): Promise<unknown> {
  const browser = await launch();
  try {
    const page = await browser.newPage();
    await page.goto(url);
    return await (await page.waitForFunction("globalThis.obstacle")).jsonValue();
  } finally {
    await browser.close();
  }
}

test("the package has its licence, and stretches in Node", () => {
  const licence = readFileSync(join(root, "node_modules/hushvault-client/LICENSE"));
  assert.deepEqual(licence, readFileSync(join(repository, "LICENSE")));
  assert.deepEqual(run(root, process.execPath, "--conditions=development", "app.js"), ["unreachable"]);
});

test("it stretches under Vite's development server", async (t) => {
  const server = await (await createServer({ root, logLevel: "error", server: { port: 0 } })).listen();
  t.after(() => server.close());
  assert.equal(await obstacleAt(server.resolvedUrls!.local[0]!), "unreachable");
});

test("it stretches in what Vite builds", async (t) => {
  await build({ root, logLevel: "error" });
  const server = await preview({ root, logLevel: "error", preview: { port: 0 } });
  t.after(() => server.close());
  assert.equal(await obstacleAt(server.resolvedUrls!.local[0]!), "unreachable");
});
