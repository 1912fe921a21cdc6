// Which gateway is asked, and when. Time is virtual, and each test holds for any jitter.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Options } from "../src/index.js";
import { ANSWER, FakeFleet, HINT, box, type Reply, type Script } from "./fake-fleet.js";

const working = () => box(ANSWER.exchange(1), ANSWER.wrong);
const always = (reply: Reply, sites = 5): Script[] => Array(sites).fill(() => reply);
const recover = (fleet: FakeFleet, options?: Options) =>
  fleet.run(fleet.account(options).recover("plum-tree-41"));

test("four silent gateways do not keep the client from a fifth", async () => {
  assert.equal((await recover(new FakeFleet([...always("silence", 4), working()]))).result, "wrong");
});

test("the one gateway of fifteen that is not silent is found within the deadline", async () => {
  for (let silent = 5; silent < 15; silent++) {
    const fleet = new FakeFleet([]);
    fleet.scripts = always("silence", 15).with(silent, after(fleet, 300));
    assert.equal((await recover(fleet)).result, "wrong");
  }
});

test("dead gateways cost no waiting, and the one that answers is kept", async () => {
  const fleet = new FakeFleet([...always("reset", 4), working()]);
  assert.equal((await recover(fleet)).result, "wrong");
  assert.deepEqual([fleet.now, fleet.heard.map(({ site }) => site)], [0, [0, 1, 2, 3, 4, 4]]);
});

test("a slow answer is taken, though another gateway has been asked meanwhile", async () => {
  const slow: Script = ({ kind }) =>
    kind === "open" ? ANSWER.exchange(1) : fleet.sleep(3000).then(() => ANSWER.wrong);
  const fleet: FakeFleet = new FakeFleet([slow, () => HINT.noMajority]);
  assert.deepEqual([(await recover(fleet)).result, fleet.now], ["wrong", 3000]);
});

test("retries have a budget, and go on until the deadline", async () => {
  for (const reply of [HINT.noMajority, HINT.overload, "reset", "silence"] as const) {
    const fleet = new FakeFleet(always(reply));
    assert.deepEqual([(await recover(fleet, { deadlineMs: 30_000 })).result, fleet.now], ["refused", 30_000]);
    assert.ok(fleet.heard.length <= 1 + 7 + 30_000 / 600, `${fleet.heard.length} calls after ${reply}`);
    assert.ok(fleet.heard.at(-1)!.at >= 27_000);
  }
});

test("an overloaded gateway is left alone for longer each time", async () => {
  const fleet = new FakeFleet(always(HINT.overload, 1));
  await recover(fleet);
  const gaps = fleet.heard.slice(1).map(({ at }, before) => at - fleet.heard[before]!.at);
  assert.ok(gaps.length >= 5 && gaps.every((gap, at) => gap >= Math.min(100 * 2 ** at, 1600)), gaps.join());
});

test("a call that three gateways have had no room for keeps to them", async () => {
  const fleet = new FakeFleet(always(HINT.overload, 5));
  await recover(fleet);
  assert.ok(fleet.heard.length > 6);
  assert.equal(new Set(fleet.heard.map(({ site }) => site)).size, 3);
});

test("a phone that is told to wait tells the app at once, stays away that long, and says that it returns", async () => {
  const fleet = new FakeFleet(always({ waitMs: 3000 }));
  const told: [string, number][] = [];
  await recover(fleet, { onObstacle: (obstacle) => told.push([obstacle, fleet.now]) });
  assert.deepEqual(told, [["overload", 0]]);
  const gaps = fleet.heard.slice(1).map(({ at }, before) => at - fleet.heard[before]!.at);
  assert.ok(gaps.length >= 3 && gaps.slice(1).every((gap) => gap >= 3000 && gap <= 4501), gaps.join());
  const labels = fleet.heard.map(({ label }) => label);
  assert.deepEqual(labels, [["wt", 255], ...gaps.map(() => ["wt", 254])]);
});

test("one gateway that asks for the longest wait holds nobody", async () => {
  const fleet = new FakeFleet([() => ({ waitMs: 5100 }), working()]);
  assert.equal((await recover(fleet)).result, "wrong");
  assert.ok(fleet.now <= 151);
});

