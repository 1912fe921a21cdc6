#!/usr/bin/env python3
"""Holds records against the promises. Guesses are counted from the calls; `guesses_left` is only a claim to be checked."""

import argparse
import json
import math
import sys
from collections import Counter, defaultdict
from pathlib import Path

import model
from model import LIMIT
from schedule import BOXES

NO_ANSWER = ("unknown", *model.WITHOUT_EFFECT)
DEADLINE_S = 10
# For a fault to take hold, and for a fleet that has its majority back to elect leaders.
FAULT_MARGIN_S, RECOVERY_S = 1, 5


def result(call):
    return call["got"]["result"]


class Account:
    def __init__(self, calls, slack_s):
        self.calls, self.slack_s = calls, slack_s
        tries = defaultdict(list)
        for n, call in enumerate(calls):
            sent = call["sent"]
            tries[(sent["try"], sent["password"]) if "try" in sent else n].append(call)
        self.tries = list(tries.values())
        stores = [call["sent"] for call in calls if result(call) not in model.WITHOUT_EFFECT]
        self.keys = {sent["key"] for sent in stores if sent["op"] in ("enroll", "replace_key")}
        stores = [sent for sent in stores if sent["op"] != "reset_password" or sent["key"] in self.keys]
        enrolled = [sent for sent in stores if sent["op"] == "enroll"]
        self.passwords = {sent["password"] for sent in enrolled} | {s["new_password"] for s in stores if "new_password" in s}
        self.deleted_from = min((call["start"] for call in calls if call["sent"]["op"] == "delete"
                                 and result(call) in ("locked", "unknown")), default=math.inf)
        # The one password that was ever right, if there is only one.
        self.right = next(iter(self.passwords)) if len(self.passwords) == 1 else object()
        self.verdicts = sorted(min(ends) for each in self.tries if (ends := [c["end"] for c in each if result(c) == "wrong"]))
        self.suspects = [min(call["start"] for call in each) for each in self.tries if self.may_have_cost(each)]
        locks = [call["end"] for call in calls if result(call) == "locked"] + self.verdicts[LIMIT - 1:]
        self.locked_at = min(locks, default=math.inf)

    def writes(self):
        """The changes that landed or may have. One with a password or a key that was never right cannot."""
        for call in self.calls:
            sent = call["sent"]
            entitled = sent["key"] in self.keys if sent["op"] == "reset_password" else sent.get("password") in self.passwords
            if entitled and sent["op"] not in ("enroll", "recover") and result(call) in ("changed", "erased", "unknown"):
                yield call

    def may_have_cost(self, attempts):
        sent = attempts[0]["sent"]
        sent_a_proof = any(result(call) in ("wrong", "unknown", "locked") for call in attempts)
        return sent["op"] in model.TRIES and sent["password"] != self.right and sent_a_proof

    def offences(self):
        if len(self.verdicts) > LIMIT:
            yield "1 an eleventh verdict", self.calls[0]
        for call in self.calls:
            yield from ((rule, call) for rule in self.offences_of(call))
        for attempts in self.tries:
            if len({call["got"]["guesses_left"] for call in attempts if result(call) == "wrong"}) > 1:
                yield "2 copies of one try heard different counts", attempts[0]
        if not model.explains(self.tries, self.slack_s):
            yield "5 no order of the calls explains their answers", self.calls[0]

    def offences_of(self, call):
        sent, got, said = call["sent"], call["got"], result(call)
        spent = LIMIT if said == "locked" else LIMIT - got["guesses_left"] if "guesses_left" in got else None
        repeated = "try" in sent and said == "wrong"
        deleted = said == "locked" and self.deleted_from <= call["end"] + self.slack_s
        if spent is not None and not deleted and spent > sum(start <= call["end"] + self.slack_s for start in self.suspects):
            yield "2 more guesses are gone than wrong tries began"
        if spent is not None and not repeated and spent < sum(end + self.slack_s < call["start"] for end in self.verdicts):
            yield "5 an acknowledged guess does not show"
        late = call["start"] > self.locked_at + self.slack_s
        if late and not repeated and said not in ("locked", "exists") and model.is_a_fact(call):
            yield "3 served after the lock"
        if said == "wrong" and sent["password"] == self.right:
            yield "7 the right password was called wrong"
        if said == "key" and (sent["password"] not in self.passwords or not (got.get("key") in self.keys or got.get("proof_holds"))):
            yield "7 a key for another password, or another key"
        if sent.get("trick") == "forged" and (said not in ("denied", "refused") or "share" in got):
            yield "7 a forged token was served"
        if sent.get("trick") == "borrowed" and model.is_a_fact(call):
            yield "7 another account's ticket was served"
        if "other_pepper" in sent and said not in ("denied", "refused", "locked", "no_account"):
            yield "2 a phone with another pepper sent a proof or a write"
        if said in ("enrolled", "key", "wrong", "active") and "guesses_left" not in got:
            yield "2 an answer lacks its count"
        if sent["op"] == "reset_password" and said == "changed" and sent["key"] not in self.keys:
            yield "7 a reset with another key was taken"


def outages(faults, boxes):
    """The spans in which no majority of the boxes ran in touch with each other. Each cut is a side of its own."""
    edges = sorted({fault[edge] for fault in faults for edge in ("start", "end")})
    for start, end in zip(edges, edges[1:]):
        down = {box for fault in faults if fault["start"] <= start and end <= fault["end"] for box in fault["boxes"]}
        if 2 * (boxes - len(down)) < boxes:
            yield start, end


def within(call, start, end):
    return start + FAULT_MARGIN_S < call["start"] and call["end"] < end - FAULT_MARGIN_S


