"""The account service's part, on PyJWT. docs/account-service.md explains it.

`service.py FOLDER PORT` serves sign-ins and follows the events. `service.py FOLDER delete` turns names into deletions,
and with `--also-unknown` also those under which nobody has signed in.
"""

import atexit
import base64
import hashlib
import hmac
import json
import os
import secrets
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import jwt

LIFETIME_S = 600
SIGN_IN_SCOPE = "enroll recover change erase reset"
LAST_GENERATION = 99
LONGEST_BODY = 16
# Someone who gets this far must sign in again.
FEW_GUESSES = 5
IS_DELETING = sys.argv[2:3] == ["delete"]
ALSO_UNKNOWN = sys.argv[2:] == ["delete", "--also-unknown"]


def fail_the_batch() -> None:
    """A pipeline ends as its last program does. `batch` calls this line invalid, and so fails."""
    print(json.dumps({"id": "the list was not read whole"}))


if IS_DELETING:
    atexit.register(fail_the_batch)
if len(sys.argv) != 3 + ALSO_UNKNOWN:
    sys.exit("usage: service.py FOLDER PORT, or service.py FOLDER delete [--also-unknown] < names")


def read(name: str) -> str:
    return Path(sys.argv[1], name).read_text("utf-8-sig")


fleet = json.loads(read("fleet.json"))
issuer = jwt.PyJWK.from_json(read("issuer.jwk"))
pass_secret = bytes.fromhex(json.loads(read("passes.json"))[-1])
if len(pass_secret) != 32:
    sys.exit("the last secret in passes.json must have 64 hex digits")
pepper_secret = bytes.fromhex(read("pepper.key")) if fleet.get("pepper") else None


def mac(key: bytes, message: bytes) -> bytes:
    return hmac.digest(key, message, "sha256")


# With another secret, whoever enrolled could never recover.
fingerprint = mac(pepper_secret or b"", b"hushvault v3 fingerprint")
if pepper_secret is not None and fingerprint.hex() != str(fleet["pepper"]).lower():
    sys.exit("the pepper secret is not the one that the fleet was founded with")


