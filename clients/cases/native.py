"""What only a library over the Rust client can get wrong: the boundary between the languages."""

import contextlib
import json
import os
import socket
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

from cases import NEW_KEY, NEW_PASSWORD, TYPO, hold_back, lose, same
from stage import PASSWORD, PATIENCE_S, WORKSPACE, wait_until

# A call that waited for this deadline would be taken for hung.
NEVER_MS = 10 * PATIENCE_S * 1000

ALL = []


def case(function):
    ALL.append(function)
    return function


@case
def the_published_vectors_cross_the_boundary(stage):
    for vector in json.loads((WORKSPACE / "docs/vectors.json").read_text("utf-8"))["exchanges"]:
        given = [vector[name] for name in ("fleet", "account", "password", "backup_key")]
        cost = [vector["stretching"][name] for name in ("memory_kib", "passes", "lanes")]
        pepper = [vector["pepper"]] if "pepper" in vector else []
        stage.expect(f"{vector['verifier']} {vector['wrapped_key']}", "vector", *given, *cost, *pepper)


@case
def a_weak_password_has_a_reason(stage):
    stage.expect("that password is too common; choose another", "weakness", "123456")
    stage.expect("that password is too common; choose another", "weakness", "hunter2")
    stage.expect("that password is too short; add 3 or more characters", "weakness", "4821")
    stage.expect("ok", "weakness", "4821957")
    stage.expect("that password is too short; add 3 or more characters", "weakness", "4821957", 32)


@case
def a_key_must_have_32_bytes_and_is_never_printed(stage):
    stage.new_phone()
    stage.expect("invalid", "enroll", PASSWORD, stage.key[2:])
    stage.key = "5a" * 32
    stage.expect("enrolled 10", "enroll", PASSWORD, stage.key)
    stage.expect(f"key {stage.key} 10", "recover", PASSWORD)
    printed = stage.phone.ask("printed")
    assert "10" in printed and not any(byte in printed.lower() for byte in ("5a", "90", "zz")), printed


@case
def renewed_credentials_are_used_if_they_are_for_the_same_name(stage):
    own, foreign = stage.fleet.credentials(stage.name), stage.other.credentials(stage.name)
    stage.new_phone(credentials=own.rsplit(".", 1)[0] + "." + foreign.rsplit(".", 1)[1])
    stage.expect("denied", "status")
    stage.expect("denied", "renew", stage.fleet.credentials(stage.name + "#0"))
    stage.expect("ok", "renew", own)
    stage.expect("no_account", "status")


@case
def typing_costs_no_guess_and_only_the_text_of_the_tap_counts(stage):
    def type_in(field, text):
        for length in range(len(text) + 1):
            stage.expect("ok", "typed", field, text[:length])

    # The other fleet stretches at the standard cost.
    stage.new_phone(stage.other.file, stage.other.credentials(stage.name))
    stage.expect("ok", "start", "prepare")
    type_in("new", PASSWORD)
    stage.expect("enrolled 10", "enroll", PASSWORD, stage.key)
    type_in("current", TYPO)
    stage.expect(f"key {stage.key} 10", "recover", PASSWORD)
    type_in("current", PASSWORD)
    type_in("new", "poir\u00e9-bush-52")
    stage.expect("changed", "change_password", PASSWORD, "poir\u00e9-bush-52")
    assert stage.other.rust("recover", stage.name, password="poire\u0301-bush-52") == f"key {stage.key} 10"


@case
def a_call_takes_over_from_a_preparation_and_can_be_cancelled_at_no_cost(stage):
    stage.enroll()
    stage.pause(*stage.fleet.gateways)
    stage.new_phone(deadline_ms=NEVER_MS)
    stage.expect("ok", "start", "prepare")
    stage.expect("invalid", "recover", "")
    for request in (["prepare"], ["recover", TYPO]):
        stage.expect("ok", "start", *request)
        stage.expect("refused", "cancel")
    stage.close()
    stage.expect("active 10", "status")


