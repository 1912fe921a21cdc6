// The account service's part, on jose. docs/account-service.md explains it.
//
// `node service.mjs FOLDER PORT` serves sign-ins and follows the events. With `delete` for PORT, it turns names into deletions,
// and with `--also-unknown` also those under which nobody has signed in.

import { execFile, spawn } from "node:child_process";
import { createHash, createHmac, createPrivateKey, randomBytes, randomUUID } from "node:crypto";
import { once } from "node:events";
import { existsSync, mkdirSync, readFileSync, renameSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { text as bodyOf } from "node:stream/consumers";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";
import { SignJWT } from "jose";

const LIFETIME_S = 600;
const SIGN_IN_SCOPE = "enroll recover change erase reset";
const LAST_GENERATION = 99;
const LONGEST_BODY = 16;
/** Someone who gets this far must sign in again. */
const FEW_GUESSES = 5;

const [folder, port, ...options] = process.argv.slice(2);
const alsoUnknown = port === "delete" && options.join() === "--also-unknown";
if (port === "delete") {
  // A pipeline ends as its last program does. `batch` calls this line invalid, and so fails.
  process.on("exit", (code) => code && console.log(JSON.stringify({ id: "the list was not read whole" })));
}
if (port === undefined || (options.length > 0 && !alsoUnknown)) {
  throw new Error("usage: service.mjs FOLDER PORT, or service.mjs FOLDER delete [--also-unknown] < names");
}

const read = (name) => readFileSync(join(folder, name), "utf8").trim();
const fleet = JSON.parse(read("fleet.json"));
const issuer = createPrivateKey(read("issuer.pem"));
const kid = Buffer.from(issuer.export({ format: "jwk" }).x, "base64url").toString("hex", 0, 8);
const passSecret = Buffer.from(JSON.parse(read("passes.json")).at(-1), "hex");
// `Buffer.from` stops at the first character that is no hex digit.
if (passSecret.length !== 32) throw new Error("the last secret in passes.json must have 64 hex digits");
const pepperSecret = fleet.pepper && Buffer.from(read("pepper.key"), "hex");

const mac = (key, ...parts) => parts.reduce((hmac, part) => hmac.update(part), createHmac("sha256", key)).digest();

// With another secret, whoever enrolled could never recover.
const fingerprint = pepperSecret && mac(pepperSecret, "hushvault v3 fingerprint");
if (pepperSecret && fingerprint.toString("hex") !== fleet.pepper.toLowerCase()) {
  throw new Error("the pepper secret is not the one that the fleet was founded with");
}

async function credentials(account, scope) {
  const expiry = Math.floor(Date.now() / 1000) + LIFETIME_S;
  const claims = { sub: account, aud: fleet.fleet, exp: expiry, scope, jti: randomBytes(12).toString("base64url") };
  claims.iat = Math.floor(Date.now() / 1000); // Tells the fleet how late it is at least.

  const pass = randomBytes(16);
  pass.writeUInt32BE(Math.ceil(expiry / 60));
  const passKey = mac(passSecret, "hushvault v2 pass", pass);

  let pepper = randomBytes(pepperSecret ? 32 : 0);
  if (pepperSecret && scope === SIGN_IN_SCOPE) {
    const owner = [Buffer.from(fleet.fleet, "hex"), account];
    pepper = mac(pepperSecret, "hushvault v3 pepper", ...owner);
    // The phone checks this against its own fleet file, before it makes a record.
    claims.pepper_tag = mac(pepper, "hushvault v6 tag", fingerprint, ...owner).toString("hex", 0, 8);
  }
  const token = await new SignJWT(claims).setProtectedHeader({ alg: "EdDSA", kid }).sign(issuer);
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
  // In a list or on a command line, such a character could turn a name into another person's.
  if (person === "" || Buffer.byteLength(person) > 252 || /[\0-\x1f\ufeff]/.test(person)) {
    throw new RangeError("a name must be 1 to 252 bytes long, and hold no control character or byte order mark");
  }
  const length = JSON.parse(get("generations", person) ?? "0");
  return [person, ...Array.from({ length }, (_, number) => `${person}\x1f${number + 1}`)];
}

function hushvault(command, ...rest) {
  if (command === "events") {
    const admins = process.env.ADMINS || JSON.parse(read("boxes.json")).map((box) => box.admin).join();
    rest.push("--admins", admins, "--key", join(folder, "reader.key"));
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

async function signIn(person, number = -1) {
  const account = namesOf(person).at(number);
  if (!get("aliases", account)) {
    const alias = await outputOf(hushvault("events", `--alias-of=${account}`));
    put("people", alias, person);
    put("aliases", account, alias);
  }
  return credentials(account, SIGN_IN_SCOPE);
}

/** All that a `Backup` needs, in one answer, so that no deletion can come between its parts. */
async function generation(person) {
  const names = namesOf(person).slice(0, -1);
  const earlier = await Promise.all(names.map((account) => credentials(account, "status")));
  return JSON.stringify({ credentials: await signIn(person, earlier.length), generation: earlier.length, earlier });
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

/** Destroys that generation's backup, so demand a fresh sign-in. A repeat finds it gone, and changes nothing. */
async function startOver(person, request) {
  const length = Number(request.headers["content-length"]);
  const givenUp = length <= LONGEST_BODY ? (await bodyOf(request)).trim() : "";
  const names = namesOf(person);
  if (!/^\d+$/.test(givenUp) || Number(givenUp) >= Math.min(names.length, LAST_GENERATION)) {
    throw new RangeError("the body must be a generation that this person has had, and not the last");
  }
  if (Number(givenUp) === names.length - 1) {
    const deletion = { op: "delete", account: names.at(-1), credentials: await credentials(names.at(-1), "delete") };
    const answer = await outputOf(hushvault("batch"), JSON.stringify(deletion));
    if (JSON.parse(answer).result !== "locked") throw new Error(`the name is not deleted: ${answer}`);
    put("generations", person, String(names.length));
  }
  return generation(person);
}

/** Unlike `node:readline`, it ends no line at CR, U+2028 or U+2029, which a name may hold. */
async function* linesOf(stream, { mayBeCutShort = false } = {}) {
  const decoder = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });
  let line = "";
  for await (const chunk of stream) {
    const [end, ...others] = decoder.decode(chunk, { stream: true }).split("\n");
    const lines = [line + end, ...others];
    line = lines.pop();
    yield* lines.filter(Boolean);
  }
  line += decoder.decode();
  if (line && !mayBeCutShort) yield line;
}

async function followEvents() {
  const command = hushvault("events", "--follow", "--after", get("feed", "cursor") ?? "start");
  const reader = spawn(...command, { stdio: ["ignore", "pipe", "inherit"] });
  for await (const text of linesOf(reader.stdout, { mayBeCutShort: true })) {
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
}

/** A line means the same generation whenever it is read, or a second run would delete the next owner's key. */
async function deletion(line) {
  const [, id, number] = /^([^\x1f]*)(?:\x1f(.*))?$/s.exec(line);
  const names = namesOf(id);
  if (number === undefined && (names.length > 1 || id !== id.trim())) {
    throw new RangeError("it has started again, or has space around it; add U+001F and the generation that you mean");
  }
  const account = names.find((_, at) => String(at) === (number ?? "0"));
  if (account === undefined) throw new RangeError("it has had no such generation");
  // The vault answers `locked` for any name at all, so only this shows that a list is garbled.
  if (!alsoUnknown && !names.some((it) => get("aliases", it))) {
    throw new RangeError(
      "nobody has signed in under that name. Look for a spreadsheet's quotes, commas, heading or lost +. " +
        "If the name is right, --also-unknown locks it",
    );
  }
  return JSON.stringify({ id, op: "delete", account, credentials: await credentials(account, "delete") });
}

async function deleteAll() {
  for await (const text of linesOf(process.stdin)) {
    // Lists that were joined have a byte order mark each.
    const line = text.replace(/^\ufeff+|\r$/g, "");
    if (line.includes("\0")) throw new Error("the names are not in UTF-8; save them as that");
    try {
      if (line.includes("\r")) throw new RangeError("it has a lone CR; end the lines with LF or CRLF");
      const [asWritten] = text.split("\x1f");
      if (asWritten !== line.split("\x1f")[0] && get("aliases", asWritten)) {
        throw new RangeError("someone has signed in under a name that includes this line's CR or byte order mark");
      }
      if (line && !process.stdout.write(`${await deletion(line)}\n`)) await once(process.stdout, "drain");
    } catch (error) {
      if (!(error instanceof RangeError)) throw error;
      console.error(`${JSON.stringify(line)} is not deleted: ${error.message}`);
      process.exitCode = 1;
    }
  }
}

async function serve(request, response) {
  const person = signedInAs(request.headers.authorization);
  const routes = { "/": (it) => signIn(it), "/generation": generation, "/start-again": startAgain, "/start-over": startOver };
  const route = new Map(Object.entries(routes)).get(request.url);
  if (person === undefined || !route) return response.writeHead(person ? 404 : 401).end();
  try {
    const answer = await route(person, request);
    response.writeHead(answer ? 200 : 409, { "Cache-Control": "no-store" }).end(answer);
  } catch (error) {
    console.error(error.stderr ?? error.message);
    response.writeHead(error instanceof RangeError ? 400 : 503).end();
  }
}

if (port === "delete") {
  await deleteAll();
} else {
  const server = createServer(serve);
  server.listen(Number(port), "127.0.0.1", () => console.log(`http://127.0.0.1:${server.address().port}`));
  // The reader gives up while the vault is down, which must not end the sign-ins.
  for (;;) {
    await followEvents();
    await setTimeout(1000);
  }
}
