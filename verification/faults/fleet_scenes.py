"""Scenes that change the fleet's shape: its seats, its chips, its gateways' keys and its distances."""

import asyncio
import base64
import copy
import re
from asyncio import sleep
from pathlib import Path
from typing import Any

from fleet import REJOIN
from more_scenes import LONG, MoreScenes
from scenes import GRACE, probe
from store_scenes import StoreScenes

# The round trips of `--map world`, between Virginia, Oregon, Frankfurt, Sao Paulo and Singapore.
WORLD = [[0, 65, 90, 115, 215], [65, 0, 145, 175, 165], [90, 145, 0, 205, 160], [115, 175, 205, 0, 325], [215, 165, 160, 325, 0]]
NEW_PORTS = 5100
LATER = ["gateway_keys", "world_map", "resizing", "many_chips", "merges", "unsynced_blocks", "ragged_pages", "lost_pages"]


class FleetScenes(StoreScenes):
    ORDER = MoreScenes.ORDER + LATER

    async def make_chip(self, path: Path) -> str:
        return str((await self.fleet.must("make", "chip", "--factory", self.fleet.dir / "factory.key", path)).split()[-1])

    async def gateway_keys(self) -> None:
        """Two gateways' keys are revoked, and then listed again, with no restart."""
        fleet, victims = self.fleet, self.rng.sample(self.fleet.gateways, 2)
        secret = base64.urlsafe_b64decode((await fleet.must("token", "--dir", fleet.dir, "probe")).split("~")[0] + "==")
        ids = [(await fleet.must("make", "gateway", "--existing", fleet.config(each).with_name("link.key"))).split()[-1] for each in victims]
        configs = {box: fleet.config(box).read_text() for box in self.boxes}
        with fleet.ailing("revoked", victims):
            for box in self.boxes:
                fleet.rewrite(box, lambda text: re.sub(f'"({"|".join(ids)})",? ?', "", text))
            await sleep(GRACE)
            for gateway in victims:
                hint = await asyncio.to_thread(probe, secret, gateway.phone_ports[0])
                self.record.expect("prompt", hint in (b"\1\1", b"\1\6"), f"the revoked {gateway.name} has no box; it said {hint}")
                self.record.expect("ready", await fleet.get(gateway, "/ready") is None, f"the revoked {gateway.name} is not ready")
            await sleep(LONG - GRACE)
            for box, text in configs.items():
                fleet.rewrite(box, lambda _, text=text: text)

    async def world_map(self) -> None:
        """Sites are up to 325 ms apart. The two nearest die, which leaves the farthest three; and then two others do."""
        async with self.fleet.far(WORLD):
            await sleep(LONG)
            for sites in (0, 1), self.rng.sample(range(5), 2):
                self.fleet.kill([server for server in self.fleet.servers if server.site in sites])
                await sleep(LONG)
                await self.fleet.settle()
                await sleep(GRACE)

    def newcomer(self, site: int) -> Any:
        """A box like another of this site, for the next seat. The judge does not count it towards a majority, and so owes less."""
        fleet, model = self.fleet, next(box for box in self.boxes if box.site == site)
        new = copy.copy(model)
        new.seat, new.process, new.troubles = len(self.boxes) + site, None, {"down"}
        (home := fleet.root / f"new-{new.seat}-{self.record.now()}").mkdir()
        ports = {port: NEW_PORTS + 3 * site + i for i, port in enumerate([*model.link_ports, model.admin])}
        head, listen = fleet.config(model).read_text().split("[listen]")
        (home / "config.toml").write_text(head + "[listen]" + re.sub(r"(?<=:)\d+", lambda port: str(ports[int(port[0])]), listen))
        *new.link_ports, new.admin = ports.values()
        new.name, new.disk, new.chip, new.command = f"new box {new.seat}", home / "disk", home / "chip", [*model.command[-3:-1], home / "config.toml"]
        return new

    def list_boxes(self, boxes: list[Any], newcomers: list[Any]) -> None:
        for server in self.fleet.servers + newcomers:
            field, which = ("peers", 1) if server.disk else ("boxes", 0)
            line = f"{field} = {[f'127.0.0.1:{box.link_ports[which]}' for box in boxes]}"
            self.fleet.rewrite(server, lambda text, field=field, line=line: re.sub(rf"(?ms)^{field} = \[.*?\]", line, text))

    async def resizing(self) -> None:
        """Each site gains a seat, while a leader and a new box die. The old boxes are then wiped, a minority at a time.
        The new seats are removed again, with a power cut in the middle."""
        fleet, rng, accounts = self.fleet, self.rng, await self.enrolled("settled", 500)
        new = [self.newcomer(site) for site in range(5)]
        admins = "--admins", ",".join(f"127.0.0.1:{box.admin}" for box in self.boxes + new), "--fleet", fleet.dir / "fleet.json"
        adds = [f"--add={box.seat}:{box.site}:{await self.make_chip(box.chip)}" for box in new]
        self.list_boxes(self.boxes + new, new)
        watchers = [asyncio.create_task(fleet.watch(box)) for box in new]
        try:
            await fleet.start(new)
            order = await fleet.signed("seats", *adds, way=admins)
            await fleet.must("order", "submit", *admins, order, limit=125)
            for _ in range(3):
                await sleep(rng.uniform(0.5, 2))
                fleet.kill(dead := [*await self.pick(1), rng.choice(new)])
                await sleep(1)
                await fleet.start(dead)
                await fleet.settle()
            await fleet.must("order", "submit", *admins, "--wait", REJOIN, order, limit=300)
            pages = await asyncio.gather(*(fleet.get(box, "/ready") for box in new))
            self.record.expect("rejoin", None not in pages, f"the order is carried out, and the new boxes are ready: {pages}")
            await self.hand_over(new, accounts)

            for watcher in watchers:
                watcher.cancel()  # a box that has lost its seat may exit
            order = await fleet.signed("seats", *(f"--remove={box.seat}" for box in new), way=admins)
            await fleet.must("order", "submit", *admins, order, limit=125)
            await sleep(rng.uniform(0.5, 3))
            await fleet.cut_power(self.boxes + new, rng)
            with fleet.ailing("closed", self.boxes):
                async with self.dark():
                    await fleet.start(self.boxes + new)
                    await sleep(3)
                await fleet.must("order", "submit", *admins, await fleet.signed("reopen", way=admins), limit=125)
            await fleet.must("order", "submit", *admins, "--wait", REJOIN, order, limit=300)
        finally:
            fleet.kill(new)
        self.list_boxes(self.boxes, [])
        await fleet.settle()
        await sleep(GRACE + 0.5)
        await self.each(accounts, lambda account: account.do("recover"))

    async def many_chips(self) -> None:
        """One order replaces a majority of the chips, and each new one starts on an empty disk. Then only their disks are kept."""
        fleet, accounts = self.fleet, await self.enrolled("settled", 500)
        boxes = await self.pick(self.spare + 1)
        order = await fleet.signed("seats", *[f"--replace={box.seat}:{await self.make_chip(box.chip.with_name('next'))}" for box in boxes])
        await fleet.must("order", "submit", "--dir", fleet.dir, order, limit=125)
        for box in boxes:
            fleet.kill([box])
            box.chip.with_name("next").rename(box.chip)
            await fleet.restore([box], None)
            await fleet.settle()
        await fleet.must("order", "submit", "--dir", fleet.dir, "--wait", REJOIN, order, limit=300)
        await self.hand_over(boxes, accounts)
