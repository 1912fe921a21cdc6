"""What every client library must do. The cases run in this order."""

import base64
import hashlib
import os

import generations
from stage import PASSWORD, PATIENCE_S, wait_until

NEW_PASSWORD = "pear-orchard-77"
TYPO = "plum-tree-14"
NEW_KEY = os.urandom(32).hex()
# For a call that can end only at its deadline.
SHORT_MS = 5000

ALL = [*generations.ALL]


def case(function):
    ALL.append(function)
    return function


def same(got, expected):
    assert got == expected, f"got `{got}`, and should have got `{expected}`"


def once(fault):
    """Tampers with the first answer, and lets the rest through."""
    faults = iter([fault])
    return lambda answer: next(faults, lambda answer: answer)(answer)


def lose(_answer):
    return None


@case
def a_typo_costs_one_guess_and_the_right_password_none(stage):
    stage.enroll()
    stage.new_phone()
    stage.expect("ok", "prepare")
    stage.expect("wrong 9", "recover", TYPO)
    stage.expect(f"key {stage.key} 9", "recover", PASSWORD)
    stage.expect("active 9", "status")


@case
def a_typo_in_a_change_that_the_scope_does_not_allow_costs_no_guess(stage):
    stage.enroll()
    stage.new_phone(credentials=stage.fleet.credentials(stage.name, "--scope", "recover"))
    stage.expect("denied", "change_password", TYPO, NEW_PASSWORD)
    stage.expect(f"key {stage.key} 10", "recover", PASSWORD)


@case
def a_password_that_was_called_wrong_costs_no_second_guess_until_the_record_changes(stage):
    stage.enroll()
    stage.expect("wrong 9", "recover", NEW_PASSWORD)
    stage.expect("wrong 9", "recover", NEW_PASSWORD)
    stage.expect("wrong 8", "recover", TYPO)
    stage.expect("wrong 8", "erase", NEW_PASSWORD)
    same(stage.fleet.rust("change_password", stage.name, password=PASSWORD, new_password=NEW_PASSWORD), "changed")
    stage.expect(f"key {stage.key} 8", "recover", NEW_PASSWORD)


@case
def a_typo_is_the_same_guess_from_another_keypad_and_with_a_space(stage):
    stage.enroll()
    for typo in ("8302917", "۸۳۰۲۹۱۷", "8302917 "):
        stage.expect("wrong 9", "recover", typo)


@case
def a_gateway_that_asks_for_a_wait_in_place_of_an_answer_costs_no_guess(stage):
    stage.enroll()
    relay = stage.relay()
    stage.new_phone(relay.file, deadline_ms=SHORT_MS)
    for outcome, *request in [("wrong 9", "recover", TYPO), *WRITES]:
        # The box has acted, and the gateway says `overload`, for 100 ms.
        relay.tamper = lambda answer: answer[:9] + bytes([1, 2, 5])
        relay.answered.clear()
        while not relay.answered.is_set():
            said = stage.phone.ask(*request)
        same(said, "unknown overload")
        relay.tamper = lambda answer: answer
        while (said := stage.phone.ask(*request)).startswith("unknown no_answer"):
            pass
        same(said, outcome)
    same(stage.fleet.rust("enroll", stage.name, password=PASSWORD, key=stage.key), "enrolled 9")


@case
def the_tenth_guess_locks_the_account(stage):
    stage.enroll()
    for left in range(9, 0, -1):
        stage.expect(f"wrong {left}", "recover", f"{TYPO}{left}")
    stage.expect(f"key {stage.key} 1", "recover", PASSWORD)
    stage.expect("wrong 0", "recover", TYPO)
    stage.expect("locked", "recover", PASSWORD)
    stage.expect("locked", "enroll", PASSWORD, stage.key)
    same(stage.fleet.rust("recover", stage.name, password=PASSWORD), "locked")


