#!/usr/bin/env python3
"""Plays histories of one name in two real fleets, and checks a phone's results against a plain model: one record, which
is read from the fleets after every step.

A history is a list of steps:

    erase        the phone makes a new call of that kind
    erase@2      the same, but its second `finish` is held back, and the network is down for the rest of the call
    deliver      the latest call that was held back arrives
    first, last  the phone repeats its oldest or its latest call that is in doubt
    restart      the phone makes a new account, with its stored receipt
    resume       it asks about that receipt
    old:enroll   another device makes that call, with the file of the old fleet, of the new one, or of both
"""

import argparse
import contextlib
import itertools
import json
import os
import queue
import random
import signal
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from subprocess import PIPE
from typing import Any

sys.dont_write_bytecode = True

from cases import TYPO, same
from relay import CALL_ID, Relay
from stage import PASSWORD, Fleet, Phone, hushvault

AT_ONCE, SHORTEST_MS, LONG_MS = min(8, 2 * len(os.sched_getaffinity(0))), 500, 60_000
STARTS = ["old:enroll", "new:enroll", "old:enroll both:move"]
DOUBTS = ["typo@1", "change@1", "change@2", "replace@1", "erase@1", "reset@1"]
MOVES = ["move", "move@2 deliver", "move@3 deliver", "both:move"]
ENROLLMENTS = ["old:enroll", "new:enroll", "both:enroll", "enroll", "enroll@2", "enroll@3", "enroll@3 deliver"]
MEANWHILE = ["", "typo", "both:replace", *MOVES, *(f"both:erase {it}" for it in ["", *ENROLLMENTS])]
MEANWHILE += [f"{it}@{nth} deliver" for it in ("typo", "replace", "erase", "reset") for nth in (1, 2)]
ENDINGS = ["first first typo", "recover first first", "restart resume", "resume first", "restart erase"]
# These tell the person that the password may be another, and they then find out which.
WARNINGS = {"earlier_change", "own_change", "maybe_changed", "overtaken"}
SUCCESSES = {"changed", "erased", "enrolled"}
NO_EFFECT = {"refused", "denied", "invalid", "no_account", "exists"}


def every_short_history() -> Iterator[str]:
    for start, doubt, meanwhile, ending in itertools.product(STARTS, DOUBTS, MEANWHILE, ENDINGS):
        yield f"{start} {doubt} deliver {meanwhile} {ending}"
        yield f"{start} {doubt} {meanwhile} {ending} deliver"


def long_history(seed: int) -> str:
    dice = random.Random(seed)
    calls = ["typo", "recover", "change", "replace", "erase", "reset", "move", "enroll"]
    groups = [
        calls,
        [f"{it}@{nth}{fate}" for it in calls for nth in (1, 1, 2, 3) for fate in ("", " deliver", " deliver")],
        [f"{it} deliver" for it in DOUBTS],
        ["first", "last", "first first"],
        ["deliver", "restart", "resume", "restart resume"],
        MEANWHILE,
    ]
    return " ".join([dice.choice(STARTS), *(dice.choice(dice.choice(groups)) for _ in range(9))])


# Each once showed a bug. See journal/two-fleets-one-history.md.
ALWAYS = [
    "new:enroll erase@1 deliver old:enroll first first",
    "new:enroll replace@1 deliver both:erase old:enroll recover first first",
    "new:enroll change@2 both:erase old:enroll first first",
    "new:enroll erase@1 deliver old:enroll restart resume",
    "old:enroll erase@1 deliver new:enroll restart resume",
    "old:enroll erase@1 deliver new:enroll first first",
    "old:enroll replace@1 deliver recover typo@1 deliver first typo",
    "old:enroll reset@1 deliver erase@1 deliver recover",
    "old:enroll typo move typo",
    "old:enroll typo move@3 deliver typo",
    "old:enroll move@2 deliver replace typo move typo",
]


class TooSlow(Exception):
    """A call has met its deadline with no fault, so nobody knows when it takes effect."""


@dataclass
class Wish:
    """One request of the person's, with its repeats."""

    kind: str
    request: tuple[str, ...]
    # The number of the record that it was first made for.
    made_for: int
    has_acted: bool = False
    is_refused: bool = False


