import { clock, type Platform } from "./platform.js";
import { stretcher } from "./stretcher.js";

const stretching = stretcher((hear, fail) => {
  const worker = new Worker(new URL("./browser-worker.js", import.meta.url), { type: "module" });
  worker.onmessage = ({ data }) => hear(data);
  worker.onerror = fail;
  return { post: (order, transfer) => worker.postMessage(order, { transfer }) };
});

export function platformFor(_gatewayRoots?: string): Platform {
  return { ...clock, ...stretching, fetch: (url, request) => fetch(url, request) };
}
