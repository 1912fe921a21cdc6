"""too_old.py OLD_PROGRAMS NEW_PROGRAMS OUT: a fleet of release 0.2.0 gets no amendment from today's tool, and no link with
today's box. Both say why, and one stop then upgrades the fleet."""

import os
import signal
import subprocess
import sys
from pathlib import Path

from fleet import Fleet, wait


def main(old_programs: str, new_programs: str, out: str) -> None:
    old, new = (Fleet(Path(it), Path(out), "file") for it in (old_programs, new_programs))
    order, person = old.folder / "order.json", {"account": "ana", "password": "plum-tree-41"}

    def said(*words: str | Path) -> str:
        command = [new.program, *words, "--dir", new.folder]
        return subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False).stdout

    with old.powered():
        old.ask([person | {"op": "enroll", "key": "5a" * 32}], "enrolled")
        old.sign(order, "top-up", "--guesses", 1000)
        refusal = said("order", "submit", order)
        assert "seats [0, 1, 2, 3, 4] run a release before 0.3.0" in refusal, refusal
        first = old.read("boxes.json")[0]
        os.kill(first["pid"], signal.SIGKILL)
        wait("it has gone", lambda: not old.logs())
        command = [Path(new_programs, "hushvault-box"), *first["command"][1:]]
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as upgraded:
            try:
                wait("the tool says why it has no link", lambda: "a release before 0.3.0" in said("fleet", "status"))
                assert not any(new.each("seated"))
            finally:
                upgraded.kill()
    with new.powered():
        assert "Format 7 is in force" in said("fleet", "status")
        new.run("order", "submit", "--dir", new.folder, order)
        new.ask([person | {"op": "recover"}], "key")
    print("The old release got no order and no link, and one stop upgraded it.")


if __name__ == "__main__":
    main(*sys.argv[1:])
