// Shows page.js in Chromium, in a new tab for each line of standard input. See README.md.

import { once } from "node:events";
import { readdirSync, readFileSync } from "node:fs";
import { createServer } from "node:http";
import { createRequire } from "node:module";
import { basename, join } from "node:path";
import { createInterface } from "node:readline";

const client = join(import.meta.dirname, "../../clients/typescript");
const require = createRequire(join(client, "package.json"));
const platform = join(client, "dist/src/platform");
const workers = readdirSync(platform).filter((name) => /^browser-.*\.js$/.test(name));
const { outputFiles } = await require("esbuild").build({
  entryPoints: [join(import.meta.dirname, "page.js"), ...workers.map((name) => join(platform, name))],
  alias: { "hushvault-client": join(client, "dist/src/index.js") },
  bundle: true,
  minify: true,
  format: "esm",
  outdir: "/",
  entryNames: "[name]",
  write: false,
});

// A page may share memory between workers only under these headers.
const ISOLATION = { "Cross-Origin-Opener-Policy": "same-origin", "Cross-Origin-Embedder-Policy": "require-corp" };
const server = createServer(({ url }, response) => {
  const file = outputFiles.find(({ path }) => basename(path) === basename(url));
  const isolation = url.startsWith("/chromium-isolated/") ? ISOLATION : {};
  response.writeHead(200, { "Content-Type": file ? "text/javascript" : "text/html", ...isolation });
  response.end(file?.contents);
});
await once(server.listen(0, "127.0.0.1").unref(), "listening");

const browser = await require("playwright-core").chromium.launch({
  executablePath: process.env.CHROMIUM ?? "/usr/bin/chromium",
  args: ["--ignore-certificate-errors"],
});
const devtools = await browser.newBrowserCDPSession();
const renderers = async () =>
  (await devtools.send("SystemInfo.getProcessInfo")).processInfo.filter(({ type }) => type === "renderer");
const peakMib = ({ id }) => readFileSync(`/proc/${id}/status`, "utf8").match(/VmHWM:\s*(\d+)/)[1] / 1024;

for await (const line of createInterface(process.stdin)) {
  const screen = JSON.parse(line);
  const page = await browser.newPage();
  await page.goto(`http://127.0.0.1:${server.address().port}/${screen.client}/`);
  await page.evaluate(async () => void (await import("./page.js")));
  // The browser's own work on a new tab is no part of the screen.
  await page.waitForTimeout(500);
  const before = new Map((await renderers()).map(({ id, cpuTime }) => [id, cpuTime]));
  const result = await page.evaluate(async (screen) => (await import("./page.js")).show(screen), screen);
  const spent = (await renderers()).map(({ id, cpuTime }) => ({ id, cpu: cpuTime - (before.get(id) ?? cpuTime) }));
  const tab = spent.reduce((most, next) => (next.cpu > most.cpu ? next : most));
  console.log(JSON.stringify({ ...result, cpu: tab.cpu * 1000, memory: peakMib(tab) }));
  await page.close();
}
await browser.close();
