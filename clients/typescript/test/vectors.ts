// Computes the sealed part of docs/vectors.json from its inputs.

import { readFileSync } from "node:fs";
import { hmac } from "@noble/hashes/hmac.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex as hex, hexToBytes as bytes } from "@noble/hashes/utils.js";
import { ml_kem768_x25519 as xWing } from "@noble/post-quantum/hybrid.js";
import { AEAD_AES_256_GCM, KDF_HKDF_SHA256, KEM_MLKEM768_X25519 } from "@panva/hpke-noble";
import { CipherSuite } from "hpke";
import { sealFinish, sealOpen, ticketSalt } from "../src/protocol/envelope.js";
import { encodeFinish, encodeOpen, type Finish, type Purpose } from "../src/protocol/messages.js";
import { pack } from "../src/protocol/packet.js";
import { Secrets, resetSecret } from "../src/protocol/password.js";
import { join } from "../src/protocol/primitives.js";
import { Exchange } from "../src/protocol/exchange.js";
import { sealAnswer } from "./fake-fleet.js";

export const workspaceFile = (path: string) =>
  readFileSync(new URL(`../../../../${path}`, import.meta.url), "utf8");
export const vectors = JSON.parse(workspaceFile("docs/vectors.json"));

/** The client's suite, with X-Wing's randomness fixed. */
export function suiteWith(publicKey: Uint8Array, entropy: Uint8Array, aead = AEAD_AES_256_GCM): CipherSuite {
  const { cipherText: enc, sharedSecret: shared_secret } = xWing.encapsulate(publicKey, entropy);
  const kem = () => ({ ...KEM_MLKEM768_X25519(), Encap: async () => ({ enc, shared_secret }) });
  return new CipherSuite(kem, KDF_HKDF_SHA256, aead);
}

/** It follows the two lengths of an empty account and token. */
const purpose = (purpose: Purpose, share?: Uint8Array) =>
  hex(encodeOpen({ account: "", token: "", purpose, share }).subarray(2));

/** Everything here is for the first of `exchanges`, and the first of `tokens`. */
export async function computeSealed(given: typeof vectors.sealed) {
  const [first] = vectors.exchanges;
  const owner = { fleet: bytes(first.fleet), account: first.account };
  const [token, backupKey] = [vectors.tokens.valid[0], bytes(first.backup_key)];
  const secrets = new Secrets(bytes(first.stretched), first.stretching, undefined, "nfkc");
  const record = secrets.record(backupKey, owner);
  const offset = new Exchange(secrets, owner, bytes(first.client_entropy)).offsetFrom(bytes(given.anchor));
  const secret = resetSecret(backupKey, owner);

  const pass = bytes(given.pass);
  const passKey = hmac(sha256, bytes(given.pass_secret), join("hushvault v2 pass", pass));
  const [credentials, id] = [{ pass, passKey, token }, bytes(given.call_id)];

  const key = xWing.getPublicKey(bytes(given.fleet_seed));
  const open = { account: owner.account, token, purpose: "exchange" } as const;
  const opening = await sealOpen({ id: owner.fleet, key }, open, suiteWith(key, bytes(given.open_entropy)));

  const ticket = { sealed: bytes(given.ticket), key: bytes(given.ticket_key) };
  const [share, proof, writeId] = [
    bytes(first.client_share),
    bytes(first.client_proof),
    bytes(given.write_id),
  ];
  const typed = { kind: "try", account: owner.account, share, proof } as const;
  const finishes: Record<string, Finish> = {
    recover: { ...typed, aim: { kind: "recover" }, earlier: [] },
    change: {
      ...typed,
      aim: { kind: "change", record },
      earlier: [bytes(vectors.exchanges[1].client_share)],
    },
    erase: { ...typed, aim: { kind: "erase" }, earlier: [] },
    recover_again: { ...typed, aim: { kind: "recover_again" }, earlier: [] },
    enroll: { kind: "enroll", id: writeId, version: 300, record },
    reset: { kind: "reset", id: writeId, secret, record },
    delete: { kind: "delete" },
    anchored: { ...typed, kind: "anchored_try", aim: { kind: "recover" }, earlier: [], offset },
  };
  const finishing = sealFinish(ticket, finishes.recover!, bytes(given.finish_salt));
  const answer = sealAnswer(finishing.answerSecret, bytes(given.answers.key), bytes(given.answer_salt));

  // This client sends no datagrams, so they are cut here.
  const datagrams = [0, 1].map((index) => {
    const [from, to] = [index, index + 1].map((cut) => Math.floor((opening.bytes.length * cut) / 2));
    const signed = join(2, pass, id, 255, index, 2, opening.bytes.subarray(from, to));
    return hex(join(signed, hmac(sha256, passKey, signed).subarray(0, 16)));
  });

  return {
    ticket_salts: {
      peppered: hex(ticketSalt(ticket.key, bytes(vectors.exchanges[3].pepper_check))),
      plain: hex(ticketSalt(ticket.key)),
    },
    reset_secret: hex(secret),
    reset_check: hex(record.resetCheck),
    pass_key: hex(passKey),
    credentials: `${Buffer.from(join(pass, passKey)).toString("base64url")}~${token}`,
    fleet_key: hex(key),
    open: hex(encodeOpen(open)),
    purposes: {
      exchange: purpose("exchange"),
      write: purpose("write"),
      status: purpose("status"),
      current_exchange: purpose("current_exchange"),
      recall: purpose("recall", share),
      recall_reset: purpose("recall_reset", writeId),
      reset: purpose("reset"),
    },
    offset: hex(offset),
    open_call: hex(opening.bytes),
    open_answer_secret: hex(opening.answerSecret),
    open_answer: hex(
      sealAnswer(opening.answerSecret, bytes(given.answers.exchange), bytes(given.answer_salt)),
    ),
    finishes: Object.fromEntries(
      Object.entries(finishes).map(([name, finish]) => [name, hex(encodeFinish(finish))]),
    ),
    finish_call: hex(finishing.bytes),
    finish_answer_secret: hex(finishing.answerSecret),
    finish_answer: hex(answer),
    finish_packet: hex(pack(credentials, id, finishing.bytes)),
    probe_for_box_7: hex(pack(credentials, id, new Uint8Array(), 7)),
    open_datagrams: datagrams,
    answer_reply: hex(join(2, id, 0, answer)),
    no_majority_reply: hex(join(2, id, 1, 1)),
  };
}
