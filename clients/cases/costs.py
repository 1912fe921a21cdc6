"""Cases for what a call may cost, and for whose word ends it."""

import tempfile

from cases import NEW_KEY, NEW_PASSWORD, SHORT_MS, TYPO, lose, same
from stage import PASSWORD

HINTS = {1: "no_majority", 5: "bad_pass", 7: "credentials"}

ALL = []


def restart_after(stage, *request, is_held):
    """The request gets no answer. If it `is_held`, the relay that this gives still has it."""
    relay = stage.relay()
    relay.tamper, relay.holds = lose, lambda _: is_held
    stage.new_phone(relay.file, deadline_ms=SHORT_MS)
    same(stage.phone.ask(*request).split()[0], "unknown")
    stage.new_phone()
    return relay


@ALL.append
def a_typo_that_got_no_answer_is_one_guess_after_a_restart(stage):
    stage.expect("ok", "folder", stage.enter_context(tempfile.TemporaryDirectory()))
    stage.callback(stage.phone.ask, "folder", "")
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
