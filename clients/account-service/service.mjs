// The account service's part, on jose: `node service.mjs FOLDER PORT`. docs/account-service.md explains it.

import { createHmac, createPrivateKey, randomBytes } from "node:crypto";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { SignJWT } from "jose";

const LIFETIME_S = 600;

const [folder, port] = process.argv.slice(2);
const read = (name) => readFileSync(join(folder, name), "utf8").trim();
const fleet = JSON.parse(read("fleet.json"));
const issuer = createPrivateKey(read("issuer.pem"));
const kid = Buffer.from(issuer.export({ format: "jwk" }).x, "base64url").toString("hex", 0, 8);
const passSecret = Buffer.from(JSON.parse(read("passes.json")).at(-1), "hex");
const pepperSecret = Buffer.from(read("pepper.key"), "hex");

const mac = (key, ...parts) => parts.reduce((hmac, part) => hmac.update(part), createHmac("sha256", key)).digest();

// With another secret, whoever enrolled could never recover.
if (mac(pepperSecret, "hushvault v3 fingerprint").toString("hex") !== fleet.pepper?.toLowerCase()) {
  throw new Error("the pepper secret is not the one that the fleet was founded with");
}

async function credentials(account) {
  const expiry = Math.floor(Date.now() / 1000) + LIFETIME_S;
  const claims = { sub: account, aud: fleet.fleet, exp: expiry, jti: randomBytes(12).toString("base64url") };
  claims.iat = Math.floor(Date.now() / 1000); // Tells the fleet how late it is at least.
  const token = await new SignJWT(claims).setProtectedHeader({ alg: "EdDSA", kid }).sign(issuer);

  const pass = randomBytes(16);
  pass.writeUInt32BE(Math.ceil(expiry / 60));
  const passKey = mac(passSecret, "hushvault v2 pass", pass);

  const pepper = mac(pepperSecret, "hushvault v3 pepper", Buffer.from(fleet.fleet, "hex"), account);
  return `${Buffer.concat([pass, passKey, pepper]).toString("base64url")}~${token}`;
}

/** Stands in for your own sign-in. It must never accept a vault token or a pass, which a broken box can read. */
const signedInAs = (authorization) => new Map(Object.entries(JSON.parse(read("sessions.json")))).get(authorization);

const server = createServer(async (request, response) => {
  const account = signedInAs(request.headers.authorization);
  if (account === undefined) return response.writeHead(401).end();
  response.writeHead(200, { "Cache-Control": "no-store" }).end(await credentials(account));
});
server.listen(Number(port), "127.0.0.1", () => console.log(`http://127.0.0.1:${server.address().port}`));