class Bench(contextlib.ExitStack):
    """A phone behind two relays, and the other device."""

    def __init__(self, old: Fleet, new: Fleet, command: list[str]) -> None:
        super().__init__()
        self.old, self.new = old, new
        self.phone: Phone = self.enter_context(Phone.start(command))
        self.relays = [self.enter_context(Relay(fleet.file)) for fleet in (new, old)]
        files = {"old": old.folder / "fleet.json", "new": new.folder / "fleet.json", "both": new.folder / "both.json"}
        self.tools = {
            side: self.enter_context(subprocess.Popen([hushvault(), "batch", "--fleet", file], stdin=PIPE, stdout=PIPE, text=True))
            for side, file in files.items()
        }

    def ask_holding(self, nth: int, request: tuple[str, ...]) -> tuple[str, list[Callable[[], None]]]:
        """Gives the outcome, and a way to deliver the `finish` that was held back, if there were so many."""
        calls: dict[bytes, int] = {}
        lock = threading.Lock()

        def holds(call_id: bytes) -> bool:
            with lock:
                is_held = calls.setdefault(call_id, len(calls) + 1) == nth
                for relay in self.relays:
                    relay.is_down |= is_held
                return is_held

        for relay in self.relays:
            relay.holds, relay.is_down, relay.finishes = holds, False, []
        outcome = self.phone.ask(*request)
        held = [call_id for call_id, number in list(calls.items()) if number == nth]
        return outcome, [way for relay in self.relays for call_id in held if (way := relay.way_to_deliver(call_id))]


