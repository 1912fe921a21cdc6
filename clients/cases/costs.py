"""Cases for what a call may cost, and for whose word ends it."""

import tempfile
from pathlib import Path

from cases import NEW_KEY, NEW_PASSWORD, SHORT_MS, TYPO, lose, same
from stage import PASSWORD, PATIENCE_S

HINTS = {1: "no_majority", 5: "bad_pass", 7: "credentials"}
OVERLOAD = 2

ALL = []


def restart_after(stage, *request, is_held):
    """The request gets no answer. If it `is_held`, the relay that this gives still has it."""
    relay = stage.relay()
    relay.tamper, relay.holds = lose, lambda _: is_held
    stage.new_phone(relay.file, deadline_ms=SHORT_MS)
    same(stage.phone.ask(*request).split()[0], "unknown")
    stage.new_phone()
    return relay


def choose_a_folder(stage):
    folder = stage.enter_context(tempfile.TemporaryDirectory())
    stage.expect("ok", "folder", folder)
    stage.callback(stage.phone.ask, "folder", "")
    return Path(folder)


def hold_a_typo_and_restart(stage):
    """Gives the relay before the new phone."""
    choose_a_folder(stage)
    stage.name += "+"
    stage.enroll()
    restart_after(stage, "recover", TYPO, is_held=True)
    return stage.relay()


def lose_the_answer_to_it_again(stage, relay):
    relay.tamper = lose
    stage.new_phone(relay.file, deadline_ms=SHORT_MS)
    same(stage.phone.ask("recover", TYPO).split()[0], "unknown")
    assert relay.answered.wait(PATIENCE_S)
    relay.tamper = lambda answer: answer


@ALL.append
def a_retyped_try_that_was_counted_is_not_said_to_be_free(stage):
    for op, fields, result in [("replace_key", {"key": NEW_KEY}, "changed"), ("erase", {}, "erased")]:
        lose_the_answer_to_it_again(stage, hold_a_typo_and_restart(stage))
        stage.expect_guesses_left(9)
        same(stage.fleet.rust(op, stage.name, password=PASSWORD, **fields), result)
        stage.expect("wrong 9 outdated", "recover", TYPO)
        stage.expect(f"key {NEW_KEY} 9" if fields else "no_account", "recover", PASSWORD)


@ALL.append
def a_write_that_follows_a_held_typo_is_not_made_anew_under_another_devices_password(stage):
    relay = hold_a_typo_and_restart(stage)
    relay.holds = lambda _: True
    stage.new_phone(relay.file, deadline_ms=SHORT_MS)
    same(stage.phone.ask("replace_key", PASSWORD, NEW_KEY).split()[0], "unknown")
    relay.holds = lambda _: False
    same(stage.fleet.rust("change_password", stage.name, password=PASSWORD, new_password=NEW_PASSWORD), "changed")
    stage.expect("refused overtaken", "replace_key", PASSWORD, NEW_KEY)
    stage.expect(f"key {stage.key} 10", "recover", NEW_PASSWORD)


@ALL.append
def an_app_that_never_acknowledges_pays_for_a_typo_on_each_new_screen(stage):
    choose_a_folder(stage)
    stage.enroll()
    for left in range(9, -1, -1):
        stage.new_screen()
        stage.expect(f"wrong {left}", "recover", TYPO)


@ALL.append
def a_retyped_try_hears_that_it_was_the_tenth_though_its_answer_is_lost(stage):
    relay = hold_a_typo_and_restart(stage)
    for left in range(9, 0, -1):
        same(stage.fleet.rust("recover", stage.name, password=f"typo-{left}"), f"wrong {left}")
    lose_the_answer_to_it_again(stage, relay)
    stage.expect("wrong 0", "recover", TYPO)


@ALL.append
def the_anchor_of_an_earlier_process_goes_with_its_record(stage):
    for outcome, *request in [("changed", "reset_password", stage.key, PASSWORD), ("locked", "delete")]:
        folder = choose_a_folder(stage)
        stage.name += "+"
        stage.enroll()
        restart_after(stage, "recover", TYPO, is_held=True)
        stage.expect(outcome, *request)
        same(list(folder.glob("*.anchor")), [])


