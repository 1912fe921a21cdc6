"""Runs both examples against a real fleet. `check` installs what they need."""

import base64
import contextlib
import hashlib
import json
import os
import shutil
import signal
import subprocess
import sys
import urllib.error
import urllib.request
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path.append(str(HERE.parent / "cases"))

from stage import PASSWORD, PATIENCE_S, Fleet, hushvault, wait_until

SERVICES = {"Python": [sys.executable, HERE / "service.py"], "Node": ["node", HERE / "service.mjs"]}
NAME = "zoë"
SESSION = "Bearer her-session"


@contextlib.contextmanager
def serving(command, fleet):
    with subprocess.Popen([*command, fleet.folder, "0"], stdout=subprocess.PIPE, text=True, start_new_session=True) as service:
        try:
            yield service.stdout.readline().strip()
        finally:
            os.killpg(service.pid, signal.SIGTERM)


@contextlib.contextmanager
def replaced(path, text):
    before = path.read_text()
    path.write_text(text)
    yield
    path.write_text(before)


def sign_in(url, authorization, body=None):
    """The credentials, or the status of the refusal."""
    request = urllib.request.Request(url, body, method="POST", headers={"Authorization": authorization})
    try:
        return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request).read().decode()
    except urllib.error.HTTPError as refusal:
        return refusal.code


def call(fleet, credentials, verb="recover", name=NAME, password=PASSWORD):
    command = [hushvault(), verb, "--fleet", fleet.folder / "fleet.json", f"--account={name}", "--receipts", fleet.folder / "receipts"]
    done = subprocess.run(
        [*command, "--password-stdin", "--json", "--deadline-ms", str(PATIENCE_S * 1000)],
        input=password, stdout=subprocess.PIPE, text=True, env={**os.environ, "HUSHVAULT_TOKEN": credentials}, check=False,
    )
    return json.loads(done.stdout)


def check(command, fleet, key):
    with serving(command, fleet) as url:
        credentials = sign_in(url, SESSION)
        assert call(fleet, credentials) == {"result": "key", "key": key, "guesses_left": 10}
        head, token = credentials.split("~")
        gateway_pass = base64.urlsafe_b64decode(head + "=")[:16]
        for stolen in (token, gateway_pass.hex(), base64.urlsafe_b64encode(gateway_pass).decode()):
            assert sign_in(url, f"Bearer {stolen}") == 401

    with replaced(fleet.folder / "pepper.key", "5a" * 32):
        start = subprocess.run([*command, fleet.folder, "0"], capture_output=True, text=True, timeout=PATIENCE_S, check=False)
        assert start.returncode != 0 and "is not the one" in start.stderr, start

    with replaced(fleet.folder / "passes.json", json.dumps(["5a" * 32])), serving(command, fleet) as url:
        outcome = call(fleet, sign_in(url, SESSION))
        assert outcome["result"] == "refused" and "another secret" in outcome["reason"], outcome
        assert "expired" not in outcome["reason"], outcome


def remember_sign_in(fleet, *names):
    for name in names:
        (fleet.folder / "tables/aliases" / hashlib.sha256(name.encode()).hexdigest()).write_text("an alias")


def delete(command, fleet, names, *options):
    """Whether the documented pipeline ends in success. It has lost its file of answers."""
    requests = subprocess.run([*command, fleet.folder, "delete", *options], input=names, capture_output=True, check=False)
    (fleet.folder / "lost.jsonl").unlink(missing_ok=True)
    job = [hushvault(), "batch", "--fleet", fleet.folder / "fleet.json", "--resume", fleet.folder / "lost.jsonl"]
    code = subprocess.run(job, input=requests.stdout, capture_output=True, check=False).returncode
    assert code == requests.returncode, requests
    return code == 0


