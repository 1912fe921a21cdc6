"""Cases for an app whose fleet file names the other fleet as its predecessor."""

import functools
import threading
from collections.abc import Callable

from cases import NEW_PASSWORD, SHORT_MS, TYPO, lose, same, with_check, with_pepper
from costs import choose_a_folder
from relay import Relay
from stage import PASSWORD, Fleet, Stage
from two_fleets import KEY, Name

ALL: list[Callable[[Stage], None]] = []


def case(function: Callable[[Stage], None]) -> Callable[[Stage], None]:
    ALL.append(function)
    return function


def new_phone(stage: Stage, new: dict[str, object] | None = None, scope: str = "", **options: object) -> None:
    limits = ["--scope", scope] if scope else []
    credentials = ",".join(fleet.credentials(stage.name, *limits) for fleet in (stage.fleet, stage.other))
    stage.new_phone({**(new or stage.fleet.file), "predecessor": stage.other.file}, credentials, **options)
    stage.expect("ok", "renew", credentials)


def enroll_in_the_old(stage: Stage) -> None:
    same(stage.other.rust("enroll", stage.name, password=PASSWORD, key=stage.key, deadline_ms=60_000), "enrolled 10")


def cut_a_move_off(stage: Stage) -> None:
    relay = stage.relay()
    calls: dict[str, bytes] = {}
    relay.holds = lambda call_id: calls.setdefault("parking", call_id) != call_id
    new_phone(stage, relay.file, deadline_ms=SHORT_MS)
    same(stage.phone.ask("move", PASSWORD).split()[0], "unknown")
    same([fleet.rust("status", stage.name) for fleet in (stage.other, stage.fleet)], ["invalid", "no_account"])


@case
def a_move_takes_the_key_and_the_count_to_the_successor(stage: Stage) -> None:
    enroll_in_the_old(stage)
    stage.new_phone({**stage.fleet.file, "predecessor": stage.other.file}, outcome="denied")
    new_phone(stage)
    stage.expect("ok", "prepare")
    stage.expect("true", "should_move")
    stage.expect("exists", "enroll", PASSWORD, stage.key)
    stage.expect("changed", "reset_password", stage.key, NEW_PASSWORD)
    receipt = stage.phone.ask("receipt")
    new_phone(stage, stored=receipt)
    stage.expect("changed", "resume", receipt)
    stage.expect("wrong 9", "move", TYPO)
    stage.expect("active 9", "move", NEW_PASSWORD)
    stage.expect("false", "should_move")
    same(stage.fleet.rust("recover", stage.name, password=NEW_PASSWORD), f"key {stage.key} 9")
    stage.new_phone(stage.other.file, stage.other.credentials(stage.name))
    stage.expect("invalid", "status")


@case
def a_new_phone_finishes_a_move_that_was_cut_off_before_the_successor_heard_of_it(stage: Stage) -> None:
    enroll_in_the_old(stage)
    for scope in ("recover move", "enroll recover change erase reset"):
        new_phone(stage, scope=scope)
        stage.expect("denied", "move", TYPO)
        stage.expect("denied", "move", PASSWORD)
    cut_a_move_off(stage)
    stage.new_phone()
    stage.expect("invalid", "enroll", NEW_PASSWORD, "11" * 32)
    new_phone(stage, scope="status")
    stage.expect("active 10", "status")
    new_phone(stage)
    stage.expect(f"key {stage.key} 10", "recover", PASSWORD)


@case
def a_phone_that_holds_the_key_of_a_move_that_was_cut_off_needs_no_old_fleet(stage: Stage) -> None:
    enroll_in_the_old(stage)
    cut_a_move_off(stage)
    stage.new_phone()
    stage.expect("enrolled 10", "enroll", NEW_PASSWORD, stage.key)
    stage.expect(f"key {stage.key} 10", "recover", NEW_PASSWORD)


@case
def a_strangers_record_in_the_successor_is_never_tried(stage: Stage) -> None:
    enroll_in_the_old(stage)
    same(stage.fleet.rust("enroll", stage.name, password=NEW_PASSWORD, key="11" * 32), "enrolled 10")
    new_phone(stage)
    stage.expect("invalid", "move", PASSWORD)
    stage.expect(f"key {stage.key} 10", "recover", PASSWORD)
    stage.expect_guesses_left(10)
    stage.expect("locked", "delete")
    same([fleet.rust("status", stage.name) for fleet in (stage.other, stage.fleet)], ["locked", "locked"])