@case
def a_try_that_is_cancelled_after_its_proof_is_unknown_and_costs_no_more_when_typed_again(stage):
    stage.enroll()
    relay = stage.relay()
    relay.tamper = lose
    stage.new_phone(relay.file, deadline_ms=NEVER_MS)
    stage.expect("ok", "start", "recover", TYPO)
    assert relay.answered.wait(PATIENCE_S)
    stage.expect("unknown", "cancel")
    relay.tamper = lambda answer: answer
    stage.expect("wrong 9", "recover", TYPO)
    stage.expect_guesses_left(9)


@case
def a_call_that_is_cancelled_as_it_ends_is_unknown_and_gives_its_result_again_at_no_cost(stage):
    stage.enroll()
    for outcome, *request in [
        ("wrong 9", "recover", TYPO),
        ("changed", "replace_key", PASSWORD, NEW_KEY),
        ("changed", "change_password", PASSWORD, NEW_PASSWORD),
        ("erased", "erase", NEW_PASSWORD),
    ]:
        # To the library this is a call whose outcome the language drops on its way to the app.
        stage.expect("ok", "start", *request)
        stage.expect("ok", "join")
        stage.expect("ok", "prepare")
        stage.expect("unknown", "cancel")
        stage.expect(outcome, *request)
    stage.expect("enrolled 9", "enroll", PASSWORD, stage.key)


@case
def a_call_that_is_cancelled_before_it_begins_does_not_get_the_result_of_the_one_before(stage):
    stage.enroll()
    stage.expect("ok", "start", "replace_key", PASSWORD, NEW_KEY)
    stage.expect("ok", "join")
    stage.expect("none", "unsettled")
    # The library never hears of the next call, and so is only asked whether it may be committed.
    stage.expect("unknown", "cancel")
    receipt = stage.phone.ask("unsettled")
    stage.expect("active 10", "status")
    same(stage.phone.ask("unsettled"), receipt)
    stage.new_phone()
    stage.expect("unknown own_change", "resume", receipt)


@case
def a_call_that_is_cancelled_before_it_begins_leaves_the_one_before_settled(stage):
    stage.enroll()
    stage.expect("wrong 9", "recover", NEW_PASSWORD)
    same(stage.fleet.rust("change_password", stage.name, password=PASSWORD, new_password=NEW_PASSWORD), "changed")
    for outcome, *request in [(f"key {stage.key} 9", "recover", NEW_PASSWORD), ("erased", "erase", NEW_PASSWORD)]:
        stage.expect("ok", "withhold", *request)
        stage.expect("refused", "cancel")
        stage.expect(outcome, *request)
    stage.expect("ok", "withhold", "enroll", PASSWORD, stage.key)
    stage.expect("refused", "cancel")
    stage.expect("none", "unsettled")


@case
def a_folder_keeps_the_receipt_until_the_outcome_is_acknowledged(stage):
    folder = stage.enter_context(tempfile.TemporaryDirectory())
    stage.enroll()
    stage.expect("ok", "folder", folder)
    stage.callback(stage.phone.ask, "folder", "")
    for outcome in ("changed", "refused earlier_change"):
        stage.new_phone(stored="unsaved")
        stage.expect(outcome, "change_password", PASSWORD, NEW_PASSWORD)
    stage.expect("ok", "acknowledge")
    same(os.listdir(folder), [])
    stage.expect_guesses_left(10)


@case
def an_acknowledgement_during_a_call_is_not_for_that_call(stage):
    folder, relay = stage.enter_context(tempfile.TemporaryDirectory()), stage.relay()
    stage.enroll()
    stage.expect("ok", "folder", folder)
    stage.callback(stage.phone.ask, "folder", "")
    stage.new_phone(relay.file, stored="unsaved")
    relay.tamper = lambda answer: (time.sleep(1), answer)[1]
    stage.expect("ok", "start", "change_password", PASSWORD, NEW_PASSWORD)
    assert relay.answered.wait(PATIENCE_S)
    stage.expect("ok", "acknowledge")
    stage.expect("ok", "join")
    stage.new_phone(stored="unsaved")
    stage.expect("refused earlier_change", "recover", PASSWORD)