@case
def each_client_recovers_the_others_key_at_either_cost(stage):
    # The second pair is one password as two keyboards spell it.
    spellings = [
        ("ana", PASSWORD, PASSWORD),
        ("zoe\u0308", "Cafe\u0301 ４１ ﬁg 한 🔑 ", "Caf\u00e9 41 fig \u1112\u1161\u11ab 🔑 "),
    ]
    fleets = (stage.fleet, stage.other)
    for stage.fleet in fleets:
        for stage.name, typed, retyped in spellings:
            stage.new_phone()
            stage.expect("enrolled 10", "enroll", typed, stage.key)
            same(stage.fleet.rust("recover", stage.name, password=retyped), f"key {stage.key} 10")
            stage.name += " in Rust"
            same(stage.fleet.rust("enroll", stage.name, password=typed, key=NEW_KEY), "enrolled 10")
            stage.new_phone()
            stage.expect(f"key {NEW_KEY} 10", "recover", retyped)


@case
def characters_from_after_unicode_14_give_the_same_bytes_in_each_client(stage):
    # Versions 15 to 18 each added one of these, and NFKC changes it from then on.
    password = "plum-\U0001e030\U0001ccd6\ua7f1\u209d"
    same(stage.fleet.rust("enroll", stage.name, password=password, key=stage.key), "enrolled 10")
    stage.new_phone()
    stage.expect(f"key {stage.key} 10", "recover", password)


@case
def a_record_of_another_cost_costs_no_guess(stage):
    stage.enroll()
    stage.new_phone({**stage.fleet.file, "stretching": {"memory_kib": 16, "passes": 2, "lanes": 1}})
    stage.expect(f"key {stage.key} 10", "recover", PASSWORD)


@case
def a_preparation_from_before_the_enrollment_is_not_believed(stage):
    stage.new_phone()
    stage.expect("ok", "prepare")
    same(stage.fleet.rust("enroll", stage.name, password=PASSWORD, key=stage.key), "enrolled 10")
    stage.expect(f"key {stage.key} 10", "recover", PASSWORD)


@case
def a_preparation_from_before_a_change_costs_no_guess(stage):
    stage.enroll()
    stage.expect("ok", "prepare")
    same(stage.fleet.rust("change_password", stage.name, password=PASSWORD, new_password=NEW_PASSWORD), "changed")
    stage.expect(f"key {stage.key} 10", "recover", NEW_PASSWORD)


@case
def a_new_password_and_a_new_key_hold_and_the_count_stays(stage):
    stage.enroll()
    stage.expect("wrong 9", "change_password", TYPO, NEW_PASSWORD)
    stage.expect("changed", "change_password", PASSWORD, NEW_PASSWORD)
    same(stage.fleet.rust("recover", stage.name, password=NEW_PASSWORD), f"key {stage.key} 9")
    stage.expect("wrong 8", "replace_key", PASSWORD, NEW_KEY)
    stage.expect("changed", "replace_key", NEW_PASSWORD, NEW_KEY)
    same(stage.fleet.rust("recover", stage.name, password=NEW_PASSWORD), f"key {NEW_KEY} 8")


@case
def a_change_of_password_never_writes_back_a_key_that_has_been_replaced_meanwhile(stage):
    stage.enroll()
    relay, replaced = stage.relay(), []

    def replace_key(answer):
        replaced.append(stage.fleet.rust("replace_key", stage.name, password=PASSWORD, key=NEW_KEY))
        return answer

    relay.tamper = once(replace_key)
    stage.new_phone(relay.file)
    # While its first answer is held up, the phone may recover again, and then rightly carry the new key over.
    password = NEW_PASSWORD if stage.phone.ask("change_password", PASSWORD, NEW_PASSWORD) == "changed" else PASSWORD
    wait_until(lambda: replaced, "the other device had its answer")
    key = NEW_KEY if replaced == ["changed"] else stage.key
    same(stage.fleet.rust("recover", stage.name, password=password).split()[:2], ["key", key])