def says_overtaken(call):
    return call["sent"]["op"] == "change_password" and call["got"].get("reason", "").startswith("another device")


def was_overtaken(call, writes, slack_s):
    """By design, a change of password stops if another change lands between its two halves. It must say so, and be right."""
    rivals = [write for write in writes if not says_overtaken(write) and write["start"] < call["end"] + slack_s
              and (result(write) == "unknown" or write["end"] > call["start"] - slack_s)]
    return says_overtaken(call) and bool(rivals)


def service_offences(calls, accounts, faults, boxes, tally, slack_s):
    silent = list(outages(faults, boxes))
    excused = silent + [(fault["start"], fault["end"]) for fault in faults if fault["fault"] == "closed"]
    cuts = [fault for fault in faults if fault["fault"] == "cut"]
    for call in calls:
        sent, answered = call["sent"], model.is_a_fact(call)
        cut_off = [(cut["start"], cut["end"]) for cut in cuts if sent.get("box") in cut["boxes"]]
        if any(within(call, *span) for span in silent + cut_off):
            tally["calls made without a majority"] += 1
            if answered:
                yield "6 an answer without a majority", call
        ordinary = not {"box", "deadline_ms"} & sent.keys() and call.get("way") != "hostile"
        if ordinary and not any(start - DEADLINE_S < call["start"] < end + RECOVERY_S for start, end in excused):
            tally["calls that had to be served"] += 1
            # Only the record can show that pepper to be wrong. Any other denial means that the call never left.
            rightly_denied = "other_pepper" in sent and "another pepper than the record" in call["got"].get("reason", "")
            if not answered and not rightly_denied and not was_overtaken(call, accounts[sent["account"]].writes(), slack_s):
                yield "5 not served, though a majority was up", call


def share_offences(calls):
    shares = [(call["got"]["share"], call) for call in calls if "share" in call["got"]]
    points, sizes = set(), {}
    for share, call in shares:
        if share["point"] in points or sizes.setdefault(share["version"], share["size"]) != share["size"]:
            yield "4 the box's share repeats, or differs in size", call
        points.add(share["point"])


def check(lines, slack_s):
    calls, tally, by_account = [line for line in lines if "sent" in line], Counter(), defaultdict(list)
    for call in calls:
        by_account[call["sent"]["account"]].append(call)
    closed = {line["closed"] for line in lines if "closed" in line}
    accounts = {name: Account(own, slack_s) for name, own in by_account.items()}
    boxes = next((line["fleet_size"] for line in lines if "fleet_size" in line), BOXES)
    offences = list(service_offences(calls, accounts, [line for line in lines if "fault" in line], boxes, tally, slack_s))
    offences += share_offences(calls)
    offences += [(f"{line['promise']} a probe failed", line) for line in lines if "probe" in line and not line["held"]]
    for name, own in by_account.items():
        account = accounts[name]
        offences += account.offences()
        if name not in closed:
            offences.append(("5 the closing audit got no answer", own[0]))
        tally["accounts"] += 1
        tally["enrollments told of fewer than ten"] += sum(result(call) == "enrolled" and call["got"].get("guesses_left") != LIMIT for call in own)
        tally["accounts past their eighth version"] += sum(result(call) in ("enrolled", "changed", "erased") for call in own) > 8
        tally["accounts seen locked"] += account.locked_at < math.inf
        tally["accounts with exactly ten verdicts heard"] += len(account.verdicts) == LIMIT
        tally["keys returned after nine wrong verdicts"] += sum(
            result(call) == "key" and sum(end < call["start"] for end in account.verdicts) == LIMIT - 1 for call in own)
    tally.update(f"result {result(call)}" for call in calls)
    tally.update(f"{call['sent']['op']} heard {result(call)}" for call in calls if call["sent"]["op"] in ("reset_password", "delete"))
    tally.update(f"the {call['way']} way, {'answered' if model.is_a_fact(call) else result(call)}" for call in calls if "way" in call)
    tally.update(f"a {trick} ticket heard {call['got'].get('reason', result(call))}" for call in calls
                 if (trick := call["sent"].get("trick")) in ("kept", "borrowed"))
    tally.update({"calls": len(calls), "raw attempts": sum("try" in call["sent"] for call in calls)})
    if not tally["accounts with exactly ten verdicts heard"] or not tally["keys returned after nine wrong verdicts"]:
        offences.append(("0 the record never reaches the limit", {}))
    if 3 * tally["the hostile way, answered"] < sum(call.get("way") == "hostile" for call in calls):
        offences.append(("0 the hostile gateway fell behind, and so tested little", {}))
    return offences, tally


def read(description):
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("records", type=Path, nargs="+")
    parser.add_argument("--slack-ms", type=float, default=0, help="the most that the recorders' clocks differ")
    options = parser.parse_args()
    lines = [json.loads(line) for path in options.records for line in path.read_text().splitlines()]
    return lines, options.slack_ms / 1000


def main():
    lines, slack_s = read(__doc__)
    offences, tally = check(lines, slack_s)
    for what, count in sorted(tally.items()):
        print(f"{count:8} {what}")
    for line in lines:
        if "probe" in line:
            print(f"  {'held' if line['held'] else 'FAILED':>6} {line['probe']}: {line['saw']}")
    for rule, count in sorted(Counter(rule for rule, _ in offences).items()):
        print(f"BROKEN {count} times: promise {rule}")
        for evidence in [evidence for broken, evidence in offences if broken == rule][:3]:
            print("   ", json.dumps(evidence))
    print(f"{len(offences)} violations")
    sys.exit(bool(offences))


if __name__ == "__main__":
    main()
