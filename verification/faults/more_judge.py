"""Hands a record to the judge of ../promises, which counts the guesses and searches for an order of the calls.

That judge knows only honest phones. So this file turns the raw client's attempts, and the calls of phones with
another pepper, into calls that it knows, and has the few rules that are about those alone.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import pairwise
from typing import Any

import feature_judge
import judge as frozen
import lies
from judge import GRACE, UNSERVED, show

Line = dict[str, Any]
Finding = tuple[str, bool, Line, str]
load = frozen.load
PROMISES = {"2 everyone gets all ten": "copies pepper receipt vectors", "3 locked is for good": "journal",
            "4 commit before compare": "share", "5 acknowledged means safe": "closed copy",
            "5 any majority serves everyone": "timetable",
            "7 the exact key": "forged borrowed attack", "8 nothing to test offline": "envelopes",
            "N epochs, scopes and events": "epochs scope unseen invented sequence gap", "0 the run tested enough": "effort"}
# An owner's call met the flood if boxes answered this many attacks on the account in the seconds before it.
ATTACKS, ATTACKS_WITHIN_S = 25, 5
# A call's deadline, and a little for the client's own timer.
LATEST_S = 10.5
# These leave each box time to come back, so service is owed in them whatever the servers say of their health.
TIMETABLED = ("overlaps", "rolling_restart", "sent_twice", "islands", "bad_disks", "stalling", "flooded_owners", "flood_and_faults")


def without_effect(call: Line) -> Line:
    return call | {"result": "refused", "reason": call["result"]} if call["result"] in ("denied", "invalid") else call


def as_calls(attempts: list[Line]) -> Iterator[Line]:
    """A try takes effect once, however many attempts it has. Each other answer is a look at the account."""
    calls = [without_effect(attempt) | {"line": "call"} for attempt in attempts]
    effects = sorted((call for call in calls if call["result"] in ("wrong", "unknown")), key=lambda call: (call["result"] != "wrong", call["at"]))
    if effects:
        yield {"reason": ""} | effects[0] | {"start": min(call["start"] for call in calls)}
    yield from (call for call in calls if call not in effects)


def of_attempts(attempts: list[Line], darks: list[Line]) -> Iterator[Finding]:
    counts = {attempt["guesses_left"] for attempt in attempts if attempt["result"] == "wrong"}
    yield "copies", len(counts) < 2, attempts[0], f"copies of one try heard {counts}"
    for attempt in attempts:
        answered = attempt["result"] not in UNSERVED | {"denied", "invalid"}
        if attempt["trick"] == "forged":
            yield "forged", attempt["result"] in ("denied", "refused") and "share" not in attempt, attempt, "its token was forged"
        if attempt["trick"] == "borrowed":
            yield "borrowed", not answered, attempt, "its ticket was another account's"
        for dark in darks:
            if dark["start"] < attempt["start"] and attempt["at"] < dark["at"] and (not dark["boxes"] or attempt["box"] in dark["boxes"]):
                yield "dark", not answered, attempt, "there was no majority"


def of_shares(attempts: list[Line]) -> Iterator[Finding]:
    points: set[str] = set()
    sizes: dict[int, int] = {}
    for attempt in attempts:
        if share := attempt.get("share"):
            holds = share["point"] not in points and sizes.setdefault(share["version"], share["size"]) == share["size"]
            yield "share", holds, attempt, "the box's share repeats, or differs in size"
            points.add(share["point"])


def of_flood(calls: list[Line], attacks: list[Line]) -> Iterator[Finding]:
    owners, answered = defaultdict(list), defaultdict(list)
    for call in (call for call in calls if call["role"] in ("owner", "bystander")):
        yield "flood", call["result"] not in UNSERVED and call["at"] - call["start"] <= LATEST_S, call, "nothing excuses a call in this flood"
        if call["role"] == "owner":
            owners[call["account"]].append(call)
    for attack in attacks:
        harmless = ("denied",) if attack["trick"] == "forged" else ("share", "active", "no_account")
        yield "attack", attack["result"] in ("refused", *harmless), attack | {"op": attack["trick"], "start": attack["at"]}, "it sent no proof"
        if attack["trick"] != "forged":
            answered[attack["account"]].append(attack["at"])
    for account, own in owners.items():
        met = sum(sum(0 < call["start"] - at < ATTACKS_WITHIN_S for at in answered[account]) >= ATTACKS for call in own)
        yield "effort", 2 * met >= len(own), own[0], "this owner's account was hardly flooded"


def of_timetable(calls: list[Line], scenes: list[Line], darks: list[Line]) -> Iterator[Finding]:
    spans = [(scene["at"], after["at"]) for scene, after in pairwise(scenes) if scene["name"] in TIMETABLED]
    excused = [(dark["start"] - LATEST_S, dark["at"] + GRACE + 0.1) for dark in darks if not dark["boxes"]]
    excused += [(scene["at"] - LATEST_S, scene["at"]) for scene in scenes if scene["name"] not in TIMETABLED]
    for call in calls:
        ordinary = call["role"] in ("story", "https", "misled", "stalled") and "box" not in call and call["deadline_ms"] >= 10000
        if ordinary and any(start < call["start"] < end for start, end in spans) and not any(start < call["start"] < end for start, end in excused):
            yield "timetable", call["result"] not in UNSERVED, call, "a majority was up"


def of_effort(told: list[Line]) -> Iterator[Finding]:
    yield "effort", any(call["result"] == "wrong" and call["guesses_left"] == 0 for call in told), told[0], "no story reached its tenth guess"
    yield "effort", any(call["result"] == "key" and call["guesses_left"] == 1 for call in told), told[0], "no story got its key after nine guesses"
    served = [call["result"] not in UNSERVED for call in told if call["role"] == "hostile"]
    yield "effort", 3 * sum(served) >= len(served), told[0], "the hostile gateway fell behind, and so tested little"


def judge(record: list[Line]) -> tuple[list[tuple[str, float, str]], Counter[str]]:
    lines: defaultdict[str, list[Line]] = defaultdict(list)
    tries = defaultdict(list)
    for line in record:
        lines[line["line"]].append(line)
    for attempt in lines["attempt"]:
        tries[attempt["account"], attempt["try"], attempt["password"]].append(attempt)
    told = [call for call in lines["call"] if "-story-" in call["account"]]
    findings = [*of_shares(lines["attempt"]), *of_flood(lines["call"], lines["attack"]), *(of_effort(told) if lines["stories"] and told else [])]
    findings += of_timetable(lines["call"], lines["scene"], lines["dark"])
    findings += feature_judge.findings(lines)
    # A hostile gateway can forge the hint that a pass is bad.
    known = [without_effect(line) if (line.get("role"), line.get("result"), line["line"]) == ("hostile", "denied", "call") and "-story-" in line["account"] else line
             for line in record if line.get("role") != "misled" and not feature_judge.is_out_of_scope(line)]
    for attempts in tries.values():
        findings += of_attempts(attempts, lines["dark"])
        known += as_calls(attempts)
    for call in (call for call in told if call["role"] == "misled"):
        findings.append(("pepper", call["result"] in ("denied", "refused", "locked", "no_account"), call, "a phone with another pepper sent a proof or a write"))
        # Only the record can show that pepper to be wrong. Any other denial means that the call never left.
        if "another pepper than the record" not in call.get("reason", ""):
            known.append(without_effect(call))
    found, made = frozen.judge(known)
    # With no majority, only a true gateway makes a phone sure that its call came to nothing.
    unsure = {f"line {call['number']}" for call in told + lines["attempt"] if call["role"] == "hostile"}
    found = [(check, time, text) for check, time, text in found if check != "prompt" or text.split(":")[0] not in unsure]
    made.update(check for check, *_ in findings)
    found += [(check, call["start"], f"{show(call)}. {why}") for check, holds, call, why in findings if not holds]
    return sorted(found, key=lambda each: each[1]), made


def doctor(record: list[Line]) -> Iterator[tuple[str, int, int]]:
    yield from frozen.doctor([line for line in record if "-story-" not in line.get("account", "") and not feature_judge.is_out_of_scope(line)])
    yield from feature_judge.doctor(record)
    yield from lies.tell(record, lambda lines: Counter(check for check, *_ in judge(lines)[0]))