@case
def an_account_enrolls_again_only_after_its_erasure(stage):
    stage.enroll()
    stage.expect("exists", "enroll", NEW_PASSWORD, NEW_KEY)
    stage.expect("wrong 9", "erase", TYPO)
    stage.expect("erased", "erase", PASSWORD)
    stage.expect("no_account", "status")
    stage.expect("enrolled 9", "enroll", NEW_PASSWORD, NEW_KEY)
    stage.expect(f"key {NEW_KEY} 9", "recover", NEW_PASSWORD)


@case
def the_key_resets_a_forgotten_password_and_gives_no_guess_back(stage):
    stage.enroll()
    stage.expect("wrong 9", "recover", TYPO)
    stage.expect("invalid", "reset_password", NEW_KEY, NEW_PASSWORD)
    stage.expect("invalid", "reset_password", stage.key, "123456")
    relay = stage.relay()
    relay.tamper = once(lose)
    stage.new_phone(relay.file)
    stage.expect("changed", "reset_password", stage.key, NEW_PASSWORD)
    same(stage.fleet.rust("recover", stage.name, password=NEW_PASSWORD), f"key {stage.key} 9")
    stage.expect("wrong 8", "recover", PASSWORD)
    same(stage.fleet.rust("reset_password", stage.name, key=stage.key, new_password=PASSWORD), "changed")
    stage.expect(f"key {stage.key} 8", "recover", PASSWORD)


@case
def deletion_locks_the_name_for_good(stage):
    stage.enroll()
    stage.expect("locked", "delete")
    stage.expect("locked", "recover", PASSWORD)
    stage.expect("locked", "reset_password", stage.key, NEW_PASSWORD)
    stage.expect("locked", "enroll", NEW_PASSWORD, NEW_KEY)
    same(stage.fleet.rust("status", stage.name), "locked")


@case
def weak_and_empty_passwords_and_bad_credentials_cost_nothing(stage):
    stage.enroll()
    for weak in ["", "123456", "Password", "ｑｗｅｒｔｙ", "üüüüüüüü", "x7", "4821"]:
        stage.expect("invalid", "enroll", weak, stage.key)
        stage.expect("invalid", "change_password", PASSWORD, weak)
    stage.expect("invalid", "recover", "")
    stage.new_phone(credentials="no credentials", outcome="denied")
    stage.new_phone(credentials=stage.other.credentials(stage.name), outcome="denied")
    own, foreign = stage.fleet.credentials(stage.name), stage.other.credentials(stage.name)
    with_forged_signature = own.rsplit(".", 1)[0] + "." + foreign.rsplit(".", 1)[1]
    with_foreign_pass = foreign.split("~")[0] + "~" + own.split("~")[1]
    for credentials, outcome in [(with_forged_signature, "denied"), (with_foreign_pass, "refused bad_pass")]:
        stage.new_phone(credentials=credentials)
        stage.expect(outcome, "recover", TYPO)
    stage.expect_guesses_left(10)


def with_pepper(stage, pepper):
    """Good credentials, but for their pepper."""
    head, token = stage.fleet.credentials(stage.name).split("~")
    pass_and_key = base64.urlsafe_b64decode(head + "=")[:48]
    return base64.urlsafe_b64encode(pass_and_key + pepper).decode().rstrip("=") + "~" + token


@case
def a_wrong_pepper_costs_no_guess_and_overwrites_nothing(stage):
    stage.enroll()
    relay = stage.relay()
    stage.new_phone(relay.file, with_pepper(stage, bytes(32)))
    for request in [
        ("recover", PASSWORD),
        ("recover", TYPO),
        ("change_password", PASSWORD, NEW_PASSWORD),
        ("replace_key", PASSWORD, NEW_KEY),
        ("erase", PASSWORD),
        ("reset_password", stage.key, NEW_PASSWORD),
    ]:
        stage.expect("denied other_pepper", *request)
    same(relay.finishes, [])
    same(stage.fleet.rust("recover", stage.name, password=PASSWORD), f"key {stage.key} 10")


