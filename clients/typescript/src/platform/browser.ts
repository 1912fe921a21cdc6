import { Stop } from "../outcome.js";
import { clock, type Platform } from "./platform.js";

export function platformFor(_gatewayRoots?: string): Platform {
  /** It has been loaded, or is loading, and has seen no password. */
  let spare: Worker | undefined;

  function prepare(): Worker {
    if (spare) return spare;
    const worker = (spare = new Worker(new URL("./browser-worker.js", import.meta.url), { type: "module" }));
    // The network may be back by the tap.
    worker.onerror = () => (spare = undefined);
    return worker;
  }

  return {
    ...clock,
    fetch: (url, request) => fetch(url, request),
    prepare,
    // A worker for each password: ending it is the only way to give back WebAssembly's memory.
    stretch(job, signal) {
      const worker = prepare();
      spare = undefined;
      return new Promise<Uint8Array>((resolve, reject) => {
        worker.onmessage = ({ data }) => resolve(data);
        worker.onerror = () => reject(new Stop("no_worker"));
        signal.addEventListener("abort", () => reject(signal.reason));
        worker.postMessage(job);
      }).finally(() => {
        worker.terminate();
        prepare(); // The password may have been a typo.
      });
    },
  };
}
