#!/usr/bin/env python3
"""Runs the cases of `Backup` against one or more libraries, which take turns on one store. README.md says how."""

import argparse
import contextlib
import functools
import hashlib
import itertools
import json
import shlex
import signal
import sys
import threading
import traceback
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True

import kills
import times
from cases import NEW_PASSWORD, SHORT_MS, TYPO, same
from device import Device, Person
from stage import PASSWORD, WORKSPACE, Fleet, wait_until

AT_ONCE = 3
VECTORS = json.loads((WORKSPACE / "docs/backup-vectors.json").read_text())
ALL = []


def case(function):
    ALL.append(function)
    return function


def digest(name):
    return hashlib.sha256(name.encode()).hexdigest()


class Home(contextlib.ExitStack):
    """One person and their devices."""

    def __init__(self, name, fleet, old, phones):
        super().__init__()
        self.person, self.old, self._phones = Person(name, fleet), old, phones

    def device(self, checks=True, **options):
        device = self.enter_context(Device(self.person, self._phones, checks))
        self._phones = self._phones[1:] + self._phones[:1]
        return device.start(**options)

    def turned_on(self, **options):
        device = self.device(**options)
        return device, device.done("turn_on", PASSWORD)


@case
def a_backup_is_turned_on_restored_changed_and_turned_off(home):
    first, second = home.device(), home.device()
    for request in (["status"], ["restore", PASSWORD], ["change_password", PASSWORD], ["recovery_code"]):
        first.expect("set_password no_backup", *request)
    key = first.done("turn_on", PASSWORD)
    first.start().expect(f"done {key} 10", "status")
    for request in (["status"], ["turn_on", NEW_PASSWORD], ["change_password", NEW_PASSWORD]):
        second.expect("restore no_key", *request)
    second.expect("retype empty_password", "restore", "")
    for _ in range(2):
        second.expect("retype wrong_password 9", "restore", TYPO)
    second.expect(f"done {key} 9", "restore", PASSWORD)
    second.expect(f"done {key} 9", "change_password", NEW_PASSWORD)
    second.expect("retype wrong_password 8", "turn_off", PASSWORD)
    second.expect(f"done {key} 8", "status")
    for _ in range(2):
        second.expect("done", "turn_off", NEW_PASSWORD)
    later = second.done("turn_on", PASSWORD)
    second.expect(f"done {later} {key}", "keys")
    same(home.person.vault("recover", password=PASSWORD), f"key {later} 8")


@case
def a_prepared_restore_sends_one_call_for_each_password(home):
    (_, key), device, steps = home.turned_on(), home.device(), []
    device.done("prepare")
    device.on_step = lambda kind, _: steps.append(kind)
    device.expect("retype wrong_password 9", "restore", TYPO)
    device.expect(f"done {key} 9", "restore", PASSWORD)
    same(steps, ["finish", "answer", "finish", "answer", "before set", "after set"])
    device.expect(f"done {key} 9", "status")


@case
def what_changes_after_a_preparation_is_heeded(home):
    (first, key), second = home.turned_on(), home.device()
    for device in (first, second):
        device.done("prepare")
    first.expect(f"done {key} 10", "change_password", NEW_PASSWORD)
    first.expect("done", "check_password", NEW_PASSWORD)
    second.expect(f"done {key} 10", "restore", NEW_PASSWORD)
    second.done("prepare")
    first.start(SHORT_MS).on_step = lambda kind, _: kind == "answer"
    same(first.ask("change_password", PASSWORD).split()[0], "failed")
    second.store = first.store
    second.expect("set_password unfinished_password", "restore", NEW_PASSWORD)


@case
def a_device_is_given_no_key_that_another_has_replaced(home):
    (first, key), second = home.turned_on(), home.device()
    second.done("turn_off", PASSWORD)
    later = second.done("turn_on", NEW_PASSWORD)
    for request in (["status"], ["recovery_code"], ["wrap_for_passkey", "07" * 32]):
        first.expect("restore changed_elsewhere", *request)
    first.expect("restore no_key", "change_password", PASSWORD)
    first.expect(f"done {later} 10", "restore", NEW_PASSWORD)
    first.expect(f"done {later} {key}", "keys")