@case
def a_wrong_pepper_makes_no_record_and_repairs_none(stage):
    stage.new_phone(credentials=with_pepper(stage, bytes(32)))
    stage.expect("denied other_pepper", "enroll", PASSWORD, stage.key)
    stage.enroll()
    stage.new_phone(credentials=with_pepper(stage, bytes(32)))
    stage.expect("denied other_pepper", "repair", stage.key, NEW_PASSWORD)
    same(stage.fleet.rust("recover", stage.name, password=PASSWORD), f"key {stage.key} 10")


@case
def the_key_repairs_a_record_that_was_made_with_a_wrong_pepper(stage):
    with stage.fleet.with_another_pepper_secret() as misled:
        same(misled.rust("enroll", stage.name, password=PASSWORD, key=stage.key, deadline_ms=60_000), "enrolled 10")
    stage.new_phone()
    stage.expect("denied other_pepper", "recover", PASSWORD)
    stage.expect("invalid", "repair", NEW_KEY, NEW_PASSWORD)
    stage.expect("changed", "repair", stage.key, NEW_PASSWORD)
    same(stage.fleet.rust("recover", stage.name, password=NEW_PASSWORD), f"key {stage.key} 10")


@case
def a_peppered_fleet_gets_no_record_without_a_pepper(stage):
    stage.new_phone(credentials=with_pepper(stage, b""), outcome="denied")
    # With a file that has been tampered with, the phone sends one, and the box refuses it.
    stage.new_phone({**stage.fleet.file, "pepper": None}, with_pepper(stage, b""))
    stage.expect("invalid", "enroll", PASSWORD, stage.key)
    same(stage.fleet.rust("status", stage.name), "no_account")


@case
def a_cost_below_the_founders_gets_no_proof(stage):
    stage.enroll()
    relay, cost = stage.relay(), {"memory_kib": 16, "passes": 2, "lanes": 1}
    stage.new_phone({**relay.file, "stretching": cost, "least_stretching": cost})
    stage.expect("refused cost", "recover", PASSWORD)
    same(relay.finishes, [])


@case
def the_name_is_the_apps_and_never_the_tokens(stage):
    stage.new_phone(credentials=stage.fleet.credentials(stage.name + "#0"), outcome="denied")
    for name in (stage.name, stage.name + "#0"):
        same(stage.fleet.rust("status", name), "no_account")


@case
def a_call_whose_reply_is_lost_or_forged_takes_effect_once(stage):
    def forge(answer):
        return answer[:-1] + bytes([answer[-1] ^ 1])

    for left, fault in [(9, lose), (8, forge)]:
        for outcome, *request in [
            (f"enrolled {left + 1}", "enroll", PASSWORD, stage.key),
            (f"wrong {left}", "recover", TYPO),
            (f"key {stage.key} {left}", "recover", PASSWORD),
            ("changed", "replace_key", PASSWORD, NEW_KEY),
            ("erased", "erase", PASSWORD),
        ]:
            with stage.relay() as relay:
                relay.tamper = once(fault)
                stage.new_phone(relay.file)
                stage.expect(outcome, *request)
                assert len(relay.finishes) > 1, "the reply was not lost"
    stage.new_phone()
    stage.expect("enrolled 8", "enroll", PASSWORD, stage.key)
    stage.expect_guesses_left(8)