@case
def a_write_that_waits_its_turn_or_has_a_bad_key_does_not_get_the_result_of_the_one_before(stage):
    stage.enroll()
    for is_queued in (True, False):
        relay = hold_back(stage, "reset_password", stage.key, NEW_PASSWORD)
        relay.release()
        relay.is_down, marked = True, stage.phone.ask("receipt")
        stage.new_phone(relay.file, deadline_ms=NEVER_MS, stored=marked)
        if is_queued:
            stage.expect("ok", "start", "status")
            assert relay.turned_away.wait(PATIENCE_S)
            stage.expect("ok", "start", "reset_password", stage.key, TYPO)
        else:
            stage.expect("invalid", "reset_password", "11", TYPO)
        wait_until(lambda marked=marked: stage.phone.ask("receipt") != marked, "the receipt was saved anew")
        receipt = stage.phone.ask("receipt")
        if is_queued:
            stage.phone.ask("cancel")
        relay.is_down = False
        stage.expect("active 10", "status")
        stage.new_phone()
        stage.expect("unknown own_change", "resume", receipt)


@case
def the_apps_own_stack_carries_every_call_and_may_throw(stage):
    relay = stage.relay()
    sites = [[{"url": site[0]["url"].replace("127.0.0.1", "127.0.0.1.invalid")}] for site in relay.file["sites"]]
    sites[0] = [{"url": "http://127.0.0.1:1"}]
    stage.expect("ok", "stack", "own")
    stage.callback(stage.phone.ask, "stack", "library")
    stage.new_phone({**relay.file, "sites": sites})
    stage.expect("enrolled 10", "enroll", PASSWORD, stage.key)
    stage.expect("wrong 9", "recover", TYPO)
    stage.expect(f"key {stage.key} 9", "recover", PASSWORD)


@case
def half_a_surrogate_pair_throws_nothing_and_costs_nothing(stage):
    stage.enroll()
    if stage.phone.ask("halved", "typed", "current", "plum-%") == "impossible":
        return
    stage.expect("ok", "halved", "typed", "new", "plum-%")
    stage.expect("that password is too short; add 3 or more characters", "halved", "weakness", "4821%")
    for request in [
        ("recover", "plum-%"),
        ("enroll", "plum-tree-%", stage.key),
        ("change_password", "plum-%", PASSWORD),
        ("change_password", PASSWORD, "plum-tree-%"),
        ("replace_key", "plum-%", stage.key),
        ("erase", "plum-%"),
        ("reset_password", stage.key, "plum-tree-%"),
        ("repair", stage.key, "plum-tree-%"),
        ("account", "", "ana%", stage.fleet.credentials("ana"), 5000),
    ]:
        stage.expect("invalid", "halved", *request)
    stage.expect("denied", "halved", "account", "", stage.name, "%", 5000)
    stage.expect_guesses_left(10)


@case
def a_stretch_that_finds_no_memory_throws_and_the_app_lives_on(stage):
    stage.new_phone({**stage.fleet.file, "stretching": {"memory_kib": 4 << 20, "passes": 1, "lanes": 1}})
    with stage.phone.short_of_memory(spare_bytes=2 << 30):
        stage.expect("threw", "enroll", PASSWORD, stage.key)
    stage.enroll()


@case
def the_stack_that_we_ship_does_not_wait_for_the_end_of_a_long_reply(stage):
    def flood(server):
        with server.accept()[0] as phone, contextlib.suppress(ConnectionError):
            # A stack that waits for more gives up only after this.
            phone.settimeout(30)
            phone.recv(4096)
            phone.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 1000000000\r\n\r\n" + bytes(1 << 20))
            while phone.recv(4096):
                pass

    with socket.create_server(("127.0.0.1", 0)) as server, ThreadPoolExecutor() as pool:
        flooding = pool.submit(flood, server)
        stage.expect("ok", "post", f"http://127.0.0.1:{server.getsockname()[1]}/")
        assert not flooding.exception(), "the phone did not hang up"
