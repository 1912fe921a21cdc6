"""Shows that the judge can fail: doctors real accounts' records in one place each, and expects a fitting check to notice every time."""

import copy
import itertools
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from typing import Any

Line = dict[str, Any]
Calls = list[Line]
Lie = Callable[[Calls], None]
SAMPLE = 50
ORDER, SERVICE = "order refused", "serve changes rivals rewritten flood"
LIES: list[tuple[Lie, str, list[str]]] = []


def lie(kind: str, checks: str) -> Callable[[Lie], Lie]:
    """It is told of accounts of this kind, and one of these checks must notice. It raises if an account gives it no chance."""
    def register(doctoring: Lie) -> Lie:
        LIES.append((doctoring, kind, checks.split()))
        return doctoring
    return register


def last(calls: Calls, result: str, op: str = "recover") -> Line:
    return max((call for call in calls if (call.get("op"), call["result"]) == (op, result)), key=lambda call: call["start"])


def hears(call: Line, result: str, **fields: object) -> None:
    for field in "got", "guesses_left":
        call.pop(field, None)
    call.update({"result": result, "reason": "a lie"} | fields)


def hears_the_key(call: Line, calls: Calls) -> None:
    key = last(calls, "key")
    hears(call, "key", got=key["got"], guesses_left=key["guesses_left"])


def true_keys(calls: Calls) -> set[str]:
    return {call["key"] for call in calls if call["op"] in ("enroll", "replace_key")}


def needs(chance: object) -> None:
    if not chance:
        raise ValueError("no chance")


@lie("nine", "ten")
def an_eleventh_verdict_in_a_race(calls: Calls) -> None:
    hears(last(calls, "locked"), "wrong", password="another", guesses_left=0)


@lie("nine", "cost")
def a_guess_that_nobody_made(calls: Calls) -> None:
    calls.remove(last(calls, "wrong"))
    calls[:] = [call for call in calls if call["result"] not in ("unknown", "locked")] + [last(calls, "locked")]


@lie("nine", "final")
def a_key_after_the_tenth_guess(calls: Calls) -> None:
    hears_the_key(last(calls, "locked"), calls)


@lie("nine", "shows")
def the_ninth_guess_given_back(calls: Calls) -> None:
    ninth = sorted(call["at"] for call in calls if call["result"] == "wrong")[8]
    last([call for call in calls if call["start"] > ninth], "key")["guesses_left"] += 1


@lie("nine", ORDER)
def two_guesses_for_one(calls: Calls) -> None:
    last(calls, "wrong")["guesses_left"] += 1


@lie("nine", ORDER)
def an_enrollment_lost_at_the_end(calls: Calls) -> None:
    hears(last(calls, "key"), "no_account")


@lie("nine", "key")
def another_key_at_the_end(calls: Calls) -> None:
    last(calls, "key")["got"] = "00" * 32


@lie("nine", "key")
def a_key_for_a_typo(calls: Calls) -> None:
    last(calls, "key")["password"] = "another"


@lie("nine", "right")
def the_last_right_password_called_wrong(calls: Calls) -> None:
    hears(last(calls, "key"), "wrong", guesses_left=0)


@lie("changing", ORDER)
def the_old_password_after_a_change(calls: Calls) -> None:
    change, key = last(calls, "changed", "change_password"), last(calls, "key")
    needs(key["start"] > change["at"] + 1)
    key["password"] = change["password"]


@lie("nine", "dark")
def a_key_without_a_majority(calls: Calls) -> None:
    key = last(calls, "key")
    calls.append({"line": "dark", "boxes": None, "start": key["start"] - 2, "at": key["at"] + 2})


@lie("nine", SERVICE)
def a_refusal_at_the_end(calls: Calls) -> None:
    hears(last(calls, "locked"), "refused")


@lie("nine", SERVICE)
def an_overtaking_by_nobody(calls: Calls) -> None:
    hears(last(calls, "locked"), "unknown", op="change_password", new_password="another", reason="another device changed the record at the same moment")


