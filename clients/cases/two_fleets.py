#!/usr/bin/env python3
"""Checks the tables in section 11 of docs/protocol.md, with the tool and with one phone: what each call answers and
leaves behind, for each pair of states that a name can have in two fleets, and with either fleet down."""

import argparse
import contextlib
import functools
import json
import os
import queue
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from subprocess import PIPE
from typing import Any

sys.dont_write_bytecode = True

from cases import NEW_PASSWORD, TYPO, same
from relay import Relay
from stage import PASSWORD, Fleet, Phone, hushvault, wait_until

KEY, OTHER_KEY = "11" * 32, "22" * 32
LONG_MS, OUTAGE_MS, AT_ONCE = 60_000, 4000, 12
CALLS = {
    "status": (),
    "recover": (PASSWORD,),
    "change_password": (PASSWORD, NEW_PASSWORD),
    "reset_password": (KEY, NEW_PASSWORD),
    "erase": (PASSWORD,),
    "move": (PASSWORD,),
    "enroll": (PASSWORD, KEY),
    "delete": (),
    "generation": (),
}
# How long a library waits for the new fleet, once the old one has the account.
NEW_FLEETS_SAY_S = 2
# Of a cell whose call has run out of that wait.
MOST_RUNS = 5
# The others go the way of `recover`.
IN_AN_OUTAGE = ("recover", "enroll", "delete", "generation")


def served(left: int) -> dict[str, str]:
    outcomes = f"active {left}", f"key {KEY} {left}", "changed", "changed", "erased", f"active {left}", "exists"
    return dict(zip(CALLS, (*outcomes, "locked", "denied"), strict=True))


def vacant(left: int) -> dict[str, str]:
    return dict.fromkeys(CALLS, "no_account") | {"enroll": f"enrolled {left}", "delete": "locked", "generation": "denied"}


LOCKED = dict.fromkeys(CALLS, "locked") | {"generation": "confirmed"}
INVALID = dict.fromkeys(CALLS, "invalid")


@dataclass
class Row:
    # Methods of `Name`, which bring it about.
    history: str
    answers: dict[str, str]
    # What the old fleet and the new one hold after a call. `*` is any call that is not named.
    leaves: dict[str, str]
    # The fleet that it can do without.
    spares: str = ""


def row(history: str, answers: dict[str, str], usually: str, spares: str = "", **after: str) -> Row:
    return Row(history, answers, {"*": usually, **after}, spares)


BOTH = "locked locked"
MOVED = {"erase": "left free", "enroll": "left record", "delete": "left locked"}
# A generation is checked with tokens for the status alone, which bring neither a lock nor a bare count.
TABLE = [
    row("", vacant(10), "free free", enroll="left record", delete=BOTH),
    row("enroll erase", vacant(9), "free free", enroll="left record", delete=BOTH),
    row("enroll park erase", vacant(9), "free free", enroll="left record", delete=BOTH),
    row("enroll", served(9), "record free", "new", erase="free free", move="left record", delete=BOTH),
    row("enroll park", served(9), "record copy", "new", erase="free free", move="left record", delete=BOTH),
    row("enroll park_another_key", served(9), "record free", "new", erase="free free", move="left record", delete=BOTH),
    row("enroll squat", served(9) | {"move": "invalid"}, "record record", "new", erase="free record", delete=BOTH),
    row("enroll lock_new", served(9) | {"move": "invalid"}, "record locked", "new", erase="free locked", delete=BOTH),
    row("enroll erase squat", served(10), "free record", erase="free free", delete=BOTH),
    row("enroll erase lock_new", LOCKED, "free locked", delete=BOTH),
    row("squat move_on", INVALID, "free left", delete="locked left"),
    row("lock_old", LOCKED, BOTH, generation="locked free"),
    row("enroll park lock_old", LOCKED, BOTH, generation="locked free"),
    row("lock_old squat", LOCKED, "locked record", delete=BOTH),
    row("lock_old lock_new", LOCKED, BOTH),
    row("lock_old look", LOCKED, BOTH, "old"),
    row("enroll delete", LOCKED, BOTH, "old"),
    row("enroll guess", LOCKED, BOTH, "old"),
    row("enroll leave", served(9), "left record", **MOVED),
    row("enroll leave lock_new", LOCKED, "left locked"),
    row("enroll leave squat", INVALID, "left record"),
    row("enroll move_elsewhere", INVALID, "left free"),
    row("enroll erase leave_bare", vacant(9), "left free", **MOVED),
    row("enroll erase leave_bare squat", served(10), "left record", **MOVED),
    row("enroll erase leave_bare lock_new", LOCKED, "left locked"),
    row("enroll move", served(9), "left record", "old", **MOVED),
    row("enroll move erase_new", vacant(9), "left free", "old", **MOVED),
    row("enroll move guess", LOCKED, "left locked", "old"),
    row("enroll move lock_new", LOCKED, "left locked", "old"),
    row("enroll move move_on", INVALID, "left left"),
]


