// One `gateway_roots` must mean the same to Node and to the Rust client, which is the one that operators probe with.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:https";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { Client, parseFleet } from "../src/index.js";
import { PEPPER, credentialsWith, fleetFile } from "./fake-fleet.js";

const cwd = mkdtempSync(join(tmpdir(), "hushvault-roots-"));
after(() => rmSync(cwd, { recursive: true }));

type Issued = { file: string; cert: string; key: string };
let serial = 0;

function issue(name: string, by: Issued | undefined, ...extensions: string[]): Issued {
  const file = String(++serial);
  const words = [
    `req -x509 -config /dev/null -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=${name}`,
    `-keyout ${file}.key -out ${file}.pem`,
    ...(by ? [`-CA ${by.file}.pem -CAkey ${by.file}.key`] : []),
    ...extensions.map((extension) => `-addext ${extension}`),
  ];
  execFileSync("openssl", words.join(" ").split(" "), { cwd, stdio: "pipe" });
  const read = (kind: string) => readFileSync(join(cwd, `${file}.${kind}`), "utf8");
  return { file, cert: read("pem"), key: read("key") };
}

const [CA, NO_CA] = ["basicConstraints=CA:TRUE", "basicConstraints=CA:FALSE"];
const NAMED = "subjectAltName=DNS:localhost";
const gatewayOf = (by: Issued) => issue("gateway", by, NO_CA, NAMED);
const top = issue("top", undefined, CA);
const issuing = issue("issuing", top, CA);
const gateway = gatewayOf(top);
const below = gatewayOf(issuing);
const chained = { ...below, cert: below.cert + issuing.cert };
const expired = execFileSync("openssl", `x509 -in ${top.file}.pem -key ${top.file}.key -days 0`.split(" "), {
  cwd,
  encoding: "utf8",
});
const withIts = (root: Issued): [string, Issued] => [root.cert, gatewayOf(root)];
const itself = (own: Issued): [string, Issued] => [own.cert, own];
const onlyFor = (name: string) => issue("narrow", undefined, CA, `nameConstraints=permitted;DNS:${name}`);

const CASES: Record<string, Record<string, [roots: string, served: Issued]>> = {
  trusted: {
    "the root": [top.cert, gateway],
    "the root above an issuing certificate": [top.cert, chained],
    "an issuing certificate that the gateway sends too": [issuing.cert, chained],
    "an issuing certificate alone": [issuing.cert, below],
    "the second of two roots, among comments": [`# one\n${issuing.cert}\n# two\n${top.cert}`, gateway],
    "a root with CRLF": [top.cert.replaceAll("\n", "\r\n"), gateway],
    "the second of two roots, each with a byte order mark": [
      `\ufeff${issuing.cert}\ufeff${top.cert}`,
      gateway,
    ],
    "a root that has expired": [expired, gateway],
    "a root that does not call itself a CA": withIts(issue("plain", undefined, NO_CA)),
    "a root that is limited to this name": withIts(onlyFor("localhost")),
    "the gateway's self-signed certificate": itself(issue("gateway", undefined, NO_CA, NAMED)),
  },
  untrusted: {
    "another root of the same name": [issue("top", undefined, CA).cert, gateway],
    "a certificate below the gateway's issuer": [issuing.cert, gateway],
    "a root that is limited to another name": withIts(onlyFor("vault.test")),
    "the root of a certificate for another name": [
      top.cert,
      issue("gateway", top, "subjectAltName=DNS:vault.test"),
    ],
    "the root of a certificate with only a common name": [top.cert, issue("localhost", top, NO_CA)],
    "the gateway's certificate without its issuer": itself(gateway),
    "a CA's certificate that the gateway serves as its own": itself(issue("gateway", undefined, CA, NAMED)),
  },
  unusable: {
    "empty text": ["", gateway],
    "a file's name": ["roots.pem", gateway],
    "a root and half of another": [top.cert + issuing.cert.slice(0, 200), gateway],
  },
};

for (const [expected, cases] of Object.entries(CASES)) {
  for (const [what, [gateway_roots, served]] of Object.entries(cases)) {
    test(`${what} is ${expected} in both clients`, async (t) => {
      const credentials = credentialsWith(PEPPER);
      /** `ask` gives what the client has said. */
      async function verdictOf(ask: (file: string, signal: AbortSignal) => Promise<string>) {
        const reached = new AbortController();
        const server = createServer(served, () => reached.abort());
        t.after(() => server.close().closeAllConnections());
        await once(server.listen(0, "127.0.0.1"), "listening");
        const url = `https://localhost:${(server.address() as AddressInfo).port}`;
        const said = await ask(fleetFile({ gateway_roots, sites: [[{ url }]] }), reached.signal).catch(
          String,
        );
        if (reached.signal.aborted) return "trusted";
        return said.includes("gateway_roots are not")
          ? "unusable"
          : said.includes("refused")
            ? "untrusted"
            : said;
      }
      const node = verdictOf(async (file, signal) => {
        const account = new Client(parseFleet(file)).account("ana", credentials, { deadlineMs: 2000 });
        return (await account.status({ signal })).result;
      });
      const rust = verdictOf(async (file, signal) => {
        writeFileSync(join(cwd, "fleet.json"), file);
        const words = "status --fleet fleet.json --account ana --json --deadline-ms 2000".split(" ");
        const child = spawn(process.env.HUSHVAULT!, words, {
          cwd,
          signal,
          env: { HOME: cwd, HUSHVAULT_TOKEN: credentials },
        });
        let said = "";
        for (const stream of [child.stdout, child.stderr]) stream.on("data", (text) => (said += text));
        await once(child, "close");
        return said;
      });
      assert.deepEqual({ node: await node, rust: await rust }, { node: expected, rust: expected });
    });
  }
}
