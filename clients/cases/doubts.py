"""Cases for what an account remembers of its calls in doubt, with a damaged receipt or with two fleets."""

import tempfile
import threading

from cases import NEW_KEY, NEW_PASSWORD, SHORT_MS, TYPO, hold_back, lose, same
from costs import choose_a_folder
from stage import PASSWORD, PATIENCE_S, wait_until
from two_fleets import Name

NO_MAJORITY, BAD_PASS = 1, 5

ALL = []
NATIVE = []


class TwoFleets:
    """An account in the old fleet, and a relay before each fleet. The old one is that with the cheap stretching."""

    def __init__(self, stage):
        self.stage = stage
        self.old = stage.relay(stage.fleet)
        self.new = stage.relay(stage.other)
        stage.enroll()

    def new_phone(self, deadline_ms=60_000, stored=""):
        stage = self.stage
        credentials = ",".join(fleet.credentials(stage.name) for fleet in (stage.other, stage.fleet))
        stage.new_phone({**self.new.file, "predecessor": self.old.file}, credentials, deadline_ms, stored=stored)

    def lose_the_answer(self, *request):
        self.new_phone(SHORT_MS)
        self.old.tamper = lose
        same(self.result(*request), "unknown")
        assert self.old.answered.wait(PATIENCE_S)
        self.old.tamper = lambda answer: answer

    def cut_the_new_off_once_the_old_answers(self):
        def cut(answer):
            self.new.is_down = True
            return answer

        self.old.tamper = cut

    def result(self, *request):
        return self.stage.phone.ask(*request).split()[0]


@ALL.append
def a_damaged_receipt_stays_in_doubt_while_its_write_can_arrive(stage):
    stage.enroll()
    relay = hold_back(stage, "change_password", PASSWORD, NEW_PASSWORD)
    stage.new_phone(stored=stage.phone.ask("receipt")[:-10])
    stage.expect("refused maybe_changed", "recover", PASSWORD)
    stage.expect(f"key {stage.key} 10", "recover", PASSWORD)
    relay.release()
    stage.expect("refused maybe_changed", "recover", PASSWORD)
    stage.expect(f"key {stage.key} 10", "recover", NEW_PASSWORD)


@ALL.append
def a_try_is_refused_once_though_the_app_never_acknowledges(stage):
    choose_a_folder(stage)
    stage.enroll()
    for write in [("change_password", PASSWORD, NEW_PASSWORD), ("reset_password", stage.key, PASSWORD)]:
        stage.new_phone(stored="unsaved")
        stage.expect("changed", *write)
        for outcome in ["refused earlier_change", f"key {stage.key} 10", f"key {stage.key} 10"]:
            stage.new_phone(stored="unsaved")
            stage.expect(outcome, "recover", write[-1])


@ALL.append
def another_names_receipt_in_the_same_place_refuses_nothing(stage):
    choose_a_folder(stage)
    for _ in range(2):
        stage.name += "+"
        stage.enroll()
        stage.new_phone(stored="unsaved")
        stage.expect("changed", "change_password", PASSWORD, NEW_PASSWORD)


@ALL.append
def no_password_is_set_that_another_keyboard_would_type_otherwise(stage):
    texts = ["plum--tree-41", "plum\u2014tree-41", 'plum"tree"41', "plum\u00ab\u00a0tree\u00a0\u00bb41"]
    stage.new_phone()
    for text in texts:
        stage.expect("invalid", "enroll", text, stage.key)
    stage.expect("enrolled 10", "enroll", "it\u2019s-plum\u202641", stage.key)
    for text in texts:
        stage.expect("invalid", "change_password", "it's-plum...41", text)
        stage.expect("invalid", "reset_password", stage.key, text)
    stage.expect(f"key {stage.key} 10", "recover", "it's-plum...41")


@ALL.append
def a_known_typo_costs_no_second_guess_though_an_earlier_try_of_it_is_in_doubt(stage):
    stage.enroll()
    relay = stage.relay()
    relay.holds = lambda call: True
    stage.new_phone(relay.file, deadline_ms=SHORT_MS)
    same(stage.phone.ask("recover", TYPO).split()[0], "unknown")
    relay.holds = lambda call: False
    stage.expect("wrong 9", "erase", TYPO)
    stage.expect("wrong 9", "recover", TYPO)


@ALL.append
def a_repeat_does_not_say_erased_while_an_enrollment_is_in_doubt(stage):
    stage.enroll()
    relay = hold_back(stage, "erase", PASSWORD)
    relay.release()
    # An enrollment's first `finish` only hears the version.
    calls: dict[str, bytes] = {}
    relay.holds = lambda call: calls.setdefault("first", call) != call
    same(stage.phone.ask("enroll", PASSWORD, stage.key).split()[0], "unknown")
    stage.expect("unknown maybe_changed", "erase", PASSWORD)


@ALL.append
def a_deletion_stays_in_doubt_after_a_later_write(stage):
    stage.enroll()
    relay = stage.relay()
    relay.holds = lambda call: True
    stage.new_phone(relay.file, deadline_ms=SHORT_MS)
    same(stage.phone.ask("delete").split()[0], "unknown")
    relay.holds = lambda call: False
    stage.expect("changed", "replace_key", PASSWORD, NEW_KEY)
    relay.is_down = True
    same(stage.phone.ask("delete").split()[0], "unknown")


