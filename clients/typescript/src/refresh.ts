// "Later files" in section 1 of docs/protocol.md: asking the gateways for one.

import { readAtMost } from "./courier.js";
import type { Platform } from "./platform/platform.js";
import { MAX_SIGNED_FILE, SIGNED_FILE_PATH, laterFleet, type Fleet } from "./protocol/fleet.js";

const FETCH_WITHIN_MS = 5000;

/** The first gateway's file that is genuine and no older than `inUse`. The order is random. */
export async function fetchFleet(
  platform: Platform,
  inUse: Fleet,
): Promise<{ fleet: Fleet; signed: Uint8Array } | undefined> {
  const gateways = [...inUse.sites.flat(), ...(inUse.nearest ? [inUse.nearest] : [])];
  while (gateways.length > 0) {
    const [gateway] = gateways.splice(Math.floor(Math.random() * gateways.length), 1);
    const stop = new AbortController();
    const cancelTimer = platform.after(FETCH_WITHIN_MS, () => stop.abort());
    try {
      const response = await platform.fetch(gateway + SIGNED_FILE_PATH, {
        method: "POST",
        signal: stop.signal,
        credentials: "omit",
        redirect: "error",
        referrerPolicy: "no-referrer",
      });
      const signed = await readAtMost(MAX_SIGNED_FILE, response);
      if (response.status !== 200) continue;
      const hasOnlyTheFounders = signed.length === 0 && inUse.serial === 0;
      return { fleet: hasOnlyTheFounders ? inUse : laterFleet(signed, inUse), signed };
    } catch {
      // It is silent, or its file is false or older. The next may be honest.
    } finally {
      cancelTimer();
    }
  }
  return undefined;
}
