"""Scenes for the store: merges under faults, power cuts that take unsynced writes, and pages that are lost."""

import asyncio
import re
from asyncio import sleep
from collections.abc import Callable
from itertools import pairwise
from pathlib import Path
from typing import Any

from more_scenes import LONG, MoreScenes
from scenes import GRACE
from traffic import WRONG

PAGE = 4096
# A row stands on a segment alone once it has left memory, which takes 1,040 entries, and two sweeps have left its block behind.
AGING_S = 35
AGING_AT_MOST_S = 300
# With room for the entries that box 0 has yet to apply.
WINDOW = 1200


def segments(box: Any) -> dict[str, int]:
    """Names and pages. The box must be dead."""
    return {path.name: path.stat().st_size // PAGE for path in Path(box.disk).glob("segment-*")}


def just_folded(boxes: list[Any]) -> dict[str, str]:
    """Old segments that these boxes all still have beside their successors. An old one begins with its log's first entry."""
    common = set.intersection(*({path.name for path in Path(box.disk).glob("segment-*-*-*-1-1-*")} for box in boxes))
    names = sorted(common, key=lambda name: [int(number) for number in name.split("-")[1:]])
    return {older: newer for older, newer in pairwise(names) if older.split("-")[:6] == newer.split("-")[:6]}


def old_segments(box: Any) -> list[tuple[int, str, int]]:
    """The log, the partition and the last entry of each."""
    names = [path.name.split("-") for path in Path(box.disk).glob("segment-*")]
    return [(int(name[1]), "-".join(name[2:4]), int(name[7])) for name in names if name[4:6] == ["1", "1"]]


def overwrite(path: Path, page: int, content: bytes) -> None:
    with path.open("r+b") as file:
        file.seek(page * PAGE)
        file.write(content)


class StoreScenes(MoreScenes):
    async def with_a_past(self, count: int) -> list[Any]:
        """A tenth of them have made up to nine wrong guesses, and some are deleted."""
        await self.sweep_often()
        accounts: list[Any] = await self.enrolled("settled", count)
        await self.each(accounts[::10], lambda account: account.together(*[WRONG] * account.rng.randint(1, 9)))
        await self.each(accounts[5::50], lambda account: account.do("delete"))
        return accounts

    async def aged(self, count: int) -> list[Any]:
        """Their rows have left memory, and only one segment has each. How long that takes depends on the pace of commits. Sweeps are then rare again."""
        fleet, accounts = self.fleet, await self.with_a_past(count)
        applied = [int(index) for index in re.findall(rb"(?m)^hushvault_log_applied\S+ (\d+)", await fleet.get(self.boxes[0], "/metrics"))]
        await self.until("every partition is folded a window later", lambda box: all(cut > applied[log] + WINDOW for log, _, cut in old_segments(box)))
        await self.sweep_often(False)
        await self.until("the segments that were replaced are gone", lambda box: len({it[:2] for it in old_segments(box)}) == len(old_segments(box)))
        return accounts

    async def until(self, what: str, holds: Callable[[Any], bool]) -> None:
        end = self.record.now() + AGING_AT_MOST_S
        while not (done := all(map(holds, self.boxes))) and self.record.now() < end:
            await sleep(0.5)
        self.record.expect("effort", done, f"{what} within {AGING_AT_MOST_S} s")

    def rot(self, boxes: list[Any], log: int, every: int) -> None:
        """These dead boxes lose one page in so many of that log's old segments, however small those are, and none that a start reads."""
        self.fleet.fault("damage", boxes)
        for box in boxes:
            old = [(name, count) for name, count in sorted(segments(box).items()) if name.startswith(f"segment-{log}-") and name.split("-")[4:6] == ["1", "1"]]
            for name, page in [(name, page) for name, count in old for page in range(1, count - 1)][5::every]:
                overwrite(Path(box.disk) / name, page, self.rng.randbytes(PAGE))

    async def blackout(self) -> None:
        """Every box is dead, and so the vault is closed until it is reopened."""
        async with self.dark():
            await self.fleet.start(self.boxes)
        await self.fleet.reopen()

    async def cut_in_a_sync(self, boxes: list[Any], files: str) -> None:
        """The power fails while these files are being synced, slowly, so that there are writes to drop or spoil."""
        fleet = self.fleet

        async def when() -> None:
            await sleep(1)
            fleet.set_hosts(boxes, strikes=0)
            await fleet.strike(boxes)
            await sleep(self.rng.uniform(0, 0.3))

        with fleet.disks("slow", boxes, files, excused=False):
            await fleet.cut_power(boxes, self.rng, when)

    async def merges(self) -> None:
        """A minority's merges hang, find no room, are torn and lose power. Then only its disks are kept."""
        fleet, accounts = self.fleet, await self.with_a_past(1000)
        victims = await self.pick(self.spare)
        for fault in "hung", "full", "tear":
            with fleet.disks(fault, victims, "segment"):
                await fleet.strike(victims)
                await sleep(1 if fault == "tear" else LONG)
                if fault == "tear":
                    fleet.kill(victims)
            await fleet.settle()
        for _ in range(3):
            await self.cut_in_a_sync(victims, "segment")
            await fleet.settle()
        await self.hand_over(victims, accounts)

    async def unsynced_blocks(self) -> None:
        """Three power cuts of the whole fleet, in the sync of a segment, of a block file and of the journal."""
        fleet, accounts = self.fleet, await self.with_a_past(500)
        for files in "segment", "block", "journal":
            await self.cut_in_a_sync(self.boxes, files)
            await self.blackout()
            await fleet.settle()
            await sleep(GRACE)
        await self.each(accounts, lambda account: account.do("recover"))

    async def ragged_pages(self) -> None:
        """In a power cut each page that all boxes have is spoiled on all but one, so that no box has a whole segment.
        It comes just after a fold, and only a minority loses the new segment's first page, so that it falls back on the old one."""
        fleet, accounts = self.fleet, await self.with_a_past(1000)
        await sleep(AGING_S)
        for _ in range(600):
            if not just_folded(self.boxes):
                await sleep(0.05)
        await sleep(0.3)
        fleet.kill(self.boxes)
        self.record.expect("effort", folded := just_folded(self.boxes), "the boxes had a segment and its successor")
        fleet.fault("damage", self.boxes)
        held = [segments(box) for box in self.boxes]
        pages = [(name, page) for name, count in held[0].items() if all(each.get(name) == count for each in held) for page in range(count)]
        self.record.expect("effort", len(pages) >= 20, f"the boxes had {len(pages)} pages in common")
        for name, page in pages:
            is_first_of = [page == 0 and name in names for names in (folded, folded.values())]
            for box in self.rng.sample(self.boxes, 0 if is_first_of[0] else self.spare if is_first_of[1] else len(self.boxes) - 1):
                overwrite(Path(box.disk) / name, page, self.rng.randbytes(PAGE))
        await self.blackout()
        await fleet.settle()
        await sleep(GRACE + 0.5)
        await self.each(accounts, lambda account: account.do("recover"))

    async def lost_pages(self) -> None:
        """One page in 32 of one log's segments is spoiled on every box. Their accounts may be refused, but none may get a false answer, or be enrolled anew.
        Once one box has the pages again, all are served."""
        fleet, accounts = self.fleet, await self.aged(2000)
        fleet.kill(self.boxes)
        log, keeper = self.rng.randrange(5), self.rng.choice(self.boxes)
        true = {path: path.read_bytes() for path in Path(keeper.disk).glob(f"segment-{log}-*")}
        with fleet.ailing("lost_page", self.boxes):
            self.rot(self.boxes, log, 32)
            await self.blackout()
            await sleep(GRACE + 5)
            pages = await asyncio.gather(*(fleet.get(box, "/ready") for box in self.boxes))
            self.record.expect("rejoin", None not in pages, "boxes are ready though a page is lost everywhere")
            refused = []

            async def ask(account: Any) -> None:
                if await account.do("recover", deadline_ms=5000) in ("refused", "unknown"):
                    refused.append(account)
                    await account.do("enroll", deadline_ms=2000)

            await self.each(accounts, ask)
            self.record.expect("effort", refused, "the lost pages had one of these accounts")
            self.record.expect("serve", len(refused) <= 40, f"pages with about 13 of these accounts are lost, and {len(refused)} are refused")
            fleet.kill([keeper])
            for path, content in true.items():
                path.write_bytes(content)
            await fleet.start([keeper])
            await sleep(20)
        await fleet.settle()
        await sleep(GRACE + 0.5)
        await self.each(refused, lambda account: account.do("recover"))
