// The workers in real Chromium, with and without shared memory, at the standard cost.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { basename } from "node:path";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { build } from "esbuild";
import { argon2id } from "hash-wasm";
import type { Worker } from "playwright-core";
import type { Platform } from "../src/index.js";
import { launch } from "./browser.js";
import { FakeFleet, PEPPER, credentialsWith } from "./fake-fleet.js";

const COST = { memory_kib: 65536, passes: 3, lanes: 4 };
const ISOLATION = {
  "Cross-Origin-Opener-Policy": "same-origin",
  "Cross-Origin-Embedder-Policy": "require-corp",
};

// These are in the page and in its workers.
declare const platform: Platform;
declare const memories: WebAssembly.Memory[];

const SPY = `self.memories = [];
WebAssembly.Memory = class extends WebAssembly.Memory { constructor(size) { super(size); memories.push(this); } };`;

const { outputFiles } = await build({
  entryPoints: ["platform/browser.js", "platform/browser-worker.js", "index.js"].map((name) =>
    fileURLToPath(new URL(`../src/${name}`, import.meta.url)),
  ),
  banner: { js: SPY },
  bundle: true,
  format: "esm",
  outdir: "/",
  write: false,
});

async function eventually(what: string, isSo: () => Promise<boolean> | boolean): Promise<void> {
  for (const until = Date.now() + 60_000; !(await isSo()); await sleep(20))
    assert.ok(Date.now() < until, what);
}

/** `isServed` hears of each request for the worker's script, and may leave it to stall. */
async function pageFor(t: TestContext, isIsolated: boolean, isServed: () => boolean) {
  const server = createServer(({ url }, response) => {
    if (url === "/browser-worker.js" && !isServed()) return;
    const file = outputFiles.find(({ path }) => `/${basename(path)}` === url);
    const headers = { "Content-Type": file ? "text/javascript" : "text/html", "Cache-Control": "no-store" };
    response.writeHead(200, { ...headers, ...(isIsolated && ISOLATION) }).end(file?.contents);
  });
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  const browser = await launch();
  t.after(() => browser.close());
  const page = await browser.newPage();
  await page.goto(`http://127.0.0.1:${(server.address() as AddressInfo).port}/`);
  return page;
}

for (const isIsolated of [false, true]) {
  test(`a stretch fetches nothing and leaves nothing, ${isIsolated ? "with" : "without"} shared memory`, async (t) => {
    let fetches = 0;
    const page = await pageFor(t, isIsolated, () => ++fetches > 0);
    const threads = isIsolated ? Math.min(4, await page.evaluate(() => navigator.hardwareConcurrency)) : 1;

    await page.evaluate(`import("/browser.js").then((module) => (self.platform = module.platformFor()))`);
    const screen = await page.evaluateHandle(() => new AbortController());
    await screen.evaluate(({ signal }, cost) => platform.prepare!(signal, cost), COST);
    await eventually(
      "the workers are loaded",
      () => page.workers().length === threads && fetches === threads,
    );
    const isWiped = () =>
      page.workers()[0]!.evaluate(() => {
        if (memories.length !== 1) throw new Error(`there are ${memories.length} memories`);
        return new Int32Array(memories[0]!.buffer).every((word) => word === 0);
      });

    const stretch = (text: string, passes: number) =>
      page.evaluateHandle(
        ({ text, cost }) => {
          const job = { password: new TextEncoder().encode(text), salt: new Uint8Array(32), cost };
          const stop = new AbortController();
          return { stop, tag: platform.stretch(job, stop.signal).then((tag) => [...tag], String) };
        },
        { text, cost: { ...COST, passes } },
      );

    for (const text of ["plum", "plum-tree-41"]) {
      const { memory_kib: memorySize, passes: iterations, lanes: parallelism } = COST;
      const inputs = { password: text, salt: new Uint8Array(32), memorySize, iterations, parallelism };
      const expected = await argon2id({ ...inputs, hashLength: 32, outputType: "binary" });
      assert.deepEqual(await (await stretch(text, COST.passes)).evaluate(({ tag }) => tag), [...expected]);
      await eventually("a finished stretch is wiped", isWiped);

      // This one would take hours.
      const endless = await stretch(text, 1_000_000);
      await eventually("it runs", async () => !(await isWiped()));
      await endless.evaluate(({ stop }) => stop.abort());
      await eventually("a cancelled stretch is wiped", isWiped);
    }
    assert.equal(fetches, threads);

    await screen.evaluate((screen) => screen.abort());
    await eventually("the workers end with the screen", () => page.workers().length === 0);
  });
}

test(
  "a call ends by its deadline if the worker's script stalls, and the next loads it anew",
  { timeout: 120_000 },
  async (t) => {
    let isServed = false;
    const page = await pageFor(t, false, () => isServed);
    // Any route turns off Chromium's cache, which would hold a request for 20 s behind one that has stalled.
    await page.route("/unused", () => {});
    const phone = await page.evaluateHandle(
      async ({ fleet, credentials, module }) => {
        const { Client }: typeof import("../src/index.js") = await import(module);
        const client = new Client(fleet, { fetch: async () => (posted.resolve(), new Promise(() => {})) });
        const posted = { resolve() {} };
        const hasPosted = new Promise<void>((resolve) => (posted.resolve = resolve));
        const account = (deadlineMs: number) => client.account("ana", credentials, { site: 0, deadlineMs });
        return { account, hasPosted };
      },
      {
        fleet: new FakeFleet([() => "silence"]).fleet(),
        credentials: credentialsWith(PEPPER),
        module: "/index.js",
      },
    );
    const recover = (deadlineMs: number) =>
      phone.evaluate(async ({ account }, deadlineMs) => {
        const outcome = await account(deadlineMs).recover("plum-tree-41");
        return "obstacle" in outcome && `${outcome.result} ${outcome.obstacle}`;
      }, deadlineMs);

    // This screen stays open, and so keeps the worker. Its `open` leaves, though no worker seals it.
    await phone.evaluate(({ account, hasPosted }) => (void account(Infinity).prepare(), hasPosted));
    assert.equal(await recover(500), "refused no_worker");
    isServed = true;
    recover(Infinity).catch(() => {});
    const stretches = (worker: Worker) => worker.evaluate(() => memories.length > 0).catch(() => false);
    await eventually("a new worker stretches", async () =>
      (await Promise.all(page.workers().map(stretches))).includes(true),
    );
  },
);
