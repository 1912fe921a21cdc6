#!/usr/bin/env python3
"""Shows that the checker can fail: doctors real accounts' records in one place each, and expects the named rule to break."""

import copy
import sys
from collections import defaultdict

import check
from check import result

SAMPLE = 50


def last(calls, said, op="recover"):
    return max((call for call in calls if (call["sent"]["op"], result(call)) == (op, said)), key=lambda call: call["start"])


def an_eleventh_verdict(calls):
    final = last(calls, "locked")
    final["sent"]["password"], final["got"] = "another", {"result": "wrong", "guesses_left": 0}


def a_guess_that_nobody_made(calls):
    calls.remove(last(calls, "wrong"))
    calls[:] = [call for call in calls if result(call) not in ("unknown", "locked")] + [last(calls, "locked")]


def a_key_after_the_lock(calls):
    last(calls, "locked")["got"] = last(calls, "key")["got"]


def a_guess_given_back(calls):
    """Only clearly after the ninth guess: within the clocks' slack of it, the higher count would be no lie."""
    ninth = sorted(call["end"] for call in calls if result(call) == "wrong")[8]
    last([call for call in calls if call["start"] > ninth + 0.5], "key")["got"]["guesses_left"] += 1


def two_guesses_for_one(calls):
    last(calls, "wrong")["got"]["guesses_left"] += 1


def a_lost_enrollment(calls):
    last(calls, "key")["got"] = {"result": "no_account"}


def another_key(calls):
    last(calls, "key")["got"]["key"] = "00" * 32


def a_key_for_a_typo(calls):
    last(calls, "key")["sent"]["password"] = "another"


def the_right_password_called_wrong(calls):
    last(calls, "key")["got"] = {"result": "wrong", "guesses_left": 0}


def the_old_password_after_a_change(calls):
    change, key = last(calls, "changed", "change_password"), last(calls, "key")
    if key["start"] < change["end"] + 1:
        raise ValueError("no key came clearly after the change")
    key["sent"]["password"] = change["sent"]["password"]


def an_answer_without_a_majority(calls):
    key = last(calls, "key")
    calls.append({"fault": "pause", "boxes": list(range(23)), "start": key["start"] - 2, "end": key["end"] + 2})


def a_refusal_with_a_majority(calls):
    last(calls, "locked")["got"] = {"result": "refused"}


def an_overtaking_by_nobody(calls):
    final = last(calls, "locked")
    final["sent"] |= {"op": "change_password", "new_password": "another"}
    final["got"] = {"result": "unknown", "reason": "another device changed the record at the same moment; try again"}


def two_overtakings_that_blame_each_other(calls):
    final = last(calls, "locked")
    an_overtaking_by_nobody(calls)
    calls.append(copy.deepcopy(final))


def a_forged_token_served(calls):
    last(calls, "key")["sent"]["trick"] = "forged"


def a_share_that_tells(calls):
    [call for call in calls if "share" in call["got"]][1:][0]["got"]["share"]["size"] += 1


def an_overtaking_by_a_typo(calls):
    rival = copy.deepcopy(last(calls, "wrong"))
    rival["sent"]["op"], rival["got"] = "erase", {"result": "unknown"}
    calls.append(rival)
    an_overtaking_by_nobody(calls)


def two_counts_for_one_try(calls):
    tries = check.Account(calls, 0).tries
    next(copies for each in tries if len(copies := [call for call in each if result(call) == "wrong"]) > 1)[1]["got"]["guesses_left"] -= 1


def a_refusal_that_was_counted(calls):
    """What a client would report that believed a hostile gateway's hint."""
    calls[:] = [call for call in calls if result(call) not in ("unknown", "locked")]
    last([call for call in calls if call.get("way") == "hostile"], "wrong")["got"] = {"result": "refused"}


def lone_reset(calls):
    """A reset that succeeded, and the last key, which came clearly after it and with its password."""
    reset, key = last(calls, "changed", "reset_password"), last(calls, "key")
    if key["start"] < reset["end"] + 1 or key["sent"]["password"] != reset["sent"]["new_password"]:
        raise ValueError("no key came clearly from the reset")
    return reset, key


def a_reset_with_another_key(calls):
    keys = check.Account(calls, 0).keys
    last([call for call in calls if call["sent"].get("key") not in keys], "invalid", "reset_password")["got"] = {"result": "changed"}


def the_true_key_called_another(calls):
    if any(call["sent"]["op"] == "replace_key" for call in calls):
        raise ValueError("the key may have been replaced")
    reset = copy.deepcopy(lone_reset(calls)[0])
    calls.append(reset | {"got": {"result": "invalid"}})


def the_old_password_after_a_reset(calls):
    lone_reset(calls)[1]["sent"]["password"] = next(call for call in calls if call["sent"]["op"] == "enroll")["sent"]["password"]


def a_reset_that_gives_guesses_back(calls):
    lone_reset(calls)[1]["got"]["guesses_left"] = check.LIMIT


def a_reset_after_the_lock(calls):
    final = last(calls, "locked")
    final["sent"], final["got"] = lone_reset(calls)[0]["sent"], {"result": "changed"}


def a_key_after_a_deletion(calls):
    last(calls, "locked", "delete")
    a_key_after_the_lock(calls)


def a_deleted_name_set_free(calls):
    last(calls, "locked", "delete")
    last(calls, "locked")["got"] = {"result": "no_account"}