test("one gateway that asks for the longest wait at its second refusal holds nobody", async () => {
  const fleet: FakeFleet = new FakeFleet([
    () => (fleet.now < 20 ? HINT.overload : { waitMs: 5100 }),
    working(),
  ]);
  assert.equal((await recover(fleet)).result, "wrong");
  assert.ok(fleet.now < 3000);
});

test("the app hears of no majority within two seconds, and the call still ends well if one returns", async () => {
  const fleet: FakeFleet = new FakeFleet([
    (heard) => (fleet.now < 5000 ? HINT.noMajority : working()(heard)),
  ]);
  const told: [string, number][] = [];
  const outcome = await recover(fleet, { onObstacle: (obstacle) => told.push([obstacle, fleet.now]) });
  assert.deepEqual([told, outcome.result], [[["no_majority", 1500]], "wrong"]);
});

test("the app hears of no lost majority from two sites that are cut off, while the others elect leaders", async () => {
  for (let noticedMs = 100; noticedMs < 1800; noticedMs += 100) {
    const cut = box(ANSWER.exchange(1), HINT.noMajority);
    const [fleet, told] = [new FakeFleet([cut, cut, working(), working(), working()]), [] as string[]];
    fleet.bodyMs = ({ kind, site }) =>
      kind === "finish" ? Math.max(1, (site < 2 ? noticedMs : 2200) - fleet.now) : 0;
    const { result } = await recover(fleet, { onObstacle: (obstacle) => told.push(obstacle) });
    assert.deepEqual([result, told.includes("no_majority")], ["wrong", false]);
  }
});

test("the word of too few sites is told within two seconds, and not as a lost majority", async () => {
  for (const gone of ["silence", "reset", HINT.noBox] as const) {
    for (let other = 0; other < 5; other++) {
      const left = () => HINT.noMajority;
      const [fleet, told] = [new FakeFleet(always(gone).with(0, left).with(other, left)), new Map()];
      await recover(fleet, { onObstacle: (obstacle) => told.set(obstacle, fleet.now) });
      assert.ok(
        told.get("no_answer") <= 2000 && !told.has("no_majority"),
        `${gone}, ${other}: ${[...told].join()}`,
      );
    }
  }
});

const BUSY: Reply[] = [HINT.overload, { waitMs: 100 }, { waitMs: 3000 }];

/** The obstacle that the call ends with, and the last that the app was told. */
async function lastObstacles(fleet: FakeFleet): Promise<unknown[]> {
  const told: string[] = [];
  fleet.seals = false;
  const outcome = await recover(fleet, { deadlineMs: 40_000, onObstacle: (obstacle) => told.push(obstacle) });
  return ["obstacle" in outcome && outcome.obstacle, told.at(-1)];
}

test("a call that has met overload still hears that the majority is then lost", async () => {
  for (const busy of BUSY) {
    const script: Script = () => (fleet.now < 2000 ? busy : HINT.noMajority);
    const fleet: FakeFleet = new FakeFleet(Array(5).fill(script));
    assert.deepEqual(await lastObstacles(fleet), ["no_majority", "no_majority"], JSON.stringify(busy));
  }
});

test("a call that outlasts the loss of a majority ends with the overload that follows", async () => {
  const script: Script = () => (fleet.now < 2000 ? HINT.noMajority : { waitMs: 1000 });
  const fleet: FakeFleet = new FakeFleet(Array(5).fill(script));
  assert.equal((await lastObstacles(fleet))[0], "overload");
});

test("an open that leaves a cut site for slow ones hears of no lost majority", async () => {
  const [fleet, told] = [new FakeFleet([() => HINT.noMajority, working(), working()]), [] as string[]];
  fleet.scripts = fleet.scripts.map((script) => async (heard) => {
    if (heard.kind === "open" && heard.site > 0) await fleet.sleep(2200);
    return script(heard);
  });
  const { result } = await recover(fleet, { onObstacle: (obstacle) => told.push(obstacle) });
  assert.deepEqual([result, told.includes("no_majority")], ["wrong", false]);
});

