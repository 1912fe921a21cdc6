"""Scenes for epochs, the feed of events, scopes, receipts, and writes that are answered before they are settled."""

import asyncio
import contextlib
import json
import random
import re
import time
from asyncio import sleep
from collections.abc import Callable
from pathlib import Path
from typing import Any

from feature_judge import NEEDS, SCOPED
from feed import Feed
from fleet import PIPE, tied
from fleet_scenes import FleetScenes
from judge import DONE, UNSERVED
from scenes import GRACE, both_ways
from traffic import RIGHT, STATUS, WRITES, WRONG

# A sweep takes up to 30 s on busy cores, and a rotation may need the rest of one and the whole of the next.
ROTATION_S = 180
BLOWS = ["kill", "cut", "pause", "wipe"]
FEATURES = ["early_answers", "last_erasures", "receipts", "scopes", "events", "rotation"]


class FeatureScenes(FleetScenes):
    ORDER = FleetScenes.ORDER + FEATURES

    async def blow(self, kind: str, victims: list[Any]) -> None:
        """A fault that begins at once, and is over when this returns."""
        fleet, seconds = self.fleet, self.rng.uniform(2, 5)
        if kind == "cut":
            with fleet.links("cut", victims, cut=both_ways(victims, self.boxes)):
                await sleep(seconds)
        elif kind == "pause":
            fleet.pause(victims)
            await sleep(seconds)
            fleet.resume(victims)
        else:
            fleet.kill(victims)
            await fleet.restore(victims if kind == "wipe" else [], None)
            await sleep(seconds)
        await fleet.settle()

    async def power_returns(self, wiped: list[Any]) -> None:
        async with self.dark():
            await self.fleet.restore(wiped, None)
            await self.fleet.start(self.boxes)
        await self.fleet.reopen()
        await self.fleet.settle()

    async def duel(self, account: Any, victims: list[Any], answered: Callable[[], None]) -> None:
        """Up to three writes race each other and a guess. Behind each answer, the other sites try the old password and the new."""
        rng, old = account.rng, account.password

        async def write(op: str) -> None:
            here, *others = rng.sample(range(5), 5)
            if (result := await account.do(op, site=here)) in DONE | {"locked"}:
                answered()
            await asyncio.gather(account.do(*RIGHT, site=others[0]), account.do(*RIGHT, site=others[1], password=old),
                                 account.do("enroll" if result == "erased" else "status", site=others[2]),
                                 account.do(*RIGHT, role="aimed", box=rng.choice(victims).seat, deadline_ms=3000))

        async def guess() -> None:
            await sleep(rng.uniform(0, 0.4))
            await account.do(*rng.choice([WRONG, WRONG, RIGHT]))
        await sleep(rng.uniform(0, 0.5))
        await asyncio.gather(guess(), *map(write, rng.choices([*WRITES, *WRITES, "erase", "delete"], k=rng.randint(1, 3))))
        await account.together(RIGHT, STATUS)

    async def duels(self, kind: str) -> None:
        """Half the accounts have one or two guesses left. The leaders are struck as the tenth write is answered."""
        accounts = await self.enrolled("duel", 40)
        await self.each(accounts[::2], lambda account: account.together(*[WRONG] * account.rng.choice([8, 9])))
        victims, answers = await self.pick(min(5, self.spare)), asyncio.Semaphore(0)

        async def tenth_answer() -> None:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(10):
                    for _ in range(10):
                        await answers.acquire()
                    return
            self.record.note("error", what=f"the fault `{kind}` met no answer to a write")
        calls = asyncio.gather(*(self.duel(account, victims, answers.release) for account in accounts))
        if kind == "power":
            await self.fleet.cut_power(self.boxes, self.rng, tenth_answer)
            await self.power_returns(victims)
        else:
            await tenth_answer()
            await self.blow(kind, victims)
        await calls
        await self.each(accounts, lambda account: account.together(RIGHT, STATUS))

    async def early_answers(self) -> None:
        for kind in [*BLOWS, "power"] * 2:
            await self.duels(kind)
            await sleep(GRACE)

    async def last_erasures(self) -> None:
        """While two leaders fall behind, erasures race tenth guesses. Only one of each pair can succeed."""
        accounts = await self.enrolled("duel", 200)
        for _ in range(9):
            await self.each(accounts, lambda account: account.do(*WRONG))

        async def race(account: Any) -> None:
            await sleep(account.rng.uniform(0, 8))
            erasure = self.traffic.spawn(account.do("erase"))
            await sleep(account.rng.uniform(0, 0.3))
            await account.do(*WRONG)
            await erasure
        async with self.fleet.lagging(await self.pick(2)):
            await self.each(accounts, race)

    async def terminal(self, name: str, words: list[str], typed: str, killed_after: float = 20) -> dict[str, Any]:
        """One run of a person's command, which is killed so long after it has first saved a receipt. It gives what was printed, if anything."""
        fleet, start, before = self.fleet, self.record.now(), saved(self.fleet.root / name)
        process = await asyncio.create_subprocess_exec(*tied(), fleet.program, *words, "--dir", fleet.dir, "--account", name, "--json", "--password-stdin",
                                                       "--receipts", fleet.root / name, stdin=PIPE, stdout=PIPE, stderr=PIPE)
        talk = asyncio.ensure_future(process.communicate(typed.encode()))
        while not talk.done() and saved(fleet.root / name) == before:
            await sleep(0.02)
        if not (await asyncio.wait([talk], timeout=killed_after))[0]:
            with contextlib.suppress(ProcessLookupError):
                process.kill()
        said: dict[str, Any] = json.loads((await talk)[0] or '{"result": "hang"}')
        self.record.note("terminal", name=name, start=start, words=words, typed=typed, said=said)
        return said

    async def interrupted(self, rng: random.Random, over: asyncio.Event) -> None:
        """A person's writes are killed at any point, up to twelve in a row. They type only what the command last said was in force."""
        name, password = f"terminal-{rng.randbytes(5).hex()}", "plum-tree-41\n"
        (file := self.fleet.root / f"{name}.key").write_text(key := rng.randbytes(32).hex())
        if (await self.terminal(name, ["enroll", "--key-file", str(file)], password))["result"] != "enrolled":
            return
        began: dict[int, str] = {}
        while not over.is_set():
            for op in rng.choice([["change"], ["change", "reset"], ["reset"] * 12]):
                new = began[int(time.time() * 1000)] = f"fig-leaf-{rng.randbytes(6).hex()}\n"
                words, typed = (["change-password"], password + new) if op == "change" else (["reset-password", "--key-file", str(file)], new)
                said = await self.terminal(name, words, typed, rng.uniform(0, 0.4))
                if said["result"] == "refused":
                    began.popitem()
                password = new if said["result"] == "changed" else named(said, began) or password
            for _ in range(20):
                said = await self.terminal(name, ["recover"], password)
                password = named(said, began) or password
                if said["result"] not in UNSERVED:
                    break
            if not self.record.expect("receipt", (said.get("key"), said.get("guesses_left")) == (key, 10), f"{name} did as told, and heard {said}"):
                return

    async def receipts(self) -> None:
        over = asyncio.Event()
        people = asyncio.gather(*(self.interrupted(random.Random(self.rng.random()), over) for _ in range(12)))
        for kind in BLOWS:
            await sleep(GRACE)
            await self.blow(kind, await self.pick(min(5, self.spare)))
            with self.fleet.deaf_phones():
                await sleep(1)
        over.set()
        await people

    async def scopes(self) -> None:
        """Every call is made under every scope, with the right secret and a wrong one, while the leaders die."""
        scopes = ["status", "enroll", "recover", "change", "change,recover", "erase", "reset", "delete", "enroll,recover,change,erase,reset"]

        async def within(account: Any, scope: str) -> None:
            token = await self.fleet.must("token", "--dir", self.fleet.dir, "--scope", scope, account.name)
            calls = [(op, right) for op in NEEDS for right in (True, False)]
            for op, right in account.rng.sample(calls, len(calls)):
                await account.do(op, right, role=SCOPED + scope, credentials=token)
                await account.do("enroll" if account.state == "new" else "status")
        calls = asyncio.gather(*map(within, await self.enrolled("scoped", 4 * len(scopes)), scopes * 4))
        await sleep(2)
        await self.blow("kill", await self.pick(min(5, self.spare)))
        await calls

    async def events(self) -> None:
        """A reader follows the feed through rival writes and blows to the leaders. Then each box dies, and so does the reader."""
        async with Feed(self.fleet) as feed:
            for kind in BLOWS:
                await self.duels(kind)
            for i in range(0, len(self.boxes), self.spare):
                await self.blow("kill", self.boxes[i:i + self.spare])
                await feed.restart()
        await feed.name(self.traffic.accounts)

    async def epochs(self) -> tuple[int, int, str]:
        """The epoch in force, the last that is gone from every chip, and the words that say so."""
        _, said = await self.fleet.command("fleet", "status", "--dir", self.fleet.dir)
        current, gone = re.search(r"Epoch (\d+) is in force", said), re.search(r"Gone from every chip: .*?(\d+)\.", said)
        return int(current[1]) if current else 0, int(gone[1]) if gone else 0, said

    async def rotation(self) -> None:
        """Three epochs begin: one among kills, one among wipes, and one in a power cut. Each must end the one before, unaided.
        A minority then gets back disks of an erased epoch, and in the end only its disks are kept."""
        fleet, rng, accounts = self.fleet, self.rng, await self.enrolled("settled", 1000)
        await self.sweep_often()
        for kind in "kill", "wipe", "power":
            before, *_ = await self.epochs()
            await fleet.image(self.boxes, "erased")
            await fleet.must("order", "submit", "--dir", fleet.dir, await fleet.signed("rotate"), limit=125)
            for longest in 0.5, 4:
                if kind == "power":
                    await fleet.cut_power(self.boxes, rng, lambda longest=longest: sleep(rng.uniform(0, longest)))
                    await self.power_returns(rng.sample(self.boxes, self.spare))
                else:
                    await sleep(rng.uniform(0, longest))
                    await self.blow(kind, await self.pick(self.spare))
            end, done = self.record.now() + ROTATION_S, False
            while not done and self.record.now() < end:
                await sleep(1)
                current, gone, said = await self.epochs()
                done = (current, gone) == (before + 1, before) and "have yet to" not in said
            self.record.expect("epochs", done, f"epoch {before + 1} has replaced epoch {before} within {ROTATION_S} s: {said}")
        fleet.kill(old := await self.pick(self.spare))
        await fleet.restore(old, "erased")
        await fleet.settle()
        await self.hand_over(old, accounts)


def saved(folder: Path) -> set[bytes]:
    """The receipts in a folder, without any that is still being written."""
    with contextlib.suppress(FileNotFoundError):
        return {file.read_bytes() for file in folder.iterdir()} - {b""}
    return set()


def named(said: dict[str, Any], began: dict[int, str]) -> str | None:
    """The password of the run that an answer names, if it names one."""
    if said.get("reason", "").startswith("an earlier change from this device has taken effect"):
        return began[max(began)]
    return next((began[at] for at in reversed(began) if at <= (said.get("password_set_at") or 0)), None)