def a_deletion_that_nobody_asked_for(calls):
    if len(check.Account(calls, 0).suspects) >= check.LIMIT:
        raise ValueError("guesses could explain the lock")
    last(calls, "locked", "delete")
    calls[:] = [call for call in calls if call["sent"]["op"] != "delete"]


def a_key_under_an_outdated_ticket(calls):
    enrolled = last(calls, "enrolled", "enroll")["sent"]
    change = next(call for call in calls if result(call) == "changed")
    late = [call for call in calls if call["sent"].get("trick") == "kept" and call["start"] > change["end"] + 0.5]
    final = last([call for call in late if call["sent"]["password"] == enrolled["password"]], "refused")
    final["got"] = {"result": "key", "key": enrolled["key"]}


def a_borrowed_ticket_served(calls):
    next(call for call in calls if call["sent"].get("trick") == "borrowed")["got"] = last(calls, "key")["got"]


def a_refund_to_the_account(calls):
    last([call for call in calls if call["sent"].get("earlier")], "key")["got"]["guesses_left"] = check.LIMIT


def misled(calls, op):
    return last([call for call in calls if "other_pepper" in call["sent"]], "denied", op)


def a_guess_lost_to_another_pepper(calls):
    misled(calls, "recover")["got"] = last(calls, "wrong")["got"]


def a_record_overwritten_with_another_pepper(calls):
    misled(calls, "reset_password")["got"] = {"result": "changed"}


def the_true_pepper_denied(calls):
    last(calls, "locked")["got"] = {"result": "denied"}


def second_enrollment(calls):
    enrolled = last(calls, "enrolled", "enroll")
    if not any(result(call) == "wrong" and call["end"] + 0.5 < enrolled["start"] for call in calls):
        raise ValueError("no guess came clearly before it")
    return enrolled


def an_enrollment_told_of_ten_guesses(calls):
    second_enrollment(calls)["got"]["guesses_left"] = check.LIMIT


def an_enrollment_told_of_no_count(calls):
    del second_enrollment(calls)["got"]["guesses_left"]


# What is done, to which kind of story, and how the rule that must break begins.
CASES = [
    (an_eleventh_verdict, "nine", "1 an eleventh"), (a_guess_that_nobody_made, "nine", "2 more guesses"),
    (a_key_after_the_lock, "nine", "3 served"), (a_guess_given_back, "nine", "5 an acknowledged"),
    (two_guesses_for_one, "nine", "5 no order"), (a_lost_enrollment, "nine", "5 no order"),
    (another_key, "nine", "7 a key"), (a_key_for_a_typo, "nine", "7 a key"),
    (the_right_password_called_wrong, "nine", "7 the right"), (the_old_password_after_a_change, "changing", "5 no order"),
    (an_answer_without_a_majority, "nine", "6 an answer"), (a_refusal_with_a_majority, "nine", "5 not served"),
    (a_forged_token_served, "nine", "7 a forged"), (a_share_that_tells, "lawless", "4 the box"),
    (an_overtaking_by_nobody, "nine", "5 not served"), (two_overtakings_that_blame_each_other, "nine", "5 not served"),
    (an_overtaking_by_a_typo, "nine", "5 not served"),
    (two_counts_for_one_try, "lawless", "2 copies"), (a_refusal_that_was_counted, "nine", "2 more guesses"),
    (a_reset_with_another_key, "resetting", "7 a reset"), (the_true_key_called_another, "resetting", "5 no order"),
    (the_old_password_after_a_reset, "resetting", "5 no order"), (a_reset_that_gives_guesses_back, "resetting", "5 an acknowledged"),
    (a_reset_after_the_lock, "resetting", "3 served"), (a_key_after_a_deletion, "deleting", "3 served"),
    (a_deleted_name_set_free, "deleting", "3 served"), (a_deletion_that_nobody_asked_for, "deleting", "2 more guesses"),
    (a_key_under_an_outdated_ticket, "stale", "5 no order"), (a_borrowed_ticket_served, "hoarding", "7 another account's"),
    (a_refund_to_the_account, "hoarding", "5 an acknowledged"),
    (a_guess_lost_to_another_pepper, "mispeppered", "2 a phone"), (a_record_overwritten_with_another_pepper, "mispeppered", "2 a phone"),
    (the_true_pepper_denied, "mispeppered", "5 not served"),
    (an_enrollment_told_of_ten_guesses, "returning", "5 an acknowledged"), (an_enrollment_told_of_no_count, "returning", "2 an answer lacks"),
]


def breaks(rule, calls, slack_s):
    return any(broken.startswith(rule) for broken, _ in check.check(calls, slack_s)[0])


def main():
    lines, slack_s = check.read(__doc__)
    accounts = defaultdict(list)
    for line in lines:
        if "sent" in line:
            accounts[line["sent"]["account"]].append(line)
    missed = False
    for doctoring, kind, rule in CASES:
        caught = []
        for name, calls in accounts.items():
            if kind not in name or len(caught) == SAMPLE:
                continue
            if kind != "deleting" and len(check.Account(calls, slack_s).verdicts) != check.LIMIT:
                continue
            doctored = copy.deepcopy(calls)
            try:
                doctoring(doctored)
            except (ValueError, IndexError, StopIteration):
                continue
            if not breaks(rule, calls, slack_s):
                caught.append(breaks(rule, doctored, slack_s))
        print(f"caught {sum(caught)} of {len(caught)}: {doctoring.__name__.replace('_', ' ')}")
        missed |= not caught or not all(caught)
    sys.exit(missed)


if __name__ == "__main__":
    main()