@lie("nine", SERVICE)
def two_overtakings_that_blame_each_other(calls: Calls) -> None:
    final = last(calls, "locked")
    an_overtaking_by_nobody(calls)
    calls.append(dict(final))


@lie("nine", SERVICE)
def an_overtaking_by_a_typo(calls: Calls) -> None:
    calls.append(rival := dict(last(calls, "wrong")))
    hears(rival, "unknown", op="erase", role="hostile")
    an_overtaking_by_nobody(calls)


@lie("lawless", "forged")
def a_forged_token_served(calls: Calls) -> None:
    last([call for call in calls if call["line"] == "attempt"], "key")["trick"] = "forged"


@lie("lawless", "share")
def a_share_that_tells(calls: Calls) -> None:
    [call for call in calls if "share" in call][1]["share"]["size"] += 1


@lie("lawless", "copies")
def two_counts_for_one_try(calls: Calls) -> None:
    wrong = [call for call in calls if "try" in call and call["result"] == "wrong"]
    next(one for one, other in itertools.combinations(wrong, 2) if one["try"] == other["try"])["guesses_left"] -= 1


@lie("nine", "cost")
def a_hostile_refusal_that_was_counted(calls: Calls) -> None:
    calls[:] = [call for call in calls if call["result"] not in ("unknown", "locked")]
    hears(last([call for call in calls if call["role"] == "hostile"], "wrong"), "refused")


def lone_reset(calls: Calls) -> tuple[Line, Line]:
    """A reset that succeeded, and the last key, which came clearly after it and with its password."""
    reset, key = last(calls, "changed", "reset_password"), last(calls, "key")
    needs(key["start"] > reset["at"] + 1 and key["password"] == reset["new_password"])
    return reset, key


@lie("resetting", ORDER)
def a_reset_with_another_key(calls: Calls) -> None:
    hears(last([call for call in calls if call.get("key") not in true_keys(calls)], "invalid", "reset_password"), "changed")


@lie("resetting", ORDER)
def the_true_key_called_another(calls: Calls) -> None:
    needs(all(call["op"] != "replace_key" for call in calls))
    calls.append(lone_reset(calls)[0] | {"result": "invalid", "reason": "a lie"})


@lie("resetting", ORDER)
def the_old_password_after_a_reset(calls: Calls) -> None:
    lone_reset(calls)[1]["password"] = next(call for call in calls if call["op"] == "enroll")["password"]


@lie("resetting", "shows")
def a_reset_that_gives_guesses_back(calls: Calls) -> None:
    lone_reset(calls)[1]["guesses_left"] = 10


@lie("resetting", "final")
def a_reset_after_the_lock(calls: Calls) -> None:
    reset = lone_reset(calls)[0]
    hears(last(calls, "locked"), "changed", op="reset_password", key=reset["key"], new_password=reset["new_password"])


@lie("deleting", "final")
def a_key_after_a_deletion(calls: Calls) -> None:
    last(calls, "locked", "delete")
    a_key_after_the_tenth_guess(calls)


@lie("deleting", "final")
def a_deleted_name_set_free(calls: Calls) -> None:
    last(calls, "locked", "delete")
    hears(last(calls, "locked"), "no_account")


@lie("deleting", "cost")
def a_deletion_that_nobody_asked_for(calls: Calls) -> None:
    needs(sum(call["result"] in ("wrong", "unknown") for call in calls) < 10)
    last(calls, "locked", "delete")
    calls[:] = [call for call in calls if call["op"] != "delete"]


@lie("stale", ORDER)
def a_key_under_an_outdated_ticket(calls: Calls) -> None:
    enrolled, change = last(calls, "enrolled", "enroll"), next(call for call in calls if call["result"] == "changed")
    late = [call for call in calls if call.get("trick") == "kept" and call["start"] > change["at"] and call["password"] == enrolled["password"]]
    final = last(late, "refused")
    hears(final, "key", got=enrolled["key"], guesses_left=10 - sum(call["result"] == "wrong" and call["at"] < final["start"] for call in calls))