test("a call that leaves cut sites for busy ones ends with their reason", async () => {
  for (const busy of BUSY) {
    for (let other = 0; other < 5; other++) {
      const cut = () => HINT.noMajority;
      const fleet = new FakeFleet(always(busy).with(0, cut).with(other, cut));
      assert.deepEqual(await lastObstacles(fleet), ["overload", "overload"], JSON.stringify([busy, other]));
    }
  }
});

test("the app hears of silence within two seconds, though no site is named", async () => {
  const [fleet, told] = [new FakeFleet(always("silence")), [] as [string, number][]];
  await recover(fleet, { site: undefined, onObstacle: (obstacle) => told.push([obstacle, fleet.now]) });
  assert.deepEqual(told, [["unreachable", 1800]]);
});

test("one gateway's lie does not end a call, but three that agree do", async () => {
  for (const [hint, result] of [
    // The pass has truly expired.
    [HINT.badPass, "denied"],
    [HINT.expiredPass, "denied"],
    [HINT.unreadable, "refused"],
  ] as const) {
    assert.equal((await recover(new FakeFleet([() => hint, working()]))).result, "wrong");
    const fleet = new FakeFleet(always(hint));
    assert.deepEqual([(await recover(fleet)).result, fleet.heard.length, fleet.now], [result, 3, 0]);
  }
});

test("the gateway that the file calls nearest is no third site to deny a call", async () => {
  const fleet = new FakeFleet([...always(HINT.badPass, 3), working(), working(), working()]);
  const file = fleet.fleet();
  fleet.fleet = () => ({ ...file, nearest: file.sites[0]![0]!, sites: file.sites.slice(1) });
  assert.equal((await recover(fleet, { site: undefined })).result, "wrong");
  fleet.fleet = () => ({ ...file, nearest: file.sites[0]![0]!, sites: [] });
  assert.equal((await recover(fleet, { site: undefined })).result, "denied");
});

test("junk, an error page and a body without end are no answers", async () => {
  const endless = new ReadableStream({ pull: (body) => body.enqueue(new Uint8Array(100)) });
  const junk = [new Response("junk"), new Response(null, { status: 502 }), new Response(endless)];
  const fleet = new FakeFleet([...junk.map((response) => () => response), working()]);
  assert.deepEqual([(await recover(fleet)).result, fleet.now], ["wrong", 0]);
});

test("without a site, the client finds the nearest", async () => {
  const away =
    (ms: number): Script =>
    (heard) =>
      fleet.sleep(ms).then(() => working()(heard));
  const fleet: FakeFleet = new FakeFleet([away(160), away(80), away(5), () => HINT.noMajority]);
  await recover(fleet, { site: undefined });
  assert.deepEqual(
    fleet.heard.filter(({ kind }) => kind !== "probe").map(({ site }) => site),
    [2, 2],
  );
});

test("the client opens while it stretches, and the deadline starts afterwards", async () => {
  const fleet = new FakeFleet([working()]);
  fleet.stretchMs = 20_000;
  assert.equal((await recover(fleet)).result, "wrong");
  assert.deepEqual(
    fleet.heard.map(({ at }) => at),
    [0, 20_000],
  );
});

/** A gateway that is this far away. */
const after =
  (fleet: FakeFleet, ms: number, script = working()): Script =>
  (heard) =>
    fleet.sleep(ms).then(() => script(heard));

/** The first gateway is `own`, and the second is 150 ms away. Gives the wait from the tap, and who got the `finish`. */
async function preparedTry(own: (fleet: FakeFleet) => Script): Promise<[number, number[]]> {
  const fleet = new FakeFleet([]);
  fleet.scripts = [own(fleet), after(fleet, 150)];
  const account = fleet.account();
  await fleet.run(account.prepare());
  const tappedAt = fleet.now;
  assert.equal((await fleet.run(account.recover("plum-tree-41"))).result, "wrong");
  return [fleet.now - tappedAt, fleet.finishes.map(({ site }) => site)];
}

