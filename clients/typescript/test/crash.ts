// Kills a real Chromium just after a write, and starts it again on the same profile.
// See journal/bugs/a-browsers-crash-loses-the-receipt.md.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, test, type TestContext } from "node:test";
import { chromium, type Page } from "playwright-core";
import { CHROMIUM } from "./browser.js";
import { PAGE, ask } from "./phone-page.js";

const [OLD, NEW, KEY] = ["plum-tree-41", "pear-orchard-77", "01".repeat(32)];

const [hushvault, root] = [process.env.HUSHVAULT!, mkdtempSync(join(tmpdir(), "hushvault-crash-"))];
const dir = join(root, "fleet");
const shape = ["--sites", "3", "--boxes-per-site", "1", "--cheap-stretching"];
const up = spawn(hushvault, ["up", "--dir", dir, ...shape], { stdio: ["ignore", "pipe", "inherit"] });
after(async () => {
  if (up.kill()) await once(up, "exit");
  rmSync(root, { recursive: true, maxRetries: 5 });
});
for await (const line of createInterface(up.stdout)) if (line.startsWith("ready")) break;
const fleet = JSON.stringify(JSON.parse(readFileSync(join(dir, "fleet.json"), "utf8")));

/** One person's browser, with a profile of its own. */
class Laptop {
  page!: Page;
  #kill = async () => {};

  constructor(
    t: TestContext,
    private readonly name: string,
  ) {
    t.after(() => this.#kill());
  }

  /** If it runs, all its processes are killed first. */
  async start(): Promise<void> {
    await this.#kill();
    const flags = ["--headless", "--no-sandbox", "--ignore-certificate-errors", "--remote-debugging-port=0"];
    const browser = spawn(CHROMIUM, [...flags, `--user-data-dir=${join(root, this.name)}`, "about:blank"], {
      stdio: ["ignore", "ignore", "pipe"],
      detached: true,
    });
    this.#kill = async () => {
      process.kill(-browser.pid!, "SIGKILL");
      await once(browser, "exit");
    };
    let address: string | undefined;
    for await (const line of createInterface(browser.stderr)) if ((address = /ws:\S+/.exec(line)?.[0])) break;
    browser.stderr.resume();
    this.page = await (await chromium.connectOverCDP(address!)).contexts()[0]!.newPage();
    await this.load();
  }

  async load(): Promise<void> {
    await this.page.goto(PAGE);
    const credentials = String(execFileSync(hushvault, ["token", this.name, "--dir", dir])).trim();
    await this.expect("ok", "folder", "localStorage");
    await this.expect("ok", "account", fleet, this.name, credentials, "60000", "unsaved");
  }

  async expect(said: string, ...request: string[]): Promise<void> {
    assert.equal((await ask(this.page, request.join("\t"))).replaceAll("\t", " "), said);
  }
}

async function afterAChange(t: TestContext, name: string): Promise<Laptop> {
  const laptop = new Laptop(t, name);
  await laptop.start();
  await laptop.expect("enrolled 10", "enroll", OLD, KEY);
  await laptop.expect("changed", "change_password", OLD, NEW);
  return laptop;
}

test("the replaced password costs no guess after a crash, and the refusal comes once", async (t) => {
  const laptop = await afterAChange(t, "ana");
  await laptop.start();
  await laptop.expect("refused earlier_change", "recover", OLD);
  const isForgotten = async () => (await ask(laptop.page, "stored")) === "none";
  await laptop.page.evaluate(
    "new Promise((done) => requestAnimationFrame(() => requestAnimationFrame(done)))",
  );
  assert.ok(await isForgotten());
  await laptop.load();
  await laptop.expect(`key ${KEY} 10`, "recover", NEW);
});

test("an acknowledgement holds though the page is left before IndexedDB has it", async (t) => {
  const laptop = await afterAChange(t, "eva");
  await laptop.page.evaluate("void (IDBFactory.prototype.open = () => ({}))");
  await laptop.expect("ok", "acknowledge");
  await laptop.load();
  await laptop.expect(`key ${KEY} 10`, "recover", NEW);
});

test("the change can be resumed after a crash", async (t) => {
  const laptop = await afterAChange(t, "ben");
  await laptop.start();
  await laptop.expect("changed", "resume", await ask(laptop.page, "stored"));
});

test("a receipt that release 0.3.0 left is copied, and then outlasts a crash", async (t) => {
  const laptop = await afterAChange(t, "cai");
  await laptop.page.evaluate(async () => {
    for (const key of Object.keys(localStorage))
      localStorage.setItem(key, localStorage.getItem(key)!.split(".")[0]!);
    await new Promise((done) => (indexedDB.deleteDatabase("hushvault").onsuccess = done));
  });
  await laptop.load();
  const receipt = await ask(laptop.page, "stored");
  await laptop.start();
  await laptop.expect(receipt, "stored");
  await laptop.expect("refused earlier_change", "recover", OLD);
});

test("no write leaves unless IndexedDB has its receipt, and no try unless that can be read", async (t) => {
  const laptop = new Laptop(t, "dev");
  await laptop.start();
  await laptop.expect("enrolled 10", "enroll", OLD, KEY);
  await laptop.page.evaluate(
    "void (IDBObjectStore.prototype.put = function () { this.transaction.abort() })",
  );
  await laptop.expect("refused not_saved", "change_password", OLD, NEW);
  await laptop.expect(`key ${KEY} 10`, "recover", OLD);
  await laptop.page.evaluate("void (IDBFactory.prototype.open = () => { throw new Error() })");
  await laptop.expect("refused not_saved", "recover", NEW);
  await laptop.expect("active 10", "status");
});
