"""damaged.py OLD_PROGRAMS NEW_PROGRAMS OUT: upgrades two fleets of release 0.1.0, in which no one disk has everything."""

import json
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

from fleet import BOXES, LOGS, Fleet, Json, wait


def ask_all(fleet: Fleet, people: range, request: Json, result: str) -> None:
    for first in people[::500]:
        names = (f"person-{it}" for it in range(first, min(first + 500, people.stop)))
        fleet.ask([{"account": it, "password": "plum-tree-7"} | request for it in names], result)


def enroll(fleet: Fleet, people: range) -> None:
    ask_all(fleet, people, {"op": "enroll", "key": "5a" * 32}, "enrolled")


def takeover(old: Fleet, new: Fleet) -> None:
    """Log 0 has judged every typo, and its leader lacks the tallies of over 11,000. See journal/bugs/takeover-too-large.md."""
    people = range(15_000)
    with old.powered(rtt_ms=20):
        enroll(old, people)
        ask_all(old, people, {"op": "recover", "password": "a-typo", "box": 0}, "wrong")
        # Its journal then begins at a snapshot, and so cannot make up for the ledgers.
        leader = old.read("boxes.json")[0]
        os.kill(leader["pid"], signal.SIGKILL)
        wait("it has gone", lambda: not old.logs())
        shutil.rmtree(old.home(0) / "disk")
        with subprocess.Popen(leader["command"], stderr=subprocess.DEVNULL) as restarted:
            try:
                wait("it leads again", lambda: old.each("leader")[:1] == [0])
                enroll(old, range(people.stop, people.stop + 100))
            finally:
                restarted.kill()
    for log in range(1, LOGS):
        (old.home(0) / f"disk/ledger-{log}").write_bytes(b"")
    with new.powered():
        for guess in range(8):
            ask_all(new, people[:200], {"op": "recover", "password": f"guess-{guess}", "box": guess % BOXES}, "wrong")
        for password, result in [("plum-tree-7", "key"), ("the-tenth", "wrong"), ("plum-tree-7", "locked")]:
            ask_all(new, people[:200], {"op": "recover", "password": password}, result)


def far_behind(old: Fleet, new: Fleet) -> None:
    """Some records are only on two boxes that stopped over 64 blocks ago. See journal/bugs/missing-record-spreads.md."""
    old.run("lay-out", "--dir", old.folder, "--cheap-stretching", *["--site=127.0.0.1"] * BOXES)
    charter = old.read("charter.json")
    charter["charter"]["order"]["block_facts"] = 2
    (old.folder / "charter.json").write_text(json.dumps(charter))
    with old.powered():
        enroll(old, range(100))
        for box in old.read("boxes.json")[3:]:
            os.kill(box["pid"], signal.SIGKILL)
        for first in range(100, 3100, 20):
            enroll(old, range(first, first + 20))
    for box in (1, 2):
        shutil.rmtree(old.home(box) / "disk")
    for log in range(LOGS):
        (old.home(0) / f"disk/spare-records-{log}").write_bytes(b"")
        with (old.home(0) / f"disk/records-{log}").open("r+b") as records:
            records.write(bytes(500))
    with new.powered():
        for box in range(BOXES):
            ask_all(new, range(100), {"op": "recover", "box": box}, "key")


def main(old_programs: str, new_programs: str, out: str) -> None:
    for story in (far_behind, takeover):
        story(*(Fleet(Path(it), Path(out) / story.__name__, "file") for it in (old_programs, new_programs)))
        print(f"{story.__name__} passed.", flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
