import { chromium, type Browser } from "playwright-core";

/** `$CHROMIUM` is set by `check`. */
export const launch = (...args: string[]): Promise<Browser> =>
  chromium.launch({ executablePath: process.env.CHROMIUM ?? "/usr/bin/chromium", args });
