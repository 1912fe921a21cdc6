// A `Backup`'s store in a folder, and how processes take turns. The files are those of the Rust `FolderStore`.

import { randomUUID } from "node:crypto";
import { once } from "node:events";
import * as fs from "node:fs";
import { createServer } from "node:net";
import { dirname, join, resolve } from "node:path";
import { setTimeout } from "node:timers/promises";
import type { SecureStore } from "../backup/options.js";
import { hash } from "../store.js";
import { sync, syncFolder } from "./node-folder.js";

const ASK_AGAIN_AFTER_MS = 10;
/** macOS and the BSDs lock a file as they open it. Node has no name for that flag. */
const O_EXLOCK = 0x20;
/** Some versions of Node pad a shorter name, and others do not. */
const SOCKET_NAME_BYTES = 108;

const codeOf = (error: unknown) => (error as NodeJS.ErrnoException).code;

/**
 * A store that outlasts a crash, and that processes or tabs may share. In Node, `place` is a folder, for files that only
 * their owner can read. In a browser it names an IndexedDB database. Neither is encrypted.
 */
export function openStore(place: string): SecureStore {
  const folder = resolve(place);
  return {
    lockFolder: folder,
    getItem(item) {
      try {
        return fs.readFileSync(join(folder, item), "utf8");
      } catch (error) {
        if (codeOf(error) === "ENOENT") return undefined;
        throw error;
      }
    },
    setItem(item, text) {
      const draft = join(made(folder), `${randomUUID()}.draft`);
      try {
        sync(fs.openSync(draft, "wx", 0o600), text);
        fs.renameSync(draft, join(folder, item));
      } finally {
        fs.rmSync(draft, { force: true });
      }
      syncFolder(folder);
    },
  };
}

/** A power cut can lose a new folder, and all in it, until its parent is synced. */
function made(folder: string): string {
  if (fs.existsSync(folder) || dirname(folder) === folder) return folder;
  made(dirname(folder));
  fs.mkdirSync(folder, { recursive: true });
  syncFolder(dirname(folder));
  return folder;
}

export async function inTurn<T>(
  name: string,
  folder: string | undefined,
  signal: AbortSignal,
  work: () => Promise<T>,
): Promise<T> {
  if (folder === undefined) {
    // Where Node has these, they reach only its own process.
    const locks = (globalThis.navigator as Navigator | undefined)?.locks;
    return locks ? await locks.request(name, { signal }, work) : work();
  }
  const path = join(fs.realpathSync(made(resolve(folder))), `${name}.lock`);
  let release;
  while (!(release = await lock(path).catch(unlessTaken)))
    await setTimeout(ASK_AGAIN_AFTER_MS, 0, { signal });
  return work().finally(release);
}

function unlessTaken(error: unknown): undefined {
  if (codeOf(error) !== "EADDRINUSE" && codeOf(error) !== "EAGAIN") throw error;
}

/** Node has no `flock`, so it takes a socket's or a pipe's name. The system gives either back if the process dies. */
async function lock(path: string): Promise<() => void> {
  const name = `hushvault-${hash(path)}`;
  const socket = ["linux", "android"].includes(process.platform)
    ? `\0${name}`.padEnd(SOCKET_NAME_BYTES, "-")
    : process.platform === "win32" && `\\\\.\\pipe\\${name}`;
  if (!socket) {
    const file = fs.openSync(path, fs.constants.O_CREAT | fs.constants.O_NONBLOCK | O_EXLOCK, 0o600);
    return () => fs.closeSync(file);
  }
  const server = createServer((stranger) => stranger.destroy()).unref();
  await once(server.listen({ path: socket, exclusive: true }), "listening");
  return () => void server.close();
}
