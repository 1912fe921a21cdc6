// Gets one sealed call to a box and its answer back, through whichever gateway will do it.
//
// Any call may be sent any number of times, anywhere, so nothing here bears on safety.

import { bytesToNumberBE } from "@noble/curves/utils.js";
import { randomBytes } from "@noble/hashes/utils.js";
import { RetryBudget } from "./budget.js";
import type { Call } from "./call.js";
import type { Settings } from "./options.js";
import { OBSTACLES, Stop, type Obstacle } from "./outcome.js";
import type { Platform } from "./platform/platform.js";
import type { Credentials } from "./protocol/credentials.js";
import { farthestCommitMs, isFinish, openAnswer, quickSites, type SealedCall } from "./protocol/envelope.js";
import type { Fleet } from "./protocol/fleet.js";
import type { Answer } from "./protocol/messages.js";
import { MAX_REPLY, PATH, RETURNED, pack, takingWaits, unpackReply, type Hint } from "./protocol/packet.js";
import { join } from "./protocol/primitives.js";
import { ENOUGH_WITNESSES, Witnesses } from "./witnesses.js";

/** Until a round trip has been measured, the link is taken for a poor one. */
const UNMEASURED_MS = 300;
/** A reply that seems later than this has waited out an outage, or a phone that was frozen. */
const LONGEST_ROUND_TRIP_MS = 2000;
/** On a shorter round trip, neither the gateway nor the link is slow. */
const FAR_MS = 150;
/** Busy machines stall for tens of milliseconds, which is no reason to hedge, however near they are. */
const EARLIEST_HEDGE_MS = 100;
/** What a box takes over a `finish`, in a log that another site leads, unless it tells of more. */
const LEAST_COMMIT_MS = 190;
/** While the person types, the gateway is probed this often, and for so long. Each probe is a request. */
const PROBE = { everyMs: 1000, forMs: 15_000, longestMs: 4000 };
/** After so much silence the gateways are probed in turn. It outlasts an election, and leaves time for some twenty. */
const SEARCH = { afterMs: 3000, everyMs: 250 };
/**
 * A site with no power shows only by silence. So a call with no answer by then probes every other site, which on a poor
 * link is the last moment to learn of a lost majority within two seconds.
 */
const CANVASS_AFTER_MS = 800;
const MOST_AT_ONCE = 3;
const AFTER_OVERLOAD_MS = { first: 100, longest: 1600 };
/** The app hears at once if a gateway asks for a wait this long. */
const WAIT_WORTH_TELLING_MS = 500;
/** A phone that is told to wait keeps its connection for this many attempts, since a handshake costs more. */
const STAY = 4;
/** As long as a token may last, and five minutes for the rounding up and for clocks that differ. */
const LONGEST_PASS_MS = (24 * 60 + 5) * 60_000;

const OBSTACLE_OF: Record<Hint, Obstacle> = {
  working: "no_answer",
  gave_up: "no_answer",
  no_box: "no_answer",
  no_majority: "no_majority",
  overload: "overload",
  unreadable: "false_fleet",
  bad_pass: "bad_pass",
  expired_pass: "credentials",
};

type Post = {
  gateway: string;
  stop: AbortController;
  /** A gateway sends the head of its response to a `finish` at once, and the body when a box has answered. */
  isAcknowledged: boolean;
  /** A number is an `overload`, for so many milliseconds. */
  result: Promise<[Post, Answer | Obstacle | number]>;
};

/** Probes a gateway for a call, and says whether it would serve that. */
type Ask = (gateway: string, signal: AbortSignal) => Promise<boolean>;

/** `found` gives the first gateway that would serve the call. */
type Search = { found: Promise<string>; hasBegun: boolean; end(): void };

export class Courier {
  readonly #budget = new RetryBudget();
  /** The first is the one to ask next. It is empty until the nearest site is known. */
  #tour: string[] = [];
  /** The shortest seen to each gateway: the others include a handshake, a queue or a loss. */
  readonly #roundTripsMs = new Map<string, number>();
  #commitMs = LEAST_COMMIT_MS;
  /** By the last answer, the gateways through which a worn account's try takes only one round trip between sites. */
  #quick: string[] = [];

  constructor(
    private readonly platform: Platform,
    private readonly fleet: Fleet,
    private readonly settings: Settings,
  ) {}