class History:
    def __init__(self, bench: Bench, deadline_ms: int) -> None:
        self.bench, self.deadline_ms, self.name = bench, deadline_ms, os.urandom(8).hex()
        self.credentials = {side: getattr(bench, side).credentials(self.name) for side in ("new", "old")}
        self.credentials["both"] = ",".join(self.credentials.values())
        self.log: list[str] = []
        self.held: list[tuple[Wish, Callable[[], None]]] = []
        self.strangers_receipt = bench.phone.ask("receipt")
        # The model: the record's password and key, how many came before it, who made it, and the guesses left.
        self.record: tuple[str, str] | None = None
        self.number, self.left = 0, 10
        self.maker: Wish | None = None
        self.is_between = False
        # What the person knows.
        self.believed = PASSWORD
        self.has_unheard_write = False
        self.restart()

    def play(self, steps: list[str]) -> None:
        for step in steps:
            kind, _, nth = step.partition("@")
            if self.left <= 3:
                break
            elif ":" in step:
                self.on_the_other_device(*step.split(":"))
            elif step in ("first", "last"):
                self.repeat(0 if step == "first" else -1)
            elif step in ("deliver", "restart", "resume"):
                getattr(self, step)()
            else:
                self.call(self.wish(kind), int(nth or 0))
        served = (self.call(self.wish("recover")) in ("key", "no_account") for _ in range(2))
        assert any(served), "the person is refused more than once"

    def restart(self) -> None:
        new, old = (relay.file for relay in self.bench.relays)
        file = json.dumps(new | {"predecessor": old})
        same(self.bench.phone.ask("account", file, self.name, self.credentials["both"], self.deadline_ms, self.receipt()), "ok")
        self.in_doubt: list[Wish] = []
        self.has_paid_for_the_typo = False

    def receipt(self) -> str:
        return str(self.bench.phone.ask("receipt")).replace(self.strangers_receipt, "")

    def wish(self, kind: str) -> Wish:
        """Each has its own new password or key, so its effect shows."""
        password, key = os.urandom(8).hex(), os.urandom(32).hex()
        requests = {
            "typo": ("recover", TYPO),
            "change": ("change_password", self.believed, password),
            "replace": ("replace_key", self.believed, key),
            "reset": ("reset_password", self.record[1] if self.record else key, password),
            "enroll": ("enroll", self.believed, key),
        }
        return Wish(kind, requests.get(kind, (kind, self.believed)), self.number)

    def repeat(self, at: int) -> None:
        # These two go on to a later record, so nobody repeats them with a password that they know to be gone.
        wishes = [it for it in self.in_doubt if it.kind not in ("recover", "move") or it.request[1] == self.believed]
        if wishes:
            self.call(wishes[at])

    def call(self, wish: Wish, nth: int = 0) -> str:
        wish = next((it for it in self.in_doubt if it.request == wish.request), wish)
        outcome, ways = self.bench.ask_holding(nth, wish.request)
        # A repeat may also send the very `finish` that is still held back.
        is_struck = any(it[CALL_ID] in relay.held_calls for relay in self.bench.relays for it in relay.finishes)
        result, *details = self.heard(wish.kind, outcome, is_struck)
        self.held += [(wish, way) for way in ways]
        if not any(it is wish for it in self.in_doubt):
            self.in_doubt.append(wish)
        wish.is_refused = result in NO_EFFECT
        self.follow(wish, result == "changed")
        if result in SUCCESSES:
            assert wish.has_acted and (result == "erased" or self.maker is wish), "another write is in force"
            del self.in_doubt[: self.in_doubt.index(wish)]
            self.in_doubt = [it for it in self.in_doubt if it is wish or it.made_for == self.number]
        is_over = wish.kind not in ("change", "erase") and WARNINGS & {*details}
        if result != "unknown" or is_over:
            self.in_doubt.remove(wish)
        assert result != "wrong" or wish.kind == "typo", "the right password is called wrong"
        self.check(result, details)
        return result

    def resume(self) -> None:
        if receipt := self.receipt():
            result, *details = self.heard("resume", self.bench.ask_holding(0, ("resume", receipt))[0], False)
            assert not (self.has_unheard_write and {"not_yet", "overtaken"} & {*details}), "a write has taken effect"
            if result in SUCCESSES:
                self.in_doubt = [it for it in self.in_doubt if it.made_for == self.number]
            self.check(result, details)

    def deliver(self) -> None:
        if self.held:
            wish, deliver = self.held.pop()
            deliver()
            self.log.append(f"the {wish.kind} arrives")
            self.follow(wish)

    def heard(self, kind: str, outcome: str, is_struck: bool) -> list[str]:
        self.log.append(f"{kind}: {outcome}")
        result, *details = words = outcome.split()
        if result in ("refused", "unknown") and not is_struck and details[0] not in {*WARNINGS, "not_yet"}:
            raise TooSlow
        return words

    def check(self, result: str, details: list[str]) -> None:
        if result in ("erased", "no_account"):
            assert not self.record, "a key is in force"
        if result == "changed" or {"earlier_change", "own_change"} & {*details}:
            assert self.record and self.maker, "no record of this phone's is in force"
        if result in ("key", "wrong", "active"):
            assert str(self.left) in details or not self.record and "outdated" in details, "the count is false"
        if result in ("key", "exists", "active"):
            assert self.record and (result != "key" or details[0] == self.record[1]), "that key is not in force"
        if result in SUCCESSES or result == "key" or WARNINGS & {*details}:
            self.believed, self.has_unheard_write = self.record[0] if self.record else self.believed, False
        if "outdated" in details:
            self.has_paid_for_the_typo = False

    def follow(self, wish: Wish, is_acknowledged: bool = False) -> None:
        """Checks what that wish has just done to the record."""
        number = self.number
        passwords = [self.record[0]] if self.record else []
        if wish.kind in ("change", "reset", "enroll"):
            passwords.insert(not is_acknowledged, wish.request[1 if wish.kind == "enroll" else 2])
        cost = self.look(passwords, wish)
        if wish.kind == "typo" and cost:
            is_remembered = any(it is wish for it in self.in_doubt)
            assert cost == 1 and not (is_remembered and self.has_paid_for_the_typo), "a typo costs a second guess"
            self.has_paid_for_the_typo |= is_remembered
        assert not cost or wish.kind == "typo" and not wish.is_refused, "it costs a guess"
        if self.number > number:
            assert not wish.has_acted, "one request takes effect twice"
            assert wish.made_for == number or wish.kind in ("reset", "enroll"), "a repeat overwrites a later record"
            wish.has_acted = True
            self.has_unheard_write |= wish.kind != "enroll"
        assert not (wish.is_refused and wish.has_acted), "it has an effect, and is said to have none"

    def look(self, passwords: list[str], wish: Wish | None) -> int:
        """Reads the record, which has one of these passwords. Gives the guesses that others have spent since last time."""
        if self.is_between:
            self.tool("both", "status")
        statuses = {side: self.tool(side, "status") for side in ("old", "new")}
        side = next((side for side, it in statuses.items() if it["result"] == "active"), None)
        # A move that was cut off is left for the next step to finish.
        self.is_between = bool(self.record and wish and wish.kind == "move" and not side and not self.is_between)
        record, cost = self.record if self.is_between else None, 0
        if side:
            cost = self.left - statuses[side]["guesses_left"] if self.record else 0
            answers = ((it, self.tool(side, "recover", password=it)) for it in passwords)
            password, answer = next((it for it in answers if it[1]["result"] == "key"), ("", {}))
            assert answer, "the record has a password that nobody set"
            record, self.left = (password, answer["key"]), answer["guesses_left"]
        if record != self.record:
            self.record, self.number, self.maker, self.has_paid_for_the_typo = record, self.number + 1, wish, False
        return cost

    def on_the_other_device(self, side: str, kind: str) -> None:
        if (kind == "enroll") == bool(self.record):
            return
        password = self.record[0] if self.record else self.believed
        if kind == "move":
            words = f"move --json --password-stdin --fleet both.json --receipts {self.name} --account {self.name}"
            command = [hushvault(), *words.split(), "--deadline-ms", str(LONG_MS)]
            env = os.environ | {"HUSHVAULT_TOKEN": self.credentials[side]}
            tool = subprocess.run(command, cwd=self.bench.new.folder, env=env, input=password, stdout=PIPE, text=True, check=False)
            answer = json.loads(tool.stdout)
        else:
            key = {} if kind == "erase" else {"key": os.urandom(32).hex()}
            answer = self.tool(side, kind.replace("replace", "replace_key"), password=password, **key)
        self.log.append(f"{side}:{kind}: {answer['result']}")
        self.has_paid_for_the_typo = False
        self.look([password], None)

    def tool(self, side: str, op: str, **fields: str) -> dict[str, Any]:
        tool = self.bench.tools[side]
        usual = {"id": 1, "op": op, "account": self.name, "credentials": self.credentials[side], "deadline_ms": LONG_MS}
        print(json.dumps(usual | fields), file=tool.stdin, flush=True)
        assert tool.stdout
        return dict(json.loads(tool.stdout.readline()))


