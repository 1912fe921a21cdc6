// Walks through the example page in Chromium, against a real fleet at the standard cost.
// With a file's name as its argument, it also takes the picture for docs/apps.md.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { get } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { launch } from "./browser.js";

const PASSWORD = "plum-tree-41";

test("a person sets a password, loses the phone, recovers, locks the account, takes each way back, and restarts in every write", async (t) => {
  const dir = mkdtempSync(join(tmpdir(), "hushvault-page-"));
  const shape = ["--sites", "5", "--boxes-per-site", "1", "--rtt-ms", "80"];
  const up = spawn(process.env.HUSHVAULT!, ["up", "--dir", dir, ...shape, "--page", "example/dist"], {
    stdio: ["ignore", "pipe", "inherit"],
  });
  t.after(async () => {
    if (up.kill()) await once(up, "exit");
    rmSync(dir, { recursive: true });
  });
  let url = "";
  for await (const line of createInterface(up.stdout)) {
    if (line.startsWith("page")) url = line.split(" ")[1]!;
    if (line.startsWith("ready")) break;
  }

  const statusOf = async (path: string, headers = {}) =>
    (await once(get(url, { path, headers }), "response"))[0].resume().statusCode;
  assert.equal(await statusOf("/fleet.json"), 200);
  assert.equal(await statusOf("/fleet.json", { host: "evil.example" }), 404);
  assert.equal(await statusOf("/../app.ts"), 404);

  const browser = await launch();
  t.after(() => browser.close());
  const tabs = await browser.newContext({ viewport: { width: 1080, height: 720 }, deviceScaleFactor: 1.5 });
  const page = await tabs.newPage();
  const [errors, workers] = [[] as Error[], [] as string[]];
  page.on("pageerror", (error) => errors.push(error));
  page.on("worker", (worker) => workers.push(worker.url()));
  page.setDefaultTimeout(120_000);

  const field = page.locator("input:visible");
  const notice = (words: string) => page.getByRole("status").getByText(words).waitFor();
  const prepared = (times: number) =>
    page
      .getByText("Prepared")
      .nth(times - 1)
      .waitFor();
  const press = (name: string) => page.getByRole("button", { name }).click();
  const screen = (name: string) => page.getByRole("heading", { name }).waitFor();
  const lose = () => press("Lose this phone");
  async function submit(password: string, words: string) {
    await field.fill(password);
    await field.press("Enter");
    await notice(words);
  }

  /** The keys must start the stretch, and the tap only that of the reminder's check. */
  async function typeAndSubmit(password: string, words: string) {
    await field.fill("");
    await page.evaluate("stretched.length = 0");
    await field.pressSequentially(password, { delay: 150 });
    const texts = Array.from(password, (_, at) => password.slice(0, at + 1)).slice(3);
    assert.deepEqual(await page.evaluate("stretched"), texts);
    await field.press("Enter");
    await notice(words);
    assert.deepEqual(await page.evaluate("stretched"), [...texts, password]);
  }

  await page.addInitScript(`self.stretched = [];
    const post = Worker.prototype.postMessage;
    Worker.prototype.postMessage = function (order, transfer) {
      if (order.job) stretched.push(new TextDecoder().decode(order.job.password));
      post.call(this, order, transfer);
    };`);
  // Playwright's own `setOffline` and `route` wait for every worker, with no limit, and one that is ending may never answer.
  await page.addInitScript(`const [realFetch, RealWorker] = [fetch, Worker];
    self.fetch = (url, request) => {
      if (self.isOffline) return Promise.reject(new TypeError("offline"));
      self.hasBadPass &&= url !== "credentials";
      if (!self.hasBadPass || !request?.body) return realFetch(url, request);
      return realFetch(url, { ...request, body: request.body.with(15, ~request.body[15]) });
    };
    self.Worker = class extends RealWorker {
      constructor(url, options) {
        super(self.isOffline || self.lacksScript ? "no-such-script.js" : url, options);
      }
    };`);
  // WebAuthn wants a name, and not an address.
  url = url.replace("127.0.0.1", "localhost");
  const devTools = await tabs.newCDPSession(page);
  await devTools.send("WebAuthn.enable");
  const abilities = { hasResidentKey: true, hasUserVerification: true, isUserVerified: true, hasPrf: true };
  await devTools.send("WebAuthn.addVirtualAuthenticator", {
    options: { protocol: "ctap2", ctap2Version: "ctap2_1", transport: "internal", ...abilities },
  });
  await page.goto(url);
  await prepared(1);
  assert.ok(await page.evaluate(() => crossOriginIsolated));
  // One seals, and one stretches. Its helpers come later, and workers.ts counts them.
  while (workers.length < 2) await page.waitForEvent("worker", { timeout: 10_000 });
  assert.deepEqual(new Set(workers), new Set([`${url}browser-worker.js`]), "they are loaded before the tap");
  await field.fill("x7");
  await notice("add 2 or more characters");
  await typeAndSubmit(PASSWORD, "Your backup is protected.");
  await screen("Chat with Ben");
  await page.evaluate("self.isOffline = true");
  await lose();
  await notice("Can't sign in");
  await page.evaluate("self.isOffline = false");
  await prepared(2);
  assert.equal(await page.getByText("gate code").count(), 0);
  await page.evaluate("self.isOffline = true");
  await submit(PASSWORD, "Can't reach the vault.");
  await page.evaluate("self.isOffline = false");
  await submit("plum-tree-14", "9 tries left");
  await page.evaluate("self.hasBadPass = true");
  await typeAndSubmit(PASSWORD, "Right password");
  await page.getByText("gate code is 4417").waitFor();
  assert.equal(await page.locator("#left").textContent(), "9");
  assert.match((await page.locator("#wait").textContent())!, /^\d+$/);
  if (process.argv[2]) await page.screenshot({ path: process.argv[2] });

  for (const [typed, words] of [
    ["plum-tree-14", "That is not your password"],
    [PASSWORD, "You remember it"],
  ]) {
    await press("Do I remember it?");
    await screen("Do you remember it?");
    await submit(typed!, words!);
  }
  await press("Show the recovery code");
  await notice("Write this down");
  const code = /HV\S+/.exec((await page.getByRole("status").textContent())!)![0];
  await screen("Chat with Ben");

  const oldTab = await tabs.newPage();
  oldTab.on("pageerror", (error) => errors.push(error)).setDefaultTimeout(120_000);
  await oldTab.goto(url);
  await oldTab.getByText("gate code is 4417").waitFor();

  await page.evaluate("self.lacksScript = true");
  await lose();
  await prepared(3);
  await submit(PASSWORD, "The script that stretches passwords did not run");
  await page.evaluate("self.lacksScript = false");
  for (let left = 8; left >= 0; left--) await submit(`typo ${left}`, `. ${left} tr`);
  await screen("Another way back");

  /** The write takes effect, and the page ends before it hears so. */
  async function submitAndRestart(password: string) {
    await page.evaluate(`{ const real = fetch;
      self.fetch = async (url, request) => {
        const response = await real(url, request);
        if (request.body[28] !== 2) return response;
        await response.arrayBuffer();
        self.wasAnswered = true;
        return new Promise(() => {});
      }; 0 }`);
    await field.fill(password);
    await field.press("Enter");
    await page.waitForFunction("self.wasAnswered");
    await page.reload();
  }

  await field.fill(code.toLowerCase());
  await press("Use the code");
  await screen("Start again");
  await submitAndRestart("medlar-row-91");
  await notice("Your last password was not confirmed.");
  await submit("quince-hedge-73", "Your backup is protected.");
  await page.getByRole("button", { name: "Change the password" }).click();
  await screen("Change your password");
  await submitAndRestart("kiwi-boat-93");
  await notice("Your last password was not confirmed.");
  await submit(PASSWORD, "Your backup is protected.");
  await lose();
  await screen("Restore your chats");
  await page.reload();
  await field.waitFor();
  assert.equal(await page.locator("#left").textContent(), "?", "it has heard no count yet");
  await submit(PASSWORD, "Right password");
  await page.getByText("gate code is 4417").waitFor();
  assert.equal(await page.locator("#left").textContent(), "10");

  // That tab was opened with the first generation's key. It must not store that over the second's.
  await oldTab.getByRole("button", { name: "Change the password" }).click();
  await oldTab.locator("input:visible").fill("damson-walk-27");
  await oldTab.keyboard.press("Enter");
  await oldTab.getByRole("status").getByText("Your new password is set.").waitFor();
  await oldTab.close();
  await press("Show the recovery code");
  await notice("Write this down");
  assert.equal(await page.getByText(code).count(), 0);
  await screen("Chat with Ben");
  await lose();
  await screen("Restore your chats");
  await submit("damson-walk-27", "Right password");
  await page.getByText("gate code is 4417").waitFor();

  await press("Add a passkey");
  await notice("Your passkey can now");
  await lose();
  await press("I forgot it");
  await press("Use a passkey");
  await screen("Change your password");
  await submit("kiwi-boat-93", "Your new password is set.");
  await page.getByText("gate code is 4417").waitFor();

  await lose();
  await press("I forgot it");
  await press("Start again");
  await screen("Start again");
  await submit("sloe-lane-58", "Your new backup is protected.");
  await screen("Chat with Ben");
  assert.equal(await page.getByText("gate code").count(), 0);
  assert.deepEqual(errors, []);
});