@case
def a_try_whose_every_reply_is_lost_is_unknown_and_costs_no_more_when_typed_again(stage):
    stage.enroll()
    relay = stage.relay()
    # The gateway hides the verdict behind a refusal, in the hope that the person spends another guess.
    no_majority = bytes([1, 1])
    for left, fault in [(9, lose), (8, lambda answer: answer[:9] + no_majority)]:
        relay.tamper = fault
        relay.answered.clear()
        stage.new_phone(relay.file, deadline_ms=SHORT_MS)
        stage.expect("ok", "prepare")
        same(stage.phone.ask("recover", TYPO).split()[0], "unknown")
        assert relay.answered.wait(PATIENCE_S)
        stage.expect_guesses_left(left)
        relay.tamper = lambda answer: answer
        stage.expect(f"wrong {left}", "recover", TYPO)
        stage.expect_guesses_left(left)


@case
def a_typo_that_is_typed_again_shows_the_guesses_that_are_left_now(stage):
    stage.enroll()
    relay = stage.relay()
    relay.tamper = lose
    stage.new_phone(relay.file, deadline_ms=SHORT_MS)
    stage.expect("ok", "prepare")
    same(stage.phone.ask("recover", TYPO).split()[0], "unknown")
    assert relay.answered.wait(PATIENCE_S)
    same(stage.fleet.rust("recover", stage.name, password="another typo"), "wrong 8")
    relay.tamper = lambda answer: answer
    stage.expect("wrong 8", "recover", TYPO)
    stage.expect_guesses_left(8)


@case
def a_repeat_says_that_its_wrong_is_outdated_once_the_password_has_been_changed(stage):
    stage.enroll()
    relay = stage.relay()
    relay.tamper = lose
    stage.new_phone(relay.file, deadline_ms=SHORT_MS)
    stage.expect("ok", "prepare")
    same(stage.phone.ask("recover", NEW_PASSWORD).split()[0], "unknown")
    assert relay.answered.wait(PATIENCE_S)
    same(stage.fleet.rust("change_password", stage.name, password=PASSWORD, new_password=NEW_PASSWORD), "changed")
    relay.tamper = lambda answer: answer
    stage.expect("wrong 9 outdated", "recover", NEW_PASSWORD)
    stage.expect(f"key {stage.key} 9", "recover", NEW_PASSWORD)


def hold_back(stage, *request, file=None):
    """Has a write end as unknown, with its `finish` held by the relay that this gives."""
    relay, receipt = stage.relay(), stage.phone.ask("receipt")
    stage.new_phone({**relay.file, **(file or {})}, deadline_ms=SHORT_MS)
    # A busy machine may not get as far as the write in one deadline.
    while stage.phone.ask("receipt") == receipt:
        # A change of password first recovers the key.
        passed = []
        relay.holds = lambda call, passed=passed: request[0] != "change_password" or (passed.append(call), passed[0])[1] != call
        assert stage.phone.ask(*request).split()[0] in ("unknown", "refused")
    wait_until(lambda: relay.held_calls, "the write reached the relay")
    relay.holds = lambda call: False
    return relay


WRITES = [
    ("changed", "change_password", PASSWORD, NEW_PASSWORD),
    ("changed", "replace_key", NEW_PASSWORD, NEW_KEY),
    ("erased", "erase", NEW_PASSWORD),
]


@case
def a_write_that_is_repeated_with_new_credentials_and_at_a_new_cost_hears_its_result_for_nothing(stage):
    stage.enroll()
    for outcome, *request in WRITES:
        hold_back(stage, *request, file={"stretching": {"memory_kib": 16, "passes": 2, "lanes": 1}}).release()
        stage.expect("ok", "renew", stage.fleet.credentials(stage.name))
        stage.expect(outcome, *request)
    stage.expect("enrolled 10", "enroll", PASSWORD, stage.key)


@case
def a_write_that_is_made_again_does_not_claim_a_record_that_the_phone_has_seen_gone(stage):
    stage.enroll()
    hold_back(stage, "replace_key", PASSWORD, NEW_KEY).release()
    same(stage.fleet.rust("erase", stage.name, password=PASSWORD), "erased")
    stage.expect("no_account", "status")
    stage.expect("unknown maybe_changed", "replace_key", PASSWORD, NEW_KEY)


