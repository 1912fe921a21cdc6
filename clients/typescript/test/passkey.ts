// A passkey in Chromium's virtual authenticator replaces a forgotten password, against a real fleet.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { test } from "node:test";
import { build } from "esbuild";
import { launch } from "./browser.js";
import { startFleet } from "./local-fleet.js";

test("only the passkey that wrapped a key gives it back", async (t) => {
  const dir = join((await startFleet(t)).root, "out/fleet");
  const hushvault = (input: string, ...words: string[]) =>
    execFileSync(process.env.HUSHVAULT!, [...words, "--dir", dir], { input, encoding: "utf8" }).trim();
  const entryPoints = {
    index: "dist/src/index.js",
    passkey: "dist/example/passkey.js",
    "browser-worker": "dist/src/platform/browser-worker.js",
  };
  const { outputFiles } = await build({
    entryPoints,
    bundle: true,
    format: "esm",
    outdir: "/",
    write: false,
  });
  // WebAuthn wants a name, and not an address.
  const server = createServer(({ url }, response) => {
    const file = outputFiles.find(({ path }) => path === url);
    response.writeHead(200, { "Content-Type": file ? "text/javascript" : "text/html" }).end(file?.contents);
  });
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  const browser = await launch("--ignore-certificate-errors");
  t.after(() => browser.close());
  const page = await browser.newPage();
  await page.goto(`http://localhost:${(server.address() as AddressInfo).port}/`);

  const devTools = await page.context().newCDPSession(page);
  await devTools.send("WebAuthn.enable");
  let authenticator: { authenticatorId: string } | undefined;
  async function useANewAuthenticator(hasPrf: boolean) {
    if (authenticator) await devTools.send("WebAuthn.removeVirtualAuthenticator", authenticator);
    const abilities = { hasResidentKey: true, hasUserVerification: true, isUserVerified: true, hasPrf };
    const options = {
      protocol: "ctap2",
      ctap2Version: "ctap2_1",
      transport: "internal",
      ...abilities,
    } as const;
    authenticator = await devTools.send("WebAuthn.addVirtualAuthenticator", { options });
    assert.equal(await run(`return createPasskey("ana")`), hasPrf);
  }

  /** Each script has a `Backup` of its own, on the page's storage. */
  const run = (script: string) =>
    page.evaluate(`(async () => {
      const { Client, openStore, parseFleet } = await import("/index.js");
      const { createPasskey, passkeySecret } = await import("/passkey.js");
      const backup = new Client(parseFleet(${JSON.stringify(readFileSync(join(dir, "fleet.json"), "utf8"))})).backup("ana", {
        store: openStore("keys"),
        deadlineMs: 120_000,
        credentials: () => ({ credentials: "${hushvault("", "token", "ana")}" }),
      });
      ${script};
    })()`);

  await useANewAuthenticator(true);
  // As two tabs would. The second waits its turn, and so makes no key of its own.
  const turnOn = () => run(`return [...(await backup.turnOn("plum-tree-41")).key]`);
  const [key] = await Promise.all([turnOn(), turnOn()]);
  assert.deepEqual(await run(`return (await backup.keys()).keys.map((it) => [...it])`), [key]);
  const wrapped = (await run(
    `return (await backup.wrapForPasskey(await passkeySecret())).wrapped`,
  )) as string;
  await run(`indexedDB.deleteDatabase("hushvault.keys")`);
  assert.deepEqual(await run(`return (await backup.keys()).keys`), []);
  const restore = `(await backup.restoreWithPasskey("${wrapped}", await passkeySecret()))`;
  assert.deepEqual(await run(`return [...${restore}.key]`), key);
  assert.equal(await run(`return (await backup.changePassword("pear-orchard-77")).result`), "done");
  const answer = hushvault(`{"op": "recover", "account": "ana", "password": "pear-orchard-77"}\n`, "batch");
  assert.equal((JSON.parse(answer) as { key: string }).key, Buffer.from(key as number[]).toString("hex"));

  await useANewAuthenticator(true);
  assert.equal(await run(`return ${restore}.code`), "other_passkey");
  await useANewAuthenticator(false);
  assert.equal(await run(`return (await backup.wrapForPasskey(await passkeySecret())).code`), "bad_call");
});
