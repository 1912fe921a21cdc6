"""One account as the documents describe it, and the search for an order of its calls that explains every answer."""

import math
from collections import namedtuple

LIMIT = 10
SEARCH_STEPS = 500_000
WITHOUT_EFFECT = ("refused", "denied", "invalid")
# The calls that carry the current password, and so may cost a guess.
TRIES = ("recover", "change_password", "replace_key", "erase")

State = namedtuple("State", "password key wrong")
# `result` is None for a call that may have taken effect unheard, or not at all.
Step = namedtuple("Step", "start end op password new_password new_key result left key")


def is_a_fact(call):
    """Whether the answer says something of the account. A reset's `invalid` does: that it holds another key."""
    said = call["got"]["result"]
    return said not in ("unknown", *WITHOUT_EFFECT) or (call["sent"]["op"], said) == ("reset_password", "invalid")


def apply(state, step):
    """The specification: what the call must answer, and the state after it."""
    if state.wrong == LIMIT:
        return "locked", state
    if step.op == "delete":
        return "locked", State(None, None, LIMIT)
    if step.op == "enroll":
        return ("exists", state) if state.password else ("enrolled", State(step.password, step.new_key, state.wrong))
    if not state.password:
        return "no_account", state
    if step.op == "status":
        return "active", state
    if step.op == "reset_password":
        return ("changed", state._replace(password=step.new_password)) if step.new_key == state.key else ("invalid", state)
    if step.password != state.password:
        return "wrong", state._replace(wrong=state.wrong + 1)
    if step.op == "recover":
        return "key", state
    if step.op == "erase":
        return "erased", State(None, None, state.wrong)
    return "changed", State(step.new_password or state.password, step.new_key or state.key, state.wrong)


def outcome(state, step):
    """The state after the step, or None if it could not have had its answer here."""
    result, after = apply(state, step)
    if step.result is None:
        return after if after != state else None
    if step.op == "enroll" and (result, step.result) == ("locked", "exists"):
        return after
    # An enrollment whose answer was lost is told, on its retry, what is left after later guesses.
    left = range(1, LIMIT - after.wrong + 1) if result == "enrolled" else [LIMIT - after.wrong]
    fits = result == step.result and step.left in (None, *left) and step.key in (None, after.key)
    return after if fits else None


def step_of(call, **changes):
    sent, got = call["sent"], call["got"]
    step = Step(call["start"], call["end"], sent["op"], sent.get("password"), sent.get("new_password"), sent.get("key"),
                got["result"], got.get("guesses_left"), got.get("key"))
    return step._replace(**changes)


def steps_of(attempts):
    """A try takes effect once, however many attempts it has. Each other answer is a look at the account."""
    start = min(call["start"] for call in attempts)
    results = {call["got"]["result"] for call in attempts}
    wrong = [call for call in attempts if call["got"]["result"] == "wrong"]
    if wrong:
        yield step_of(min(wrong, key=lambda call: call["end"]), start=start)
    elif "unknown" in results or ("locked" in results and attempts[0]["sent"]["op"] != "delete"):
        # A call that heard `locked` on a retry may have taken effect before the lock.
        yield step_of(attempts[0], start=start, end=math.inf, result=None, left=None, key=None)
    for call in attempts:
        if is_a_fact(call) and call["got"]["result"] != "wrong":
            yield step_of(call)


def explains(tries, slack_s):
    """Wing and Gong's search. A search that runs too long is a failure, never a pass."""
    steps = sorted((step for attempts in tries for step in steps_of(attempts)), key=lambda step: step.start)
    stored = {step.password for step in steps if step.op == "enroll"} | {step.new_password for step in steps} - {None}
    seen, stack = set(), [(frozenset(range(len(steps))), State(None, None, 0))]
    while stack and len(seen) < SEARCH_STEPS:
        todo, state = here = stack.pop()
        if here in seen:
            continue
        seen.add(here)
        horizon = min((steps[n].end for n in todo), default=math.inf) + slack_s
        if horizon == math.inf:
            return True
        stack += moves(steps, todo, state, horizon, stored)
    return False


def moves(steps, todo, state, horizon, stored):
    found, took_unheard_typo = [], False
    for n in sorted(todo):
        step = steps[n]
        if step.start > horizon:
            break
        after = outcome(state, step)
        if after is None:
            continue
        if step.result in ("key", "active", "exists", "locked", "no_account", "invalid") and after == state:
            # Looking changes nothing, so looking now is never worse than looking later.
            return [(todo - {n}, state)]
        if step.result is None and step.op in TRIES and step.password not in stored:
            # Such typos differ only in their start, so the earliest is as good as any.
            if took_unheard_typo:
                continue
            took_unheard_typo = True
        found.append((step.result is not None, (todo - {n}, after)))
    return [move for _, move in sorted(found, key=lambda each: each[0])]