@case
def a_new_name_enrolls_in_the_successor_alone(stage: Stage) -> None:
    new_phone(stage)
    stage.expect("no_account", "status")
    stage.expect("enrolled 10", "enroll", PASSWORD, stage.key)
    same([fleet.rust("status", stage.name) for fleet in (stage.other, stage.fleet)], ["invalid", "active 10"])
    gone = {**stage.other.file, "sites": [[{"url": "http://127.0.0.1:1"}]]}
    credentials = ",".join(fleet.credentials(stage.name) for fleet in (stage.fleet, stage.other))
    stage.new_phone({**stage.fleet.file, "predecessor": gone}, credentials)
    stage.expect(f"key {stage.key} 10", "recover", PASSWORD)


@case
def a_strangers_record_that_comes_and_goes_in_the_successor_resets_no_count(stage: Stage) -> None:
    enroll_in_the_old(stage)
    same(stage.other.rust("recover", stage.name, password=TYPO, deadline_ms=60_000), "wrong 9")
    same(stage.other.rust("erase", stage.name, password=PASSWORD, deadline_ms=60_000), "erased")
    same(stage.fleet.rust("enroll", stage.name, password=NEW_PASSWORD, key="11" * 32), "enrolled 10")
    new_phone(stage)
    stage.expect("exists", "enroll", PASSWORD, stage.key)
    same(stage.fleet.rust("erase", stage.name, password=NEW_PASSWORD), "erased")
    stage.expect("enrolled 9", "enroll", PASSWORD, stage.key)


@case
def a_name_that_has_left_with_no_record_and_not_arrived_is_deleted(stage: Stage) -> None:
    relay = stage.relay()
    relay.holds = lambda _: True
    new_phone(stage, relay.file, deadline_ms=SHORT_MS)
    same(stage.phone.ask("enroll", PASSWORD, stage.key).split()[0], "unknown")
    same(stage.other.rust("status", stage.name), "invalid")
    new_phone(stage, scope="delete")
    stage.expect("locked", "delete")
    stage.expect("locked", "status")


def behind_a_relay_to_the_old(stage: Stage, **options: object) -> Relay:
    relay: Relay = stage.relay(stage.other)
    credentials = ",".join(fleet.credentials(stage.name) for fleet in (stage.fleet, stage.other))
    stage.new_phone({**stage.fleet.file, "predecessor": relay.file}, credentials, **options)
    return relay


def tablet(stage: Stage) -> Name:
    return Name(stage.name, stage.other, stage.fleet, stage.fleet)


@case
def a_deletion_follows_a_name_that_leaves_for_the_successor_meanwhile(stage: Stage) -> None:
    relay = behind_a_relay_to_the_old(stage)
    stage.expect("ok", "renew", tablet(stage).app(stage.fleet, stage.other, scope="delete").credentials)
    lock, leave = threading.Lock(), functools.cache(tablet(stage).leave_bare)

    def delays(_call_id: bytes) -> bool:
        with lock:
            leave()
        return False

    relay.holds = delays
    stage.expect("locked", "delete")
    same([fleet.rust("status", stage.name) for fleet in (stage.other, stage.fleet)], ["invalid", "locked"])


@case
def a_move_that_may_have_parked_a_copy_in_the_successor_is_not_refused(stage: Stage) -> None:
    enroll_in_the_old(stage)
    relay = stage.relay()
    relay.tamper = lose
    new_phone(stage, relay.file, deadline_ms=SHORT_MS)
    same(stage.phone.ask("move", PASSWORD).split()[0], "unknown")


@case
def a_repeated_erasure_is_not_confirmed_once_the_successor_has_a_key(stage: Stage) -> None:
    enroll_in_the_old(stage)
    relay = behind_a_relay_to_the_old(stage, deadline_ms=SHORT_MS)
    relay.tamper = lose
    same(stage.phone.ask("erase", PASSWORD).split()[0], "unknown")
    same(tablet(stage).app(stage.fleet, stage.other).ask("enroll", NEW_PASSWORD, KEY), "enrolled 10")
    relay.tamper = lambda answer: answer
    again = stage.phone.ask("erase", PASSWORD)
    assert again.split()[0] in ("unknown", "refused"), again
    stage.expect_guesses_left(10)


@case
def a_receipt_that_was_carried_to_the_successor_awaits_no_write_there(stage: Stage) -> None:
    nameless = bytes([5, 64, 0, 0, 0, 0, 3]) + bytes(48)
    stage.new_phone()
    stage.expect("unknown maybe_changed", "resume", with_check(5, bytes.fromhex(stage.fleet.file["fleet"]), nameless, stage.name))


