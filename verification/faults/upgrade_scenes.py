"""Scenes for a fleet that an earlier release has founded, and that is upgraded to another while that release's phones keep calling."""

import asyncio
from asyncio import sleep
from pathlib import Path
from typing import Any

from comeback_scenes import ComebackScenes
from scenes import GRACE
from traffic import Batch

STEPS = ["half_upgraded", "back_and_forth", "roll", "new_format"]
WHOLE_UPGRADE = ["roll", "back_and_forth", "half_upgraded", "short_faults", "storm", "spoiled_marks", "roll", "new_format", "retyped", "unread_restarts"]


class UpgradeScenes(ComebackScenes):
    EXTRA = ComebackScenes.EXTRA + ComebackScenes.ORDER + STEPS
    UPGRADE = WHOLE_UPGRADE
    target: Path
    origin: Path | None = None

    def install(self, servers: list[Any], folder: Path) -> None:
        """From their next start. The operator's tool is the new one from then on, and the phones stay as they are."""
        self.origin = self.origin or Path(servers[0].command[-3]).parent
        wrapper = Path(self.fleet.program)
        wrapper.write_text(wrapper.read_text().replace(f"{self.origin}/", f"{self.target}/"))
        for server in servers:
            server.command[-3] = str(folder / Path(server.command[-3]).name)
        self.record.note("installed", servers=[server.name for server in servers], folder=str(folder))

    async def replace(self, servers: list[Any], folder: Path) -> None:
        self.install(servers, folder)
        await asyncio.gather(*map(self.fleet.terminate, servers))
        await self.fleet.settle()

    async def roll(self) -> None:
        """Boxes go in waves of 1, 2, 4 and so on, and gateways one by one. No call with a whole deadline may fail, whatever the judge would excuse."""
        fleet, size, began = self.fleet, 1, self.record.now()
        await sleep(GRACE)
        waiting, accounts, over = self.rng.sample(self.boxes, len(self.boxes)), await self.enrolled("rolling", 200), asyncio.Event()

        async def person(account: Any) -> None:
            while not over.is_set():
                result = await account.do(account.rng.choice(["recover", "recover", "change_password", "status"]))
                self.record.expect("serve", result in ("key", "changed", "active"), f"{account.name} heard {result}, in a roll that began at {began:.0f} s")
                await sleep(account.rng.uniform(0, 4))
        people = asyncio.gather(*map(person, accounts))
        while wave := waiting[:size]:
            await self.replace(wave, self.target)
            waiting, size = waiting[size:], min(2 * size, max(1, self.spare - len(self.boxes) // 4))
        for gateway in fleet.gateways:
            await self.replace([gateway], self.target)
        over.set()
        await people

    async def half_upgraded(self) -> None:
        """About half the boxes and gateways run each release, for the scenes that follow."""
        self.install(self.fleet.servers, self.target)
        assert self.origin
        self.install(self.rng.sample(self.boxes, self.spare + self.rng.randrange(2)) + self.rng.sample(self.fleet.gateways, 2), self.origin)
        for some in [*self.minorities(), self.fleet.gateways[:2], self.fleet.gateways[2:]]:
            self.fleet.kill(some)
            await self.fleet.settle()

    async def back_and_forth(self) -> None:
        """The power fails among rival writes, four times. Each box then comes back on either release."""
        for _ in range(4):
            self.install(self.boxes, self.target)
            assert self.origin
            self.install(self.rng.sample(self.boxes, self.rng.randint(1, len(self.boxes))), self.origin)
            await self.duels("power")

    async def new_format(self) -> None:
        """The switch is submitted as the leaders die and then the power fails. An old box stays out, and a disk from before it comes in."""
        fleet, rng, accounts = self.fleet, self.rng, await self.with_a_past(500)
        await fleet.image(self.boxes, "before")
        submit = "order", "submit", "--dir", fleet.dir, await fleet.signed("format", "--to", 7)
        leaders, first = await self.pick(min(2, self.spare)), asyncio.create_task(fleet.command(*submit, limit=125))

        async def when() -> None:
            await sleep(rng.uniform(0.1, 0.5))
            fleet.kill(leaders)
            await sleep(rng.uniform(0, 0.5))
        await fleet.cut_power(self.boxes, rng, when)
        await self.power_returns([])
        await first
        await fleet.must(*submit, limit=125)
        said = await fleet.must("fleet", "status", "--dir", fleet.dir)
        self.record.expect("commands", "Format 7 is in force" in said, said)
        assert self.origin
        fleet.kill(old := await self.pick(self.spare))
        await fleet.restore(old, "before")
        self.install(old[:1], self.origin)
        await fleet.start(old)
        stale, process, old[0].process = old[0], old[0].process, None   # it may exit
        async with self.dark([stale]):
            await sleep(2 * GRACE)
            self.record.expect("ready", await fleet.get(stale, "/ready") is None, f"{stale.name} stays out on the old release")
        stale.process = process
        fleet.kill([stale])
        self.install([stale], self.target)
        await fleet.settle()
        phones = await Batch(fleet).open()
        await self.each(accounts, lambda account: account.do("recover", batch=phones))
        await phones.close()
        await self.hand_over(old, accounts)
