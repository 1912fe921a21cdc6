"""Kills a `Backup`'s app at each step of each call: around each write to the store and each grant, and at each message."""

import contextlib
import itertools
import json

from cases import NEW_PASSWORD, TYPO, same
from device import Device, Person
from stage import PASSWORD

LAST_PASSWORD = "quince-hedge-63"
# When a `finish` that was on its way at the kill arrives.
ARRIVALS = ("never", "before the restart", "before the repeat", "just before the repeat's own", "after the repeat")
KEY = "5a" * 32


def nothing(device):
    pass


def turned_on(device):
    device.done("turn_on", PASSWORD)


def turned_off(device):
    turned_on(device)
    device.done("turn_off", PASSWORD)


def on_elsewhere(device):
    same(device.person.vault("enroll", password=PASSWORD, key=KEY), "enrolled 10")


def on_in_the_old_fleet(device):
    same(device.person.old.rust("enroll", device.person.name, password=PASSWORD, key=KEY), "enrolled 10")


def locked(device):
    turned_on(device)
    same(device.person.vault("delete"), "locked")


# What came before, the call that is killed, and whether the vault must end with the key that it had.
FLOWS = [
    (nothing, ("turn_on", NEW_PASSWORD), False),
    (turned_off, ("turn_on", NEW_PASSWORD), False),
    (turned_on, ("change_password", NEW_PASSWORD), True),
    (on_elsewhere, ("restore", PASSWORD), True),
    (on_elsewhere, ("restore", TYPO), True),
    (on_in_the_old_fleet, ("restore", PASSWORD), True),
    (turned_on, ("turn_off", PASSWORD), False),
    (on_elsewhere, ("start_over", NEW_PASSWORD), False),
    (locked, ("start_over", NEW_PASSWORD), False),
]


def stored_keys(device):
    return [key for item, text in device.store.items() if "backup" in item for key in json.loads(text)["keys"]]


def kill_at_every_step(name, fleets, phones, flow):
    """Kills the first of the phones, and goes on with the next. Gives the number of kills."""
    fleet, old = fleets
    kills = 0
    for number in itertools.count():
        for arrival in ARRIVALS:
            person = Person(f"{name} {kills}", fleet, old if flow[0] is on_in_the_old_fleet else None)
            with Device(person, phones) as device:
                kind = kill_once(device.start(), flow, number, arrival)
            if not kind:
                assert number >= 6, "the steps were not seen"
                return kills
            kills += 1
            if kind != "finish":
                break


def kill_once(device, flow, number, arrival):
    """Gives the kind of that step, or None if the call has fewer."""
    before, request, keeps_the_key = flow
    before(device)
    held = stored_keys(device)
    steps, last = itertools.count(), {}

    def on_step(kind, deliver):
        if next(steps) == number:
            last.update(kind=kind, deliver=deliver)
            device.kill()
        return bool(last)

    device.on_step = on_step
    result = device.ask(*request)
    if not last:
        return None
    same(result, "killed")
    on_its_way = [last["deliver"]] if last["kind"] == "finish" else []

    def it_is(moment):
        with contextlib.suppress(IndexError):
            if moment == arrival:
                on_its_way.pop()()

    try:
        held += stored_keys(device)
        it_is("before the restart")
        device.on_step = lambda *_: False
        look_around(device.start(), request)
        it_is("before the repeat")
        device.on_step = lambda kind, _: kind == "finish" and it_is("just before the repeat's own")
        key, password = repeat(device, request)
        it_is("after the repeat")
        judge(device, request, key, password)
        if keeps_the_key:
            same(key, held[0] if before is turned_on else KEY)
        assert set(held) <= set(device.ask("keys").split()), "a key was lost"
    except AssertionError as error:
        raise AssertionError(f"killed at step {number}, `{last['kind']}`, arriving {arrival}: {error}") from error
    return last["kind"]


def look_around(device, request):
    """Whatever the restarted app is told is true, and the password that the person knew costs no guess."""
    result, *fields = device.ask("status").split()
    if result == "done":
        approved = [it for it in (PASSWORD, NEW_PASSWORD) if device.ask("check_password", it) == "done"]
        same(len(approved), 1)
        if not device.person.old:
            same(device.person.vault("recover", password=approved[0]), f"key {fields[0]} {fields[1]}")
    elif request[0] != "restore":
        assert result != "failed", fields
        assert device.ask("restore", PASSWORD).split()[0] in ("done", "set_password", "locked")


def repeat(device, request):
    """The person tries again, and need not choose the same new password."""
    call = request[0]
    if TYPO in request:
        device.expect("retype wrong_password 9", *request)
    password = PASSWORD if call in ("restore", "turn_off") else LAST_PASSWORD
    return device.done(call, password), password


def judge(device, request, key, password):
    if request[0] == "turn_off":
        same(device.person.vault("status"), "no_account")
        device.expect("set_password no_backup", "status")
        key = device.done("turn_on", password)
    found = device.person.vault("recover", password=password)
    left = 9 if TYPO in request else 10
    same(found, f"key {key} {left}")
    device.expect(f"done {key} {left}", "status")
    device.expect("done", "check_password", password)
    assert device.person.generation <= 1, "a generation was wasted"