@case
def a_reminder_costs_no_guess_and_sends_no_proof(home):
    device, key = home.turned_on()
    finishes = len(device.start().relay.finishes)
    for number in range(12):
        device.expect("retype not_the_password", "check_password", f"{TYPO}{number}")
    device.expect("done", "check_password", " ｐlum-tree-٤1 ")
    same(len(device.relay.finishes), finishes)
    device.expect(f"done {key} 10", "change_password", NEW_PASSWORD)
    device.expect("retype not_the_password", "check_password", PASSWORD)
    device.expect("done", "check_password", NEW_PASSWORD)


@case
def a_reminder_never_approves_a_password_that_another_device_has_replaced(home):
    device, key = home.turned_on()
    same(home.person.vault("reset_password", key=key, new_password=NEW_PASSWORD), "changed")
    device.expect("restore changed_elsewhere", "check_password", PASSWORD)
    device.relay.is_down = True
    same(device.start(SHORT_MS).ask("check_password", PASSWORD).split()[0], "failed")


@case
def of_two_changes_that_race_only_the_one_in_force_is_done(home):
    (first, key), second = home.turned_on(), home.device()
    second.done("restore", PASSWORD)
    devices = {first: NEW_PASSWORD, second: kills.LAST_PASSWORD}
    for _ in range(5):
        both_have_left = threading.Barrier(2, timeout=60)
        for device in devices:
            waits = [both_have_left.wait]
            device.on_step = lambda kind, _, waits=waits: kind == "finish" and waits and waits.pop()() is None
        with ThreadPoolExecutor(2) as pool:
            heard = list(pool.map(lambda it: it.ask("change_password", devices[it]), devices))
        same(sorted(heard), [f"done {key} 10", "restore overtaken_password"])
        winner = list(devices.values())[heard.index(f"done {key} 10")]
        same([password for device, password in devices.items() if device.ask("check_password", password) == "done"], [winner])
        same(home.person.vault("recover", password=winner), f"key {key} 10")


def once_at(step, then):
    """For `on_step`. That step waits until `then` has returned."""
    left = [then]
    return lambda kind, _: kind == step and bool(left) and left.pop()() and False


@case
def a_change_that_another_has_overtaken_is_not_done(home):
    (first, key), second = home.turned_on(), home.device()
    second.done("restore", PASSWORD)
    first.on_step = once_at("finish", lambda: second.done("change_password", NEW_PASSWORD))
    first.expect("restore overtaken_password", "change_password", kills.LAST_PASSWORD)
    second.expect("done", "check_password", NEW_PASSWORD)
    first.expect("restore changed_elsewhere", "status")
    first.expect(f"done {key} 10", "restore", NEW_PASSWORD)


@case
def a_repeated_start_over_spares_a_backup_that_was_made_since(home):
    home.turned_on()
    for step in ("before grant", "after grant"):
        first, second = home.device(), home.device()
        if step == "before grant":
            first.expect("restore no_key", "status")
        generation = home.person.generation
        # The service gives no answer at all, or none once it has deleted the key.
        first.on_step = lambda kind, _, step=step, last=generation: (
            kind == step and (step == "before grant" or home.person.generation > last) and 1 / 0
        )
        first.expect("failed no_credentials", "start_over", PASSWORD)
        first.on_step = lambda *_: False
        key = second.done("start_over", NEW_PASSWORD)
        first.start().expect("restore no_key", "status")
        first.expect("restore newer_backup", "start_over", PASSWORD)
        same(home.person.vault("recover", password=NEW_PASSWORD), f"key {key} 10")
        assert first.start().done("start_over", PASSWORD) != key


@case
def starting_over_spares_a_password_that_was_set_since_the_device_looked(home):
    (first, key), second = home.turned_on(), home.device()
    second.expect("restore no_key", "status")
    first.done("change_password", NEW_PASSWORD)
    second.expect("restore newer_backup", "start_over", PASSWORD)
    second.expect(f"done {key} 10", "restore", NEW_PASSWORD)


