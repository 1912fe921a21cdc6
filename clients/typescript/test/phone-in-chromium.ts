// Runs the phone of phone.ts in a web page, which calls the gateways from another origin.

import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { basename } from "node:path";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";
import { build } from "esbuild";
import { launch } from "./browser.js";

const phone = process.argv[2] === "backup" ? "backup-phone.js" : "phone.js";
const entryPoints = [`./${phone}`, "../src/platform/browser-worker.js"].map((path) =>
  fileURLToPath(new URL(path, import.meta.url)),
);
const { outputFiles } = await build({
  entryPoints,
  bundle: true,
  format: "esm",
  outdir: "/",
  entryNames: "[name]",
  write: false,
});

const server = createServer(({ url }, response) => {
  const file = outputFiles.find(({ path }) => `/${basename(path)}` === url);
  response.writeHead(200, { "Content-Type": file ? "text/javascript" : "text/html" }).end(file?.contents);
});
await once(server.listen(0, "127.0.0.1").unref(), "listening");

// No browser trusts a rehearsal's root. The client's safety does not rest on the certificate.
const browser = await launch("--ignore-certificate-errors");
const page = await browser.newPage();
await page.goto(`http://127.0.0.1:${(server.address() as AddressInfo).port}/`);
for await (const line of createInterface(process.stdin)) {
  console.log(
    await page.evaluate(async ([module, line]) => (await import(module!)).obey(line), [`/${phone}`, line]),
  );
}
await browser.close();
