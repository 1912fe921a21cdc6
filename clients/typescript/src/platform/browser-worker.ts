// One script serves as the worker that stretches, as each of its helpers, and as the worker that seals.

import { sealOpen } from "../protocol/envelope.js";
import { serve, type Order, type Reply } from "./worker.js";

// A timer would wait for 4 ms, and a message to oneself does not wait.
const { port1, port2 } = new MessageChannel();

const obey = serve({
  // In an isolated page four workers stretch together, and a pasted password adds 85 ms in place of 180, at the median.
  // A typed one gains nothing. It is off until the page is served with the two headers in this package's README, which
  // no library can set. Set them if the page allows. See journal/typing-in-a-browser.md.
  threads: self.crossOriginIsolated ? navigator.hardwareConcurrency : 1,
  start(hear, fail) {
    const helper = new Worker(location.href, { type: "module" });
    helper.onmessage = ({ data }: MessageEvent<Reply>) => hear(data);
    helper.onerror = (error) => {
      error.preventDefault(); // The page would take it for a failure of this worker.
      fail();
    };
    return { post: (order) => helper.postMessage(order) };
  },
  reply: (reply, transfer) => postMessage(reply, { transfer }),
  pause: () =>
    new Promise((resolve) => {
      port1.onmessage = resolve;
      port2.postMessage(null);
    }),
  close: () => close(),
});

onmessage = ({ data, ports: [port] }) => {
  if (!port) return obey(data as Order);
  // A rejected promise would not reach the page, but an error that is reported does.
  sealOpen(...(data as Parameters<typeof sealOpen>)).then((sealed) => port.postMessage(sealed), reportError);
};