@case
def text_that_a_keyboard_may_have_changed_is_refused_once_at_no_guess(home):
    key = home.device().done("turn_on", PASSWORD + "!")
    device = home.device()
    for call in ("restore", "turn_off"):
        device.expect("retype check_keyboard", call, PASSWORD + "\u202f!")
        device.expect(f"done {key} 10", "restore", PASSWORD + "!")
    device.expect("retype check_keyboard", "restore", PASSWORD + " !")
    # An earlier release may have set that very text, so now it is tried.
    device.start().expect("retype wrong_password 9", "restore", PASSWORD + " !")


def processes_on_one_store_take_turns_and_a_dead_one_holds_no_lock(home):
    first, second = home.device(), home.device()
    second.store, second.locks = first.store, first.locks
    second.start(SHORT_MS)
    heard = []

    def come_between():
        heard.extend(second.ask(*it) for it in (["turn_on", PASSWORD], ["restore_with_code", VECTORS["codes"][0]["code"]]))
        first.kill()

    first.on_step = once_at("answer", come_between)
    same((first.ask("turn_on", PASSWORD), heard), ("killed", ["failed busy"] * 2))
    same([second.start().done("turn_on", NEW_PASSWORD)], kills.stored_keys(first))


@case
def nothing_to_test_a_password_with_is_stored_unless_the_app_asks(home):
    device, _ = home.turned_on(checks=False)
    device.done("change_password", NEW_PASSWORD)
    device.done("restore", NEW_PASSWORD)
    same([json.loads(it)["confirmed"]["check"] for it in device.store.values()], [None])
    device.expect("set_password no_check", "check_password", NEW_PASSWORD)


@case
def a_code_or_a_passkey_replaces_a_forgotten_password(home):
    first, key = home.turned_on()
    code, wrapped = first.done("recovery_code"), first.done("wrap_for_passkey", "07" * 32)
    for request in (["restore_with_code", code], ["restore_with_passkey", wrapped, "07" * 32]):
        device = home.device()
        device.expect("retype other_passkey", "restore_with_passkey", wrapped, "08" * 32)
        device.expect(f"done {key}", *request)
        device.done("restore_with_code", VECTORS["codes"][0]["code"])
        device.expect(f"done {key} 10", "change_password", request[0] + "-7")
        same(home.person.vault("recover", password=request[0] + "-7"), f"key {key} 10")


@case
def after_a_lockout_the_code_gives_the_key_and_the_person_starts_over(home):
    (first, key), second = home.turned_on(), home.device()
    code = first.done("recovery_code")
    for left in range(9, 0, -1):
        second.expect(f"retype wrong_password {left}", "restore", f"{TYPO}{left}")
    second.expect("locked locked 0", "restore", TYPO)
    second.expect(f"done {key}", "restore_with_code", code)
    second.expect("locked locked", "change_password", NEW_PASSWORD)
    later = second.done("start_over", NEW_PASSWORD)
    second.expect(f"done {later} {key}", "keys")
    first.expect("restore changed_elsewhere", "status")
    first.expect(f"done {later} 10", "restore", NEW_PASSWORD)


@case
def a_device_tells_a_backup_that_was_taken_away_from_one_that_it_turned_off(home):
    (first, _), second = home.turned_on(), home.device()
    second.done("prepare")
    home.person.grant(start_over=0)
    for _ in range(2):
        first.start().expect("set_password backup_gone", "status")
    key = first.done("turn_on", NEW_PASSWORD)
    second.expect(f"done {key} 10", "restore", NEW_PASSWORD)
    first.done("turn_off", NEW_PASSWORD)
    first.expect("set_password no_backup", "status")
    second.expect("set_password backup_gone", "status")


@case
def starting_over_destroys_a_key_only_if_it_must(home):
    (first, key), second = home.turned_on(), home.device()
    first.expect(f"done {key} 10", "start_over", NEW_PASSWORD)
    for password, code in (("", "empty"), ("password1", "common"), ("x7", "short")):
        second.expect(f"retype {code}_password", "start_over", password)
    same(home.person.generation, 0)
    later = second.done("start_over", PASSWORD)
    assert later != key
    same((home.person.generation, home.person.vault("recover", password=PASSWORD)), (1, f"key {later} 10"))


