"""under_load.py OLD_PROGRAMS NEW_PROGRAMS OUT [SEED]: cuts the power of a busy fleet of release 0.1.0, and upgrades it.

The boxes stop at different entries, some of which are not known to be committed. One has a damaged record, and the
power fails again while they convert. Every account must then be as its last answer left it, or as the call that was
under way would, at every box, and have exactly the guesses that it says.
"""

import json
import os
import random
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, replace
from pathlib import Path

from fleet import BOXES, Fleet, Json, wait

AT_ONCE = 200
LOAD_S = 20


@dataclass(frozen=True)
class State:
    """With no password the account has no record."""

    password: str | None = None
    key: str = ""
    left: int = 10

    def status(self) -> tuple[str, int | None]:
        if self.left == 0:
            return "locked", None
        return ("active", self.left) if self.password else ("no_account", None)


def next_step(state: State, dice: random.Random) -> tuple[Json, State, str]:
    """A request, the state that it leaves, and its result."""
    new, key = f"plum-{dice.getrandbits(60):x}-tree", dice.randbytes(32).hex()
    if not state.password:
        return {"op": "enroll", "password": new, "key": key}, replace(state, password=new, key=key), "enrolled"
    right = {"password": state.password}
    reset = {"op": "reset_password", "key": state.key, "new_password": new}
    steps: list[tuple[Json, State, str]] = [
        ({"op": "recover", "password": new}, replace(state, left=state.left - 1), "wrong"),
        ({"op": "recover"} | right, state, "key"),
        ({"op": "change_password", "new_password": new} | right, replace(state, password=new), "changed"),
        (reset, replace(state, password=new), "changed"),
        ({"op": "erase"} | right, replace(state, password=None), "erased"),
        ({"op": "delete"}, State(left=0), "locked"),
    ]
    return dice.choices(steps, [20, 8, 4, 4, 2, 1])[0]


@contextmanager
def batch(fleet: Fleet) -> Iterator[subprocess.Popen[str]]:
    command = [str(fleet.program), "batch", "--dir", str(fleet.folder)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1) as process:
        try:
            yield process
        finally:
            process.kill()


def load(fleet: Fleet, dice: random.Random) -> dict[str, list[State]]:
    """Returns in mid-load, with each account's possible states."""
    possible: dict[str, list[State]] = {}
    expected: dict[str, str] = {}
    pids = [one["pid"] for one in fleet.read("boxes.json")]
    end = time.monotonic() + LOAD_S
    stops = sorted(zip((end - 3, end - 0.2), dice.sample(pids, 2), strict=True))
    with batch(fleet) as phones:
        assert phones.stdin and phones.stdout

        def go_on(account: str, state: State) -> None:
            if state.left == 0 or dice.random() < 0.1:
                possible[account] = [state]
                account, state = f"person-{len(possible)}", State()
            request, after, expected[account] = next_step(state, dice)
            possible[account] = [state, after]
            request |= {"id": int(account.split("-")[1]), "account": account, "site": dice.randrange(BOXES)}
            print(json.dumps(request | {"deadline_ms": 60000}), file=phones.stdin)

        for _ in range(AT_ONCE):
            go_on(f"person-{len(possible)}", State())
        while time.monotonic() < end:
            if stops and stops[0][0] < time.monotonic():
                os.kill(stops.pop(0)[1], signal.SIGSTOP)
            answer = json.loads(phones.stdout.readline())
            account = f"person-{answer['id']}"
            assert answer["result"] == expected[account], answer
            go_on(account, possible[account][1])
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
    return possible


def ask(fleet: Fleet, requests: dict[str, Json]) -> dict[str, Json]:
    names = list(requests)
    answers: dict[str, Json] = {}
    for first in range(0, len(names), AT_ONCE):
        numbers = range(first, min(first + AT_ONCE, len(names)))
        lines = [json.dumps({"id": at, "account": names[at], "deadline_ms": 60000} | requests[names[at]]) for at in numbers]
        output = fleet.run("batch", "--dir", fleet.folder, stdin="\n".join(lines))
        answers |= {names[it["id"]]: it for it in map(json.loads, output.splitlines())}
    return answers


def check(fleet: Fleet, possible: dict[str, list[State]]) -> None:
    # A try that was under way may be held, and is tallied within seconds.
    time.sleep(6)
    for box in range(BOXES):
        for name, answer in ask(fleet, {name: {"op": "status", "box": box} for name in possible}).items():
            fitting = [it for it in possible[name] if it.status() == (answer["result"], answer.get("guesses_left"))]
            assert fitting, (name, box, answer, possible[name])
            possible[name] = fitting
    active = {name: states for name, states in possible.items() if states[0].status()[0] == "active"}
    left = {name: states[0].left for name, states in active.items()}
    for name, answer in ask(fleet, {it: {"op": "recover", "password": active[it][-1].password} for it in active}).items():
        if answer["result"] == "key":
            active[name] = active[name][-1:]
        else:
            assert answer["result"] == "wrong" and len(set(active[name])) == 2, (name, answer, active[name])
            left[name] -= 1
    for box in range(BOXES):
        rights = {it: {"op": "recover", "password": active[it][0].password, "site": box} for it in active if left[it]}
        for name, answer in ask(fleet, rights).items():
            assert (answer.get("key"), answer.get("guesses_left")) == (active[name][0].key, left[name]), (name, answer)
    for number in range(11):
        guess = {"op": "recover", "password": f"guess-number-{number}", "site": number % BOXES}
        for name, answer in ask(fleet, {it: guess for it in left if left[it] >= number}).items():
            assert answer["result"] == ("wrong" if left[name] > number else "locked"), (name, answer, left[name])
    wait("all boxes have the same ledgers", lambda: len({str(fleet.each("ledger_digest", it)) for it in range(BOXES)}) == 1)


def main(old_programs: str, new_programs: str, out: str, seed: str = "0") -> None:
    dice = random.Random(int(seed))
    old, new = (Fleet(Path(it), Path(out), "file") for it in (old_programs, new_programs))
    with old.powered(rtt_ms=80):
        possible = load(old, dice)
    with (old.home(dice.randrange(BOXES)) / "disk/records-0").open("r+b") as records:
        records.write(bytes(1000))
    with new.begun("up", "--dir", new.folder):
        wait("a box has begun to write segments", lambda: any(new.home(0).glob("disk/segment-*")))
    with new.powered():
        check(new, possible)
    print(f"{len(possible)} accounts came through the upgrade whole.")


if __name__ == "__main__":
    main(*sys.argv[1:])
