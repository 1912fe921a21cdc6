// Serves the phone of phone.ts as a web page, which calls the gateways from another origin.

import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { basename } from "node:path";
import { fileURLToPath } from "node:url";
import { build } from "esbuild";
import type { Page } from "playwright-core";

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

export const PAGE = `http://127.0.0.1:${(server.address() as AddressInfo).port}/`;

export const ask = (page: Page, line: string): Promise<string> =>
  page.evaluate(async ([module, line]) => (await import(module!)).obey(line), [`/${phone}`, line]);