@case
def the_account_service_cannot_choose_the_generation(home):
    device, key = home.turned_on()
    home.person.generation = 1
    device.expect("failed bad_generation", "turn_on", PASSWORD)
    same(home.person.vault("status"), "no_account")
    home.person.generation = 0
    device.expect(f"done {key} 10", "status")
    home.person.grant(start_over=0)
    device.done("turn_on", NEW_PASSWORD)
    home.person.generation = 0
    device.expect("failed bad_generation", "status")


@case
def a_failure_has_a_code_and_leaves_nothing_unfinished(home):
    device, key = home.turned_on()
    home.person.scope = "recover"
    device.expect("failed out_of_scope", "change_password", NEW_PASSWORD)
    device.expect("failed out_of_scope", "start_over", NEW_PASSWORD)
    device.expect("failed out_of_scope", "turn_off", PASSWORD)
    device.expect(f"done {key} 10", "status")
    home.person.name += "-not"
    device.expect("failed other_account", "status")
    home.person.is_signed_in = False
    device.expect("failed no_credentials", "status")


@case
def a_write_with_no_answer_stays_unfinished_until_it_is_made_again(home):
    device, key = home.turned_on()
    for request, code in ((["change_password", NEW_PASSWORD], "password"), (["turn_off", PASSWORD], "turn_off")):
        device.start(SHORT_MS).on_step = lambda kind, _: kind == "finish"
        same(device.ask(*request).split()[0], "failed")
        device.start().on_step = lambda *_: False
        device.expect(f"set_password unfinished_{code}", "status")
        device.expect(f"done {key} 10", "turn_on", PASSWORD)
        device.expect(f"done {key} 10", "status")


@case
def a_second_change_that_fails_after_its_write_stays_unfinished(home):
    for request in (["change_password", kills.LAST_PASSWORD], ["turn_off", PASSWORD]):
        device = home.device()
        key = device.done("start_over", PASSWORD)
        device.start(SHORT_MS).on_step = lambda kind, _: kind == "finish"
        same(device.ask(*request).split()[0], "failed")
        device.start(SHORT_MS).on_step = lambda kind, _, it=device: kind == "answer" and setattr(it.relay, "is_down", True)
        same(device.ask("change_password", NEW_PASSWORD).split()[0], "failed")
        device.relay.is_down, device.on_step = False, lambda *_: False
        device.start().expect("set_password unfinished_password", "status")
        device.expect("set_password unfinished_password", "restore", PASSWORD)
        device.expect(f"done {key} 10", "turn_on", PASSWORD)


@case
def nothing_is_sent_that_could_not_be_stored(home):
    device = home.device()
    device.is_full = True
    device.expect("failed not_saved", "turn_on", PASSWORD)
    same(device.relay.finishes, [])
    device.is_full = False
    key = device.done("turn_on", PASSWORD)
    device.is_full = True
    device.expect("failed not_saved", "change_password", NEW_PASSWORD)
    device.expect("failed not_saved", "turn_off", PASSWORD)
    same(home.person.vault("recover", password=PASSWORD), f"key {key} 10")


@case
def a_store_that_cannot_be_read_is_left_as_it_is(home):
    device, key = home.turned_on()
    [(item, text)] = device.store.items()
    for damaged in ("", "null", text[:-9], text.replace(key, key[2:]), json.dumps({**json.loads(text), "format": 2})):
        device.start().store[item] = damaged
        for request in (["start_over", PASSWORD], ["restore_with_code", VECTORS["codes"][0]["code"]], ["keys"]):
            device.expect("failed unreadable_store", *request)
        same(device.store, {item: damaged})


@case
def a_backup_turns_on_in_a_fleet_that_has_a_predecessor(home):
    home.person.old = home.old
    device, key = home.turned_on()
    device.expect(f"done {key} 10", "status")
    device.expect("done", "check_password", PASSWORD)


