"""Holds a record to what docs/account-service.md says of scopes and of events."""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from itertools import pairwise
from typing import Any

from judge import DOUBT, TRIES, UNSERVED

Line = dict[str, Any]
Finding = tuple[str, bool, Line, str]
# A call's role is this and then its token's scope.
SCOPED = "scope "
NEEDS = {"status": set(), "enroll": {"enroll"}, "recover": {"recover"}, "erase": {"erase"}, "delete": {"delete"},
         "replace_key": {"change"}, "change_password": {"change", "recover"}, "reset_password": {"reset"}}
CAUSES = {"enrolled": {"enroll"}, "changed": {"change_password", "replace_key", "reset_password"}, "erased": {"erase"}, "deleted": {"delete"},
          "wrong": TRIES, "locked": TRIES, "recovered": {"recover", "change_password"}}


def grouped(lines: list[Line], field: str) -> defaultdict[str, list[Line]]:
    groups = defaultdict(list)
    for line in lines:
        groups[line.get(field, "")].append(line)
    return groups


def is_out_of_scope(line: Line) -> bool:
    role: str = line.get("role", "")
    if not role.startswith(SCOPED):
        return False
    return not NEEDS[line["op"]] <= set(role.removeprefix(SCOPED).split(","))


def owed(calls: list[Line]) -> Counter[str]:
    """The fewest events that these answers need. Resets that race may share one."""
    events: Counter[str] = Counter()
    last_reset = -math.inf
    for call in sorted(calls, key=lambda call: call["at"]):
        if (call["op"], call["result"]) == ("reset_password", "changed"):
            if call["start"] < last_reset:
                continue
            last_reset = call["at"]
        if call["result"] == "wrong":
            events.update([f"wrong {call['guesses_left']}"] + ["locked"] * (call["guesses_left"] == 0))
        elif call["result"] in ("enrolled", "changed", "erased", "key"):
            events["recovered" if call["result"] == "key" else call["result"]] += 1
    return events


def of_account(calls: list[Line], heard: list[Line], end: float) -> Iterator[Finding]:
    events = [copies[0] for copies in grouped(heard, "id").values()]
    words = [f"wrong {event['guesses_left']}" if event["event"] == "wrong" else event["event"] for event in events]
    answered = [call for call in calls if call["at"] < end]
    missing = list(owed(answered) - Counter(words))
    if any(call["result"] == "locked" for call in answered) and not {"locked", "deleted"} & set(words):
        missing.append("locked or deleted")
    yield "unseen", not missing, calls[0], f"the reader heard {words}, which lacks {missing}"
    for kind, some in grouped(events, "event").items():
        # A write that hears `locked` may have taken effect first. A try is an event for each record that it meets.
        fitting = DOUBT | {"locked", "wrong" if kind == "locked" else kind}
        causes = [call for call in calls if call["op"] in CAUSES[kind] and (kind == "recovered" or call["result"] in fitting)]
        yield "invented", len(causes) >= (1 if kind == "recovered" else len(some)), calls[0], f"only {len(causes)} calls can explain `{kind}` in {words}"
    ordered = [event for event in events if event["event"] != "recovered"]
    counts = [event["guesses_left"] for event in ordered if event["event"] == "wrong"]
    follows = {"erased": {"enrolled", "deleted"}, "locked": set(), "deleted": set()}
    steps = pairwise(["erased", *(event["event"] for event in ordered)])
    in_order = counts == list(range(9, 9 - len(counts), -1)) and all(b in follows.get(a, CAUSES.keys() - {"enrolled"}) for a, b in steps)
    yield "sequence", in_order, calls[0], f"the reader heard {words}"


def findings(lines: dict[str, list[Line]]) -> Iterator[Finding]:
    for call in filter(is_out_of_scope, lines["call"]):
        yield "scope", call["result"] in UNSERVED | {"denied"}, call, f"its token had the {call['role']}"
    for feed in lines["feed"]:
        heard = grouped(feed["heard"], "alias")
        yield "gap", not heard[""], feed | {"op": "reading", "account": "all", "result": heard[""]}, "a majority kept running"
        for name, calls in grouped(lines["call"], "account").items():
            if name in feed["aliases"] and all(call["start"] > feed["start"] for call in calls) and "-story-" not in name:
                yield from of_account(calls, heard[feed["aliases"][name]], feed["end"])


def doctor(record: list[Line]) -> Iterator[tuple[str, int, int]]:
    """Falsifies the record in one way after another. Yields the lie, whether its check noticed it, and 1."""
    lines = grouped(record, "line")

    def noticed(check: str, **told: list[Line]) -> int:
        before, after = (sum(name == check and not holds for name, holds, *_ in findings(each)) for each in (lines, lines | told))
        return int(after > before)
    lies: list[tuple[str, str, Callable[..., list[Line]]]] = [
        *((f"a feed without `{kind}`", "unseen", lambda heard, kind=kind: [line for line in heard if line.get("event") != kind]) for kind in CAUSES),
        ("events that come again under new ids", "invented", lambda heard: heard + [line | {"id": f"{line.get('id')}+"} for line in heard]),
        ("events out of order", "sequence", lambda heard: heard[::-1]),
        ("a gap", "gap", lambda heard: [*heard, {"gap": True}])]
    for feed in lines["feed"][:1]:
        for what, check, lie in lies:
            yield what, noticed(check, feed=[feed | {"heard": lie(feed["heard"])}, *lines["feed"][1:]]), 1
    for call in list(filter(is_out_of_scope, lines["call"]))[:1]:
        yield "an answer outside the scope", noticed("scope", call=[*lines["call"], call | {"result": "locked"}]), 1
