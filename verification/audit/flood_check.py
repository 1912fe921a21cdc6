#!/usr/bin/env python3
"""Holds the records of flood.py against promise 10 and the rules of check.py. Then doctors them, to show that it can fail."""

import copy
import sys
from collections import Counter

import check
from check import DEADLINE_S, NO_ANSWER, result
from doctor import last
from schedule import SITES

# An owner's call met our own flood if boxes answered this many attacks on the account in the seconds before it.
ATTACKS, ATTACKS_WITHIN_S = 25, 5
# The client's own timer and the recorder may each run a little late.
LATEST_S = DEADLINE_S + 0.5


def is_owner(call):
    return "-owner-" in call["sent"]["account"]


def offences(lines, slack_s):
    calls, attacks = ([line for line in lines if field in line] for field in ("sent", "attacked"))
    floods = {line["flood"]: line for line in lines if "flood" in line}
    # No fault excuses a call here, so the rule below is the same as promise 5's, and names whom it failed.
    yield from ((rule, call) for rule, call in check.check(lines, slack_s)[0] if not rule.startswith("5 not served"))
    for call in calls:
        if result(call) in NO_ANSWER or call["end"] - call["start"] > LATEST_S:
            yield f"10 {'an owner' if is_owner(call) else 'a bystander'} was not served", call
        flood = floods[call["sent"]["site"]]
        if not flood["start"] - 1 < call["start"] < flood["end"]:
            yield "0 a call missed the flood", call
    for attack in attacks:
        harmless = ("denied",) if attack["trick"] == "forged" else ("share", "active", "no_account", "unknown")
        if attack["heard"] not in ("refused", *harmless):
            yield "7 an attack got an answer that it must not", attack
    for account in {call["sent"]["account"] for call in calls if is_owner(call)}:
        own = [call for call in calls if call["sent"]["account"] == account]
        ends = [attack["end"] for attack in attacks if attack["attacked"] == account and attack["trick"] != "forged"]
        met = sum(sum(0 < call["start"] - end < ATTACKS_WITHIN_S for end in ends) >= ATTACKS for call in own)
        if 2 * met < len(own):
            yield "0 an owner's account was hardly flooded", own[0]
    if len(floods) < SITES:
        yield "0 a site has no record", {}


def calls_of(lines, kind):
    return [line for line in lines if "sent" in line and kind in line["sent"]["account"]]


def an_owner_refused(lines):
    last(calls_of(lines, "-owner-"), "key")["got"] = {"result": "refused"}


def an_owner_kept_waiting(lines):
    last(calls_of(lines, "-owner-"), "key")["end"] += LATEST_S


def a_bystander_unanswered(lines):
    last(calls_of(lines, "-bystander-"), "key")["got"] = {"result": "unknown"}


def a_guess_lost_to_the_flood(lines):
    last(calls_of(lines, "-owner-"), "key")["got"]["guesses_left"] -= 1


def a_verdict_for_an_attacker(lines):
    next(line for line in lines if "attacked" in line)["heard"] = "wrong"


def no_flood_at_all(lines):
    lines[:] = [line for line in lines if "attacked" not in line]


CASES = [
    (an_owner_refused, "10 an owner"), (an_owner_kept_waiting, "10 an owner"), (a_bystander_unanswered, "10 a bystander"),
    (a_guess_lost_to_the_flood, "2 more guesses"), (a_verdict_for_an_attacker, "7 an attack"), (no_flood_at_all, "0 an owner's"),
]


def is_caught(doctoring, rule, lines, found, slack_s):
    doctored = copy.deepcopy(lines)
    try:
        doctoring(doctored)
    except (ValueError, StopIteration):
        return False
    before, after = (sum(broken.startswith(rule) for broken, _ in each) for each in (found, offences(doctored, slack_s)))
    return after > before


def describe(lines):
    for kind in "bystander", "owner":
        calls = calls_of(lines, f"-{kind}-")
        print(f"{len(calls):8} calls by {kind}s: {dict(Counter(map(result, calls)))}")
        if waits := sorted(1000 * (call["end"] - call["start"]) for call in calls if result(call) == "key"):
            print(f"{'':8} keys took {waits[len(waits) // 2]:.0f} ms, p99 {waits[len(waits) * 99 // 100]:.0f}, at most {waits[-1]:.0f}")
    heard = Counter(line["heard"] for line in lines if "attacked" in line)
    print(f"{heard.total():8} attacks on the owners' accounts: {dict(heard)}")


def main():
    lines, slack_s = check.read(__doc__)
    describe(lines)
    found = list(offences(lines, slack_s))
    for rule, count in sorted(Counter(rule for rule, _ in found).items()):
        print(f"BROKEN {count} times: promise {rule}\n   ", next(evidence for broken, evidence in found if broken == rule))
    print(f"{len(found)} violations")
    caught = {doctoring: is_caught(doctoring, rule, lines, found, slack_s) for doctoring, rule in CASES}
    for doctoring, noticed in caught.items():
        print(f"{'caught' if noticed else 'MISSED'}: {doctoring.__name__.replace('_', ' ')}")
    sys.exit(bool(found) or not all(caught.values()))


if __name__ == "__main__":
    main()
