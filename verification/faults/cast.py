"""Plays the stories of stories.py, beside the usual traffic and by every way to the fleet."""

import asyncio
import itertools
import json
import random
import signal
import sys
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import exchange
import hostile
import sealing
from fleet import PIPE, tied
from raw import Raw, with_other_pepper
from stories import KINDS, RACE_S, SITES, Story
from traffic import DEADLINE, Batch

CLOSING_AT_ONCE, CLOSING_PATIENCE_S = 400, 120


async def batch_for(fleet: Any, folder: Path) -> Any:
    """A `hushvault batch` on another copy of the fleet's folder."""
    return await Batch(SimpleNamespace(program=fleet.program, dir=folder, record=fleet.record)).open()


class Cast:
    def __init__(self, fleet: Any, traffic: Any, seed: int, rate: float) -> None:
        self.fleet, self.traffic, self.record, self.seed, self.rate = fleet, traffic, fleet.record, seed, rate
        self.raw, self.numbers = Raw(fleet.dir, fleet.record), itertools.count()
        self.stories: list[Story] = []

    async def begin(self) -> None:
        fleet = self.fleet
        self.gateway = await asyncio.create_subprocess_exec(*tied("TERM"), sys.executable, "-B", hostile.__file__, fleet.dir, fleet.root, stdout=PIPE)
        assert self.gateway.stdout and await self.gateway.stdout.readline()
        folders = {"story": fleet.dir, "hostile": fleet.root / "hostile", "misled": with_other_pepper(fleet.dir, fleet.root / "misled"),
                   "https": hostile.copy_folder(fleet.dir, fleet.root / "https", lambda gateway: {"url": gateway["url"]})}
        self.ways = {way: await batch_for(fleet, folder) for way, folder in folders.items()}
        self.record.note("stories", rate=self.rate)
        for number, (kinds, share) in enumerate(KINDS.items()):
            self.traffic.spawn(self.traffic.every(self.rate * share, f"stories {number}", lambda _, kinds=kinds: self.tell(kinds, 0)))

    def crowd(self, rng: random.Random, fault_in_s: float) -> None:
        """Many races begin in the half second before a fault."""
        for kinds, share in KINDS.items():
            for _ in range(int(2.5 * self.rate * share)):
                self.traffic.spawn(self.tell(kinds, fault_in_s - RACE_S + rng.uniform(-0.5, 0.05)))

    async def tell(self, kinds: tuple[Any, ...], after_s: float) -> None:
        """Each account has a way of its own. Its first call goes the usual way, as do a quarter of the rest, and those for one box."""
        self.stories.append(story := Story(self.seed, next(self.numbers), len(self.fleet.boxes) // SITES, kinds))
        own = story.dice.choice(["story", "https", "hostile"])
        await asyncio.gather(*(self.step(after_s + at, request, "story" if n == 0 or "box" in request or story.dice.random() < 0.25 else own)
                               for n, (at, request) in enumerate(story.steps)))

    async def step(self, after_s: float, request: dict[str, Any], way: str) -> None:
        await asyncio.sleep(after_s)
        if "trick" in request:
            await self.raw.call(request["account"], request["password"], request["boxes"], request["trick"], request.get("tries"))
        else:
            way = "misled" if request.pop("other_pepper", False) else way
            await self.ways[way].call(way, {"deadline_ms": DEADLINE, **request})

    async def close(self, story: Story, turns: asyncio.Semaphore, give_up_at: float) -> None:
        """Spends what is left one guess at a time, with the right password before each, and knocks again after the last."""
        async def recover(password: str) -> str:
            request = {"op": "recover", "account": story.account, "password": password, "site": story.dice.randrange(SITES), "deadline_ms": DEADLINE}
            while self.record.now() < give_up_at:
                if (result := str(await self.ways["story"].call("story", request))) not in ("refused", "unknown", "hang"):
                    return result
            return "unanswered"

        async with turns:
            candidates = story.passwords[:]
            for _ in range(12):
                if (result := await recover(candidates[-1])) == "key":
                    await recover(story.typo())
                elif result == "wrong":
                    candidates = candidates[:-1] or candidates
                else:
                    break
            self.record.expect("closed", result in ("locked", "no_account"), f"the closing audit of {story.account} ends as {result}")

    async def end(self) -> None:
        """The closing audit, during which the hostile gateway sends every `finish` once more."""
        self.gateway.send_signal(signal.SIGUSR1)
        turns, give_up_at = asyncio.Semaphore(CLOSING_AT_ONCE), self.record.now() + CLOSING_PATIENCE_S
        await asyncio.gather(asyncio.sleep(11), *(self.close(story, turns, give_up_at) for story in self.stories))
        self.gateway.terminate()
        said, _ = await self.gateway.communicate()
        self.record.expect("effort", self.gateway.returncode == 0, "the hostile gateway ran to its end")
        for found in map(json.loads, said.splitlines()):
            self.record.expect("effort", not found["left_undone"], f"the hostile gateway did all that it can: {found}")
            self.record.expect("envelopes", not found["broken"], f"calls are padded, answers have one size, and no box takes a call that was tampered with: {found}")
        for batch in self.ways.values():
            await batch.close()
        self.raw.pool.shutdown()
        await self.search()

    async def search(self) -> None:
        """For what is derived from the secrets. The last scene searches for the secrets themselves."""
        fleet, secret, fleet_id = self.fleet, self.raw.pepper_secret, self.raw.fleet
        needles = [secret]
        for story in self.stories[:3]:
            needles += [exchange.stretch(secret, fleet_id, story.account, story.right)[0].to_bytes(32, "little"),
                        sealing.derive(bytes.fromhex(story.key), b"hushvault v2 reset" + fleet_id + story.account.encode(), b""),
                        exchange.pepper_of(secret, fleet_id, story.account)]
        # Every token begins with the same header.
        needles += [*(each.hex().encode() for each in needles), (await fleet.must("token", "--dir", fleet.dir, "ana")).split("~")[1][:20].encode()]
        places = {f"{server.name} {page}": await fleet.get(server, page) or b"" for server in fleet.servers for page in ("/metrics", "/status", "/fleet")}
        fleet.pause(fleet.servers)
        files = (path for where in ("fleet/boxes/**/*", "fleet/gateways/**/*", "first-*/**/*", "*.log", "wire") for path in fleet.root.glob(where) if path.is_file())
        found = [str(place) for place, content in itertools.chain(places.items(), ((path, path.read_bytes()) for path in files))
                 if any(needle in content for needle in needles)]
        fleet.resume(fleet.servers)
        self.record.expect("secrets", not found, f"a verifier, reset secret, pepper or token is in {found}")
        await fleet.settle()
