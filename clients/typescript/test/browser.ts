import { chromium, type Browser } from "playwright-core";

/** `check` sets it. */
export const CHROMIUM = process.env.CHROMIUM ?? "/usr/bin/chromium";

export const launch = (...args: string[]): Promise<Browser> =>
  chromium.launch({ executablePath: CHROMIUM, args });