@case
def a_receipt_of_the_old_fleet_guards_the_password_when_the_file_names_only_the_successor(stage: Stage) -> None:
    folder = choose_a_folder(stage)
    enroll_in_the_old(stage)
    new_phone(stage, stored="unsaved")
    stage.expect("changed", "reset_password", stage.key, NEW_PASSWORD)
    stage.expect("changed", "reset_password", stage.key, NEW_PASSWORD + "!")
    assert len(list(folder.iterdir())) <= 1, "the folder has more than the receipt"
    same(tablet(stage).app(stage.fleet, stage.other).ask("move", NEW_PASSWORD + "!"), "active 10")
    stage.new_phone(stored="unsaved")
    stage.expect("refused maybe_changed", "recover", PASSWORD)
    stage.expect(f"key {stage.key} 10", "recover", NEW_PASSWORD + "!")


@case
def a_receipt_of_the_old_fleet_guards_the_password_though_no_file_has_named_both(stage: Stage) -> None:
    choose_a_folder(stage)
    enroll_in_the_old(stage)
    stage.new_phone(stage.other.file, stage.other.credentials(stage.name), stored="unsaved")
    stage.expect("changed", "reset_password", stage.key, NEW_PASSWORD)
    same(tablet(stage).app(stage.fleet, stage.other).ask("move", NEW_PASSWORD), "active 10")
    for password, outcome in [(PASSWORD, "refused maybe_changed"), (NEW_PASSWORD, f"key {stage.key} 10")]:
        stage.new_phone(stored="unsaved")
        stage.expect(outcome, "recover", password)


@case
def a_receipt_of_the_same_name_in_a_fleet_that_it_has_not_come_from_refuses_nothing(stage: Stage) -> None:
    choose_a_folder(stage)
    enroll_in_the_old(stage)
    same(stage.fleet.rust("enroll", stage.name, password=PASSWORD, key=stage.key), "enrolled 10")
    stage.new_phone(stage.other.file, stage.other.credentials(stage.name), stored="unsaved")
    stage.expect("changed", "reset_password", stage.key, NEW_PASSWORD)
    stage.new_phone(stored="unsaved")
    stage.expect(f"key {stage.key} 10", "recover", PASSWORD)


@case
def nothing_leaves_for_a_successor_whose_pepper_is_wrong(stage: Stage) -> None:
    credentials = f"{with_pepper(stage, bytes(32))},{stage.other.credentials(stage.name)}"
    stage.new_phone({**stage.fleet.file, "predecessor": stage.other.file}, credentials)
    stage.expect("denied other_pepper", "enroll", PASSWORD, stage.key)
    enroll_in_the_old(stage)
    stage.expect("denied other_pepper", "move", PASSWORD)
    same(stage.other.rust("status", stage.name), "active 10")


@case
def a_token_with_no_pepper_tag_serves_for_all_but_a_repair(stage: Stage) -> None:
    stage.new_phone(credentials=stage.fleet.untagged_credentials(stage.name))
    stage.expect("enrolled 10", "enroll", PASSWORD, stage.key)
    stage.expect("changed", "change_password", PASSWORD, NEW_PASSWORD)
    stage.expect("changed", "reset_password", stage.key, PASSWORD)
    stage.expect("denied", "repair", stage.key, NEW_PASSWORD)
    stage.expect(f"key {stage.key} 10", "recover", PASSWORD)


@case
def a_token_with_no_pepper_tag_enrolls_in_a_successor_and_moves_no_record(stage: Stage) -> None:
    old = stage.relay(stage.other)
    enroll_in_the_old(stage)
    credentials = f"{stage.fleet.untagged_credentials(stage.name)},{stage.other.credentials(stage.name)}"
    stage.new_phone({**stage.fleet.file, "predecessor": old.file}, credentials)
    stage.expect("denied", "move", PASSWORD)
    same(old.finishes, [])
    stage.expect("erased", "erase", PASSWORD)
    stage.expect("enrolled 10", "enroll", PASSWORD, stage.key)
    same(stage.fleet.rust("recover", stage.name, password=PASSWORD), f"key {stage.key} 10")


