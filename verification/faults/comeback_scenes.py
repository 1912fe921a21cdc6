"""Scenes for boxes that come back quickly: votes on unread disks, the three blocks of marks, short faults, and typos that are typed again."""

import asyncio
import contextlib
import json
import random
from asyncio import sleep
from pathlib import Path
from typing import Any

from feature_scenes import BLOWS, ROTATION_S, FeatureScenes
from fleet import PIPE, REJOIN, Stuck, tied
from more_scenes import SWEEP_S
from scenes import GRACE, HOLD, both_ways
from store_scenes import PAGE, overwrite
from traffic import RIGHT, STATUS, WRONG

# The blocks of a stand-in's file that have its marks: the two final copies, and the intent.
MARKS = [0, 1, 272]
# For each segment. A box has over ten, and rests as long as it reads. A read of 3 s would count as a hung disk.
READING_MS = 2000
COMEBACKS = ["unread_restarts", "unread_rot", "unread_rotation", "unread_resizing", "spoiled_marks", "one_signing", "short_faults", "retyped"]


class ComebackScenes(FeatureScenes):
    ORDER = FeatureScenes.ORDER + COMEBACKS

    def minorities(self) -> list[list[Any]]:
        boxes = self.rng.sample(self.boxes, len(self.boxes))
        return [boxes[at:at + self.spare] for at in range(0, len(boxes), self.spare)]

    async def answering(self, path: str, boxes: list[Any]) -> list[Any]:
        pages = await asyncio.gather(*(self.fleet.get(box, path) for box in boxes))
        return [box for box, page in zip(boxes, pages) if page is not None]

    async def until_serving(self, boxes: list[Any]) -> None:
        """From then on they count as healthy, though they may not have read their disks. So more is owed than in other scenes."""
        began = self.record.now()
        while len(serving := await self.answering("/serving", boxes)) < len(boxes) and self.record.now() < began + REJOIN:
            await sleep(0.05)
        self.record.note("serving", start=began, servers=[box.name for box in serving], whole=len(await self.answering("/ready", self.boxes)))
        self.fleet.trouble(serving, drop="unseated")
        if not self.record.expect("rejoin", serving == boxes, f"{[box.name for box in boxes]} serve within {REJOIN} s"):
            raise Stuck((await self.fleet.command("fleet", "status", "--dir", self.fleet.dir))[1])

    async def restart(self, boxes: list[Any]) -> None:
        await self.fleet.start(boxes)
        await self.until_serving(boxes)

    async def recover(self, accounts: list[Any]) -> None:
        await sleep(GRACE + 0.5)
        await self.each(accounts, lambda account: account.do("recover"))

    async def unread_restarts(self) -> None:
        """Every box loses power three times, the largest minority at a time, and at the moment when the last one serves again.
        None has read its disk by then. In the second round one box of each minority gets an old disk, and in the third an empty one."""
        fleet, accounts = self.fleet, await self.aged(500)
        with fleet.hosts("slow_reading", self.boxes, first_scan_ms=READING_MS):
            for label in "own", "recent", None:
                for some in self.minorities():
                    await fleet.cut_power(some, self.rng, lambda: sleep(self.rng.uniform(0, 0.2)))
                    if label != "own":
                        fleet.set_hosts(some[:1], power_was_cut=0)
                        await fleet.restore(some[:1], label)
                    await self.restart(some)
                if label == "own":
                    self.record.expect("effort", len(await self.answering("/ready", self.boxes)) <= self.spare, "most boxes served on unread disks")
                    await self.recover(accounts)
                    fleet.set_hosts(self.boxes, first_scan_ms=READING_MS // 10)
            await self.recover(accounts)

    async def unread_rot(self) -> None:
        """All boxes but one restart on the same rotten pages, and vote. `fleet restart` must not give up the one that is sound.
        Once they are whole it is wiped, and so is the largest minority."""
        fleet, accounts = self.fleet, await self.aged(1000)
        [keeper], log, ran = await self.pick(1), self.rng.randrange(5), fleet.root / "the-command-ran"
        others = [box for box in self.boxes if box is not keeper]
        with fleet.hosts("slow_reading", others, first_scan_ms=READING_MS):
            for at in range(0, len(others), self.spare):
                fleet.kill(some := others[at:at + self.spare])
                self.rot(some, log, 32)
                await self.restart(some)
            await fleet.command("fleet", "restart", "--dir", fleet.dir, "--only", keeper.seat, "--margin", 0, "--patience", 1, "--command", f"touch {ran}", limit=125)
            whole = await self.answering("/ready", others)
            self.record.expect("effort", len(whole) <= self.spare, f"{len(whole)} of the rotten boxes were whole already")
            self.record.expect("copy", not ran.exists(), "`fleet restart` runs no command on the only sound disk")
            with fleet.ailing("rotten", others):
                await self.each(accounts[::5], lambda account: account.together(WRONG, STATUS))
        await fleet.settle()
        fleet.kill(lost := [keeper, *self.rng.sample(others, self.spare - 1)])
        await fleet.restore(lost, None)
        await self.recover(accounts)

    async def unread_rotation(self) -> None:
        """After a power cut, all boxes but one have the same rotten pages, and that one stays down. The vault reopens and a new epoch begins.
        The old key must last until that box is back, and then go."""
        fleet, accounts = self.fleet, await self.aged(1000)
        before, *_ = await self.epochs()
        fleet.kill(self.boxes)
        keeper, *others = self.rng.sample(self.boxes, len(self.boxes))
        self.rot(others, self.rng.randrange(5), 16)
        with fleet.ailing("rotten", others):
            with fleet.hosts("slow_reading", others, first_scan_ms=READING_MS // 2):
                for box in self.boxes:
                    fleet.set_sweep(box, SWEEP_S)
                self.sweeps_often = True
                await fleet.start(others)
                await fleet.reopen()
                await fleet.must("order", "submit", "--dir", fleet.dir, await fleet.signed("rotate"), limit=125)
                await sleep(HOLD)
            await sleep(3 * HOLD)
            results: list[str] = []
            for at in range(0, len(accounts), 200):
                results += await asyncio.gather(*(account.do("recover", deadline_ms=3000) for account in accounts[at:at + 200]))
            self.record.expect("effort", "refused" in results, "the rotten pages had one of these accounts")
            await fleet.start([keeper])
            await self.until_serving([keeper])
            await fleet.unready(HOLD)
        await fleet.settle()
        end, done = self.record.now() + ROTATION_S, False
        while not done and self.record.now() < end:
            await sleep(1)
            current, gone, said = await self.epochs()
            done = current > before and gone == current - 1 and "have yet to" not in said
        self.record.expect("epochs", done, f"epoch {before} has gone within {ROTATION_S} s: {said}")
        fleet.kill([keeper])
        await fleet.restore([keeper], None)
        await self.recover(accounts)

    async def unread_resizing(self) -> None:
        """Seats are added and removed as in `resizing`, while most of the old boxes have the same rotten pages, and are slow to find them."""
        fleet, accounts, log = self.fleet, await self.aged(1000), self.rng.randrange(5)
        with fleet.hosts("slow_reading", self.boxes, first_scan_ms=READING_MS // 4):
            for some in self.minorities()[:2]:
                fleet.kill(some)
                self.rot(some, log, 32)
                await self.restart(some)
            await self.resizing()
        await self.recover(accounts)

    async def spoiled_marks(self) -> None:
        """Power cuts of the whole fleet, in slow syncs of the marks, of the journal or of any file, while tenth guesses and writes race.
        One of each box's three blocks of marks is then spoiled, if the cut has spared them all."""
        fleet, rng = self.fleet, self.rng
        for files in "../chip", "journal", "", "../chip", "journal", "":
            accounts = await self.enrolled("duel", 30)
            await self.each(accounts[::2], lambda account: account.together(*[WRONG] * account.rng.choice([8, 9])))
            for box in self.boxes:
                fleet.set_hosts([box], files=str((Path(box.disk) / files).resolve()))
            with fleet.hosts("slow_disk", self.boxes, sync_ms=rng.choice([10, 40, 100])):
                calls = asyncio.gather(*(self.duel(account, self.boxes, lambda: None) for account in accounts))
                await fleet.cut_power(self.boxes, rng, lambda: sleep(rng.uniform(0.6, 1.5)))
            fleet.set_hosts(self.boxes, files="")
            async with self.dark():
                for box in self.boxes:
                    await self.spoil_a_block_of_marks(box)
                await fleet.start(self.boxes)
            await fleet.reopen()
            await fleet.settle()
            await calls
            await self.each(accounts, lambda account: account.together(RIGHT, STATUS))

    async def spoil_a_block_of_marks(self, box: Any) -> None:
        """The writes that a power cut takes are undone as a program starts on that host, so one that does nothing goes first."""
        undo = await asyncio.create_subprocess_exec(*box.command[:3], "true", stderr=PIPE)
        self.record.note("undone", server=box.name, said=(await undo.communicate())[1].decode().strip())
        chip = box.chip.read_bytes()
        if not any(chip[block * PAGE:][:64] == b"\xa5" * 64 for block in MARKS):
            self.fleet.fault("spoil_marks", [box])
            overwrite(box.chip, self.rng.choice(MARKS), self.rng.randbytes(PAGE))

    async def one_signing(self) -> None:
        """After each power cut one order is signed. Some boxes restart at any moment of its submission, and it must still open the vault."""
        fleet, rng = self.fleet, self.rng
        for _ in range(6):
            await fleet.cut_power(self.boxes, rng)
            with fleet.ailing("closed", self.boxes):
                async with self.dark():
                    await fleet.start(self.boxes)
                    await sleep(3)
                submit = "order", "submit", "--dir", fleet.dir, await fleet.signed("reopen")
                ceremony = asyncio.create_task(fleet.command(*submit, limit=125))
                await sleep(rng.uniform(0, 1.5))
                fleet.kill(some := rng.sample(self.boxes, rng.randint(1, self.spare)))
                await fleet.start(some)
                code, said = await ceremony
                self.record.expect("reopen", code == 0, f"one signing outlasts the restart of {[box.name for box in some]}: {said}")
            await fleet.settle()
            await sleep(2)

    async def short_faults(self) -> None:
        """Under a load that lets vaults nap, a minority with the leaders stops, or loses some routes, for about as long as a bypass or an election takes."""
        fleet, rng, accounts, over = self.fleet, self.rng, await self.enrolled("busy", 1500), asyncio.Event()

        async def person() -> None:
            while not over.is_set():
                await rng.choice(accounts).do("recover", right=rng.random() < 0.9)
        people = asyncio.gather(*(person() for _ in range(80)))
        for _ in range(4):
            victims = await self.pick(self.spare)
            with fleet.ailing("short_faults", victims):
                for _ in range(15):
                    some, seconds = rng.sample(victims, rng.randint(1, len(victims))), 0.05 * 30 ** rng.random()
                    routes = [pair for pair in both_ways(some, self.boxes) if rng.random() < 0.5] if rng.random() < 0.6 else []
                    paused = rng.sample(victims, rng.randint(not routes, len(victims)))
                    fleet.firewall(cut=routes), fleet.fault("cut", some if routes else [])
                    fleet.pause(paused)
                    await sleep(seconds)
                    fleet.resume(paused)
                    await sleep(rng.uniform(0, 0.4))
                fleet.firewall()
            await fleet.settle()
            await sleep(GRACE)
        over.set()
        await people

    async def unheard(self, name: str, typo: str, rng: random.Random) -> bool:
        """One run of `recover`, which is killed at any point. Returns whether it had printed a verdict by then."""
        fleet = self.fleet
        process = await asyncio.create_subprocess_exec(*tied(), fleet.program, "recover", "--dir", fleet.dir, "--account", name, "--json", "--password-stdin",
                                                       "--site", str(rng.randrange(5)), "--receipts", fleet.root / name, stdin=PIPE, stdout=PIPE, stderr=PIPE)
        talk = asyncio.ensure_future(process.communicate(typo.encode()))
        if not (await asyncio.wait([talk], timeout=0.05 * 12 ** rng.random()))[0]:
            with contextlib.suppress(ProcessLookupError):
                process.kill()
        said = json.loads((await talk)[0] or "{}")
        self.record.note("terminal", name=name, words=["recover"], typed=typo, said=said)
        return said.get("result") in ("wrong", "locked")

    async def typist(self, rng: random.Random, over: asyncio.Event) -> None:
        """Each typo is typed until a verdict shows, and must then have cost one guess. Nine are followed by the right password."""
        while not over.is_set():
            name, password = f"terminal-{rng.randbytes(5).hex()}", "plum-tree-41\n"
            if (await self.terminal(name, ["enroll"], password))["result"] != "enrolled":
                continue
            for number in range(9):
                while not await self.unheard(name, f"typo-{number}\n", rng):
                    pass
            while (said := await self.terminal(name, ["recover"], password))["result"] in ("refused", "unknown"):
                pass
            self.record.expect("cost", (said["result"], said.get("guesses_left")) == ("key", 1), f"after nine typos {name} heard {said}")

    async def retyped(self) -> None:
        over = asyncio.Event()
        people = asyncio.gather(*(self.typist(random.Random(self.rng.random()), over) for _ in range(8)))
        for kind in BLOWS:
            await sleep(2)
            await self.blow(kind, await self.pick(min(5, self.spare)))
            with self.fleet.deaf_phones():
                await sleep(2)
        await self.fleet.cut_power(self.boxes, self.rng)
        await self.power_returns([])
        over.set()
        await people