def check_lists(command, fleet, name):
    remember_sign_in(fleet, "ben", "caf\ufffd", *(f"{name}{number}" for number in (1, 2, 3)))
    for garbled in (f'"{name}1"', f"{name}1,", f"{name}1;x", f"{name.lower()}1", f'"{name}1"\x1f0', f"{name}-heading"):
        assert not delete(command, fleet, f"{garbled}\r\n".encode()), garbled
        assert fleet.rust("status", garbled.partition("\x1f")[0]) == "no_account"
    assert not delete(command, fleet, b"", "names.txt")
    assert delete(command, fleet, f"{name}-unknown".encode(), "--also-unknown")
    assert fleet.rust("status", f"{name}-unknown") == "locked"

    assert delete(command, fleet, f"\ufeff{name}1\r\n\ufeff{name}2\r\n".encode())
    assert not delete(command, fleet, f"{'x' * 253}\n{name}3".encode())
    assert [fleet.rust("status", f"{name}{number}") for number in (1, 2, 3)] == ["locked"] * 3
    for names in (b"ben \n", b"caf\xe9", b"ben\x1f1", "ana\ufeffben".encode(), "ben".encode("utf-16-le")):
        assert not delete(command, fleet, names), names
    for passes in ("", "[]", '["5a"]', json.dumps(["x" + "5a" * 32])):
        with replaced(fleet.folder / "passes.json", passes):
            assert not delete(command, fleet, b"ben")


def check_line_ends(command, fleet, name):
    names = [f"{name}{character}x" for character in "\x85\u2028\u2029"]
    remember_sign_in(fleet, name, *names)
    assert delete(command, fleet, "\n".join(names).encode())
    assert [fleet.rust("status", it) for it in (name, *names)] == ["no_account", *["locked"] * 3]

    for known in (f"{name}-known", f"{name}\ufffd"):
        remember_sign_in(fleet, known)
        assert delete(command, fleet, f"{known}\x1f0\r\n".encode()), known
        assert fleet.rust("status", known) == "locked"

    # Release 0.2.0 signed such names in.
    remember_sign_in(fleet, f"\ufeff{name}")
    for lookalike in (f"{name}\rx", f"\ufeff{name}"):
        assert not delete(command, fleet, f"{lookalike}\x1f0\r\n".encode())
        assert fleet.rust("status", name) == "no_account"


def check_lookalikes(command, fleet):
    sessions = {"a": "ana\rx", "b": "ana\n", "c": "\ufeffana"}
    with replaced(fleet.folder / "sessions.json", json.dumps(sessions)), serving(command, fleet) as url:
        assert [sign_in(url, it) for it in sessions] == [400] * 3


def check_other_fleets(command, fleet):
    """One with no pepper, one that is down, and one with no boxes.json."""
    without = json.dumps({**fleet.file, "pepper": None})
    with replaced(fleet.folder / "fleet.json", without), replaced(fleet.folder / "pepper.key", "none"):
        request = json.loads(subprocess.check_output([*command, fleet.folder, "delete"], input=b"ben"))
        assert len(base64.urlsafe_b64decode(request["credentials"].split("~")[0])) == 48

    reader, runs = fleet.folder / "reader", fleet.folder / "runs"
    runs.write_text("")
    reader.write_text(f"#!/bin/sh\necho >> '{runs}'\nprintf '{{\"cur'\nexit 1")
    reader.chmod(0o755)
    with serving(["env", f"HUSHVAULT={reader}", *command], fleet) as url:
        wait_until(lambda: sign_in(url, "nobody") == 401 and len(runs.read_text()) > 1, "the reader was run again")

    shutil.rmtree(fleet.folder / "tables")
    admins = ",".join(box["admin"] for box in fleet.boxes)
    with replaced(fleet.folder / "boxes.json", ""), serving(["env", f"ADMINS={admins}", *command], fleet) as url:
        assert call(fleet, sign_in(url, SESSION))["result"] == "key"


