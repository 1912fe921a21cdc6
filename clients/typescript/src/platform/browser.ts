import { clock, type Platform } from "./platform.js";

export const platformFor = (_gatewayRoots?: string): Platform => ({
  ...clock,
  fetch: (url, request) => fetch(url, request),
  // A worker for each password: ending it is the only way to give back WebAssembly's memory.
  stretch(job, signal) {
    const worker = new Worker(new URL("./browser-worker.js", import.meta.url), { type: "module" });
    return new Promise<Uint8Array>((resolve, reject) => {
      worker.onmessage = ({ data }) => resolve(data);
      worker.onerror = () =>
        reject(new Error("the password was not stretched; is browser-worker.js served?"));
      signal.addEventListener("abort", () => reject(signal.reason));
      worker.postMessage(job);
    }).finally(() => worker.terminate());
  },
});