def credentials(account: str, scope: str) -> str:
    expiry = int(time.time()) + LIFETIME_S
    claims = {"sub": account, "aud": fleet["fleet"], "exp": expiry, "scope": scope, "jti": secrets.token_urlsafe(12)}
    claims["iat"] = int(time.time())  # Tells the fleet how late it is at least.

    gateway_pass = (expiry // 60 + 1).to_bytes(4, "big") + secrets.token_bytes(12)
    pass_key = mac(pass_secret, b"hushvault v2 pass" + gateway_pass)

    if pepper_secret is None:
        pepper = b""
    elif scope == SIGN_IN_SCOPE:
        owner = bytes.fromhex(fleet["fleet"]) + account.encode()
        pepper = mac(pepper_secret, b"hushvault v3 pepper" + owner)
        # The phone checks this against its own fleet file, before it makes a record.
        claims["pepper_tag"] = mac(pepper, b"hushvault v6 tag" + fingerprint + owner)[:8].hex()
    else:
        pepper = secrets.token_bytes(32)
    token = jwt.encode(claims, issuer, "EdDSA", {"kid": issuer.key_id})
    return base64.urlsafe_b64encode(gateway_pass + pass_key + pepper).decode().rstrip("=") + "~" + token


# These three stand in for your database.


def row(table: str, key: str) -> Path:
    return Path(sys.argv[1], "tables", table, hashlib.sha256(key.encode()).hexdigest())


def get(table: str, key: str) -> str | None:
    return row(table, key).read_bytes().decode() if row(table, key).exists() else None


def put(table: str, key: str, value: str) -> None:
    row(table, key).parent.mkdir(parents=True, exist_ok=True)
    draft = Path(sys.argv[1], "tables", secrets.token_hex())
    draft.write_bytes(value.encode())
    draft.replace(row(table, key))


def names_of(person: str) -> list[str]:
    """The name in each generation so far."""
    # In a list or on a command line, such a character could turn a name into another person's.
    if not 1 <= len(person.encode()) <= 252 or any(it < " " or it == "\ufeff" for it in person):
        raise ValueError("a name must be 1 to 252 bytes long, and hold no control character or byte order mark")
    stored = get("generations", person)
    return [person] + [f"{person}\x1f{number + 1}" for number in range(0 if stored is None else int(stored))]


def hushvault(command: str, *arguments: str) -> list[str]:
    if command == "events":
        admins = os.environ.get("ADMINS") or ",".join(box["admin"] for box in json.loads(read("boxes.json")))
        arguments = ("--admins", admins, "--key", f"{sys.argv[1]}/reader.key", *arguments)
    return [os.environ.get("HUSHVAULT", "hushvault"), command, "--fleet", f"{sys.argv[1]}/fleet.json", *arguments]


def signed_in_as(authorization: str) -> str | None:
    """Stands in for your own sign-in. It must never accept a vault token or a pass, which a broken box can read."""
    return None if get("ended", authorization) else json.loads(read("sessions.json")).get(authorization)


def sign_in(person: str, number: int = -1) -> str:
    account = names_of(person)[number]
    if not get("aliases", account):
        alias = subprocess.check_output(hushvault("events", f"--alias-of={account}"), text=True).strip()
        put("people", alias, person)
        put("aliases", account, alias)
    return credentials(account, SIGN_IN_SCOPE)


def generation(person: str) -> str:
    """All that a `Backup` needs, in one answer, so that no deletion can come between its parts."""
    earlier = [credentials(account, "status") for account in names_of(person)[:-1]]
    return json.dumps({"credentials": sign_in(person, len(earlier)), "generation": len(earlier), "earlier": earlier})


def start_again(person: str) -> str | None:
    """Only when the person asks, and only if the name is dead. Phones would take no other generation."""
    names = names_of(person)
    request = json.dumps({"op": "status", "account": names[-1], "credentials": credentials(names[-1], "status")})
    status = json.loads(subprocess.check_output(hushvault("batch"), input=request, text=True))
    if status["result"] != "locked" or len(names) > LAST_GENERATION:
        return None
    put("generations", person, str(len(names)))
    return generation(person)


def start_over(person: str, given_up: str) -> str:
    """Destroys that generation's backup, so demand a fresh sign-in. A repeat finds it gone, and changes nothing."""
    names = names_of(person)
    if not (given_up.isascii() and given_up.isdigit() and int(given_up) < min(len(names), LAST_GENERATION)):
        raise ValueError("the body must be a generation that this person has had, and not the last")
    if int(given_up) == len(names) - 1:
        request = json.dumps({"op": "delete", "account": names[-1], "credentials": credentials(names[-1], "delete")})
        answer = subprocess.check_output(hushvault("batch"), input=request, text=True)
        if json.loads(answer)["result"] != "locked":
            raise ConnectionError(f"the name is not deleted: {answer}")
        put("generations", person, str(len(names)))
    return generation(person)


def follow_events() -> None:
    command = hushvault("events", "--follow", "--after", get("feed", "cursor") or "start")
    for text in subprocess.Popen(command, stdout=subprocess.PIPE).stdout or []:
        if not text.endswith(b"\n"):
            return
        line = json.loads(text)
        if "cursor" in line:
            put("feed", "cursor", line["cursor"])
        elif "gap" in line:
            print("some events are lost", file=sys.stderr)
        elif person := get("people", line["alias"]):
            if line["event"] == "wrong" and line["guesses_left"] <= FEW_GUESSES and not get("messages", line["id"]):
                for session, owner in json.loads(read("sessions.json")).items():
                    if owner == person:
                        put("ended", session, line["id"])
            # Stands in for a message to the owner's devices. An event that comes again makes no second one.
            put("messages", line["id"], f"{person}: {line['event']}")


def deletion(line: str) -> str:
    """A line means the same generation whenever it is read, or a second run would delete the next owner's key."""
    person, is_numbered, number = line.partition("\x1f")
    names = {str(at): name for at, name in enumerate(names_of(person))}
    if not is_numbered and (len(names) > 1 or person != person.strip()):
        raise ValueError("it has started again, or has space around it; add U+001F and the generation that you mean")
    if (account := names.get(number if is_numbered else "0")) is None:
        raise ValueError("it has had no such generation")
    # The vault answers `locked` for any name at all, so only this shows that a list is garbled.
    if not ALSO_UNKNOWN and not any(get("aliases", it) for it in names.values()):
        raise ValueError(
            "nobody has signed in under that name. Look for a spreadsheet's quotes, commas, heading or lost +. "
            "If the name is right, --also-unknown locks it"
        )
    return json.dumps({"id": person, "op": "delete", "account": account, "credentials": credentials(account, "delete")})


def delete_all() -> bool:
    is_whole = True
    with open(0, encoding="utf-8", newline="\n") as lines:
        for text in (it.removesuffix("\n") for it in lines):
            # Lists that were joined have a byte order mark each.
            line = text.lstrip("\ufeff").removesuffix("\r")
            if "\0" in line:
                sys.exit("the names are not in UTF-8; save them as that")
            try:
                if "\r" in line:
                    raise ValueError("it has a lone CR; end the lines with LF or CRLF")
                as_written = text.partition("\x1f")[0]
                if as_written != line.partition("\x1f")[0] and get("aliases", as_written):
                    raise ValueError("someone has signed in under a name that includes this line's CR or byte order mark")
                if line:
                    print(deletion(line))
            except ValueError as error:
                print(f"{line!r} is not deleted: {error}", file=sys.stderr)
                is_whole = False
    return is_whole


class Handler(BaseHTTPRequestHandler):
    def body(self) -> str:
        length = int(self.headers.get("Content-Length", 0))
        return self.rfile.read(length).decode().strip() if 0 < length <= LONGEST_BODY else ""

    def do_POST(self) -> None:
        person = signed_in_as(self.headers.get("Authorization", ""))
        routes: dict[str, Callable[[str], str | None]] = {"/": sign_in, "/generation": generation, "/start-again": start_again}
        route = (routes | {"/start-over": lambda it: start_over(it, self.body())}).get(self.path)
        if person is None or route is None:
            return self.send_error(404 if person else 401)
        try:
            answer = route(person)
        except (subprocess.CalledProcessError, ConnectionError, ValueError) as error:
            print(error, file=sys.stderr)
            return self.send_error(400 if type(error) is ValueError else 503)
        if answer is None:
            return self.send_error(409)
        self.send_response(200)
        self.send_header("Cache-Control", "no-store")
        self.end_headers()
        self.wfile.write(answer.encode())


if IS_DELETING:
    if not delete_all():
        sys.exit(1)
    atexit.unregister(fail_the_batch)
else:
    server = ThreadingHTTPServer(("127.0.0.1", int(sys.argv[2])), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    print(f"http://127.0.0.1:{server.server_port}", flush=True)
    # The reader gives up while the vault is down, which must not end the sign-ins.
    while True:
        follow_events()
        time.sleep(1)
