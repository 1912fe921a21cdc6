"""make_lacking.py PROGRAMS OUT: has a release convert the kept fleet of 0.1.0, with one record spoiled on every disk."""

import json
import shutil
import sys
import tempfile
from pathlib import Path

from fleet import BOXES, Fleet, wait

SLOT = 185


def spoil_a_record(fleet: Fleet) -> None:
    for box in range(BOXES):
        (fleet.home(box) / "disk/spare-records-0").write_bytes(b"")
        with (fleet.home(box) / "disk/records-0").open("r+b") as records:
            records.write(bytes(SLOT))


def is_served(fleet: Fleet, name: str, password: str) -> bool:
    request = {"id": 0, "op": "recover", "account": name, "password": password, "deadline_ms": 5000}
    return "key" in json.loads(fleet.run("batch", "--dir", fleet.folder, stdin=json.dumps(request)))


def main(programs: Path, out: Path) -> None:
    shutil.copytree(Path(__file__).parent / "0.1.0", out)
    fleet = Fleet(programs, out / "test-fleet", "file")
    spoil_a_record(fleet)
    with fleet.powered():
        wait("the old files have gone", lambda: not any(fleet.folder.glob("boxes/*/disk/records-*")))
    fleet.tidy()
    expected = json.loads((out / "expected.json").read_text())
    with tempfile.TemporaryDirectory() as scratch:
        copy = Fleet(programs, shutil.copytree(fleet.folder, Path(scratch, "fleet")), "file")
        with copy.powered():
            active = {name: it for name, it in expected["accounts"].items() if it["status"] == "active"}
            [lost] = [it for name, it in active.items() if not is_served(copy, name, it["password"])]
    lost["status"] = "lost"
    (out / "expected.json").write_text(json.dumps(expected, indent=1) + "\n")


if __name__ == "__main__":
    main(Path(sys.argv[1]), Path(sys.argv[2]).absolute())
