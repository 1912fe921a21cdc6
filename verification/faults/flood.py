"""Promise 10: bystanders and the owners of flooded accounts, while `hushvault bench` floods the fleet."""

import asyncio
import multiprocessing
import random
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing, suppress
from pathlib import Path
from typing import Any

import sealing
from raw import Raw
from stories import SITES
from traffic import RIGHT, STATUS, WRONG, Account

WORKLOAD, SECONDS = Path(__file__).resolve().parents[2] / "workloads/flood.toml", 60
# The owners mistype this often, so one has a single guess left.
OWNERS_TYPOS = (0, 5, 9)
ATTACKERS, ATTACK_GAP_S, ATTACK_PATIENCE_S = 8, 0.1, 2
TRICKS = ("abandon", "abandon", "abandon", "status", "forged")
# The closing calls begin this long before the flood ends.
CLOSING_S, STORY_S = 8, 15

Steps = list[tuple[float, tuple[str, bool]]]
# When, the account, the trick and the answer.
Heard = tuple[float, str, str, str]


def bystander(number: int) -> Steps:
    """One enrolls each second. Every third goes on to the last guess, and past it."""
    typos = [3.0] if number % 3 else [*(3 + 0.7 * n for n in range(9)), 14]
    steps = [(0, ("enroll", True)), (2, RIGHT), (10, STATUS), (12, RIGHT), *((at, WRONG) for at in typos)]
    return [(number + at, call) for at, call in steps]


def owner(typos: int, rng: random.Random) -> Steps:
    recoveries = [(at + rng.random(), RIGHT) for at in range(3, SECONDS - CLOSING_S, 2)]
    return [(0, ("enroll", True)), *((5 + 0.7 * n, WRONG) for n in range(typos)), *recoveries]


async def live(account: Any, site: int, steps: Steps) -> None:
    async def call(at: float, what: tuple[str, bool]) -> None:
        await asyncio.sleep(at)
        await account.do(*what, same=True, site=site)

    await asyncio.gather(*(call(*step) for step in [*steps, (SECONDS - CLOSING_S + account.rng.random(), RIGHT)]))


async def attack(raw: Raw, account: str, tokens: tuple[str, str], boxes: list[int], end: float, heard: list[Heard]) -> None:
    """Sends no proof, so it must cost no guess."""
    await asyncio.sleep(1 + random.random())
    while time.monotonic() < end:
        with suppress(OSError, EOFError):
            async with asyncio.timeout(ATTACK_PATIENCE_S):
                reader, writer = await raw.links.connect(random.choice(boxes))
                with closing(writer):
                    for trick in random.choices(TRICKS, k=10):
                        purpose = sealing.STATUS if trick == "status" else sealing.EXCHANGE
                        answer, _ = await raw.open(reader, writer, account, tokens[trick == "forged"], purpose)
                        heard.append((time.monotonic(), account, trick, answer["result"]))
                        await asyncio.sleep(ATTACK_GAP_S)
                    continue
        await asyncio.sleep(ATTACK_GAP_S)


def attack_all(folder: Path, accounts: list[str], boxes: list[int], end: float) -> list[Heard]:
    """One site's attackers, in a process of their own. They aim at the boxes that the owners' gateways ask first."""
    heard: list[Heard] = []

    async def together(raw: Raw) -> None:
        tokens = {account: (raw.token(account, False), raw.token(account, True)) for account in accounts}
        await asyncio.gather(*(attack(raw, account, tokens[account], boxes, end, heard) for account in accounts * ATTACKERS))

    asyncio.run(together(Raw(folder)))
    return heard


async def ride_along(traffic: Any, rng: random.Random) -> None:
    fleet, end = traffic.fleet, time.monotonic() + SECONDS - ATTACK_PATIENCE_S
    lives, attacks = [], []
    with ProcessPoolExecutor(SITES, multiprocessing.get_context("spawn")) as pool:
        for site in range(SITES):
            owners = {Account(traffic, "owner", rng): owner(typos, rng) for typos in OWNERS_TYPOS}
            others = {Account(traffic, "bystander", rng): bystander(number) for number in range(SECONDS - CLOSING_S - STORY_S)}
            lives += [live(account, site, steps) for account, steps in (owners | others).items()]
            boxes = [box.seat for box in fleet.boxes if box.site == site]
            attacks.append(asyncio.wrap_future(pool.submit(attack_all, fleet.dir, [account.name for account in owners], boxes, end)))
        await asyncio.gather(*lives)
        for heard in await asyncio.gather(*attacks):
            for at, account, trick, result in heard:
                fleet.record.note("attack", at=at - fleet.record.began, account=account, trick=trick, result=result)
