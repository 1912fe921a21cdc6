// Runs the phone of phone.ts in Chromium.

import { createInterface } from "node:readline";
import { launch } from "./browser.js";
import { PAGE, ask } from "./phone-page.js";

// No browser trusts a rehearsal's root. The client's safety does not rest on the certificate.
const browser = await launch("--ignore-certificate-errors");
const page = await browser.newPage();
await page.goto(PAGE);
for await (const line of createInterface(process.stdin)) console.log(await ask(page, line));
await browser.close();
