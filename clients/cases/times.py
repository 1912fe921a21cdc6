"""Times each call of `Backup`, at the standard cost, on a link that delays each request to the vault or the service."""

import functools
import os
import shlex
import statistics
import time
from collections import defaultdict
from pathlib import Path

from cases import NEW_PASSWORD
from device import Device, Person
from stage import PASSWORD, Fleet

RUNS = 5
# Long enough for the last key's stretch to end, even on a busy machine.
BEFORE_THE_TAP_S = 1.5


class QuickPerson(Person):
    """A service signs a token in far less time than the tool takes to start."""

    credentials = functools.cache(Person.credentials)


def cpu_ms(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) * 1000 / os.sysconf("SC_CLK_TCK")


def one_run(fleet: Fleet, phone: list[str], link_ms: int, figures: dict[str, list[tuple[float, float, int]]]) -> None:
    person = QuickPerson(os.urandom(8).hex(), fleet)
    for generation, scope in ((0, person.scope), (0, "status"), (1, person.scope)):
        person.credentials(generation, scope)
    trips: list[str] = []

    def cross(kind: str, _: object) -> bool:
        if kind in ("open", "finish", "before grant"):
            trips.append(kind)
            time.sleep(link_ms / 1000)
        return False

    def timed(device: Device, *request: str, field: str = "", label: str = "") -> str:
        device.on_step = cross
        if field:
            device.done("prepare")
            device.done("typed", field, request[1])
            time.sleep(BEFORE_THE_TAP_S)
        trips.clear()
        began, cpu = time.monotonic(), cpu_ms(device.pid)
        value: str = device.done(*request)
        figure = (1000 * (time.monotonic() - began), cpu_ms(device.pid) - cpu, len(trips))
        figures[request[0] + ", from the tap" * bool(field) + label].append(figure)
        return value

    with Device(person, [phone]) as first, Device(person, [phone]) as second, Device(person, [phone], False) as third:
        timed(first.start(), "turn_on", PASSWORD)
        timed(first, "status")
        timed(first, "check_password", PASSWORD)
        timed(first, "restore_with_code", timed(first, "recovery_code"))
        timed(first, "change_password", NEW_PASSWORD)
        timed(first, "change_password", PASSWORD, field="new")
        timed(second.start(), "restore", PASSWORD)
        timed(second, "restore", PASSWORD, field="current")
        timed(third.start(), "restore", PASSWORD, field="current", label=", with no check")
        timed(third, "change_password", NEW_PASSWORD, field="new", label=", with no check")
        second.store.clear()
        timed(second.start(), "start_over", PASSWORD)
        timed(second, "turn_off", PASSWORD)


def time_each_call(fleet: Fleet, phones: list[list[str]], link_ms: int) -> None:
    figures: list[dict[str, list[tuple[float, float, int]]]] = [defaultdict(list) for _ in phones]
    for _ in range(RUNS):
        for phone, its in zip(phones, figures):
            one_run(fleet, phone, link_ms, its)
    for phone, its in zip(phones, figures):
        print(shlex.join(phone))
        for call, runs in its.items():
            wait, cpu, trips = map(statistics.median, zip(*runs))
            print(f"  {call}: {wait:.0f} ms ({min(runs)[0]:.0f} to {max(runs)[0]:.0f}), {cpu:.0f} of CPU, {trips} requests")