test("a finish that is not acknowledged within a round trip goes to another site", async () => {
  const paused = (fleet: FakeFleet) => after(fleet, 70, box(ANSWER.exchange(1), "silence"));
  assert.deepEqual(await preparedTry(paused), [118 + 150, [0, 1]]);
});

test("a finish that is acknowledged goes to another site once its answer is overdue", async () => {
  const onlyHead = new Response(new ReadableStream());
  const lying = (fleet: FakeFleet) => after(fleet, 70, box(ANSWER.exchange(1), onlyHead));
  assert.deepEqual(await preparedTry(lying), [118 + 190 + 150, [0, 1]]);
});

test("a gateway that is slow while the person types is left before the tap, and one that is only far is kept", async () => {
  assert.deepEqual(await preparedTry((fleet) => after(fleet, 270)), [150, [1]]);
  assert.deepEqual(await preparedTry((fleet) => after(fleet, 160)), [160, [0]]);
});

test("a finish that is acknowledged and answered in time goes nowhere else", async () => {
  const unhurried = (fleet: FakeFleet) => {
    fleet.bodyMs = ({ kind }) => (kind === "finish" ? 180 : 0);
    return after(fleet, 70);
  };
  assert.deepEqual(await preparedTry(unhurried), [70 + 180, [0]]);
});

test("a finish is given the time that the box has told, if that is within the bounds", async () => {
  const far = (pace: number[]) => (fleet: FakeFleet) => {
    fleet.pace = pace;
    fleet.bodyMs = ({ kind }) => (kind === "finish" ? 500 : 0);
    return after(fleet, 70);
  };
  assert.deepEqual(await preparedTry(far([0x70, 18, 50])), [70 + 500, [0]]);
  assert.deepEqual(await preparedTry(far([0x70, 18, 81])), [70 + 500, [0, 1]]);
  assert.deepEqual(await preparedTry(far([0x71, 18, 50])), [70 + 500, [0, 1]]);
});

test("a worn account leaves a silent site for one whose lane is open", async () => {
  const fleet = new FakeFleet([
    box(ANSWER.exchange(1), "silence"),
    working(),
    working(),
    working(),
    working(),
  ]);
  fleet.quickSites = 0b01001;
  assert.equal((await recover(fleet)).result, "wrong");
  assert.deepEqual(
    fleet.finishes.map(({ site }) => site),
    [0, 3],
  );
});

/** Gateways 0 and 1 share the phone's site, and 2 is elsewhere. After `prepare`, those that `fail` do as `how` says. */
async function typingWhile(
  fail: "own" | "site" | "none",
  how: (fleet: FakeFleet) => Script,
  typingMs = 3000,
) {
  const fleet = new FakeFleet([]);
  fleet.scripts = [after(fleet, 70), after(fleet, 70), after(fleet, 150)];
  fleet.layout = [[0, 1], [2]];
  const [account, screen] = [fleet.account(), new AbortController()];
  await fleet.run(account.prepare(screen));
  const own = fleet.heard[0]!.site;
  for (const gateway of { own: [own], site: [0, 1], none: [] }[fail]) fleet.scripts[gateway] = how(fleet);
  fleet.heard.length = 0;
  await fleet.run(fleet.sleep(typingMs));
  return { fleet, account, screen, own };
}

const TROUBLES: ((fleet: FakeFleet) => Script)[] = [
  (fleet) => after(fleet, 220),
  () => () => "silence",
  () => () => "reset",
  () => () => HINT.noMajority,
];

test("a gateway that fails while the person types is left for its neighbour, and a site for another", async () => {
  for (const trouble of TROUBLES) {
    for (const fail of ["own", "site"] as const) {
      const { fleet, account, own } = await typingWhile(fail, trouble);
      await fleet.run(account.recover("plum-tree-41"));
      assert.deepEqual(
        fleet.finishes.map(({ site }) => site),
        [fail === "own" ? 1 - own : 2],
      );
    }
  }
});