  /** Throws a `Stop` if the call ends first. `leaving` is awaited before any byte leaves. */
  async deliver(
    sealed: SealedCall,
    credentials: Credentials,
    call: Call,
    leaving = () => {},
  ): Promise<Answer> {
    const witnesses = new Witnesses(this.fleet.sites);
    const ask: Ask = async (gateway, signal) => {
      const hint = await this.#probe(gateway, credentials, signal);
      if (hint === "no_majority" && !signal.aborted) {
        witnesses.hasNoMajority(gateway);
        call.setWordOfMost(witnesses.wordOfMost);
      }
      return hint === "working";
    };
    if (this.#tour.length === 0) this.#tour = await this.#planTour(ask, call);
    call.signal.throwIfAborted();
    leaving();
    const [id, { onlyBox }] = [takingWaits(sealed.id), this.settings];
    let packet = pack(credentials, id, sealed.bytes, onlyBox);
    const posts = new Set<Post>();
    const said = new Map<string, Obstacle>();
    let [stalls, overloads] = [0, 0];
    /** While a retry waits for its turn, this is when it comes. */
    let dueAt: number | undefined = this.platform.now();
    let stalledAt = Infinity;
    // Only a call's first gateway is left early: if the next is silent too, the phone's link is the likelier cause.
    const mayLeaveEarly = isFinish(sealed) && this.#tour.length > 1;
    let acknowledgedBy = mayLeaveEarly ? this.platform.now() + this.#hedgeMs : Infinity;
    let search = this.#search(credentials);
    const canvass = new AbortController();
    const cancelCanvass = this.platform.after(CANVASS_AFTER_MS, () => {
      const asked = [...said.keys(), ...[...posts].map((post) => post.gateway)];
      for (const site of witnesses.hasMetOverload ? [] : this.fleet.sites) {
        const gateway = this.#tour.find((it) => site.includes(it));
        if (gateway && !site.some((it) => asked.includes(it))) ask(gateway, canvass.signal).catch(() => {});
      }
    });
    try {
      for (;;) {
        if (dueAt !== undefined && dueAt <= this.platform.now()) {
          this.#send(posts, { ...sealed, id }, packet);
          // If every gateway has been silent, it is the link that is slow.
          const slack = stalls < this.#tour.length ? 1 : 1.5;
          [dueAt, stalledAt] = [undefined, this.platform.now() + this.#patienceMs * slack];
        }
        const first = Promise.race([...[...posts].map((post) => post.result), search.found]);
        const wakeAt = dueAt ?? Math.min(stalledAt, acknowledgedBy);
        const heard = await call.race(first, Math.ceil(wakeAt - this.platform.now()));
        if (typeof heard === "string" || (heard && !search.hasBegun)) {
          search.end();
          search = this.#search(credentials);
        }
        if (typeof heard === "string") {
          if (heard !== this.#tour[0]) dueAt ??= this.platform.now();
          this.#goTo(heard);
          continue;
        }
        const isInTime = wakeAt === acknowledgedBy && [...posts].some((post) => post.isAcknowledged);
        acknowledgedBy = Infinity;
        if (!heard && isInTime) {
          // An acknowledgement buys the time of the box's work and no more: the site may stop, or the gateway lie.
          stalledAt = wakeAt + this.#commitMs;
          continue;
        }
        let pauseMs = 0;
        const [post, result] = heard ?? [];
        if (post && posts.delete(post)) post.stop.abort();
        const isOverload = typeof result === "number" || result === "overload";
        if (post && isOverload) witnesses.isOverloaded(post.gateway);
        if (post && result === "no_majority") witnesses.hasNoMajority(post.gateway);
        if (post && (result === "bad_pass" || result === "credentials"))
          witnesses.turnsThePassDown(post.gateway, result);
        call.setWordOfMost(witnesses.wordOfMost);
        if (post && typeof result === "number") {
          call.met("overload", result >= WAIT_WORTH_TELLING_MS);
          packet = pack(credentials, id, sealed.bytes, onlyBox ?? RETURNED);
          // One gateway may lie, or be short of time by itself. So its word holds only for it.
          const isFirst = overloads++ === 0 && this.#tour.length > 1;
          if (isFirst || overloads % STAY === 0) this.#leave(post.gateway);
          const waitMs = isFirst ? 0 : Math.min(result, witnesses.longestWaitMs);
          pauseMs = jittered(Math.max(waitMs, AFTER_OVERLOAD_MS.first));
          search.end();
          search = this.#search(credentials, pauseMs);
        } else if (post && result && typeof result !== "number") {
          if (typeof result !== "string") return this.#answered(post.gateway, result, call);
          call.met(result === "no_majority" ? "no_answer" : result);
          if (this.#isHopeless(said.set(post.gateway, result), result)) throw rejection(result, credentials);
          // A gateway lets a refused call in if it comes back patiently, so it gets two chances.
          if (result !== "overload" || overloads % 2 === 1) this.#leave(post.gateway);
          if (result === "overload") {
            pauseMs = afterOverload(overloads++);
            // The call then keeps to these gateways. They know it for a retry, and let new calls go first.
            if (overloads % (2 * ENOUGH_WITNESSES) === 0)
              this.#goTo(this.#tour.at(-ENOUGH_WITNESSES) ?? post.gateway);
          }
        } else if (dueAt === undefined) {
          // The silent post stays open, since its answer may only be slow.
          call.met("unreachable");
          this.moveOn();
          stalls += 1;
        }
        dueAt ??= this.platform.now() + Math.max(pauseMs, this.#budget.take(this.platform.now()));
      }
    } finally {
      search.end();
      cancelCanvass();
      canvass.abort();
      for (const post of posts) post.stop.abort();
    }
  }

  /**
   * A deadline has room to wait for only a few silent gateways. So after a silence this probes them all in turn, and
   * waits for none. The current one comes first, so a phone that only waits for a slow fleet stays where it is.
   */
  #search(credentials: Credentials, restMs = 0): Search {
    const probes: AbortController[] = [];
    let cancel: () => void;
    const found = new Promise<string>((resolve) => {
      const probe = ([gateway, ...rest]: string[]) => {
        const stop = new AbortController();
        probes.push(stop);
        search.hasBegun = true;
        if (rest.length > 0) cancel = this.platform.after(SEARCH.everyMs, () => probe(rest));
        this.#serves(gateway!, credentials, stop.signal).then(
          (serves) => serves && resolve(gateway!),
          () => {},
        );
      };
      cancel = this.platform.after(restMs + SEARCH.afterMs, () => probe(this.#tour));
    });
    const search: Search = {
      found,
      hasBegun: false,
      end: () => (cancel(), probes.forEach((it) => it.abort())),
    };
    return search;
  }

  /**
   * While the person types: times the connection that is open, whose first post included its handshake. If that is
   * slow, the next site shows whether the link or the gateway is to blame. So only one other can win the phone.
   */
  async measure(credentials: Credentials, call: Call): Promise<void> {
    const [own, other] = this.#tour;
    const time = async (gateway: string) => {
      const sentAt = this.platform.now();
      const probe = this.#serves(gateway, credentials, call.signal).catch(() => false);
      return (await call.race(probe, this.#patienceMs)) ? this.platform.now() - sentAt : Infinity;
    };
    if (!own || !other) return;
    const ownMs = await time(own);
    if (ownMs < FAR_MS || (await time(other)) === Infinity) return;
    if (1.25 * (await time(other)) < ownMs) this.#leave(own);
  }

  /**
   * Probes the gateway until the call ends, so that the tap finds one that works. It goes by the clock alone, and so
   * says nothing of the typing. A gateway is left only for being late or refusing, so quick replies win no phones.
   * When all are late the fleet is busy, and the phone stays where it is and asks less often.
   */
  async lookOut(credentials: Credentials, call: Call): Promise<void> {
    if (!this.platform.multiplexes) return;
    const serving = async (gateway: string) => {
      if (await this.#serves(gateway, credentials, call.signal)) return gateway;
      throw new Error("this gateway does not serve");
    };
    const firstOf = (probes: Promise<string>[], withinMs: number) =>
      call.race(
        Promise.any(probes).catch(() => undefined),
        withinMs,
      );
    const endsAt = this.platform.now() + PROBE.forMs;
    for (let late = 0; this.#tour.length > 1;) {
      const pauseMs = Math.min(PROBE.everyMs * 2 ** Math.max(0, late - 1), PROBE.longestMs);
      if (this.platform.now() + pauseMs >= endsAt) return;
      await call.sleep(pauseMs);
      const askedAt = this.platform.now();
      let ownMs = Infinity;
      const own = serving(this.#tour[0]!).then((it) => ((ownMs = this.platform.now() - askedAt), it));
      late = (await firstOf([own], this.#hedgeMs)) ? 0 : late + 1;
      if (late === 0) continue;
      const sentAt = this.platform.now();
      const other = await firstOf(this.#others.map(serving), this.#patienceMs);
      if (other && this.platform.now() - sentAt < ownMs) this.#goTo(other);
    }
  }

  moveOn(): void {
    this.#tour.push(...this.#tour.splice(0, 1));
  }

  #leave(gateway: string): void {
    if (this.#tour[0] === gateway) this.moveOn();
  }

  #answered(gateway: string, answer: Answer, call: Call): Answer {
    this.#goTo(gateway);
    this.#preferQuick();
    call.gotThrough();
    return answer;
  }

  /** One of those comes next. The phone stays where it is, since a handshake takes longer than a distant lane. */
  #preferQuick(): void {
    const [own, next] = this.#tour;
    const passed = this.fleet.sites
      .filter((it, site) => it.includes(own!) || site === this.settings.site)
      .flat();
    const at = this.#tour.findIndex((it) => this.#quick.includes(it) && !passed.includes(it));
    if (at > 1 && !this.#quick.includes(next!)) [this.#tour[1], this.#tour[at]] = [this.#tour[at]!, next!];
  }

  #goTo(gateway: string): void {
    while (this.#tour[0] !== gateway) this.moveOn();
  }

  /** A neighbour, in case the gateway is at fault, and one elsewhere, in case its whole site is. */
  get #others(): string[] {
    const [own, ...rest] = this.#tour;
    const site = this.fleet.sites.find((gateways) => gateways.includes(own!)) ?? [];
    return [true, false].flatMap((isNear) => rest.find((other) => site.includes(other) === isNear) ?? []);
  }

  /** How long a gateway may be silent before others are asked too. */
  get #hedgeMs(): number {
    return Math.max(EARLIEST_HEDGE_MS, 1.25 * (this.#roundTripsMs.get(this.#tour[0]!) ?? UNMEASURED_MS) + 30);
  }

  /**
   * Time for a new connection, a lost packet and the verdict on a wrong password. A measurement can only shorten it,
   * since a gateway can seem as far as it likes.
   */
  get #patienceMs(): number {
    return 410 + this.#commitMs + 4 * Math.min(UNMEASURED_MS, ...this.#roundTripsMs.values());
  }

  #isHopeless(said: Map<string, Obstacle>, obstacle: Obstacle): boolean {
    // The file's `nearest` leads to one of its sites, so it is no further witness. With no sites, its word will do.
    const sites = this.fleet.sites.filter((gateways) => gateways.length > 0);
    const witnesses = sites.filter((gateways) => gateways.some((url) => said.get(url) === obstacle)).length;
    const isLasting = ["bad_pass", "credentials", "false_fleet"].includes(obstacle);
    return isLasting && witnesses >= Math.min(ENOUGH_WITNESSES, sites.length);
  }

  #send(posts: Set<Post>, sealed: SealedCall, packet: Uint8Array): void {
    // The first post is never given up: if answers are merely slow, it is the one that will bring one.
    const [, second] = posts;
    if (second && posts.size === MOST_AT_ONCE && posts.delete(second)) second.stop.abort();
    const [gateway, stop] = [this.#tour[0]!, new AbortController()];
    const onHead = () => void (post.isAcknowledged = true);
    const result = this.#post(gateway, packet, stop.signal, onHead).then(
      (reply) => this.#read(sealed, reply),
      (): Obstacle => "unreachable",
    );
    const post: Post = {
      gateway,
      stop,
      isAcknowledged: false,
      result: result.then((result) => [post, result]),
    };
    posts.add(post);
  }

  #read(sealed: SealedCall, bytes: Uint8Array): Answer | Obstacle | number {
    try {
      const reply = unpackReply(sealed.id, bytes);
      if (typeof reply === "string") return OBSTACLE_OF[reply];
      if (typeof reply === "number") return reply;
      const answer = openAnswer(sealed, reply);
      this.#commitMs = Math.max(LEAST_COMMIT_MS, farthestCommitMs(reply) + 20);
      this.#quick = quickSites(reply, answer).flatMap((site) => this.fleet.sites[site] ?? []);
      return answer;
    } catch {
      return "no_answer";
    }
  }

  /** It sends no header of its own, so a browser needs no preflight. */
  async #post(
    gateway: string,
    packet: Uint8Array,
    signal: AbortSignal,
    onHead: () => void = () => {},
  ): Promise<Uint8Array> {
    const sentAt = this.platform.now();
    const body = packet as Uint8Array<ArrayBuffer>;
    const request = { method: "POST", body, signal, credentials: "omit", redirect: "error" } as const;
    const response = await this.platform.fetch(gateway + PATH, { ...request, referrerPolicy: "no-referrer" });
    onHead();
    const reply = await readAtMost(MAX_REPLY, response);
    if (response.status !== 200) throw new Error(`HTTP ${response.status}`);
    const earlierMs = this.#roundTripsMs.get(gateway) ?? Infinity;
    const tookMs = this.platform.now() - sentAt;
    if (tookMs <= LONGEST_ROUND_TRIP_MS) this.#roundTripsMs.set(gateway, Math.min(earlierMs, tookMs));
    return reply;
  }

  async #serves(gateway: string, credentials: Credentials, signal: AbortSignal): Promise<boolean> {
    return (await this.#probe(gateway, credentials, signal)) === "working";
  }

  /** No box sees a probe. */
  async #probe(
    gateway: string,
    credentials: Credentials,
    signal: AbortSignal,
  ): Promise<ReturnType<typeof unpackReply>> {
    const id = randomBytes(8);
    const probe = pack(credentials, id, new Uint8Array(), this.settings.onlyBox);
    return unpackReply(id, await this.#post(gateway, probe, signal));
  }

  /** The nearest site first, and then a gateway of each site in turn. */
  async #planTour(ask: Ask, call: Call): Promise<string[]> {
    const { site } = this.settings;
    const sites = this.fleet.sites.map((gateways) =>
      rotated(gateways, Math.floor(Math.random() * gateways.length)),
    );
    const named = site === undefined && this.fleet.nearest ? [this.fleet.nearest] : [];
    const first = site ?? (named.length > 0 ? 0 : await this.#quickestSite(sites, ask, call));
    const turns = rotated(sites, first).flatMap((gateways) => gateways.map((url, turn) => ({ url, turn })));
    return [...new Set([...named, ...turns.sort((a, b) => a.turn - b.turn).map(({ url }) => url)])];
  }

  async #quickestSite(sites: string[][], ask: Ask, call: Call): Promise<number> {
    const stop = new AbortController();
    const asked = sites.map(async ([gateway], site) => {
      if (gateway && (await ask(gateway, stop.signal))) return site;
      throw new Error("this site does not serve");
    });
    const quickest = Promise.any(asked).catch(() => undefined);
    const site = await call.race(quickest, this.#patienceMs).finally(() => stop.abort());
    if (site === undefined) call.met("unreachable");
    return site ?? 0;
  }
}

/** Anyone can forge the gateways' word. So it denies a call only if the phone's own clock bears it out. */
function rejection(why: Obstacle, { pass }: Credentials): Stop {
  const leftMs = 60_000 * Number(bytesToNumberBE(pass.subarray(0, 4))) - Date.now();
  const isTrue = why !== "false_fleet" && (leftMs <= 0 || leftMs > LONGEST_PASS_MS);
  return new Stop(isTrue ? { result: "denied", reason: OBSTACLES[why] } : why);
}

/** A hostile gateway could send a body without end. */
export async function readAtMost(most: number, response: Response): Promise<Uint8Array> {
  const reader = response.body!.getReader();
  for (let bytes: Uint8Array = new Uint8Array(); bytes.length <= most;) {
    const { done, value } = await reader.read();
    if (done) return bytes;
    bytes = join(bytes, value);
  }
  await reader.cancel();
  throw new RangeError("the reply is too long");
}

const jittered = (ms: number): number => ms * (1 + Math.random() / 2);

const afterOverload = (earlier: number): number =>
  jittered(Math.min(AFTER_OVERLOAD_MS.first * 2 ** earlier, AFTER_OVERLOAD_MS.longest));

const rotated = <T>(items: T[], by: number): T[] => [...items.slice(by), ...items.slice(0, by)];
