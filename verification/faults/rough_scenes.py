"""Scenes whose faults overlap, on a timetable, so that a crowd of stories can race just before each. They need `--stories`."""

import asyncio
import json
import time
from asyncio import sleep
from collections.abc import Coroutine
from pathlib import Path
from typing import Any

import flood
from cast import Cast, batch_for
from fleet_scenes import FleetScenes
from hostile import Staller, copy_folder
from scenes import GRACE, both_ways
from stories import RACE_S
from traffic import RIGHT, WRONG, Account

Servers = list[Any]
Fault = Coroutine[Any, Any, Any]
# Short enough that boxes rewrite their segments many times in a run.
SWEEP_S = 30
STALLS = {"acknowledging": (0, "working", False), "withholding": (0, "working", True),
          "late": (1.5, "working", False), "late-overload": (1.5, "overload", False), "late-refusal": (1.5, "gave_up", True)}
ROUGH = ["overlaps", "rolling_restart", "sent_twice", "islands", "bad_disks", "stalling", "flooded_owners", "flood_and_faults", "lost_writes", "rollback"]


class RoughScenes(FleetScenes):
    EXTRA = FleetScenes.ORDER + FleetScenes.EXTRA
    ORDER = ROUGH
    rate: float
    cast: Cast
    has_rolled = False

    async def play(self, number: int, name: str) -> None:
        if number == 0:
            self.cuts: list[tuple[Any, Any]] = []
            self.cast = Cast(self.fleet, self.traffic, self.seed, self.rate)
            await self.cast.begin()
        await super().play(number, name)

    async def last(self) -> None:
        await self.traffic.end()
        await self.cast.end()
        if self.has_rolled:
            self.record.expect("effort", any(any(path.stat().st_size > 8192 for path in Path(box.disk).glob("segment-*")) for box in self.boxes), "boxes wrote rows to segments while they ran")
        await super().last()

    async def timetable(self, *faults: tuple[float, Fault]) -> None:
        """Its clock starts once the first crowd is ready to race."""
        async def later(at: float, fault: Fault) -> None:
            await sleep(RACE_S + 0.5 + at)
            await fault

        for at in sorted({at for at, _ in faults}):
            self.cast.crowd(self.rng, RACE_S + 0.5 + at)
        await asyncio.gather(*(later(*each) for each in faults))

    def at(self, site: int) -> Servers:
        return [server for server in self.fleet.servers if server.site == site]

    def boxes_at(self, site: int) -> Servers:
        return [box for box in self.boxes if box.site == site]

    # The faults of a timetable.

    async def dead(self, servers: Servers, seconds: float, disks: str = "") -> None:
        self.fleet.kill(servers)
        boxes = [server for server in servers if server.disk]
        if disks == "damaged":
            self.fleet.damage(boxes, self.rng)
        elif disks:
            await self.fleet.restore(boxes, {"empty": None, "old": "first"}[disks])
        await sleep(seconds)
        await self.fleet.start(servers)

    async def frozen(self, servers: Servers, seconds: float) -> None:
        self.fleet.pause(servers)
        await sleep(seconds)
        self.fleet.resume(servers)

    async def frozen_majority(self, majority: Servers, seconds: float) -> None:
        self.fleet.pause(majority)
        await self.unanswerable(seconds)
        self.fleet.resume(majority)

    async def cut(self, servers: Servers, meanwhile: Fault, way: str = "both") -> None:
        pairs = both_ways(servers, self.fleet.servers)
        pairs = {"both": pairs, "out": pairs[0::2], "in": pairs[1::2]}[way]
        self.cuts += pairs
        with self.fleet.ailing("cut", servers):
            self.fleet.firewall(cut=self.cuts)
            await meanwhile
            for pair in pairs:
                self.cuts.remove(pair)
            self.fleet.firewall(cut=self.cuts)

    async def bad(self, kind: str, servers: Servers, seconds: float, **settings: int) -> None:
        with self.fleet.hosts(kind, servers, **settings):
            await sleep(seconds)

    async def unanswerable(self, seconds: float, boxes: Servers | None = None) -> None:
        """Await it inside its fault. On a timer of its own it can outlast that, if this tool stalls."""
        async with self.dark(boxes):
            await sleep(seconds - 0.1)

    async def island(self, servers: Servers, seconds: float, way: str = "both") -> None:
        await self.cut(servers, self.unanswerable(seconds, [server for server in servers if server.disk]), way)

    async def powerless(self, boxes: Servers, seconds: float) -> None:
        await self.fleet.cut_power(boxes, self.rng)
        await sleep(seconds)
        await self.fleet.start(boxes)

    async def leaders(self, count: int) -> Servers:
        return list(await self.pick(min(count, self.spare)))

    # The scenes.

    async def overlaps(self) -> None:
        """A site dies while another is frozen, and so with a site's two gateways. A site returns on old disks, and leaders wake up deposed.
        A majority is frozen. The largest minority loses its disks, and a site freezes soon after it is back."""
        gateways = [server for server in self.at(2) if not server.disk]
        await self.timetable(
            (0, self.dead(self.at(0), 6)), (3, self.frozen(self.at(3), 6)), (11, self.dead(gateways[:1], 4)), (12, self.frozen(gateways[1:], 4)),
            (18, self.dead(self.at(1), 4, "old")), (20, self.frozen(self.at(2), 2)), (26, self.frozen(self.at(4), 1)), (29, self.frozen(self.at(0), 3)),
            (36, self.frozen_majority(self.rng.sample(self.boxes, self.spare + 1), 6)),
            (50, self.dead(self.rng.sample(self.boxes, self.spare), 7, "empty")), (68, self.frozen(self.at(3), 3)))

    async def rolling_restart(self) -> None:
        """Each box in turn gets SIGTERM, and from then on sweeps its segments often."""
        fleet = self.fleet
        self.cast.crowd(self.rng, RACE_S + 0.5)
        await sleep(RACE_S + 0.5)
        for box in self.boxes:
            fleet.set_sweep(box, SWEEP_S)
            process, began = box.process, self.record.now()
            await fleet.terminate(box)
            took = self.record.now() - began
            self.record.expect("commands", process.returncode == 0 and took < 5, f"SIGTERM ends {box.name} within 5 s with 0: {process.returncode}, {took:.1f} s")
            await fleet.settle()
        self.has_rolled = True

    async def sent_twice(self) -> None:
        """All that makes phones and gateways send a call twice."""
        await self.timetable(
            (0, self.bad("slow", self.at(0), 8, delay_ms=300, loss_ppm=200_000)),
            (2, self.bad("slow_disk", self.rng.sample(self.boxes, self.spare + 1), 7, sync_ms=200)),
            (10, self.bad("slow", await self.leaders(3), 5, delay_ms=400)))

    async def islands(self) -> None:
        """Two sites are islands and others lose power, so a bare majority is left. Links fail one way while a clock is wrong. Then no majority is left."""
        islands = self.boxes_at(2) + self.boxes_at(4)
        await self.timetable(
            (0, self.island(self.at(2), 8)), (0, self.island(self.at(4), 8)),
            (1, self.powerless(self.boxes_at(0)[:self.spare - len(islands)], 5)),
            (12, self.island(self.boxes_at(1), 5, "out")), (14, self.island(self.boxes_at(3), 5, "in")),
            (12, self.bad("skew", self.boxes_at(2)[:1], 7, clock_ahead_s=-30)),
            (23, self.cut(self.at(0), self.cut(self.at(1), self.cut(self.at(3), self.unanswerable(6))))))

    async def bad_disks(self) -> None:
        """Rebuilds, from old, empty, damaged and full disks."""
        await self.timetable(
            (0, self.dead(self.boxes_at(2), 3, "old")), (1, self.dead(self.boxes_at(4), 3, "empty")),
            (11, self.dead(self.boxes_at(0)[-1:], 3, "damaged")), (11, self.bad("full_disk", self.boxes_at(1)[-1:], 4, excused=True, disk_is_full=1)))

    async def lost_writes(self) -> None:
        """The power fails everywhere, and takes what was not synced."""
        self.cast.crowd(self.rng, RACE_S + 1.5)
        await sleep(RACE_S + 0.5)
        await self.fleet.cut_power(self.boxes, self.rng)
        self.fleet.kill(self.fleet.gateways)
        await self.unanswerable(2)
        await self.fleet.start(self.fleet.servers)
        await self.fleet.reopen()
        await sleep(GRACE)

    async def stalling(self) -> None:
        """The gateways of these phones' own site stall them, and one true site dies. They must be served all the same, to their last guess."""
        fleet = self.fleet
        nearest = json.loads((fleet.dir / "fleet.json").read_text())["sites"][0]

        async def life(account: Any, batch: Any) -> None:
            for call in [("enroll", True), RIGHT, *[WRONG] * 9, RIGHT, WRONG, RIGHT]:
                await account.do(*call, batch=batch, site=0)

        async def stall(name: str, way: str, wire: Any) -> None:
            await (false := Staller(fleet.dir, wire, *STALLS[name])).listen()

            def gateway_for(true: dict[str, str]) -> dict[str, str]:
                chosen = false.address if true in nearest else true
                return {"url": chosen["url"]} if way == "https" else chosen

            batch = await batch_for(fleet, copy_folder(fleet.dir, fleet.root / f"{name}-{way}-{self.record.now()}", gateway_for))
            await asyncio.gather(*(life(Account(self.traffic, "stalled", self.rng), batch) for _ in range(6)))
            await batch.close()
            self.record.expect("effort", false.done["calls"], f"the {name} gateway was called, by {way}")
            for task in false.tasks:
                task.cancel()

        await sleep(GRACE)
        with (fleet.root / "wire").open("ab", buffering=0) as wire:
            stalls = asyncio.gather(*(stall(name, way, wire) for name in STALLS for way in ("any", "https")))
            await sleep(6)
            fleet.kill(self.at(3))
            await stalls

    async def bench(self, workload: Path, *options: object) -> "asyncio.Task[Any]":
        """Returns as the load of `hushvault bench` begins. The task ends with bench's own check of it."""
        out, first = self.fleet.root / f"bench-{self.record.now()}", int(self.record.now()) * 10_000_000
        words = "bench", workload, "--remote", self.fleet.dir, "--out", out, "--first-account", first, *options

        async def load(start_at: int) -> None:
            await self.fleet.must(*words, "--steps", "load,audit", "--start-at", start_at, limit=300)
            self.record.note("bench", said=await self.fleet.must("merge", out, "--out", f"{out}-report", limit=120))

        await self.fleet.must(*words, "--steps", "enroll", limit=300)
        task = asyncio.create_task(load(start_at := int(time.time()) + 8))
        await sleep(start_at - time.time())
        return task

    async def flooded_owners(self) -> None:
        """A fiftieth of workloads/flood.toml. No fault excuses a call."""
        await asyncio.gather(await self.bench(flood.WORKLOAD, "--rate-scale", 0.02, "--account-scale", 0.004), flood.ride_along(self.traffic, self.rng))

    async def flood_and_faults(self) -> None:
        """A site dies and leaders freeze, during the flood of flood.toml in this folder."""
        leaders = await self.leaders(2)
        await asyncio.gather(await self.bench(Path(__file__).with_name("flood.toml")), self.timetable((0, self.dead(self.at(0), 5)), (11, self.frozen(leaders, 3))))