def complaint(bench: Bench, steps: str, deadline_ms: int = SHORTEST_MS) -> str:
    history = History(bench, deadline_ms)
    try:
        history.play(steps.split())
    except (AssertionError, TooSlow) as error:
        if isinstance(error, TooSlow) and deadline_ms * 4 < LONG_MS:
            return complaint(bench, steps, deadline_ms * 4)
        return "\n    ".join([f"FAILED `{steps}`: {error!r}", *history.log]) + "\n"
    return ""


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--short", type=int, default=40, help="how many of the short histories, at most")
    parser.add_argument("--long", type=int, default=10, help="how many seeded long ones")
    parser.add_argument("--only", help="play just this history")
    parser.add_argument("phone", nargs="+", help="the command that starts the phone")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    short = list(every_short_history())
    random.Random(0).shuffle(short)
    chosen = [*ALWAYS, *map(long_history, range(arguments.long)), *short[: arguments.short]]
    chosen = [arguments.only] if arguments.only else chosen
    with contextlib.ExitStack() as stack:
        old, new = (stack.enter_context(Fleet.start("--cheap-stretching")) for _ in range(2))
        (new.folder / "both.json").write_text(json.dumps(new.file | {"predecessor": old.file}))
        benches: queue.Queue[Bench] = queue.Queue()
        for _ in chosen[:AT_ONCE]:
            benches.put(stack.enter_context(Bench(old, new, arguments.phone)))

        def fails(steps: str) -> bool:
            bench = benches.get()
            try:
                print(said := complaint(bench, steps), end="", flush=True)
            finally:
                benches.put(bench)
            return bool(said)

        with ThreadPoolExecutor(AT_ONCE) as pool:
            failures = sum(pool.map(fails, chosen))
    print(f"{len(chosen) - failures} of {len(chosen)} histories passed")
    return failures > 0


if __name__ == "__main__":
    sys.exit(main())
