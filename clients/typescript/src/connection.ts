// Section 4 of docs/protocol.md: HTTP/1.1 on one TLS connection to a verified box.

import { once } from "node:events";
import { Agent, request, type IncomingMessage } from "node:http";
import { addAbortSignal } from "node:stream";
import { connect, type TLSSocket } from "node:tls";
import type { Address } from "./fleet.js";
import { parseReply, type Call, type Refusal, type Reply } from "./reply.js";

const SERVER_NAME = "box.hushvault.internal";
const MOST_REPLY_BYTES = 4096;
const REASONS = new Map<string | undefined, Refusal["reason"]>([
  ["ERR_SSL_TLSV1_ALERT_INTERNAL_ERROR", "overload"],
  ["ERR_SSL_TLSV1_ALERT_ACCESS_DENIED", "no_majority"],
]);

export type Connection = (call: Call, body?: object, token?: string) => Promise<Reply>;

/** Resolves only once the certificate is verified, so nothing can be sent before. `signal` closes it. */
export async function dial(address: Address, root: string, signal: AbortSignal): Promise<Connection> {
  const socket = connect({
    ...address,
    servername: SERVER_NAME,
    ca: root,
    minVersion: "TLSv1.3",
    // Left to itself, Node may lead with a group that boxes lack, which costs a round trip.
    ecdhCurve: "X25519",
    // Stated, so that NODE_TLS_REJECT_UNAUTHORIZED in the environment cannot turn the check off.
    rejectUnauthorized: true,
  });
  // An error between two requests must not end the process. The next request finds the socket closed.
  socket.on("error", () => {});
  addAbortSignal(signal, socket).setNoDelay(true);
  await once(socket, "secureConnect");
  return overSocket(socket);
}

/** The refusal, if `dial` failed on an alert that a box sends in place of a handshake. */
export function turnedAway(error: unknown): Refusal | undefined {
  const reason = REASONS.get((error as NodeJS.ErrnoException).code);
  return reason ? { result: "refused", reason, retryAfterMs: 250 } : undefined;
}

function overSocket(socket: TLSSocket): Connection {
  // A proof must follow its `begin` on the same connection, so the pool holds this socket and no other.
  const pool = Object.assign(new Agent({ keepAlive: true, maxSockets: 1 }), {
    createConnection: () => socket,
  });
  return async (call, body, token) => {
    if (socket.destroyed) throw new Error("the box closed the connection");
    const headers = {
      "content-type": "application/json",
      ...(token && { authorization: `Bearer ${token}` }),
    };
    const response = await new Promise<IncomingMessage>((resolve, reject) => {
      request({ agent: pool, host: SERVER_NAME, method: "POST", path: `/v1/${call}`, headers }, resolve)
        .on("error", reject)
        .end(body && JSON.stringify(body));
    });
    return parseReply(await textOf(response));
  };
}

async function textOf(response: IncomingMessage): Promise<string> {
  let bytes = Buffer.alloc(0);
  for await (const chunk of response) {
    bytes = Buffer.concat([bytes, chunk]);
    if (bytes.length > MOST_REPLY_BYTES) throw new Error("the box's reply is too long");
  }
  return bytes.toString();
}