def with_check(version, fleet, body, name):
    return (body + hashlib.sha256(b"hushvault v%d receipt" % version + fleet + body + name.encode()).digest()[:4]).hex()


@case
def a_receipt_tells_a_new_phone_what_became_of_a_write(stage):
    stage.enroll()
    for outcome, *request in [("wrong 9", "erase", TYPO), ("changed", "reset_password", stage.key, PASSWORD), *WRITES]:
        relay, receipt = hold_back(stage, *request), stage.phone.ask("receipt")
        # Its bytes are specified, so any client can take up another's.
        body, fleet = bytes.fromhex(receipt)[:55], bytes.fromhex(stage.fleet.file["fleet"])
        same(receipt, with_check(5, fleet, body, stage.name))
        kind = ["change_password", "replace_key", "erase", "reset_password"].index(request[0])
        same(body[:15], bytes([5, 128]) + body[2:6] + bytes([kind]) + body[2:6] * 2)
        of_version_4 = with_check(4, fleet, bytes([128 + kind]) + body[11:], stage.name)
        stage.new_phone()
        stage.expect("invalid", "resume", receipt[2:])
        stage.expect("unknown not_yet", "resume", receipt)
        stage.new_phone()
        stage.expect("unknown not_yet", "resume", of_version_4)
        relay.release()
        for text in (receipt, of_version_4):
            stage.new_phone()
            stage.expect(outcome, "resume", text)
    stage.expect("enrolled 9", "enroll", PASSWORD, stage.key)


@case
def a_receipt_does_not_answer_for_a_later_change_that_never_left(stage):
    stage.enroll()
    relay = hold_back(stage, "replace_key", PASSWORD, NEW_KEY)
    relay.tamper = lose
    assert stage.phone.ask("change_password", PASSWORD, NEW_PASSWORD).split()[0] in ("unknown", "refused")
    relay.release()
    stage.new_phone()
    stage.expect("unknown own_change", "resume", stage.phone.ask("receipt"))


@case
def a_change_that_a_new_phone_makes_again_costs_no_guess_though_the_first_arrives_meanwhile(stage):
    stage.enroll()
    relay = hold_back(stage, "change_password", PASSWORD, NEW_PASSWORD)
    receipt = stage.phone.ask("receipt")
    stage.new_phone()
    stage.expect("unknown not_yet", "resume", receipt)
    relay.release()
    stage.expect("refused earlier_change", "change_password", PASSWORD, NEW_PASSWORD)
    stage.expect(f"key {stage.key} 10", "recover", NEW_PASSWORD)


@case
def a_stored_receipt_spares_the_old_password_though_an_earlier_write_than_its_own_arrives(stage):
    stage.enroll()
    first = hold_back(stage, "reset_password", stage.key, NEW_PASSWORD)
    second = stage.relay()
    second.holds = lambda call: True
    stage.new_phone(second.file, deadline_ms=SHORT_MS, stored=stage.phone.ask("receipt"))
    assert stage.phone.ask("reset_password", stage.key, "medlar-row-9").split()[0] in ("unknown", "refused")
    first.release()
    stage.new_phone(stored=stage.phone.ask("receipt"))
    stage.expect("refused own_change", "recover", PASSWORD)
    stage.expect(f"key {stage.key} 10", "recover", NEW_PASSWORD)


@case
def an_account_that_cannot_save_a_receipt_replaces_no_password(stage):
    stage.enroll()
    relay = stage.relay()
    stage.new_phone(relay.file, stored="unsaved")
    stage.expect("refused not_saved", "change_password", PASSWORD, NEW_PASSWORD)
    stage.expect("refused not_saved", "reset_password", stage.key, NEW_PASSWORD)
    stage.expect("refused not_saved", "repair", stage.key, NEW_PASSWORD)
    same(relay.finishes, [])
    stage.expect("changed", "replace_key", PASSWORD, NEW_KEY)