@dataclass
class App:
    file: dict[str, Any]
    name: str
    credentials: str
    deadline_ms: int = LONG_MS

    @contextlib.contextmanager
    def start(self, call: str, *fields: str) -> Iterator["subprocess.Popen[str]"]:
        with tempfile.TemporaryDirectory() as folder:
            keys = [it for it in fields if it in (KEY, OTHER_KEY)]
            typed = "".join(it + "\n" for it in fields if it not in keys)
            for name, text in {"app": json.dumps(self.file), "key": "".join(keys), "typed": typed}.items():
                Path(folder, name).write_text(text)
            words = f"{call.replace('_', '-')} --json --fleet app --site 0 --receipts receipts --account {self.name}"
            words += f" --deadline-ms {self.deadline_ms}" + " --password-stdin" * bool(typed) + " --key-file key" * len(keys)
            command, env = [hushvault(), *words.split()], os.environ | {"HUSHVAULT_TOKEN": self.credentials}
            with (
                Path(folder, "typed").open() as stdin,
                subprocess.Popen(command, cwd=folder, env=env, stdin=stdin, stdout=PIPE, stderr=PIPE, text=True) as tool,
            ):
                yield tool

    def ask(self, call: str, *fields: str) -> str:
        with self.start(call, *fields) as tool:
            said, complaint = tool.communicate()
        assert said, complaint
        answer = json.loads(said)
        shown = ("result", "key", "guesses_left") if answer["result"] == "key" else ("result", "guesses_left")
        return " ".join(str(answer[field]) for field in shown if field in answer)

    def die_at(self, relay: Relay, call: str, *fields: str) -> None:
        with self.start(call, *fields) as tool:
            wait_until(lambda: relay.held_calls, "the step was held")
            tool.kill()


@dataclass
class Name:
    name: str
    old: Fleet
    new: Fleet
    third: Fleet

    def app(self, *fleets: Fleet, files: tuple[dict[str, Any], ...] = (), scope: str = "") -> App:
        own, *before = files or [fleet.file for fleet in fleets]
        credentials = ",".join(fleet.credentials(self.name, *["--scope", scope] * bool(scope)) for fleet in fleets)
        return App(own | {"predecessor": before[0]} if before else own, self.name, credentials)

    def enroll(self) -> None:
        app = self.app(self.old)
        same([app.ask("enroll", PASSWORD, KEY), app.ask("recover", TYPO)], ["enrolled 10", "wrong 9"])

    def squat(self) -> None:
        same(self.app(self.new).ask("enroll", PASSWORD, KEY), "enrolled 10")

    def erase(self) -> None:
        same(self.app(self.old).ask("erase", PASSWORD), "erased")

    def erase_new(self) -> None:
        same(self.app(self.new).ask("erase", PASSWORD), "erased")

    def lock_old(self) -> None:
        same(self.app(self.old).ask("delete"), "locked")

    def lock_new(self) -> None:
        same(self.app(self.new).ask("delete"), "locked")

    def delete(self) -> None:
        same(self.app(self.new, self.old, scope="delete").ask("delete"), "locked")

    def guess(self) -> None:
        app = self.app(self.new, self.old)
        same([app.ask("recover", f"guess-{number}") for number in range(9)][-1], "wrong 0")

    def look(self) -> None:
        self.app(self.new, self.old).ask("status")

    def move(self) -> None:
        same(self.app(self.new, self.old).ask("move", PASSWORD), "active 9")

    def move_elsewhere(self) -> None:
        same(self.app(self.third, self.old).ask("move", PASSWORD), "active 9")

    def move_on(self) -> None:
        same(self.app(self.third, self.new).ask("move", PASSWORD).split()[0], "active")

    def park(self) -> None:
        with Relay(self.new.file) as new, Relay(self.old.file) as old:
            new.tamper = functools.partial(hold_the_rest, old)
            self.app(self.new, self.old, files=(new.file, old.file)).die_at(old, "move", PASSWORD)

    def park_another_key(self) -> None:
        same(self.app(self.old).ask("replace_key", PASSWORD, OTHER_KEY), "changed")
        self.park()
        same(self.app(self.old).ask("replace_key", PASSWORD, KEY), "changed")

    def leave(self) -> None:
        with Relay(self.new.file) as new:
            calls: dict[str, bytes] = {}
            new.holds = lambda call_id: calls.setdefault("parking", call_id) != call_id
            self.app(self.new, self.old, files=(new.file, self.old.file)).die_at(new, "move", PASSWORD)

    def leave_bare(self) -> None:
        with Relay(self.new.file) as new:
            new.holds = lambda _: True
            self.app(self.new, self.old, files=(new.file, self.old.file)).die_at(new, "enroll", PASSWORD, KEY)

    def held_by(self, fleet: Fleet) -> str:
        """Only an enrollment shows a parked copy, so this comes last."""
        result = fleet.rust("enroll", self.name, password=NEW_PASSWORD, key="33" * 32, deadline_ms=LONG_MS).split()[0]
        if result == "invalid":
            return "copy" if fleet.rust("status", self.name, deadline_ms=LONG_MS) == "no_account" else "left"
        return {"enrolled": "free", "exists": "record"}.get(result, result)


