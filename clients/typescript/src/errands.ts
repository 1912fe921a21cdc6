// Sections 5 to 7 of docs/protocol.md: what each call says to one box.
// Whatever is made outside the returned function is the same in every attempt (rules 1 and 8).

import { bytesToHex, randomBytes } from "@noble/hashes/utils.js";
import type { Attempt, Errand } from "./attempt.js";
import type { Exchange, Proved } from "./exchange.js";
import type { Changed, Enrolled, Exists, Key, Wrong } from "./outcome.js";
import type { NewRecord } from "./password.js";
import type { General, Refusal } from "./reply.js";

const LAGGING: Refusal = { result: "refused", reason: "again", retryAfterMs: 0 };

export function enroll(token: string, record: NewRecord): Errand<Enrolled | Exists> {
  const body = { enrollment_id: bytesToHex(randomBytes(16)), ...record };
  return async (attempt) => {
    for (;;) {
      const { version } = attempt.knowledge;
      const reply = await attempt.submit("enroll", { ...body, version }, token);
      if (reply.result !== "vacant") return reply;
      if (reply.version <= version) return LAGGING;
      attempt.knowledge.admit(reply.version);
    }
  };
}

export function recover(token: string, exchange: Exchange): Errand<(Key & { version: number }) | Wrong> {
  const errand = withProof(token, exchange, async (attempt, { proof, openParcel }, version) => {
    const reply = await attempt.submit("finish", { proof: bytesToHex(proof) });
    if (reply.result !== "key") return reply;
    const key = openParcel(reply.proof, reply.parcel);
    return { result: reply.result, key, guessesLeft: reply.guessesLeft, version };
  });
  return async (attempt) => {
    const answer = await errand(attempt);
    if (answer.result === "changed") throw new Error("changed is no answer to a recovery");
    return answer;
  };
}

/** Another device changed the record after the key was fetched, so the key may be outdated. */
export type Overtaken = { result: "overtaken" };

/** `keyVersion` is the version that the record's key was recovered from, if it was. */
export function change(
  token: string,
  exchange: Exchange,
  record: NewRecord,
  keyVersion = Infinity,
): Errand<Changed | Wrong | Overtaken> {
  return withProof<Changed | Wrong | Overtaken>(token, exchange, async (attempt, { proof }, version) =>
    version > keyVersion
      ? { result: "overtaken" }
      : attempt.submit("change", { proof: bytesToHex(proof), ...record }),
  );
}

export function erase(token: string, exchange: Exchange): Errand<Changed | Wrong> {
  return withProof<Changed | Wrong>(token, exchange, (attempt, { proof }) =>
    attempt.submit("erase", { proof: bytesToHex(proof) }),
  );
}

/** Sends `begin`, and leaves the second request to `then`. */
function withProof<T>(
  token: string,
  exchange: Exchange,
  then: (attempt: Attempt, proved: Proved, version: number) => Promise<T | General>,
): Errand<T | Changed | Wrong> {
  return async (attempt) => {
    const reply = await attempt.ask("begin", { share: bytesToHex(exchange.share) }, token);
    if (reply.result !== "share") return reply;
    // A proof for an old record could have a right password counted as wrong.
    if (!attempt.knowledge.admit(reply.version)) return LAGGING;
    return then(attempt, exchange.prove(reply.share), reply.version);
  };
}