@ALL.append
def a_write_in_doubt_guards_the_password_after_another_device_has_moved_the_account(stage):
    two = TwoFleets(stage)
    two.lose_the_answer("reset_password", stage.key, NEW_PASSWORD)
    receipt = stage.phone.ask("receipt")
    two.new_phone()
    stage.expect("active 10", "move", NEW_PASSWORD)
    for stored, two.old.is_down in [(receipt, False), (receipt[2:], False), (receipt, True)]:
        two.new_phone(SHORT_MS, stored)
        stage.expect("active 10", "status")
        stage.expect("refused maybe_changed", "recover", PASSWORD)
        stage.expect(f"key {stage.key} 10", "recover", NEW_PASSWORD)


@ALL.append
def a_write_in_doubt_that_a_move_has_overtaken_refuses_nothing(stage):
    two = TwoFleets(stage)
    hold_back(stage, "reset_password", stage.key, NEW_PASSWORD)
    receipt = stage.phone.ask("receipt")
    two.new_phone(stored=receipt)
    stage.expect("active 10", "move", PASSWORD)
    stage.expect(f"key {stage.key} 10", "recover", PASSWORD)
    stage.expect("refused overtaken", "resume", receipt)


@ALL.append
def a_write_in_doubt_does_not_answer_for_a_later_one_that_never_left(stage):
    two = TwoFleets(stage)
    two.lose_the_answer("reset_password", stage.key, NEW_PASSWORD)
    receipt = stage.phone.ask("receipt")
    for password, result in [("medlar-row-9", "refused"), ("1234", "invalid")]:
        two.new_phone(SHORT_MS, receipt)
        two.old.is_down = two.new.is_down = True
        same(two.result("reset_password", stage.key, password), result)
        two.old.is_down = two.new.is_down = False
        stage.expect("unknown own_change", "resume", receipt)
        two.new_phone()
        stage.expect("unknown own_change", "resume", stage.phone.ask("receipt"))


@ALL.append
def a_deletion_in_doubt_between_two_fleets_is_not_refused_when_it_is_repeated(stage):
    two = TwoFleets(stage)
    two.new_phone(SHORT_MS)
    two.cut_the_new_off_once_the_old_answers()
    same(two.result("delete"), "unknown")
    two.old.is_down = True
    same(two.result("delete"), "unknown")


@ALL.append
def an_enrollment_in_doubt_between_two_fleets_is_not_refused_when_it_is_repeated(stage):
    two = TwoFleets(stage)
    stage.expect("erased", "erase", PASSWORD)
    two.new_phone(SHORT_MS)
    two.old.holds = lambda call: True
    for two.old.is_down in (False, True):
        same(two.result("enroll", PASSWORD, stage.key), "unknown")


@ALL.append
def an_erasure_in_doubt_between_two_fleets_that_are_both_vacant_gives_its_result(stage):
    stage.enroll()
    relay = stage.relay()
    relay.tamper = lose
    credentials = ",".join(fleet.credentials(stage.name) for fleet in (stage.fleet, stage.other))
    stage.new_phone({**relay.file, "predecessor": stage.other.file}, credentials, SHORT_MS)
    same(stage.phone.ask("erase", PASSWORD).split()[0], "unknown")
    relay.tamper = lambda answer: answer
    stage.expect("erased", "erase", PASSWORD)


@ALL.append
def one_site_cannot_deny_a_call_that_looks_for_its_fleet(stage):
    two = TwoFleets(stage)
    two.new_phone(SHORT_MS)
    two.old.is_down = two.new.is_down = True
    two.old.hint = BAD_PASS
    stage.expect("refused bad_pass", "status")


@ALL.append
def a_call_that_looks_for_its_fleet_tells_of_a_majority_that_is_lost_later(stage):
    two = TwoFleets(stage)
    two.new_phone(2 * SHORT_MS)
    two.old.is_down = two.new.is_down = two.old.all_sites_hint = True
    threading.Timer(2, setattr, (two.old, "hint", NO_MAJORITY)).start()
    same(two.result("status"), "refused")
    assert "no_majority" in stage.phone.ask("told").split()


@NATIVE.append
def a_deletion_that_is_cancelled_between_two_fleets_is_in_doubt(stage):
    two = TwoFleets(stage)
    two.new_phone()
    two.cut_the_new_off_once_the_old_answers()
    stage.expect("ok", "start", "delete")
    assert two.new.turned_away.wait(PATIENCE_S)
    stage.expect("unknown", "cancel")


@NATIVE.append
def a_restarted_app_finds_its_write_in_doubt_in_the_old_fleet(stage):
    two = TwoFleets(stage)
    stage.expect("ok", "folder", stage.enter_context(tempfile.TemporaryDirectory()))
    stage.callback(stage.phone.ask, "folder", "")
    two.lose_the_answer("replace_key", PASSWORD, NEW_KEY)
    two.new_phone(stored="unsaved")
    stage.expect("changed", "resume", stage.phone.ask("unsettled"))


@NATIVE.append
def a_write_that_is_cancelled_after_it_has_followed_a_move_keeps_its_receipt(stage):
    for resumes in (True, False):
        stage.name += "+"
        two = TwoFleets(stage)
        two.new_phone()
        stage.expect("ok", "prepare")
        tablet = Name(stage.name, stage.fleet, stage.other, stage.other).app(stage.other, stage.fleet)
        same(tablet.ask("move", PASSWORD), "active 10")
        two.new.holds = lambda call: True
        stage.expect("ok", "start", "replace_key", PASSWORD, NEW_KEY)
        wait_until(lambda new=two.new: new.held_calls, "the write reached the new fleet")
        stage.expect("unknown", "cancel")
        two.new.holds = lambda call: False
        two.new.release()
        stage.expect("ok", "acknowledge")
        if resumes:
            receipt = stage.phone.ask("unsettled")
            two.new_phone()
            stage.expect("unknown own_change", "resume", receipt)
        else:
            stage.expect("changed", "replace_key", PASSWORD, NEW_KEY)