test("a phone that was frozen in a call leaves a silent gateway as one that has measured nothing", async () => {
  const fleet = new FakeFleet([]);
  const frozen: Script = (heard) => ((fleet.now += 9000), working()(heard));
  fleet.scripts = [frozen, after(fleet, 150)];
  const account = fleet.account({ deadlineMs: 30_000 });
  await fleet.run(account.recover("plum-tree-41"));
  fleet.scripts[0] = () => "silence";
  const tappedAt = fleet.now;
  assert.equal((await fleet.run(account.recover("plum-tree-14"))).result, "wrong");
  assert.equal(fleet.now - tappedAt, 405 + 150);
});

test("a screen that is left open probes only its own gateway, a few times, and then holds no timer", async () => {
  const { fleet, own } = await typingWhile("none", working, 600_000);
  assert.ok(fleet.heard.every(({ site, kind }) => site === own && kind === "probe"));
  assert.deepEqual([fleet.heard.length, fleet.timers], [14, 0]);
});

test("if every gateway is late while the person types, the phone stays and probes less often", async () => {
  const { fleet, account, own } = await typingWhile("none", working, 0);
  fleet.scripts = [after(fleet, 220), after(fleet, 240), after(fleet, 300)];
  if (own === 1) fleet.scripts = [fleet.scripts[1]!, fleet.scripts[0]!, fleet.scripts[2]!];
  await fleet.run(fleet.sleep(1900));
  fleet.heard.length = 0;
  await fleet.run(fleet.sleep(20_000));
  assert.ok(fleet.heard.length <= 12, `${fleet.heard.length} probes`);
  assert.equal(fleet.heard[0]!.site, own);
  await fleet.run(account.recover("plum-tree-41"));
  assert.equal(fleet.finishes[0]!.site, own);
});

test("the probes end with the tap, or when the screen is closed", async () => {
  for (const isTapped of [true, false]) {
    const { fleet, account, screen } = await typingWhile("none", working);
    isTapped ? await fleet.run(account.recover("plum-tree-41")) : screen.abort();
    const heard = fleet.heard.length;
    await fleet.run(fleet.sleep(20_000));
    assert.equal(fleet.heard.length, heard);
  }
});

test("a gateway that is late on purpose cannot keep a phone until its deadline", async () => {
  for (const replies of [
    [HINT.overload],
    [HINT.overload, HINT.overload],
    [ANSWER.exchange(1)],
  ] as Reply[][]) {
    for (let lateMs = 190; lateMs < 2500; lateMs += 200) {
      const [fleet, left] = [new FakeFleet([]), [...replies]];
      fleet.scripts = [after(fleet, lateMs, () => left.shift() ?? "silence"), after(fleet, 150)];
      const { result } = await recover(fleet);
      assert.ok(result === "wrong" && fleet.now <= 5000, `${lateMs} ms late: ${result} at ${fleet.now}`);
    }
  }
});

test("a link that is truly slow is still served", async () => {
  for (const ms of [600, 1900, 4000]) {
    const fleet = new FakeFleet([]);
    fleet.scripts = Array.from({ length: 5 }, () => after(fleet, ms));
    assert.deepEqual([(await recover(fleet)).result, fleet.now], ["wrong", 2 * ms]);
  }
});

test("one site cannot have a call denied while the others are silent", async () => {
  for (const hint of [HINT.badPass, HINT.expiredPass]) {
    const fleet = new FakeFleet([() => hint, () => "silence", () => "silence"]);
    assert.equal((await fleet.run(fleet.account().status())).result, "refused");
  }
});

test("two sites with no power do not delay the news of a lost majority on a slow link", async () => {
  for (const site of [0, 1, 2, 3, 4, undefined]) {
    const [fleet, told] = [new FakeFleet([]), new Map()];
    // A new connection and a post take three round trips.
    const lost = after(fleet, 3 * 380, () => HINT.noMajority);
    fleet.scripts = [...always("silence", 2), lost, lost, lost];
    await recover(fleet, { site, onObstacle: (obstacle) => told.set(obstacle, fleet.now) });
    assert.ok(told.get("no_majority") <= 2000, `from ${site}: ${[...told].join()}`);
  }
});
