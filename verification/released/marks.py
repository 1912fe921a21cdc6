"""marks.py OLD_PROGRAMS NEW_PROGRAMS OUT file|tpm: every box goes back and forth between release 0.3.0 and today's, each
time with blocks of its marks spoiled. An ordinary order must open the vault, and no block may keep earlier marks."""

import json
import shutil
import sys
import urllib.request
from collections.abc import Iterator
from pathlib import Path

from fleet import BOXES, LOGS, Fleet
from make import Story, approve

BLOCK = 4096
FIRST, SECOND, INTENT = range(3)
# The release that runs, and the blocks that are then spoiled. Release 0.3.0 keeps no intent.
ROUNDS = [
    ("new", [FIRST, SECOND]),
    ("old", [FIRST]),
    ("new", [FIRST, INTENT]),
    ("old", [SECOND]),
    ("new", [FIRST, SECOND]),
    ("new", [SECOND, INTENT]),
    ("old", []),
    ("new", []),
]

Positions = list[tuple[int, int]]


def numbers(data: bytes) -> Iterator[int]:
    number = shift = 0
    for byte in data:
        number, shift = number | (byte & 127) << shift, shift + 7
        if byte < 128:
            yield number
            number = shift = 0


def marks_in(block: bytes) -> Positions:
    """After a length and a tag come the writes, the count, whether the marks are lost, and the era."""
    fields = list(numbers(block[36:]))[4 : 4 + 2 * LOGS]
    return list(zip(fields[::2], fields[1::2], strict=True))


def marks_of(fleet: Fleet, box: int) -> Positions:
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with direct.open(f"http://{fleet.read('boxes.json')[box]['admin']}/status", timeout=10) as page:
        status = json.load(page)
    assert status["recall"] == "exact" and status["inexact_reopenings"] == 0, status
    return [(it["term"], it["index"]) for it in status["marks"]["logs"]]


def check_and_spoil(fleet: Fleet, box: int, acknowledged: Positions, has_intent: bool, spoiled: list[int]) -> None:
    name, intent_at = ("chip.marks", 2 * BLOCK) if fleet.chip == "tpm" else ("chip", 272 * BLOCK)
    with (fleet.home(box) / name).open("r+b") as file:
        for copy, at in enumerate([0, BLOCK, intent_at]):
            file.seek(at)
            block = file.read(BLOCK)
            assert any(block) == (copy != INTENT or has_intent), f"block {copy} of box {box}"
            if any(block):
                kept = zip(marks_in(block), acknowledged, strict=True)
                assert all(mark >= least for mark, least in kept), f"block {copy} of box {box} is stale"
            if copy in spoiled:
                file.seek(at)
                file.write(b"\x55" * BLOCK)


def main(old_programs: str, new_programs: str, out: str, chip: str) -> None:
    programs = Path(out, "programs")
    programs.mkdir(parents=True)
    for name in ("hushvault", "hushvault-box", "hushvault-gateway"):
        shutil.copy(Path(old_programs, name), programs)
    # Copies, since a TPM approves these very bytes.
    folders = {"old": old_programs, "new": new_programs}
    boxes = {it: Path(shutil.copy(Path(folders[it], "hushvault-box"), Path(out, it))) for it in folders}
    fleet = Fleet(programs, Path(out, "fleet"), chip)
    story = Story(fleet)
    with fleet.powered():
        if chip == "tpm":
            approve(fleet, boxes["new"])
    for number, (release, spoiled) in enumerate(ROUNDS):
        for folder in (programs, fleet.folder):
            shutil.copy(boxes[release], folder / "hushvault-box")
        with fleet.powered():
            fleet.ask([story.request("recover", it, "password") for it in story.accounts], "key")
            story.enroll(f"person-{number}")
            acknowledged = [marks_of(fleet, box) for box in range(BOXES)]
        for box in range(BOXES):
            check_and_spoil(fleet, box, acknowledged[box], release == "new", spoiled)
    print(f"The marks came through {len(ROUNDS)} starts of either release.")


if __name__ == "__main__":
    main(*sys.argv[1:])