@lie("hoarding", "borrowed")
def a_borrowed_ticket_served(calls: Calls) -> None:
    hears_the_key(next(call for call in calls if call.get("trick") == "borrowed"), calls)


@lie("hoarding", "shows")
def a_refund_to_the_account(calls: Calls) -> None:
    last([call for call in calls if call.get("earlier")], "key")["guesses_left"] = 10


def misled(calls: Calls, op: str) -> Line:
    return last([call for call in calls if call["role"] == "misled"], "denied", op)


@lie("mispeppered", "pepper")
def a_guess_lost_to_another_pepper(calls: Calls) -> None:
    hears(misled(calls, "recover"), "wrong", guesses_left=0)


@lie("mispeppered", "pepper")
def a_record_overwritten_with_another_pepper(calls: Calls) -> None:
    hears(misled(calls, "reset_password"), "changed")


@lie("mispeppered", "shape")
def the_true_pepper_denied(calls: Calls) -> None:
    hears(last(calls, "locked"), "denied")


def second_enrollment(calls: Calls) -> Line:
    enrolled = last(calls, "enrolled", "enroll")
    needs(any(call["result"] == "wrong" and call["at"] < enrolled["start"] for call in calls))
    return enrolled


@lie("returning", "shows")
def an_enrollment_told_of_ten_guesses(calls: Calls) -> None:
    second_enrollment(calls)["guesses_left"] = 10


@lie("returning", "shape")
def an_enrollment_told_of_no_count(calls: Calls) -> None:
    del second_enrollment(calls)["guesses_left"]


def in_the_flood(calls: Calls) -> Line:
    return last([call for call in calls if call.get("role") in ("owner", "bystander")], "key")


@lie("owner", "flood")
def an_owner_refused(calls: Calls) -> None:
    hears(in_the_flood(calls), "refused")


@lie("owner", "flood")
def an_owner_kept_waiting(calls: Calls) -> None:
    in_the_flood(calls)["at"] += 10.5


@lie("bystander", "flood")
def a_bystander_unanswered(calls: Calls) -> None:
    hears(in_the_flood(calls), "unknown")


@lie("owner", "cost")
def a_guess_lost_to_the_flood(calls: Calls) -> None:
    in_the_flood(calls)["guesses_left"] -= 1


@lie("owner", "attack")
def a_verdict_for_an_attacker(calls: Calls) -> None:
    next(line for line in calls if line["line"] == "attack")["result"] = "wrong"


@lie("owner", "effort")
def no_flood_at_all(calls: Calls) -> None:
    calls[:] = [line for line in calls if line["line"] != "attack"]


def tell(record: Calls, checks_broken: Callable[[Calls], Counter[str]]) -> Iterator[tuple[str, int, int]]:
    """Yields each lie, the times that it was noticed, and the times that it was told. One miss, or no chance in a run with the long scene `overlaps`, makes that 0 of some."""
    accounts = defaultdict(list)
    for line in record:
        if "account" in line:
            accounts[line["account"]].append(line)
    servers = [f"box {seat}" for seat in range(record[0]["boxes"])] + ["gateway 0"]
    frame = [record[0], *({"line": "health", "server": server, "at": -60, "well": True} for server in servers)]

    def tellings(doctoring: Lie, kind: str, checks: list[str]) -> Iterator[bool]:
        for name, calls in accounts.items():
            spent = len({call.get("try", n) for n, call in enumerate(calls) if call["result"] == "wrong"}) == 10
            if f"-{kind}-" not in name or not (spent or kind in ("deleting", "owner", "bystander")):
                continue
            try:
                doctoring(doctored := copy.deepcopy(calls))
            except (ValueError, IndexError, StopIteration):
                continue
            news = checks_broken(frame + doctored) - checks_broken(frame + calls)
            yield any(check in news for check in checks)

    for doctoring, kind, checks in LIES:
        if any(f"-{kind}-" in name for name in accounts):
            noticed = list(itertools.islice(tellings(doctoring, kind, checks), SAMPLE))
            yield doctoring.__name__.replace("_", " "), len(noticed) * all(noticed), len(noticed) or int("overlaps" in record[0]["scenes"])