@case
def a_move_that_stops_after_its_copy_is_finished_with_no_password(home):
    home.person.old = home.old
    kills.on_in_the_old_fleet(device := home.device(deadline_ms=SHORT_MS))
    finishes = []
    # It recovers, identifies, recovers and offers before it leaves.
    device.on_step = lambda kind, _: kind == "finish" and (finishes.append(kind) or len(finishes) > 4)
    device.expect(f"done {kills.KEY} 10", "restore", PASSWORD)
    same(home.old.rust("status", home.person.name), "active 10")
    device.start().on_step = lambda *_: False
    wait_until(lambda: device.done("status") and home.person.vault("status") == "active 10", "the move ends")
    device.start().expect(f"done {kills.KEY} 10", "status")
    device.expect("done", "check_password", PASSWORD)


@case
def a_move_never_tries_a_password_that_another_device_has_replaced(home):
    """The other device changes it before each of the call's requests in turn, from the one after the key has come."""
    name, key, code = home.person.name, *(VECTORS["codes"][0][it] for it in ("key", "code"))
    for number in itertools.count():
        home.person = Person(f"{name} {number}", home.person.fleet, home.old)
        same(home.old.rust("enroll", home.person.name, password=PASSWORD, key=key), "enrolled 10")
        first, second = home.device(), home.device()
        second.done("restore_with_code", code)
        steps, changes = itertools.count(), []

        def on_step(kind, _, first=first, second=second, steps=steps, number=number, changes=changes):
            if kind == "finish" and kills.stored_keys(first) and next(steps) == number:
                changes.append(second.done("change_password", NEW_PASSWORD))

        first.on_step = on_step
        first.expect(f"done {key} 10", "restore", PASSWORD)
        first.on_step = lambda *_: False
        if not changes:
            assert number >= 4, "the steps were not seen"
            return first.expect(f"done {key} 10", "status")
        first.expect("restore changed_elsewhere", "status")
        second.expect(f"done {key} 10", "status")
        first.close_the_app()
        second.close_the_app()


@case
def starting_over_spares_a_password_that_has_the_same_version_in_another_fleet(home):
    home.person.old = home.old
    kills.on_in_the_old_fleet(first := home.device())
    same(home.old.rust("reset_password", home.person.name, key=kills.KEY, new_password=NEW_PASSWORD), "changed")
    first.expect("restore no_key", "status")
    second = home.device()
    second.done("restore", NEW_PASSWORD)
    second.done("change_password", kills.LAST_PASSWORD)
    first.expect("restore newer_backup", "start_over", PASSWORD)
    first.expect(f"done {kills.KEY} 10", "restore", kills.LAST_PASSWORD)


@case
def a_version_that_is_used_again_confirms_nothing(home):
    """The store is given the version of another device's write, as a rollback would give that write the store's."""
    (first, key), second = home.turned_on(), home.device()

    def confirm(**fields):
        (item,) = (it for it in first.store if "backup" in it)
        state = json.loads(first.store[item])
        state["confirmed"].update(fields)
        first.store[item] = json.dumps(state)

    same(home.person.vault("reset_password", key=key, new_password=NEW_PASSWORD), "changed")
    confirm(version=2)
    first.expect("restore changed_elsewhere", "check_password", PASSWORD)
    confirm(record=None)
    first.expect(f"done {key} 10", "status")
    first.expect("set_password no_check", "check_password", PASSWORD)
    second.done("turn_off", NEW_PASSWORD)
    second.done("turn_on", PASSWORD)
    confirm(version=4)
    first.expect("restore changed_elsewhere", "status")


@case
def the_vectors_hold_and_every_single_typo_in_a_code_is_refused(home):
    device = home.device()
    for it in VECTORS["codes"]:
        for typed in (it["code"], *it["also"]):
            device.expect(f"done {it['key']}", "restore_with_code", typed)
    for it in VECTORS["passkeys"]:
        device.expect(f"done {it['key']}", "restore_with_passkey", it["wrapped"], it["secret"])
    code, typos = VECTORS["codes"][-1]["code"].replace("-", ""), set(VECTORS["not_codes"])
    for at, character in enumerate(code):
        typos |= {code[:at] + code[at + 1 :], code[:at] + code[at + 1 : at + 2] + character + code[at + 2 :]}
        for other in "023456789ABCDEFGHJKLMNPQRSTUVWXYZ":
            typos |= {code[:at] + other + code[at + skip :] for skip in (0, 1)} | {code + other}
    for typo in typos - {code}:
        device.expect("retype mistyped_code", "restore_with_code", typo)