@case
def a_typo_that_is_repeated_after_a_move_hears_the_successors_count(stage: Stage) -> None:
    enroll_in_the_old(stage)
    relay = behind_a_relay_to_the_old(stage, deadline_ms=SHORT_MS)
    relay.tamper = lose
    same(stage.phone.ask("recover", TYPO).split()[0], "unknown")
    app = tablet(stage).app(stage.fleet, stage.other)
    same([app.ask("move", PASSWORD), app.ask("recover", NEW_PASSWORD)], ["active 9", "wrong 8"])
    relay.tamper = lambda answer: answer
    stage.expect("wrong 8 outdated", "recover", TYPO)


@case
def a_preparation_with_a_successor_finds_the_fleet_and_then_gets_its_ticket(stage: Stage) -> None:
    enroll_in_the_old(stage)
    relay = behind_a_relay_to_the_old(stage)
    stage.expect("ok", "prepare")
    assert len(relay.calls) >= 2, relay.calls


def name_the_predecessor(stage: Stage) -> None:
    stage.fleet.order("predecessor", "--file", stage.other.folder / "fleet.json")


def new_fleet(stage: Stage) -> Fleet:
    """For a case whose orders would be in the way of later ones."""
    fleet: Fleet = stage.enter_context(Fleet.start("--cheap-stretching"))
    return fleet


@case
def a_deletion_that_leaves_a_named_predecessor_out_is_invalid(stage: Stage) -> None:
    stage.other, stage.fleet = stage.fleet, new_fleet(stage)
    name_the_predecessor(stage)
    enroll_in_the_old(stage)
    stage.new_phone(credentials=stage.fleet.credentials(stage.name, "--scope", "delete"))
    stage.expect("invalid", "delete")
    same(stage.fleet.rust("delete", stage.name), "invalid")
    new_phone(stage)
    stage.expect("active 10", "move", PASSWORD)
    stage.new_phone()
    stage.expect("locked", "delete")

    # Nor is a name confirmed deleted whose key is in another successor.
    stage.name += "+"
    enroll_in_the_old(stage)
    same(tablet(stage).app(new_fleet(stage), stage.other).ask("move", PASSWORD), "active 10")
    new_phone(stage, scope="delete")
    stage.expect("invalid", "delete")


@case
def an_account_that_last_saw_its_name_in_a_fleet_that_is_down_finds_it_in_the_successor(stage: Stage) -> None:
    enroll_in_the_old(stage)
    relay = behind_a_relay_to_the_old(stage, deadline_ms=SHORT_MS)
    stage.expect("active 10", "status")
    same(tablet(stage).app(stage.fleet, stage.other).ask("move", PASSWORD), "active 10")
    relay.is_down = True
    stage.expect(f"key {stage.key} 10", "recover", PASSWORD)


@case
def an_account_whose_own_move_went_unheard_needs_no_old_fleet(stage: Stage) -> None:
    enroll_in_the_old(stage)
    new, old = stage.relay(), stage.relay(stage.other)
    calls: dict[str, bytes] = {}
    new.holds = lambda call_id: calls.setdefault("parking", call_id) != call_id
    credentials = tablet(stage).app(stage.fleet, stage.other).credentials
    stage.new_phone({**new.file, "predecessor": old.file}, credentials, SHORT_MS)
    same(stage.phone.ask("move", PASSWORD).split()[0], "unknown")
    new.holds, old.is_down = lambda _: False, True
    new.release()
    stage.expect(f"key {stage.key} 10", "recover", PASSWORD)


@case
def a_prepared_app_that_knows_no_successor_hears_that_the_account_has_moved(stage: Stage) -> None:
    stage.other, stage.fleet = stage.fleet, stage.other
    for request in [("recover", PASSWORD), ("erase", PASSWORD), ("replace_key", PASSWORD, KEY)]:
        stage.name += "+"
        enroll_in_the_old(stage)
        stage.new_phone(stage.other.file, stage.other.credentials(stage.name))
        stage.expect("ok", "prepare")
        same(tablet(stage).app(stage.fleet, stage.other).ask("move", PASSWORD), "active 10")
        stage.expect("invalid", *request)


@case
def a_successors_spent_budget_for_writes_holds_up_only_enrollments(stage: Stage) -> None:
    stage.fleet = new_fleet(stage)
    name_the_predecessor(stage)
    stage.fleet.order("write-budget", "--writes", "0")
    new_phone(stage)
    stage.expect("unknown allowance_spent", "enroll", PASSWORD, stage.key)
    new_phone(stage)
    stage.expect("refused allowance_spent", "enroll", PASSWORD, stage.key)
    stage.expect("no_account", "status")
    stage.expect("no_account", "move", PASSWORD)
    stage.expect("locked", "delete")
    stage.expect("locked", "status")