@ALL.append
def a_typo_in_doubt_is_still_known_after_an_earlier_write_is_resumed(stage):
    choose_a_folder(stage)
    stage.enroll()
    restart_after(stage, "replace_key", PASSWORD, NEW_KEY, is_held=False)
    restart_after(stage, "recover", TYPO, is_held=False)
    stage.expect("changed", "resume", stage.phone.ask("receipt"))
    stage.new_phone()
    stage.expect("wrong 9", "recover", TYPO)


@ALL.append
def a_typo_whose_verdict_was_never_acknowledged_is_one_guess_after_a_restart(stage):
    choose_a_folder(stage)
    stage.enroll()
    for _ in range(3):
        stage.new_phone()
        stage.expect("wrong 9", "recover", TYPO)


@ALL.append
def a_held_typo_puts_no_call_in_doubt_once_the_key_has_come(stage):
    hold_a_typo_and_restart(stage)
    stage.expect(f"key {stage.key} 10", "recover", PASSWORD)
    stage.expect("ok", "prepare")
    same(stage.fleet.rust("erase", stage.name, password=PASSWORD), "erased")
    stage.expect("no_account", "replace_key", PASSWORD, NEW_KEY)


@ALL.append
def one_busy_site_does_not_hide_that_the_others_turn_the_pass_down(stage):
    relay = stage.relay()
    relay.is_down, relay.all_sites_hint, relay.first_hint = True, True, OVERLOAD
    for relay.hint in (5, 7):
        stage.new_phone(relay.file, deadline_ms=4000)
        stage.expect(f"refused {HINTS[relay.hint]}", "status")


@ALL.append
def a_typo_that_got_no_answer_is_one_guess_after_a_restart(stage):
    choose_a_folder(stage)
    stage.enroll()
    restart_after(stage, "recover", TYPO, is_held=False)
    stage.expect("wrong 8", "recover", "another-typo")
    stage.new_phone()
    stage.expect("wrong 8", "recover", TYPO)
    stage.expect("wrong 8", "erase", TYPO)
    relay = restart_after(stage, "erase", "a-third-typo", is_held=True)
    stage.expect("wrong 7", "replace_key", "a-third-typo", NEW_KEY)
    relay.release()
    restart_after(stage, "recover", PASSWORD, is_held=False)
    stage.expect(f"key {stage.key} 7", "recover", PASSWORD)


@ALL.append
def with_no_folder_a_typo_is_one_guess_until_a_verdict_comes(stage):
    stage.enroll()
    for _ in range(2):
        restart_after(stage, "recover", TYPO, is_held=True).release()
    for left in (9, 8):
        stage.new_phone()
        stage.expect(f"wrong {left}", "recover", TYPO)


@ALL.append
def a_write_that_finds_its_budget_spent_is_refused(stage):
    stage.enroll()
    stage.fleet.order("write-budget", "--writes", "0")
    stage.callback(stage.fleet.order, "write-budget", "--writes", str(10**9))
    # A status shows that this site's box has applied the order.
    stage.expect("active 10", "status")
    stage.expect("refused allowance_spent", "change_password", PASSWORD, NEW_PASSWORD)
    stage.expect("refused allowance_spent", "replace_key", TYPO, NEW_KEY)
    stage.expect("refused allowance_spent", "reset_password", stage.key, NEW_PASSWORD)
    stage.expect(f"key {stage.key} 10", "recover", PASSWORD)
    stage.name += "-2"
    stage.new_phone()
    stage.expect("refused allowance_spent", "enroll", PASSWORD, stage.key)


@ALL.append
def all_gateways_together_can_only_have_a_call_refused(stage):
    relay = stage.relay()
    relay.is_down, relay.all_sites_hint = True, True
    for relay.hint, obstacle in HINTS.items():
        stage.new_phone(relay.file, deadline_ms=SHORT_MS)
        stage.expect(f"refused {obstacle}", "recover", PASSWORD)
    new = stage.relay(stage.other)
    new.is_down, new.all_sites_hint, new.hint = True, True, relay.hint
    credentials = ",".join(fleet.credentials(stage.name) for fleet in (stage.other, stage.fleet))
    stage.new_phone({**new.file, "predecessor": relay.file}, credentials, SHORT_MS)
    stage.expect("refused credentials", "status")
