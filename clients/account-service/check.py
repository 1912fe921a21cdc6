"""Runs both examples against a real fleet. `check` installs what they need."""

import base64
import contextlib
import json
import os
import subprocess
import sys
import urllib.error
import urllib.request
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path.append(str(HERE.parent / "cases"))

from stage import PASSWORD, PATIENCE_S, Fleet, hushvault

SERVICES = {"Python": [sys.executable, HERE / "service.py"], "Node": ["node", HERE / "service.mjs"]}
NAME = "zoë"
SESSION = "Bearer her-session"


@contextlib.contextmanager
def serving(command, fleet):
    with subprocess.Popen([*command, fleet.folder, "0"], stdout=subprocess.PIPE, text=True) as service:
        try:
            yield service.stdout.readline().strip()
        finally:
            service.terminate()


@contextlib.contextmanager
def replaced(path, text):
    before = path.read_text()
    path.write_text(text)
    yield
    path.write_text(before)


def sign_in(url, authorization):
    """The credentials, or the status of the refusal."""
    request = urllib.request.Request(url, method="POST", headers={"Authorization": authorization})
    try:
        return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request).read().decode()
    except urllib.error.HTTPError as refusal:
        return refusal.code


def recover(fleet, credentials):
    command = [hushvault(), "recover", "--fleet", fleet.folder / "fleet.json", "--account", NAME]
    done = subprocess.run(
        [*command, "--password-stdin", "--json", "--deadline-ms", str(PATIENCE_S * 1000)],
        input=PASSWORD, stdout=subprocess.PIPE, text=True, env={**os.environ, "HUSHVAULT_TOKEN": credentials},
    )
    return json.loads(done.stdout)


def check(command, fleet, key):
    with serving(command, fleet) as url:
        credentials = sign_in(url, SESSION)
        assert recover(fleet, credentials) == {"result": "key", "key": key, "guesses_left": 10}
        head, token = credentials.split("~")
        gateway_pass = base64.urlsafe_b64decode(head + "=")[:16]
        for stolen in (token, gateway_pass.hex(), base64.urlsafe_b64encode(gateway_pass).decode()):
            assert sign_in(url, f"Bearer {stolen}") == 401

    with replaced(fleet.folder / "pepper.key", "5a" * 32):
        start = subprocess.run([*command, fleet.folder, "0"], capture_output=True, text=True, timeout=PATIENCE_S)
        assert start.returncode != 0 and "is not the one" in start.stderr, start

    with replaced(fleet.folder / "passes.json", json.dumps(["5a" * 32])), serving(command, fleet) as url:
        outcome = recover(fleet, sign_in(url, SESSION))
        assert outcome["result"] == "denied" and "another secret" in outcome["reason"], outcome
        assert "expired" not in outcome["reason"], outcome


with Fleet.start("--cheap-stretching") as fleet:
    for form in ("pem", "jwk"):
        subprocess.run([hushvault(), "make", form, "--issuer", "issuer.key", f"issuer.{form}"], cwd=fleet.folder, check=True)
    (fleet.folder / "sessions.json").write_text(json.dumps({SESSION: NAME}))
    key = os.urandom(32).hex()
    assert fleet.rust("enroll", NAME, password=PASSWORD, key=key) == "enrolled 10"
    for language, command in SERVICES.items():
        check(command, fleet, key)
        print(f"ok     the account service in {language}")