@case
def the_stored_state_of_the_vectors_is_read(home):
    it, person = VECTORS["state"], home.person
    state = json.loads(json.dumps(it["value"]))
    state["confirmed"]["fleet"], key = person.fleet.file["fleet"], state["confirmed"]["key"]
    same(person.vault("enroll", password=it["password"], key=key), "enrolled 10")
    device, item = home.device(), it["item"].replace(digest(it["name"]), digest(person.name))
    device.done("restore", it["password"])
    state["confirmed"]["record"] = json.loads(device.store[item])["confirmed"]["record"]
    device.store[item] = json.dumps(state)
    device.expect("done " + " ".join(state["keys"]), "keys")
    device.expect("done", "check_password", it["password"])
    same(device.done("recovery_code"), next(code["code"] for code in VECTORS["codes"] if code["key"] == key))


def a_later_fleet_file_is_kept_and_used(home):
    """It comes last, since that file leads past the relays."""
    fleet = home.person.fleet
    fleet.serve(fleet.issue(fleet.file))
    device, key = home.turned_on()

    def is_kept():
        device.start().done("status")
        return f"hushvault.fleet.{fleet.file['fleet']}" in device.store

    wait_until(is_kept, "the device kept the later file")
    device.relay.is_down = True
    for _ in range(2):
        device.start().expect(f"done {key} 10", "status")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only", default="", help="run only the cases whose names have this in them")
    parser.add_argument("--no-kills", action="store_true", help="leave out the cases that kill the app")
    parser.add_argument("--times", type=int, metavar="MS", help="time each call on a link with this round trip, and run no case")
    parser.add_argument("phones", nargs="+", type=shlex.split, help="for each library, the command that starts its phone, as one word")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    if arguments.times is not None:
        with Fleet.start() as fleet:
            return times.time_each_call(fleet, arguments.phones, arguments.times)
    with Fleet.start("--cheap-stretching") as fleet, Fleet.start("--cheap-stretching") as old:

        def at_home(case, name, phones):
            with Home(name, fleet, old, phones) as home:
                case(home)

        def passes(named):
            name, run = named
            try:
                verdict, count = "ok", run()
            except AssertionError:
                traceback.print_exc()
                verdict, count = "FAILED", None
            print(f"{verdict:7}{name.replace('_', ' ')}" + (f": {count} kills" if count else ""), flush=True)
            return verdict == "ok"

        cases = []
        for first in range(len(arguments.phones)):
            phones = arguments.phones[first:] + arguments.phones[:first]
            for flow in [] if arguments.no_kills else kills.FLOWS:
                name = f"phone {first}: killed in {' '.join(flow[1])}, after {flow[0].__name__}"
                cases.append((name, functools.partial(kills.kill_at_every_step, name, (fleet, old), phones, flow)))
            # Two libraries need not share a lock, and two browsers share no store.
            if not arguments.no_kills:
                name = f"phone {first}: {(it := processes_on_one_store_take_turns_and_a_dead_one_holds_no_lock).__name__}"
                cases.append((name, functools.partial(at_home, it, name, phones[:1])))
            for it in ALL + [a_later_fleet_file_is_kept_and_used] * (first == len(arguments.phones) - 1):
                name = f"phone {first}: {it.__name__}"
                cases.append((name, functools.partial(at_home, it, name, phones)))
        chosen = [it for it in cases if arguments.only in it[0]]
        if not chosen:
            parser.error("no case has such a name")
        with ThreadPoolExecutor(AT_ONCE) as pool:
            passed = sum(pool.map(passes, chosen[:-1]))
        passed += passes(chosen[-1])
    print(f"{passed} of {len(chosen)} cases passed")
    return passed < len(chosen)


sys.exit(main())