def hold_the_rest(relay: Relay, answer: bytes) -> bytes:
    relay.holds = lambda _: True
    return answer


def check(name: Name, phone: Phone | None, row: Row, call: str, trouble: str) -> bool:
    """`trouble` is the fleet that is down, or `scope` for tokens that allow only the status.

    False if the call may have found the new fleet silent, which is not the cell's case.
    """
    for step in row.history.split():
        getattr(name, step)()
    down = {"sites": [[{"url": "http://127.0.0.1:1"}]]}
    files = tuple(getattr(name, side).file | (down if side == trouble else {}) for side in ("new", "old"))
    app = name.app(name.new, name.old, files=files, scope="status" * (call == "generation" or trouble == "scope"))
    expected = row.answers[call]
    if trouble == "scope":
        expected = "denied"
    elif trouble:
        app.deadline_ms = OUTAGE_MS
        if trouble != row.spares:
            expected = "refused"
        elif (trouble, call) == ("new", "delete"):
            expected = "unknown"
    if phone:
        same(phone.ask("account", json.dumps(app.file), app.name, app.credentials, app.deadline_ms, ""), "ok")
    began = time.monotonic()
    if phone:
        got = phone.ask(call, *((app.name, 1, app.credentials) if call == "generation" else CALLS[call]))
    else:
        got = app.ask(call, *CALLS[call])
    was_slow = time.monotonic() - began >= NEW_FLEETS_SAY_S
    same(got.split()[: len(expected.split())], expected.split())
    if trouble:
        return True
    leaves, in_the_new = row.leaves.get(call, row.leaves["*"]), name.held_by(name.new)
    # A call that has waited that long may leave an outdated copy for the next to discard.
    has_given_up = was_slow and in_the_new == "copy" and leaves.endswith("free")
    if has_given_up:
        wait_until(lambda: app.ask("status") and name.held_by(name.new) == "free", "a later call discards the copy")
        in_the_new = "free"
    same(f"{name.held_by(name.old)} {in_the_new}", leaves)
    return not has_given_up


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("phone", nargs="+", help="the command that starts the phone")
    command = parser.parse_args().phone
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    troubles = {"": tuple(CALLS), "old": IN_AN_OUTAGE, "new": IN_AN_OUTAGE, "scope": ("enroll", "delete")}
    cells = [
        (client, row, call, trouble)
        for trouble, calls in troubles.items()
        for row in TABLE
        for call in calls
        for client in ("tool", "phone")
        if (client, call) != ("tool", "generation")
    ]
    with contextlib.ExitStack() as stack:
        fleets = [stack.enter_context(Fleet.start("--cheap-stretching")) for _ in range(3)]
        phones: queue.Queue[Phone] = queue.Queue()
        for _ in range(AT_ONCE):
            phones.put(stack.enter_context(Phone.start(command)))

        def fails(number: int) -> bool:
            (client, row, call, trouble), phone = cells[number], phones.get()
            try:
                names = (Name(f"person-{number}-{run}", *fleets) for run in range(MOST_RUNS))
                runs = (check(it, phone if client == "phone" else None, row, call, trouble) for it in names)
                assert any(runs), "the call itself never discards the outdated copy"
            except AssertionError as error:
                print(f"FAILED the {client}'s {call} after `{row.history}`, trouble `{trouble}`: {error}", flush=True)
                return True
            finally:
                phones.put(phone)
            return False

        with ThreadPoolExecutor(AT_ONCE) as pool:
            failures = sum(pool.map(fails, range(len(cells))))
    print(f"{len(cells) - failures} of {len(cells)} cells passed")
    return failures > 0


if __name__ == "__main__":
    sys.exit(main())
