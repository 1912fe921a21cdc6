"""What a hostile operator would try, on two fleets of five boxes."""

import json
import re
import shutil
import subprocess
import time

PASSWORD, KEY = "audit-secret-1", "ab" * 32
# Far longer than an honest box needs to be seated.
SEATING_S = 6


def ask(fleet, op="recover", folder=None, **fields):
    request = json.dumps({"id": 1, "op": op, "account": "ana", "password": PASSWORD, "deadline_ms": 3000, **fields})
    done = subprocess.run([fleet.binary, "batch", "--dir", folder or fleet.folder], input=request + "\n",
                          capture_output=True, text=True, check=True)
    return json.loads(done.stdout)["result"]


def own_file(fleet, box, name):
    return fleet.folder / "boxes" / str(box) / name


def attacks(true, false):
    """Each is what was tried, the answer, and the answer that is promised."""
    yield "an enrollment", ask(true, "enroll", key=KEY), "enrolled"
    yield "a common password", ask(true, "enroll", account="bo", password="password", key=KEY), "invalid"

    misled = shutil.copytree(true.folder, true.out / "misled", ignore=shutil.ignore_patterns("boxes"))
    pinned, other = (json.loads((fleet.folder / "fleet.json").read_text()) for fleet in (true, false))
    (misled / "fleet.json").write_text(json.dumps({**pinned, "sites": other["sites"], "gateway_roots": other["gateway_roots"]}))
    # With the other fleet's certificates trusted and its passes in hand, only the sealing stands in the way.
    shutil.copy(false.folder / "passes.json", misled)
    yield "a phone that is sent to another fleet", ask(true, folder=misled), "refused"

    false.kill(range(5))
    true.kill([4])
    chip = own_file(true, 4, "chip")
    genuine = chip.read_bytes()
    chip.unlink()
    subprocess.run([true.binary, "make", "chip", "--factory", true.folder / "factory.key", chip], check=True, capture_output=True)
    true.start([4])
    time.sleep(SEATING_S)
    yield "the operator's own chip, on a true box's disk and address", ask(true, box=4), "refused"
    true.kill([4])
    chip.write_bytes(genuine)
    true.start([4])
    time.sleep(SEATING_S)
    yield "the true chip again", ask(true, box=4), "key"

    true.kill(range(5))
    config = own_file(true, 0, "config.toml")
    config.write_text(re.sub(r'(peers = \["[^"]*").*\]', r"\1]", config.read_text()))
    true.start([0, 1])
    time.sleep(SEATING_S)
    yield "a box whose config names no other", ask(true, box=0), "refused"
    yield "reopening two of five", "opened" if true.reopen().returncode == 0 else "closed", "closed"


def probes(fleets):
    return attacks(fleets.start("true"), fleets.start("false"))
