#!/usr/bin/env python3
"""Has a release make a small fleet with every kind of state. See README.md."""

import argparse
import hashlib
import json
import os
import shutil
import signal
import tempfile
import time
from pathlib import Path

from fleet import BOXES, EXTRA_WRITES, LOGS, WRITES, Fleet, Json, wait

WITH_TABLES, WITH_NEW_CHIP, BEHIND = (0, 1), 3, 4
# At this distance there is time to cut the power between two commits of one call.
FAR_MS = 600
TYPO = "not-the-password"


def key_of(words: str) -> str:
    return hashlib.sha256(words.encode()).hexdigest()


class Story:
    """Does things to accounts, and notes what each must be like afterwards."""

    def __init__(self, fleet: Fleet) -> None:
        self.fleet = fleet
        self.accounts: dict[str, Json] = {}
        self.enrollments = 0

    def request(self, op: str, name: str, *fields: str) -> Json:
        known = {field: self.accounts[name][field] for field in fields}
        return {"op": op, "account": name} | known

    def enroll(self, *names: str) -> None:
        for name in names:
            account = self.accounts.setdefault(name, {"guesses_left": 10})
            key = key_of(name + account.get("key", ""))
            account.update(status="active", password=f"plum-{key[:8]}", key=key)
        requests = [self.request("enroll", it, "password", "key") for it in names]
        self.fleet.ask(requests, "enrolled")
        self.enrollments += len(names)

    def mistype(self, times: dict[str, int]) -> None:
        tries = []
        for name, count in times.items():
            self.accounts[name]["guesses_left"] -= count
            tries += [self.request("recover", name) | {"password": TYPO}] * count
        self.fleet.ask(tries, "wrong")

    def set_password(self, op: str, name: str, proof: str) -> None:
        new = self.accounts[name]["password"] + "x"
        request = self.request(op, name, proof) | {"new_password": new}
        self.fleet.ask([request], "changed")
        self.accounts[name]["password"] = new

    def erase(self, *names: str) -> None:
        requests = [self.request("erase", name, "password") for name in names]
        self.fleet.ask(requests, "erased")
        for name in names:
            self.accounts[name]["status"] = "no_account"

    def every_kind(self, stage: str) -> None:
        typos = {"fresh": 0, "mistyped": 9, "locked": 10, "changed": 2, "reset": 6}
        typos |= {"rekeyed": 1, "erased": 3, "returned": 4, "deleted": 1}
        self.enroll(*(f"{stage}-{kind}" for kind in typos))
        self.mistype({f"{stage}-{kind}": count for kind, count in typos.items()})
        self.set_password("change_password", f"{stage}-changed", "password")
        self.set_password("reset_password", f"{stage}-reset", "key")
        self.accounts[f"{stage}-rekeyed"]["key"] = key_of(stage)
        rekey = self.request("replace_key", f"{stage}-rekeyed", "password", "key")
        self.fleet.ask([rekey], "changed")
        self.erase(f"{stage}-erased", f"{stage}-returned")
        self.enroll(f"{stage}-returned")
        self.fleet.ask([self.request("delete", f"{stage}-deleted")], "locked")
        for kind in ("locked", "deleted"):
            self.accounts[f"{stage}-{kind}"].update(status="locked", guesses_left=0)

    def enroll_and_locate(self, name: str) -> int:
        """Returns the account's home log."""
        fleet = self.fleet
        wait("box 0 knows every account", lambda: sum(fleet.each("enrollments")) == self.enrollments)
        before = fleet.each("enrollments")
        self.enroll(name)
        wait("box 0 knows of this one", lambda: fleet.each("enrollments") != before)
        return next(log for log, count in enumerate(fleet.each("enrollments")) if count > before[log])

    def change_until_committed(self, name: str, home: int) -> None:
        """Kills the phone as soon as home's leader has committed the first step of its change.

        Any box that has the call takes the second step once it hears of the first, and a waiting phone calls every
        site. So only one site gets the call, and it is not the leader's.
        """
        fleet, account = self.fleet, self.accounts[name]
        old, new = account["password"], account["password"] + "x"
        leader = fleet.each("leader")[home]
        site = (leader + 1) % BOXES
        before = fleet.logs(leader)[home]["spent"][WRITES]
        who = ["--dir", fleet.folder, "--account", name, "--password-stdin", "--site", site, "--https-only"]
        with fleet.only_gateway(site), fleet.begun("change-password", *who, stdin=f"{old}\n{new}\n") as phone:
            assert phone.stdout
            line = next(line for line in phone.stdout if "--after" in line)
            account.update(old_password=old, password=new, receipt=line.split()[-1])
            wait("the change is committed", lambda: fleet.logs(leader)[home]["spent"][WRITES] > before)

    def enroll_far_from(self, box: int) -> str:
        """Enrolls accounts until one's home log is led by another box."""
        while True:
            name = f"held-{len(self.accounts)}"
            home = self.enroll_and_locate(name)
            if self.fleet.each("leader", box)[home] != box:
                return name

    def mistype_until_held(self) -> None:
        """Returns while the tally is on its way from the lane to the home log."""
        fleet = self.fleet
        box = fleet.each("leader")[0]
        name = self.enroll_far_from(box)
        before = fleet.ever_charged(box)
        guess = {"id": 0, "password": TYPO, "box": box, "site": box}
        line = json.dumps(self.request("recover", name) | guess)
        with fleet.begun("batch", "--dir", fleet.folder, stdin=line):
            wait("the try is held", lambda: fleet.ever_charged(box) > before)
        self.accounts[name]["guesses_left"] -= 1


