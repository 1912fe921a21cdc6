// The account service's part, on jose. docs/account-service.md explains it.
//
// `node service.mjs FOLDER PORT` serves sign-ins and follows the events. With `delete` for PORT, it turns names into deletions.

import { execFile, spawn } from "node:child_process";
import { createHash, createHmac, createPrivateKey, randomBytes, randomUUID } from "node:crypto";
import { once } from "node:events";
import { existsSync, mkdirSync, readFileSync, renameSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { promisify } from "node:util";
import { SignJWT } from "jose";

const LIFETIME_S = 600;
const SIGN_IN_SCOPE = "enroll recover change erase reset";
const LAST_GENERATION = 99;
/** Someone who gets this far must sign in again. */
const FEW_GUESSES = 5;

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

async function credentials(account, scope) {
  const expiry = Math.floor(Date.now() / 1000) + LIFETIME_S;
  const claims = { sub: account, aud: fleet.fleet, exp: expiry, scope, jti: randomBytes(12).toString("base64url") };
  claims.iat = Math.floor(Date.now() / 1000); // Tells the fleet how late it is at least.
  const token = await new SignJWT(claims).setProtectedHeader({ alg: "EdDSA", kid }).sign(issuer);

  const pass = randomBytes(16);
  pass.writeUInt32BE(Math.ceil(expiry / 60));
  const passKey = mac(passSecret, "hushvault v2 pass", pass);

  let pepper = mac(pepperSecret, "hushvault v3 pepper", Buffer.from(fleet.fleet, "hex"), account);
  if (scope !== SIGN_IN_SCOPE) pepper = randomBytes(32);
  return `${Buffer.concat([pass, passKey, pepper]).toString("base64url")}~${token}`;
}

// These three stand in for your database.
const row = (table, key) => join(folder, "tables", table, createHash("sha256").update(key).digest("hex"));
const get = (table, key) => (existsSync(row(table, key)) ? readFileSync(row(table, key), "utf8") : undefined);

function put(table, key, value) {
  mkdirSync(join(folder, "tables", table), { recursive: true });
  const draft = join(folder, "tables", randomUUID());
  writeFileSync(draft, value);
  renameSync(draft, row(table, key));
}

/** The name in each generation so far. */
function namesOf(person) {
  if (person === "" || Buffer.byteLength(person) > 252 || person.includes("\x1f")) {
    throw new RangeError("a name must be 1 to 252 bytes long, and hold no U+001F");
  }
  const length = Number(get("generations", person) ?? 0);
  return [person, ...Array.from({ length }, (_, number) => `${person}\x1f${number + 1}`)];
}

function hushvault(command, ...rest) {
  if (command === "events") {
    const admins = JSON.parse(read("boxes.json")).map((box) => box.admin);
    rest.push("--admins", admins.join(), "--key", join(folder, "reader.key"));
  }
  return [process.env.HUSHVAULT ?? "hushvault", [command, "--fleet", join(folder, "fleet.json"), ...rest]];
}

async function outputOf(command, input) {
  const done = promisify(execFile)(...command);
  done.child.stdin.on("error", () => {}).end(input);
  return (await done).stdout.trim();
}

const sessions = () => new Map(Object.entries(JSON.parse(read("sessions.json"))));

/** Stands in for your own sign-in. It must never accept a vault token or a pass, which a broken box can read. */
const signedInAs = (authorization = "") => (get("ended", authorization) ? undefined : sessions().get(authorization));

async function signIn(person) {
  const account = namesOf(person).at(-1);
  if (!get("aliases", account)) {
    const alias = await outputOf(hushvault("events", `--alias-of=${account}`));
    put("people", alias, person);
    put("aliases", account, alias);
  }
  return credentials(account, SIGN_IN_SCOPE);
}

async function generation(person) {
  const names = namesOf(person).slice(0, -1);
  const earlier = await Promise.all(names.map((account) => credentials(account, "status")));
  return JSON.stringify({ generation: earlier.length, earlier });
}

/** Only when the person asks, and only if the name is dead. Phones would take no other generation. */
async function startAgain(person) {
  const names = namesOf(person);
  const request = { op: "status", account: names.at(-1), credentials: await credentials(names.at(-1), "status") };
  const status = JSON.parse(await outputOf(hushvault("batch"), JSON.stringify(request)));
  if (status.result !== "locked" || names.length > LAST_GENERATION) return undefined;
  put("generations", person, String(names.length));
  return generation(person);
}

async function followEvents() {
  const command = hushvault("events", "--follow", "--after", get("feed", "cursor") ?? "start");
  const reader = spawn(...command, { stdio: ["ignore", "pipe", "inherit"] });
  for await (const text of createInterface({ input: reader.stdout })) {
    const line = JSON.parse(text);
    const person = line.alias && get("people", line.alias);
    if (line.cursor) put("feed", "cursor", line.cursor);
    if (line.gap) console.error("some events are lost");
    if (!person) continue;
    if (line.event === "wrong" && line.guesses_left <= FEW_GUESSES && !get("messages", line.id)) {
      for (const [session, owner] of sessions()) if (owner === person) put("ended", session, line.id);
    }
    // Stands in for a message to the owner's devices. An event that comes again makes no second one.
    put("messages", line.id, `${person}: ${line.event}`);
  }
  throw new Error("the events have stopped");
}

async function serve(request, response) {
  const person = signedInAs(request.headers.authorization);
  const route = new Map([["/", signIn], ["/generation", generation], ["/start-again", startAgain]]).get(request.url);
  if (person === undefined || !route) return response.writeHead(person ? 404 : 401).end();
  try {
    const answer = await route(person);
    response.writeHead(answer ? 200 : 409, { "Cache-Control": "no-store" }).end(answer);
  } catch (error) {
    console.error(error.stderr ?? error.message);
    response.writeHead(error instanceof RangeError ? 400 : 503).end();
  }
}

if (port === "delete") {
  for await (const line of createInterface({ input: process.stdin })) {
    const id = line.replace(/^\ufeff/, "");
    if (/[\0\ufffd]/.test(id)) throw new Error("the names are not in UTF-8; save them as that");
    if (id === "") continue;
    const account = namesOf(id).at(-1);
    const request = JSON.stringify({ id, op: "delete", account, credentials: await credentials(account, "delete") });
    if (!process.stdout.write(`${request}\n`)) await once(process.stdout, "drain");
  }
} else {
  const server = createServer(serve);
  server.listen(Number(port), "127.0.0.1", () => console.log(`http://127.0.0.1:${server.address().port}`));
  await followEvents();
}