def check_a_name_through_its_life(command, fleet, name):
    """A thief is noticed and signed out, a job deletes the account, and its owner starts again."""
    thief, owner, messages = "Bearer stolen", "Bearer new", fleet.folder / "tables/messages"

    def expect_messages(*events):
        expected = sorted(f"{name}: {event}" for event in events)
        wait_until(lambda: sorted(path.read_text() for path in messages.glob("*")) == expected, f"the owner heard of {events}")

    shutil.rmtree(fleet.folder / "tables")
    with replaced(fleet.folder / "sessions.json", json.dumps({thief: name})), serving(command, fleet) as url:
        credentials = sign_in(url, thief)
        for verb, result in [("enroll", "enrolled"), ("delete", "denied"), ("recover", "key")]:
            assert call(fleet, credentials, verb, name)["result"] == result
        assert sign_in(url + "/start-again", thief) == 409
        for number in range(5):
            assert call(fleet, sign_in(url, thief), "recover", name, f"guess-{number}")["result"] == "wrong"
        story = ["enrolled", "recovered", *["wrong"] * 5]
        expect_messages(*story)
        assert sign_in(url, thief) == 401

    requests = subprocess.check_output([*command, fleet.folder, "delete"], input=f"\ufeff{name}\r\n\r\n".encode())
    job = [hushvault(), "batch", "--fleet", fleet.folder / "fleet.json", "--resume", fleet.folder / "deleted.jsonl"]
    assert json.loads(subprocess.check_output(job, input=requests)) == {"id": name, "result": "locked"}

    with replaced(fleet.folder / "sessions.json", json.dumps({owner: name})), serving(command, fleet) as url:
        grant = json.loads(sign_in(url + "/generation", owner))
        assert grant.pop("credentials") and grant == {"generation": 0, "earlier": []}
        [earlier] = json.loads(sign_in(url + "/start-again", owner))["earlier"]
        assert sign_in(url + "/start-again", owner) == 409
        assert [call(fleet, earlier, verb, name)["result"] for verb in ("status", "recover")] == ["locked", "denied"]
        assert call(fleet, sign_in(url, owner), "enroll", f"{name}\x1f1", "pear-orchard-77")["guesses_left"] == 10
        expect_messages(*story, "deleted", "enrolled")

    for line, succeeds, state in [("", False, "active 10"), ("\x1f0", True, "active 10"), ("\x1f1", True, "locked")]:
        assert delete(command, fleet, f"{name}{line}\n".encode()) == succeeds
        assert fleet.rust("status", f"{name}\x1f1") == state


def check_starting_over(command, fleet, name):
    with replaced(fleet.folder / "sessions.json", json.dumps({SESSION: name})), serving(command, fleet) as url:
        assert call(fleet, sign_in(url, SESSION), "enroll", name)["result"] == "enrolled"
        assert [sign_in(url + "/start-over", SESSION, it) for it in (b"", b"1", b"-1")] == [400] * 3
        grant = json.loads(sign_in(url + "/start-over", SESSION, b"0"))
        assert grant["generation"] == 1
        assert call(fleet, grant["credentials"], "enroll", f"{name}\x1f1")["result"] == "enrolled"
        assert json.loads(sign_in(url + "/start-over", SESSION, b"0"))["generation"] == 1
        assert [fleet.rust("status", it) for it in (name, f"{name}\x1f1")] == ["locked", "active 10"]


os.environ["HUSHVAULT"] = str(hushvault())
with Fleet.start("--cheap-stretching") as fleet:
    for form in ("pem", "jwk"):
        subprocess.run([hushvault(), "make", form, "--issuer", "issuer.key", f"issuer.{form}"], cwd=fleet.folder, check=True)
    (fleet.folder / "sessions.json").write_text(json.dumps({SESSION: NAME}))
    subprocess.run([hushvault(), "events", "--dir", fleet.folder], check=True)
    key = os.urandom(32).hex()
    assert fleet.rust("enroll", NAME, password=PASSWORD, key=key) == "enrolled 10"
    for language, command in SERVICES.items():
        check(command, fleet, key)
        check_a_name_through_its_life(command, fleet, f"--{NAME} $({language})")
        check_starting_over(command, fleet, f"{language}-forgetful")
        check_lists(command, fleet, language)
        check_line_ends(command, fleet, language)
        check_lookalikes(command, fleet)
        check_other_fleets(command, fleet)
        print(f"ok     the account service in {language}")
    check_line_ends([os.environ["NEWER_NODE"], HERE / "service.mjs"], fleet, "newer")
