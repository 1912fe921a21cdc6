// Node's own way to a gateway, on real sockets. `check` runs this on the oldest and the newest Node too.

import assert from "node:assert/strict";
import dns from "node:dns";
import { once } from "node:events";
import { connect, createServer, type AddressInfo, type Socket } from "node:net";
import { test, type TestContext } from "node:test";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import { Worker } from "node:worker_threads";
import { gzipSync } from "node:zlib";
import { readAtMost } from "../src/courier.js";
import { platformFor } from "../src/platform/node.js";

const OK = "HTTP/1.1 200 OK\r\n";
const HONEST = `${OK}Content-Length: 5\r\n\r\nreply`;

/** Gives the URL of a gateway which does as `respond` says. */
async function listen(t: TestContext, respond: (socket: Socket) => void) {
  const server = createServer((socket) => {
    t.after(() => socket.destroy());
    socket.on("error", () => {}).on("data", (bytes) => bytes.includes("call") && respond(socket));
  });
  t.after(() => server.close());
  await once(server.listen(0, "127.0.0.1"), "listening");
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}/`;
}

/** Gives a function that posts to one. */
async function gateway(t: TestContext, respond: (socket: Socket) => void) {
  const url = await listen(t, respond);
  const { fetch } = platformFor();
  return async (signal?: AbortSignal) => {
    const response = await fetch(url, {
      method: "POST",
      body: Buffer.from("call"),
      signal,
      redirect: "error",
    });
    const reply = await readAtMost(100, response);
    assert.equal(response.status, 200);
    return Buffer.from(reply).toString();
  };
}

test("posts reach a gateway, and those that follow a finished one need no new connection", async (t) => {
  const sockets = new Set<Socket>();
  const post = await gateway(t, (socket) => sockets.add(socket) && socket.write(HONEST));
  for (let posts = 0; posts < 3; posts++) {
    const stop = new AbortController();
    assert.equal(await post(stop.signal), "reply");
    stop.abort();
    await new Promise(setImmediate);
  }
  assert.equal(sockets.size, 1);
});

const LONG = "x".repeat(1 << 20);
const HOSTILE = {
  "too many encodings": `${OK}Content-Encoding: br,br,br,br,br,br\r\nContent-Length: 99\r\n\r\nx`,
  "a false encoding": `${OK}Content-Encoding: gzip\r\nContent-Length: 99\r\n\r\nx`,
  "half a head": `${OK}Content-Le`,
  "a long head": `${OK}Long: ${LONG}\r\n\r\n`,
  "a long body": `${OK}Connection: close\r\n\r\n${LONG}`,
  "a long body that is cut short": `${OK}Connection: close\r\nContent-Length: 9999999\r\n\r\n${LONG}`,
  "a bad chunk": `${OK}Transfer-Encoding: chunked\r\n\r\n1\r\nx\r\njunk\r\n`,
  "an upgrade": "HTTP/1.1 101 Switching\r\nConnection: upgrade\r\nUpgrade: junk\r\n\r\n",
  "only hints": "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 103 Hints\r\n\r\n",
  "no content": "HTTP/1.1 204 None\r\nContent-Length: 1\r\n\r\nx",
  "a redirect": "HTTP/1.1 307 Away\r\nLocation: http://[\r\nContent-Length: 99\r\n\r\nx",
  "no such status": "HTTP/1.1 000 Junk\r\n\r\n",
  "no HTTP": "\0junk",
};

for (const [what, response] of Object.entries(HOSTILE)) {
  test(`a response with ${what} fails its post, and nothing else`, async (t) => {
    let isHostile = true;
    const post = await gateway(t, (socket) => (isHostile ? socket.end(response) : socket.write(HONEST)));
    await assert.rejects(post());
    isHostile = false;
    assert.equal(await post(), "reply");
  });
}

test("a post that is given up ends, before its head and after", async (t) => {
  for (const part of ["", `${OK}Content-Length: 99\r\n\r\nx`]) {
    const stop = new AbortController();
    const post = await gateway(t, (socket) => socket.write(part, () => setTimeout(() => stop.abort(), 20)));
    await assert.rejects(post(stop.signal));
  }
});

test("a post that is given up ends at once, though its handshake is never answered", async (t) => {
  const url = (await listen(t, () => {})).replace("http", "https");
  const stop = new AbortController();
  const post = platformFor().fetch(url, { method: "POST", body: "call", signal: stop.signal });
  stop.abort();
  await assert.rejects(post, (error) => error === stop.signal.reason);
});

const CHUNKED = `${OK}Transfer-Encoding: chunked\r\n\r\n`;
const closed = (socket: Socket) => new Promise((resolve) => socket.on("close", resolve));
/** Only a test that fails waits for this. */
const PATIENCE = { timeout: 60_000 };

test("a post that is given up ends though the garbage has been collected", PATIENCE, async (t) => {
  setFlagsFromString("--expose-gc");
  const { fetch } = platformFor();
  const url = await listen(t, (socket) => socket.write(CHUNKED));
  const stop = new AbortController();
  const response = await fetch(url, { method: "POST", body: "call", signal: stop.signal, redirect: "error" });
  await new Promise(setImmediate);
  runInNewContext("gc")();
  stop.abort();
  await assert.rejects(readAtMost(100, response));
});

/** A beginning, and what then follows for ever. */
const ENDLESS: Record<string, [string, string]> = {
  status: ["HTTP/1.1 200 ", "x"],
  headers: [OK, "a: b\r\n"],
  hints: ["", "HTTP/1.1 103 Hints\r\n\r\n"],
  "chunk extension": [`${CHUNKED}1;`, "x"],
  trailers: [`${CHUNKED}0\r\n`, "a: b\r\n"],
  "empty lines after the reply": [HONEST, "\r\n"],
  "HTTP/2 pings": ["", "\0\0\x08\x06\0\0\0\0\0pingping"],
  "HTTP/2 settings": ["", "\0\0\0\x04\0\0\0\0\0"],
};

for (const [what, [first, next]] of Object.entries(ENDLESS)) {
  test(`a gateway that sends endless ${what} loses its connection`, PATIENCE, async (t) => {
    let isClosed: Promise<unknown> | undefined;
    const post = await gateway(t, (socket) => {
      const flood = () => socket.write(next.repeat(1000), (error) => error || setImmediate(flood));
      isClosed = closed(socket);
      socket.write(first, flood);
    });
    await post().catch(() => {});
    await isClosed;
  });
}

test("a connection that is reset fails its post", async (t) => {
  for (const part of ["", `${CHUNKED}1\r\nx\r\n`]) {
    const post = await gateway(t, (socket) => socket.write(part, () => socket.resetAndDestroy()));
    await assert.rejects(post());
  }
});

test("a body is never decompressed, which could take any time", async (t) => {
  const packed = gzipSync("reply");
  const head = Buffer.from(`${OK}Content-Encoding: gzip\r\n\r\n`);
  const post = await gateway(t, (socket) => socket.end(Buffer.concat([head, packed])));
  assert.equal(await post(), packed.toString());
});

test("one connection carries any number of replies", async (t) => {
  const sockets = new Set<Socket>();
  const padded = `${OK}Padding: ${"x".repeat(10_000)}\r\nContent-Length: 5\r\n\r\nreply`;
  const post = await gateway(t, (socket) => sockets.add(socket) && socket.write(padded));
  for (let posts = 0; posts < 40; posts++) {
    assert.equal(await post(), "reply");
    await new Promise(setImmediate);
  }
  assert.equal(sockets.size, 1);
});

/** Gives a port at which no handshake ends for this long: its queue is full, so the system drops each SYN. */
async function slowPort(t: TestContext, ms: number): Promise<number> {
  const script = `
    const { parentPort, workerData: { ms, reply } } = require("node:worker_threads");
    const server = require("node:net").createServer((socket) => socket.on("error", () => {}).once("data", () => socket.end(reply)));
    server.listen({ port: 0, host: "127.0.0.1", backlog: 1 }, () => {
      parentPort.postMessage(server.address().port);
      Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, ms);
    });`;
  const worker = new Worker(script, { eval: true, workerData: { ms, reply: HONEST } });
  const [port] = (await once(worker, "message")) as [number];
  for (let queued = 0; queued < 2; queued++) {
    const socket = connect(port, "127.0.0.1");
    t.after(() => socket.destroy());
    await once(socket, "connect");
  }
  t.after(() => worker.terminate());
  return port;
}

async function postToName(t: TestContext, port: number, ...addresses: string[]): Promise<string> {
  const found = addresses.map((address) => ({ address, family: 4 }));
  t.mock.method(dns, "lookup", (_name: string, _how: unknown, done: (...all: unknown[]) => void) =>
    setImmediate(done, null, found),
  );
  return (await platformFor().fetch(`http://gateway.test:${port}/`, { body: "call" })).text();
}

test("a slow handshake is not given up for a name's next address", async (t) => {
  assert.equal(await postToName(t, await slowPort(t, 800), "127.0.0.1", "127.0.0.2"), "reply");
});

test("a silent address does not hold up a name's next one", async (t) => {
  const port = await slowPort(t, Infinity);
  const server = createServer((socket) => socket.once("data", () => socket.end(HONEST)));
  t.after(() => server.close());
  await once(server.listen(port, "127.0.0.2"), "listening");
  assert.equal(await postToName(t, port, "127.0.0.1", "127.0.0.3", "127.0.0.2"), "reply");
  await assert.rejects(postToName(t, port, "127.0.0.3", "127.0.0.4"));
});
