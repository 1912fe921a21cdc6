"""A fleet whose allowance and budget for deletions run out, through a power cut."""

import json
import subprocess
from collections import Counter

from charter_probes import order
from operator_probes import KEY, PASSWORD, ask

SITES = 5
ALLOWANCE, DELETIONS, PORT = 100, 10, "17300"
ACCOUNTS = [f"account-{n}" for n in range(100)]


def found(fleets):
    binary, folder = fleets.binary, fleets.root / "allowance/fleet"
    subprocess.run([binary, "lay-out", "--dir", folder, *["--site", "127.0.0.1"] * SITES, "--port", PORT, "--cheap-stretching"], check=True, capture_output=True)
    charter = json.loads((folder / "charter.json").read_text())
    charter["charter"]["order"] |= {"allowance": ALLOWANCE, "deletions": DELETIONS}
    (folder / "charter.json").write_text(json.dumps(charter))
    return fleets.start("allowance")


def ask_all(fleet, op, accounts=ACCOUNTS, **fields):
    """All at once, from every site."""
    requests = [json.dumps({"id": n, "op": op, "account": account, "site": n % SITES, "deadline_ms": 5000, **fields}) for n, account in enumerate(accounts)]
    answers = subprocess.check_output([fleet.binary, "batch", "--dir", fleet.folder], input="\n".join(requests) + "\n", text=True)
    return Counter(json.loads(line)["result"] for line in answers.splitlines())


def probes(fleets):
    fleet = found(fleets)
    yield "enrollments", ask_all(fleet, "enroll", password=PASSWORD, key=KEY)["enrolled"], len(ACCOUNTS)
    verdicts = sum(ask_all(fleet, "recover", password=f"typo-{n}")["wrong"] for n in range(4))
    yield f"that 400 wrong tries hear no more verdicts than the allowance, and over half as many ({verdicts})", ALLOWANCE / 2 < verdicts <= ALLOWANCE, True
    yield "a reopening", fleet.cut_power(), True
    answered = [ask_all(fleet, "recover", password=password).keys() - {"refused", "unknown"} for password in ("typo-4", PASSWORD)]
    yield "what wrong and right passwords hear after it", answered, [set(), set()]
    yield "an enrollment", ask(fleet, "enroll", key=KEY), "enrolled"
    yield "a top-up", order(fleet, "top-up", "--guesses", "1000"), "carried out"
    yield "keys after it", ask_all(fleet, "recover", password=PASSWORD)["key"], len(ACCOUNTS)
    yield "the deletions made, of 100 at once", ask_all(fleet, "delete")["locked"], DELETIONS
    yield "the keys that are left", ask_all(fleet, "recover", password=PASSWORD)["key"], len(ACCOUNTS) - DELETIONS
