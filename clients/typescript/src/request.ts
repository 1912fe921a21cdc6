// What the app has asked for, and its passwords, stretched on the terms that the record turns out to need.

import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import type { Attempt } from "./attempt.js";
import type { Call } from "./call.js";
import type { Intent } from "./memory.js";
import { Stop } from "./outcome.js";
import { isSameCost } from "./protocol/fleet.js";
import { EMPTY, Secrets, jobFor, termsShown, type Terms } from "./protocol/password.js";
import type { Pepper } from "./protocol/pepper.js";
import { join } from "./protocol/primitives.js";
import { normalised, type Spelling } from "./protocol/spelling.js";
import type { Session } from "./session.js";
import type { Field, Typing } from "./typing.js";

export type Request = {
  name: "enroll" | "recover" | "change" | "replace" | "erase" | "reset" | "repair" | "delete";
  purpose: "exchange" | "write";
  current?: string;
  next?: string;
  key?: Uint8Array;
  attempt(passwords: Passwords): Attempt;
  /** Makes a second attempt out of the key that the first one recovered. */
  withKey?(passwords: Passwords, key: Uint8Array, version: number): Attempt;
};

/** It goes by the text, since the very write that is repeated may have given the record other terms. */
export function intentOf({ name, current = "", next = "", key }: Request, pepper?: Pepper): Intent {
  const hash = (...parts: unknown[]) => bytesToHex(sha256(join(JSON.stringify(parts))));
  const hashOf = (text: string, spelling: Spelling) =>
    hash(pepper?.check, spelling, normalised(text, spelling));
  const [folded, nfkc, fresh] = [hashOf(current, "folded"), hashOf(current, "nfkc"), hashOf(next, "folded")];
  const whole = { folded: hash(name, folded, fresh, key), nfkc: hash(name, nfkc, fresh, key) };
  return { whole, current: { folded, nfkc }, next: fresh };
}

export class Passwords {
  current?: Secrets;
  next?: Secrets;
  /** The app may renew its credentials in the middle of a call. */
  readonly pepper?: Pepper;

  constructor(
    private readonly session: Session,
    private readonly request: Request,
    private readonly call: Call,
    private readonly typing: Typing,
  ) {
    this.pepper = session.credentials.pepper;
  }

  async stretchWhileOpening(): Promise<this> {
    const { session, request } = this;
    const opening = session.open(request.purpose, this.call, request.current === undefined);
    opening.catch(() => {}); // It is awaited below, unless the call ends first.
    await this.stretchNew();
    this.current ??= await this.#stretch("current", session.termsFor("current"));
    const opened = await opening;
    if (!this.current || opened.kind !== "exchange") return this;
    const [terms, typed] = [termsShown(opened, this.pepper), request.current!];
    if (!session.accepts(terms.cost) || normalised(typed, terms.spelling) === "") {
      session.tickets.drop();
      throw new Stop(session.accepts(terms.cost) ? { result: "invalid", reason: EMPTY } : "cost");
    }
    this.current = this.current.on(terms, typed) ?? (await this.#stretch("current", terms));
    return this;
  }

  async stretchNew(): Promise<Secrets | undefined> {
    const terms = this.session.termsFor("new");
    if (!this.next || !isSameCost(this.next.cost, terms.cost)) this.next = await this.#stretch("new", terms);
    return this.next;
  }

  async #stretch(field: Field, { cost, spelling }: Terms): Promise<Secrets | undefined> {
    const { session, request, call, pepper } = this;
    const typed = field === "new" ? request.next : request.current;
    if (typed === undefined) return undefined;
    await call.waitFor("no_worker", async (signal) => session.platform.loaded?.(signal));
    const job = jobFor(typed, session.owner, cost, pepper, spelling);
    const stretched = call.outsideDeadline((signal) => this.typing.take(field, job, signal));
    return new Secrets(await stretched.finally(() => job.password.fill(0)), cost, pepper, spelling);
  }
}