@case
def a_write_that_another_device_has_overtaken_is_refused_for_nothing(stage):
    stage.enroll()
    relay = hold_back(stage, "replace_key", PASSWORD, NEW_KEY)
    same(stage.fleet.rust("change_password", stage.name, password=PASSWORD, new_password=NEW_PASSWORD), "changed")
    stage.expect("refused overtaken", "replace_key", PASSWORD, NEW_KEY)
    stage.new_phone()
    stage.expect("refused overtaken", "resume", stage.phone.ask("receipt"))
    relay.release()
    stage.expect(f"key {stage.key} 10", "recover", NEW_PASSWORD)


@case
def a_false_fleet_is_refused_and_gets_no_proof(stage):
    # The impostor has working gateways and passes. It lacks only the key that the app ships.
    stage.enroll()
    relay = stage.relay()
    stage.new_phone({**relay.file, "key": stage.other.file["key"]})
    stage.expect("refused false_fleet", "recover", TYPO)
    stage.expect("refused false_fleet", "enroll", NEW_PASSWORD, NEW_KEY)
    same(relay.finishes, [])
    stage.expect_guesses_left(10)


@case
def a_later_fleet_file_is_taken_and_kept_and_a_false_or_older_one_is_not(stage):
    stage.enroll()
    old, moved = stage.relay(), stage.relay()
    nowhere = {**old.file, "sites": [[{"url": "http://127.0.0.1:1"}]] * 3}
    older = stage.fleet.issue(nowhere)
    latest = stage.fleet.issue({**moved.file, "stretching": {"memory_kib": 64, "passes": 2, "lanes": 1}})
    stage.new_phone(old.file)
    stage.expect("none", "refresh")
    stage.fleet.serve(latest)
    wait_until(lambda: stage.phone.ask("refresh") == latest.hex(), "the phone took the file")
    stage.new_screen()
    stage.expect(f"key {stage.key} 10", "recover", PASSWORD)
    assert moved.finishes and not old.finishes

    stage.new_phone(nowhere)
    stage.expect("ok", "adopt", latest.hex())
    for bad in (older, older.replace(b'serial\\":', b'serial\\":9'), b"junk"):
        stage.expect("invalid", "adopt", bad.hex())
    stage.new_screen()
    stage.expect(f"key {stage.key} 10", "recover", PASSWORD)


@case
def no_majority_is_told_before_the_deadline_and_costs_nothing(stage):
    stage.enroll()
    stage.pause(*stage.fleet.boxes[1:])
    wait_until(lambda: not any(map(stage.fleet.serves, range(3))), "the gateways noticed")
    stage.new_phone(deadline_ms=SHORT_MS)
    stage.expect("refused no_majority", "recover", TYPO)
    assert "no_majority" in stage.phone.ask("told").split()
    stage.close()
    stage.expect_guesses_left(10)


def gets_past(stage, fault):
    """The fault strikes site 0, which the phone asks first, and finds one phone prepared and another not."""
    stage.enroll()
    stage.expect("ok", "prepare")
    fault()
    stage.expect("wrong 9", "recover", TYPO)
    stage.new_phone()
    stage.expect(f"key {stage.key} 9", "recover", PASSWORD)


@case
def the_client_gets_past_a_paused_gateway(stage):
    gets_past(stage, lambda: stage.pause(stage.fleet.gateways[0]))


@case
def the_client_gets_past_a_paused_box(stage):
    gets_past(stage, lambda: stage.pause(stage.fleet.boxes[0]))


@case
def the_client_gets_past_a_dead_box(stage):
    gets_past(stage, lambda: stage.kill(stage.fleet.boxes[0]))


@case
def the_client_gets_past_a_dead_gateway(stage):
    gets_past(stage, lambda: stage.kill(stage.fleet.gateways[0]))
