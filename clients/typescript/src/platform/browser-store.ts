// A `Backup`'s store in a browser, and how its tabs take turns.

import type { SecureStore } from "../backup/options.js";
import { transact } from "./browser-items.js";

/** A store that outlasts a crash, and that tabs may share: the IndexedDB database `hushvault.PLACE`. It is not encrypted. */
export const openStore = (place: string): SecureStore => ({
  getItem: async (item) =>
    (await transact("readonly", (it) => it.get(item), `hushvault.${place}`)).result as string | undefined,
  setItem: (item, text) => transact("readwrite", (it) => it.put(text, item), `hushvault.${place}`),
});

export async function inTurn<T>(
  name: string,
  _folder: string | undefined,
  signal: AbortSignal,
  work: () => Promise<T>,
): Promise<T> {
  const locks = (globalThis.navigator as Navigator | undefined)?.locks;
  return locks ? await locks.request(name, { signal }, work) : work();
}