def kill(fleet: Fleet, box: int) -> None:
    os.kill(fleet.read("boxes.json")[box]["pid"], signal.SIGKILL)
    wait("the box is down", lambda: not fleet.logs(box))


def amend_the_charter(fleet: Fleet) -> None:
    staying = sorted(fleet.folder.glob("custodians/*.key"))[:4]
    keys = ",".join(fleet.run("make", "custodian", "--existing", it) for it in staying)
    fleet.amend("top-up", "--guesses", 1_000_000)
    fleet.amend("top-up-deletions", "--deletions", 100_000)
    fleet.amend("custodians", "--keys", keys, "--threshold", 3)
    edition, file = fleet.read("fleet.json"), fleet.folder / "edition.json"
    edition["stretching"]["passes"] += 1
    file.write_text(json.dumps(edition))
    fleet.amend("fleet-file", "--like", file, "--despite-warnings")
    file.unlink()


def replace_a_chip(fleet: Fleet) -> None:
    home, factory = fleet.home(WITH_NEW_CHIP), fleet.folder / "factory.key"
    kill(fleet, WITH_NEW_CHIP)
    for file in [home / "chip", *(home / "disk").iterdir()]:
        file.unlink()
    chip = fleet.run("make", "chip", "--factory", factory, home / "chip")
    (home / "restart").touch()
    fleet.amend("new-chip", "--seat", WITH_NEW_CHIP, "--chip", chip)
    wait("it is seated", lambda: sum(fleet.each("seated", WITH_NEW_CHIP)) == LOGS)


def approve(fleet: Fleet, program: Path) -> None:
    old = fleet.run("tpm", "measure", fleet.folder / "hushvault-box")
    new = fleet.run("tpm", "measure", program)
    fleet.amend("releases", "--release", f"1:{old}", "--release", f"2:{new}")
    logs = [fleet.home(box) / "log" for box in range(BOXES)]
    wait("all TPMs know", lambda: all("now unseals" in it.read_text() for it in logs))


def keeps_tables(fleet: Fleet) -> bool:
    """Later releases have segments instead."""
    return fleet.run("--version").split()[1] == "0.1.0"


def save_tables(fleet: Fleet) -> None:
    for box in WITH_TABLES:
        config = fleet.home(box) / "config.toml"
        config.write_text("unsaved_bytes = 1\n" + config.read_text())
        fleet.run("fleet", "restart", "--dir", fleet.folder, "--only", box)
    wait(
        "the tables are saved",
        lambda: not any(sum(fleet.each("unsaved_ledger_bytes", it)) for it in WITH_TABLES),
    )
    # The release reports that just before it writes the file which names them.
    files = [fleet.home(box) / "disk/tables" for box in WITH_TABLES]
    wait("they are named", lambda: all(it.exists() and it.stat().st_size for it in files))


def wait_for_closing(fleet: Fleet) -> None:
    """Ten minutes after a lockout, an idle fleet commits a fence in every log."""
    time.sleep(30)
    idle = fleet.each("committed")
    wait(
        "the locked accounts are closed",
        lambda: all(a < b for a, b in zip(idle, fleet.each("committed"), strict=True)),
        patience_s=900,
    )
    time.sleep(30)


def lay_out(fleet: Fleet, in_format: int) -> None:
    fleet.run("lay-out", "--dir", fleet.folder, "--cheap-stretching", *["--site=127.0.0.1"] * BOXES)
    charter = fleet.read("charter.json")
    charter["charter"]["order"]["format"] = in_format
    (fleet.folder / "charter.json").write_text(json.dumps(charter))


