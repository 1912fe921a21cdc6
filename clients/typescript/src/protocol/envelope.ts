// Section 5 of docs/protocol.md: the secure channel, which each message carries with it.

import { equalBytes } from "@noble/curves/utils.js";
import { randomBytes } from "@noble/hashes/utils.js";
import { AEAD_AES_256_GCM, KDF_HKDF_SHA256, KEM_MLKEM768_X25519 } from "@panva/hpke-noble";
import { CipherSuite } from "hpke";
import type { Fleet } from "./fleet.js";
import { decodeAnswer, encodeFinish, encodeOpen } from "./messages.js";
import type { Answer, Finish, Open, Ticket } from "./messages.js";
import { join, kdf, seal, unseal } from "./primitives.js";

/** MLKEM768-X25519 is HPKE's name for X-Wing. */
export const SUITE: CipherSuite = new CipherSuite(KEM_MLKEM768_X25519, KDF_HKDF_SHA256, AEAD_AES_256_GCM);

const [OPEN, FINISH] = [1, 2];
const PADDING = 256;
const ANSWERS = join("hushvault v2 answers");

/** Every retry sends the same bytes under the same id, so that a gateway knows it for a copy. */
export type SealedCall = { id: Uint8Array; bytes: Uint8Array; answerSecret: Uint8Array };

const padded = (message: Uint8Array) => join(message, new Uint8Array(-message.length & (PADDING - 1)));

/** Only the vectors pass a `suite`, to fix its randomness. */
export async function sealOpen(
  fleet: Pick<Fleet, "id" | "key">,
  open: Open,
  suite = SUITE,
): Promise<SealedCall> {
  const info = join("hushvault v2 open", fleet.id);
  const { encapsulatedSecret, ctx } = await suite.SetupSender(await suite.DeserializePublicKey(fleet.key), {
    info,
  });
  const bytes = join(OPEN, encapsulatedSecret, await ctx.Seal(padded(encodeOpen(open))));
  return { id: randomBytes(8), bytes, answerSecret: await ctx.Export(ANSWERS, 32) };
}

export function sealFinish(ticket: Ticket, finish: Finish, salt: Uint8Array = randomBytes(16)): SealedCall {
  // With the ticket as associated data, no gateway can splice in another.
  const key = kdf(ticket.key, "hushvault v2 finish", 32, salt);
  const bytes = join(FINISH, ticket.sealed, salt, seal(key, padded(encodeFinish(finish)), ticket.sealed));
  return { id: randomBytes(8), bytes, answerSecret: kdf(ticket.key, ANSWERS, 32, salt) };
}

export const ticketSalt = (key: Uint8Array, pepperCheck?: Uint8Array): Uint8Array =>
  kdf(key, "hushvault v4 ticket salt", 16, pepperCheck);

/** Whether the record that the ticket is for has this check. */
export const shows = ({ sealed, key }: Ticket, pepperCheck?: Uint8Array): boolean =>
  equalBytes(sealed.subarray(0, 16), ticketSalt(key, pepperCheck));

/** Throws unless a box sealed this for that very call. */
export function openAnswer({ answerSecret }: Pick<SealedCall, "answerSecret">, sealed: Uint8Array): Answer {
  const key = kdf(answerSecret, "hushvault v2 answer", 32, sealed.subarray(0, 16));
  const answer = decodeAnswer(unseal(key, sealed.subarray(16)));
  if (answer.kind !== "allowance_spent") return answer;
  // So the salt ends if no copy of the `Finish` can ever be counted or stored.
  const mark = kdf(answerSecret, "hushvault v6 barred", 8, sealed.subarray(0, 8));
  return equalBytes(sealed.subarray(8, 16), mark) ? { kind: "barred" } : answer;
}

const tellsPace = ([mark, nearest = 0, farthest = 0]: Uint8Array): boolean =>
  mark === 0x70 && nearest <= Math.min(farthest, 40) && farthest <= 80;

/** The box's usual commit in its slowest log, if the answer's salt tells that. A busy box gets four of its quickest too. */
export function farthestCommitMs(salt: Uint8Array): number {
  const [, nearest = 0, farthest = 0] = tellsPace(salt) ? salt : [];
  return 10 * (farthest === 80 ? Math.max(farthest, 4 * nearest + 6) : farthest);
}

/** The sites that lead a lane which a worn account has not shut. There are none if all sites are alike. */
export function quickSites(salt: Uint8Array, answer: Answer): number[] {
  if (answer.kind !== "exchange" || answer.isSameKey || !tellsPace(salt)) return [];
  const bits = salt[3]! ^ answer.share[16]!;
  return [0, 1, 2, 3, 4, 5, 6, 7].filter((site) => bits & (1 << site));
}

export const isFinish = ({ bytes }: SealedCall): boolean => bytes[0] === FINISH;
