// Connects Node to a gateway.

import dns, { type LookupAddress } from "node:dns";
import { once } from "node:events";
import { connect, isIP, type Socket } from "node:net";
import tls from "node:tls";
import { trustAnchors } from "./node-roots.js";

/** Between two addresses. It is the least that RFC 8305 recommends. */
const STAGGER_MS = 100;
/** A resolver is not trusted, and must not have the phone send to a crowd. */
const MOST_ADDRESSES = 8;
const CONNECT_WITHIN_MS = 10_000;

type Origin = { protocol: string; hostname: string; port: string };

/** It resumes no TLS session, which would let a gateway link the accounts of one client. */
export function connector(gatewayRoots?: string): (origin: Origin) => Promise<Socket> {
  const secureContext =
    gatewayRoots === undefined
      ? undefined
      : tls.createSecureContext({ ca: trustAnchors(gatewayRoots), allowPartialTrustChain: true });
  return async ({ protocol, hostname: host, port }) => {
    const isSecure = protocol === "https:";
    const addresses = await addressesOf(host);
    const signal = AbortSignal.timeout(CONNECT_WITHIN_MS);
    const socket = await race(addresses, Number(port) || (isSecure ? 443 : 80), signal);
    if (!isSecure) return socket;
    const secured = tls.connect({
      socket,
      host,
      servername: isIP(host) ? undefined : host,
      secureContext,
      ALPNProtocols: ["http/1.1"],
      // Node alone would fall back on the common name.
      checkServerIdentity: (name, it) =>
        tls.checkServerIdentity(name, { ...it, subject: { ...it.subject, CN: "" } }),
    });
    try {
      await once(secured, "secureConnect", { signal });
      return secured;
    } catch (error) {
      secured.destroy();
      throw error;
    }
  };
}

/** The two families take turns, from the one that the system prefers. */
async function addressesOf(host: string): Promise<string[]> {
  const found = await new Promise<LookupAddress[]>((resolve, reject) =>
    dns.lookup(host, { all: true }, (error, all) => (error ? reject(error) : resolve(all))),
  );
  const first = found.filter(({ family }) => family === found[0]!.family);
  const second = found.filter(({ family }) => family !== found[0]!.family);
  const turns = found.flatMap((_, turn) => [first[turn], second[turn]]);
  return turns.flatMap((it) => it?.address ?? []).slice(0, MOST_ADDRESSES);
}

/** Happy Eyeballs (RFC 8305). Node's own drops each handshake when it starts the next, so none ends on a slow link. */
function race(addresses: string[], port: number, signal: AbortSignal): Promise<Socket> {
  const racing = new Set<Socket>();
  let timer: NodeJS.Timeout | undefined;
  return new Promise((resolve, reject) => {
    function end(result: Socket | Error) {
      clearTimeout(timer);
      signal.onabort = null;
      for (const socket of racing) if (socket !== result) socket.destroy();
      if (result instanceof Error) reject(result);
      else resolve(result);
    }
    function startNext(error = new Error("the name has no address")) {
      clearTimeout(timer);
      const host = addresses.shift();
      if (!host) return racing.size === 0 ? end(error) : undefined;
      const socket = connect({ host, port, noDelay: true, keepAlive: true, keepAliveInitialDelay: 60_000 });
      racing.add(socket);
      socket.once("connect", () => (end(socket), racing.clear()));
      socket.on("error", (error) => racing.delete(socket) && startNext(error));
      timer = setTimeout(startNext, STAGGER_MS);
    }
    signal.onabort = () => end(new Error("no address answered in time"));
    startNext();
  });
}
