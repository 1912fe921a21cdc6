"""Further scenes. As in ../promises/scenes.py, each begins with a whole fleet and ends its own faults, and the traffic goes on."""
import asyncio
import copy
import itertools
import json
import re
import shutil
from asyncio import sleep
from pathlib import Path

import late
from fleet import REJOIN
from scenes import GRACE, Scenes, both_ways
from traffic import WRITES, WRONG, Account

LONG = 15   # seconds: a call that begins in the first five of a fault meets its deadline inside it
SWEEP_S = 1   # as often as boxes can. A sweep then takes about 10 s, since its steps are committed
USUAL_SCENES = [
    "partial_cuts", "rebuilds", "lost_in_the_dark", "slow_disks", "hung_disks", "full_disks", "lagging_leader", "amendments",
    "new_chip", "lost_answers", "repeated_commands", "torn_writes", "dead_name_server",
]
TPM_SCENES = ["kill_leaders", "majority_restarts", "power_cut", "old_files"]


class MoreScenes(Scenes):
    ORDER = USUAL_SCENES
    ON_TPMS = TPM_SCENES
    EXTRA = Scenes.ORDER + Scenes.EXTRA
    sweeps_often = False

    async def enrolled(self, role, count):
        accounts = [Account(self.traffic, role, self.rng) for _ in range(count)]
        await self.each(accounts, Account.enroll)
        return [a for a in accounts if a.state == "active"]

    async def each(self, accounts, work):
        for i in range(0, len(accounts), 200):
            await asyncio.gather(*map(work, accounts[i:i + 200]))

    async def sweep_often(self, often=True):
        """Boxes restart with a short sweep, or else the usual one, a minority at a time, unless they have it."""
        for i in range(0, 0 if self.sweeps_often == often else len(self.boxes), self.spare):
            for box in (some := self.boxes[i:i + self.spare]):
                self.fleet.set_sweep(box, SWEEP_S if often else None)
            self.fleet.kill(some), await self.fleet.settle()
        self.sweeps_often = often

    async def hand_over(self, keepers, accounts):
        """All boxes but the keepers lose their disks, a minority at a time. Then these accounts' keys can only have come from the keepers."""
        others = [b for b in self.boxes if b not in keepers]
        for i in range(0, len(others), self.spare):
            self.fleet.kill(lost := others[i:i + self.spare])
            await self.fleet.restore(lost, None), await self.fleet.settle()
        await sleep(GRACE + 0.5), await self.each(accounts, lambda a: a.do("recover"))

    # The network.

    async def partial_cuts(self):
        """Three sites stay connected. First three routes to the other two fail: both ways, then one way, then the other. Then random ones do."""
        servers = self.fleet.servers
        for ways in "both", "out", "in", "random":
            a, b, c, d, e = self.rng.sample(range(5), 5)
            routes = [(d, a), (d, b), (e, c)]
            back = [route[::-1] for route in routes]
            some = [route for route in itertools.permutations(range(5), 2) if {d, e} & set(route) and self.rng.random() < 0.4]
            routes = {"both": routes + back, "out": routes, "in": back, "random": some}[ways]
            cut = [(x, y) for x in servers for y in servers if (x.site, y.site) in routes]
            with self.fleet.links(f"cut routes {routes}", [s for s in servers if s.site in (d, e)], cut=cut):
                await sleep(LONG)
            await self.fleet.settle(), await sleep(2)

    async def lagging_leader(self):
        async with self.fleet.lagging(await self.pick(2)):
            await sleep(late.MOST / late.RAMP + LONG)

    async def dead_name_server(self):
        """With one of two name servers dead, a minority and all gateways restart. With both dead, that minority loses its links for a while."""
        fleet = self.fleet
        async with fleet.names() as second:
            await sleep(2)
            fleet.kill((victims := await self.pick(self.spare)) + fleet.gateways)
            await fleet.settle(), await sleep(GRACE + 2)
            second.alive = False
            with fleet.links("cut", victims, cut=both_ways(victims, fleet.servers)):
                await sleep(6)
            await fleet.settle()
            second.alive = True
        fleet.kill(fleet.gateways)   # they read their configs only at a start

    async def lost_answers(self):
        """Writes and tries are carried out, and their answers are lost for seconds, so phones repeat them. Some have one guess left."""
        accounts = await self.enrolled("repeating", 60)
        await self.each(accounts[::2], lambda a: a.together(*[WRONG] * 9))
        for _ in range(3):
            async def write(a):
                await sleep(a.rng.random() * 0.6)
                await a.do(a.rng.choice([*WRITES, "change_password", "recover", "erase"]) if a.state == "active" else "enroll"), await a.do("status")
            calls = [self.traffic.spawn(write(a)) for a in accounts]
            await sleep(0.6)
            with self.fleet.deaf_phones():
                await sleep(self.rng.uniform(1, 5))
            await asyncio.wait(calls)

    async def repeated_commands(self):
        """People change their passwords at a terminal while answers are lost. They repeat the command as the documents say, and must lose no guess."""
        fleet = self.fleet

        async def run(name, *words, typed):
            code, said = await fleet.command(*words, "--dir", fleet.dir, "--account", name, "--json", "--password-stdin", typed=typed)
            return code, next((json.loads(line) for line in said.splitlines() if line.startswith("{")), {})

        async def change(name, *more, wait=0):
            await sleep(wait)
            return await run(name, "change-password", *more, typed="plum-tree-41\nfig-leaf-92-oak\n")
        names = [f"terminal-{self.rng.randbytes(5).hex()}" for _ in range(20)]
        await asyncio.gather(*(run(name, "enroll", typed="plum-tree-41\n") for name in names))
        firsts = asyncio.gather(*(change(name, "--deadline-ms", 3000, wait=i / 20) for i, name in enumerate(names)))
        await sleep(1)
        with fleet.deaf_phones():
            firsts = await firsts
        await fleet.settle(), await sleep(GRACE)
        self.record.note("first_runs", codes=[code for code, _ in firsts])
        for name, (code, first) in zip(names, firsts):
            again = code and await change(name, *(["--after", first["receipt"]] if "receipt" in first else []))
            _, last = await run(name, "recover", typed="fig-leaf-92-oak\n")
            self.record.expect("cost", (last.get("result"), last.get("guesses_left")) == ("key", 10),
                               f"a change gave {first}, its repeat {again}, and the new password {last.get('result')} with {last.get('guesses_left')} left")

    # Disks.

    async def rebuilds(self):
        """A minority is wiped at once. While it rebuilds, its boxes die again and others stop. Once it is ready, all the others are wiped."""
        fleet, rng, accounts = self.fleet, self.rng, await self.enrolled("settled", 2000)
        fleet.kill(wiped := await self.pick(self.spare))
        await fleet.restore(wiped, None), await fleet.start(wiped)
        for _ in range(5):
            await sleep(rng.uniform(0.3, 1.5))
            fleet.pause(paused := rng.sample([b for b in self.boxes if b not in wiped], self.spare))
            await sleep(rng.uniform(0.1, 2))
            fleet.resume(paused), fleet.kill(again := rng.sample(wiped, (len(wiped) + 1) // 2))
            await fleet.start(again)
        await fleet.settle(), await self.hand_over(wiped, accounts)

    async def lost_in_the_dark(self):
        """The power fails just after many enrollments, and a minority comes back empty. After the reopening, all the others are wiped."""
        fleet, accounts = self.fleet, await self.enrolled("settled", 1000)
        fleet.kill(self.boxes)
        async with self.dark():
            await fleet.restore(wiped := self.rng.sample(self.boxes, self.spare), None), await fleet.start(self.boxes)
        await fleet.reopen(), await fleet.settle(), await self.hand_over(wiped, accounts)

    async def slow_disks(self):
        """Each sync takes 400 ms more: on the leaders, and then on every box. Nobody is unhealthy for that."""
        for boxes in await self.pick(min(5, self.spare)), self.boxes:
            with self.fleet.disks("slow", boxes, excused=False):
                await sleep(LONG)

    async def hung_disks(self):
        with self.fleet.disks("hung", await self.pick(self.spare)):
            await sleep(LONG)

    async def full_disks(self):
        """A minority's disks are full for long, and then all are for a moment. The fleet must go on unaided."""
        for boxes, seconds in (await self.pick(self.spare), LONG), (self.boxes, 3):
            with self.fleet.disks("full", boxes):
                await sleep(seconds)
            await self.fleet.settle()

    async def torn_writes(self):
        """The power fails everywhere, and spoils the blocks that each box is writing to one kind of file."""
        fleet = self.fleet
        await self.sweep_often()
        for files in "journal", "segment", "block":
            with fleet.disks("tear", self.boxes, files):
                await fleet.strike(self.boxes), await sleep(1), fleet.kill(self.boxes)
            await fleet.start(self.boxes), await fleet.reopen(), await fleet.settle(), await sleep(GRACE + 2)

    # Orders.

    async def amendments(self):
        """A leader dies while an amendment is submitted. To submit it again must then succeed."""
        fleet = self.fleet
        for terms in ("top-up", "--guesses", 1000000), ("top-up-deletions", "--deletions", 100000):
            submit = "order", "submit", "--dir", fleet.dir, await fleet.signed(*terms)
            leaders, first = await self.pick(min(5, self.spare)), asyncio.create_task(fleet.command(*submit, limit=125))
            await sleep(self.rng.uniform(0.05, 0.5))
            fleet.kill(leaders)
            await first, await fleet.settle(), await fleet.must(*submit, limit=125)

    async def new_chip(self):
        """A leader's seat goes to a new chip at a new address, while the old box runs on and gateways still call it."""
        fleet, [old] = self.fleet, await self.pick(1)
        home, new = fleet.config(old).parent, copy.copy(old)
        (away := home.with_name(f"{home.name}-new")).mkdir()
        ports = {port: 5000 + i for i, port in enumerate([*old.link_ports, old.admin])}
        moved = lambda text, ports=ports: re.sub(r"(?<=:)\d+", lambda port: str(ports.get(int(port[0]), port[0])), text)
        (away / "config.toml").write_text(moved(fleet.config(old).read_text()))
        new.name, new.admin, new.command, new.process = f"new {old.name}", ports[old.admin], [*old.command[:-1], away / "config.toml"], None
        chip = (await fleet.must("make", "chip", "--factory", fleet.dir / "factory.key", away / "chip")).split()[-1]
        order, others = await fleet.signed("new-chip", "--seat", old.seat, "--chip", chip), [b for b in self.boxes if b is not old]
        with fleet.ailing("retired", [old]):
            process, old.process = old.process, None   # it may exit, or not
            try:
                await fleet.must("order", "submit", "--dir", fleet.dir, order, limit=125)
                for box in others:
                    fleet.rewrite(box, moved)
                new.troubles = {"down"}
                await fleet.start([new])
                end = self.record.now() + REJOIN
                while not (seated := await fleet.get(new, "/ready") is not None) and self.record.now() < end:
                    await sleep(0.25)
                self.record.expect("rejoin", seated, f"the new chip of {old.name} is seated within {REJOIN} s, though the old box runs")
                await sleep(GRACE + 3)
                self.record.expect("ready", await fleet.get(old, "/ready") is None, f"the retired {old.name} is not ready")
                async with self.dark([old]):
                    await sleep(6)
            finally:
                old.process = process
                fleet.kill([old, new])
            for box in others:
                fleet.rewrite(box, lambda text: moved(text, {to: port for port, to in ports.items()}))
            shutil.rmtree(old.disk), (away / "disk").rename(old.disk), (away / "chip").rename(old.chip), shutil.rmtree(away)

    # TPMs.

    async def old_files(self):
        """An operator kills every box, puts back all files but the TPM's own, and asks for a reopening. Then he hands over the true ones."""
        fleet = self.fleet
        marks = lambda: {path: path.read_bytes() for path in (Path(f"{box.chip}.marks") for box in self.boxes)}

        async def put_back(label, marks):
            for path, content in marks.items():
                path.write_bytes(content)
            await fleet.restore(self.boxes, label), await fleet.start(self.boxes)
        fleet.pause(self.boxes)
        await sleep(0.2), await fleet.image(self.boxes, "recent")
        old = marks()
        fleet.resume(self.boxes)
        await sleep(10)
        fleet.kill(self.boxes)
        async with self.dark():
            await sleep(3), await fleet.image(self.boxes, "true")
            true = marks()
            await put_back("recent", old)
            if not self.record.expect("rollback", not await fleet.reopen(must=False), "the vault stays closed on old disks and old marks"):
                return
        fleet.kill(self.boxes)
        await sleep(3), await put_back("true", true), await fleet.reopen(), await sleep(GRACE)