def make(fleet: Fleet, out: Path, successor: Path | None, closed: bool) -> Json:
    story = Story(fleet)
    with fleet.powered():
        story.every_kind("early")
        story.enroll("restless")
        homes = {name: story.enroll_and_locate(name) for name in ("settled", "early-unsettled", "late-unsettled")}
        story.mistype({"early-unsettled": 7})
        for _ in range(10):
            story.set_password("change_password", "restless", "password")
        story.change_until_committed("settled", homes["settled"])
        fleet.ask([story.request("status", "settled")], "active")
        if closed:
            wait_for_closing(fleet)
    with fleet.powered(FAR_MS):
        story.change_until_committed("early-unsettled", homes["early-unsettled"])
    with fleet.powered():
        amend_the_charter(fleet)
        if successor:
            approve(fleet, successor)
        else:
            replace_a_chip(fleet)
        if keeps_tables(fleet):
            save_tables(fleet)
        else:
            fleet.run("rotate", "--dir", fleet.folder)
    with fleet.powered():
        story.every_kind("middle")
        # An amendment ends a block in every ledger file.
        fleet.amend("write-budget", "--writes", 800_000_000, "--despite-warnings")
        issuer = fleet.run("make", "issuer", out / "next-issuer.key")
        fleet.sign(out / "order.json", "issuers", "--keys", issuer)
        fetch = ["statement", "fetch", "--admin", fleet.read("boxes.json")[0]["admin"]]
        fleet.run(*fetch, "--nonce", "kept", out / "statement.json")
    with fleet.powered(FAR_MS):
        story.change_until_committed("late-unsettled", homes["late-unsettled"])
    with fleet.powered():
        story.every_kind("late")
    with fleet.powered(FAR_MS):
        kill(fleet, BEHIND)
        story.enroll("missed")
        story.mistype({"missed": 1, "early-changed": 1})
        story.set_password("change_password", "early-changed", "password")
        story.mistype_until_held()
        assert not fleet.logs(BEHIND), "no box is behind"
    return story.accounts


def entries_for_status(fleet: Fleet, name: str) -> int:
    before = sum(fleet.each("committed"))
    fleet.ask([{"op": "status", "account": name, "box": 0}], "active")
    time.sleep(0.2)
    return sum(fleet.each("committed")) - before


def prove(fleet: Fleet, accounts: Json) -> list[Json]:
    """Has the release open a copy, and show the states that no answer shows.

    Returns each log's totals and budgets, as the release has them.
    """
    deleted = sum(name.endswith("-deleted") for name in accounts)
    typos = sum(10 - it["guesses_left"] for it in accounts.values()) - 9 * deleted

    def lacks_one_tally() -> bool:
        logs = fleet.logs()
        is_open = all(it["seated"] and it["applied"] >= it["copy"]["index"] for it in logs)
        return is_open and sum(it["wrong_guesses"] for it in logs) == typos - 1

    assert keeps_tables(fleet) or any(fleet.home(0).glob("disk/segment-*")), "there is no segment"
    with fleet.powered(meanwhile=lambda: wait("a hold is untallied", lacks_one_tally)):
        wait("it is tallied", lambda: sum(fleet.each("wrong_guesses")) == typos)
        for box in range(BOXES) if keeps_tables(fleet) else []:
            replayed = sum(fleet.each("unsaved_ledger_bytes", box))
            has_tables = 0 < replayed < sum(fleet.each("ledger_bytes", box))
            assert has_tables == (box in WITH_TABLES), f"the tables of box {box}"
        # Copies of a try are refunded, and leaders move to their own sites.
        time.sleep(5)
        totals = ["enrollments", "wrong_guesses", "lockouts", "refunds", "amendments"]
        totals += ["charged_by_erasures", "granted", "spent"]
        logs = [{name: log[name] for name in totals} for log in fleet.logs()]
        assert fleet.spent(EXTRA_WRITES) > 0
        # A status takes more entries than usual only if it has a change to settle. 0.2.0 settles a mistyped account itself.
        usual = min(entries_for_status(fleet, "settled") for _ in range(3))
        # From format 6 on, the fleet settles every change itself.
        is_in_format_5 = fleet.read("charter.json")["charter"]["order"].get("format", 5) == 5
        for name in ["early-unsettled"] * keeps_tables(fleet) + ["late-unsettled"] * is_in_format_5:
            entries = entries_for_status(fleet, name)
            print(f"A status took {entries} entries for {name}, and usually {usual}.")
            assert entries > usual, f"{name} was settled"
    return logs


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", type=Path, help="the folder of the release's programs")
    parser.add_argument("out", type=Path, help="a new folder")
    parser.add_argument(
        "--tpm",
        type=Path,
        metavar="NEXT_BOX",
        help="use software TPMs, and approve this hushvault-box as the next release",
    )
    parser.add_argument(
        "--closed",
        action="store_true",
        help="wait ten minutes, until the first locked accounts are closed",
    )
    parser.add_argument("--format", type=int, help="found the fleet in this older format, on stand-ins")
    args = parser.parse_args()
    out, chip = args.out.absolute(), "tpm" if args.tpm else "file"
    out.mkdir()
    folder = out / "test-fleet"
    if args.format:
        lay_out(Fleet(args.programs, folder, chip), args.format)
    accounts = make(Fleet(args.programs, folder, chip), out, args.tpm, args.closed)
    Fleet(args.programs, folder, chip).tidy()
    with tempfile.TemporaryDirectory() as scratch:
        copy = shutil.copytree(folder, Path(scratch, "fleet"), symlinks=True)
        logs = prove(Fleet(args.programs, copy, chip), accounts)
    expected = {"accounts": accounts, "logs": logs}
    (out / "expected.json").write_text(json.dumps(expected, indent=1) + "\n")


if __name__ == "__main__":
    main()
