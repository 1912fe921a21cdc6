// The benchmark's page: one password screen, through the TypeScript client. See README.md.

import { Client, parseFleet } from "hushvault-client";

const until = (moment) => new Promise((resolve) => setTimeout(resolve, moment - performance.now()));

export async function show({ fleet, account: name, credentials, keys, tap, password }) {
  const requests = [];
  async function timedFetch(url, request) {
    const times = { sent: performance.now() };
    requests.push(times);
    const response = await fetch(url, request);
    // The head of a response may come long before the answer, which is in its body.
    const noteAnswer = new TransformStream({
      transform(chunk, onward) {
        times.answered = performance.now();
        onward.enqueue(chunk);
      },
    });
    return new Response(response.body.pipeThrough(noteAnswer), response);
  }
  const client = new Client(parseFleet(fleet), { fetch: timedFetch });

  // The longest gap between two ticks is how long the main thread was held, and up to one tick more.
  let hold = 0;
  let tick = performance.now();
  const noteGap = () => {
    hold = Math.max(hold, performance.now() - tick);
    tick = performance.now();
  };
  const ticking = setInterval(noteGap, 4);

  const opened = performance.now();
  const account = client.account(name, credentials, { site: 0 });
  void account.prepare();
  for (const [ms, text] of keys) {
    await until(opened + ms);
    account.typed?.("current", text);
  }
  await until(opened + tap);
  // A timer may fire up to a millisecond early.
  const tapped = Math.min(opened + tap, performance.now());
  const outcome = await account.recover(password);
  const held = performance.now();
  noteGap();
  clearInterval(ticking);
  if (outcome.result !== "key") throw new Error(JSON.stringify(outcome));

  const after = requests.filter(({ sent, answered }) => sent >= tapped && answered);
  return {
    key: [...outcome.key].map((byte) => byte.toString(16).padStart(2, "0")).join(""),
    sent: after[0].sent - tapped,
    answered: after.at(-1).answered - tapped,
    wait: held - tapped,
    hold,
  };
}
