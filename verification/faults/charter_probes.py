"""Refunds, the budgets, peppers and later fleet files, on a fleet of five boxes."""

import asyncio
import hashlib
import json
import re
import shutil
import subprocess
import time

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from operator_probes import KEY, PASSWORD, ask
from raw import Raw, with_other_pepper

# Nobody waits for a refund, so the audit must.
REFUND_S = 2


def succeeds(fleet, *words):
    return subprocess.run([fleet.binary, *words], cwd=fleet.folder, capture_output=True, check=False).returncode == 0


def stated(fleet, what):
    """A figure of the fleet's signed statement."""
    time.sleep(REFUND_S)
    succeeds(fleet, "statement", "fetch", "--admin", fleet.boxes[0]["admin"], "--nonce", nonce := str(time.time()), "statement.json")
    verify = [fleet.binary, "statement", "verify", "--fleet", "fleet.json", "--nonce", nonce, "statement.json"]
    text = subprocess.check_output(verify, cwd=fleet.folder, text=True)
    return int(re.search(what + r": (\d+) of", text)[1])


def order(fleet, *words, signers=3):
    (fleet.folder / "order.json").unlink(missing_ok=True)
    steps = [("propose", "--despite-warnings", "--dir", ".", "--out", "order.json", *words),
             *(("sign", "--yes", "--fleet", "fleet.json", "--key", f"custodians/{n}.key", "order.json") for n in range(signers)), ("submit", "--dir", ".", "order.json")]
    return "carried out" if all(succeeds(fleet, "order", *step) for step in steps) else "refused"


def refunds(fleet):
    raw = Raw(fleet.folder)

    def attempt(account, password, typos=()):
        async def play():
            return await raw.under(await raw.ticket(account, 0), account, password, 0, "kept", typos)

        return asyncio.run(play())

    yield "two enrollments", [ask(fleet, "enroll", account=name, key=KEY) for name in ("ana", "bo")], ["enrolled"] * 2
    typos = [attempt("ana", f"typo-{n}")[0] for n in range(3)]
    yield "the allowance spent by three typos", stated(fleet, "Allowance"), 3
    attempt("ana", "a stranger's guess", typos)
    yield "and by a wrong try that lists them", stated(fleet, "Allowance"), 4
    yield "and by a right try of another account that lists them", (attempt("bo", PASSWORD, typos)[1]["result"], stated(fleet, "Allowance")), ("key", 4)
    for what in "the account's guesses and the allowance, after its own right try lists them", "and after another does":
        yield what, (attempt("ana", PASSWORD, typos)[1].get("guesses_left"), stated(fleet, "Allowance")), (6, 1)


def budgets(fleet):
    yield "a name that never enrolled, deleted twice", [ask(fleet, "delete", account="cy", password=None) for _ in range(2)], ["locked"] * 2
    yield "its enrollment, and the deletions made", (ask(fleet, "enroll", account="cy", key=KEY), stated(fleet, "Deletions")), ("locked", 1)
    yield "an order with two signatures of three", order(fleet, "write-budget", "--writes", "0", signers=2), "refused"
    yield "an enrollment after it", ask(fleet, "enroll", account="di", key=KEY), "enrolled"
    yield "an order that leaves no writes", order(fleet, "write-budget", "--writes", "0"), "carried out"
    yield "an enrollment, and whether it was stored", (ask(fleet, "enroll", account="ed", key=KEY), ask(fleet, "status", account="ed")), ("refused", "no_account")
    yield "a recovery, an erasure and a deletion", [ask(fleet), ask(fleet, "erase", account="di"), ask(fleet, "delete", account="bo", password=None)], ["key", "erased", "locked"]
    yield "an order for more", order(fleet, "write-budget", "--writes", "1000"), "carried out"


def erasures(fleet):
    raw = Raw(fleet.folder)

    def attempt(password, typos=()):
        async def play():
            return await raw.under(await raw.ticket("hal", 0), "hal", password, 0, "kept", typos)

        return asyncio.run(play())

    def charged():
        return stated(fleet, "Allowance") - before

    ask(fleet, "enroll", account="hal", key=KEY)
    before = stated(fleet, "Allowance")
    attempt(PASSWORD, [attempt(f"typo-{n}")[0] for n in range(4)])
    yield "the allowance spent by four typos that are refunded", charged(), 0
    yield "and once the account is erased", (ask(fleet, "erase", account="hal"), charged()), ("erased", 4)
    yield "and enrolled and erased again", (ask(fleet, "enroll", account="hal", key=KEY), ask(fleet, "erase", account="hal"), charged()), ("enrolled", "erased", 4)


def frequent_writers(fleet):
    """A budget of 1,000 writes has 20 extra ones, and so four in each log."""
    def reset(account):
        return ask(fleet, "reset_password", account=account, key=KEY, password=None, new_password=PASSWORD)

    ask(fleet, "enroll", account="ivy", key=KEY)
    yield "resets to the eighth version, four more, and the next", [reset("ivy") for _ in range(12)], ["changed"] * 11 + ["refused"]
    others = [f"other-{n}" for n in range(25)]
    yield "other accounts' enrollments and resets", {(ask(fleet, "enroll", account=name, key=KEY), reset(name)) for name in others}, {("enrolled", "changed")}
    yield "the frequent writer's recovery", ask(fleet, account="ivy"), "key"
    yield "an order for more, and its reset", (order(fleet, "write-budget", "--writes", "2000"), reset("ivy")), ("carried out", "changed")


def peppers(fleet):
    other = with_other_pepper(fleet.folder, fleet.out / "other-pepper")
    ask(fleet, "enroll", account="jo", key=KEY)
    yield "twelve right passwords with another pepper", {ask(fleet, account="jo", folder=other) for _ in range(12)}, {"denied"}
    yield "an enrollment with it, and then the true pepper", (ask(fleet, "enroll", other, account="jo", key="cd" * 32), ask(fleet, account="jo")), ("exists", "key")
    yield "a name enrolled with it, and then the true pepper", (ask(fleet, "enroll", other, account="kim", key=KEY), ask(fleet, account="kim")), ("enrolled", "denied")
    repairs = [ask(fleet, "repair", account="kim", key=key, password=None, new_password=PASSWORD) for key in ("cd" * 32, KEY)]
    yield "its repair with another key and with its own, and a recovery", (*repairs, ask(fleet, account="kim")), ("invalid", "changed", "key")
    for name in "fleet.json", "charter.json":
        shutil.copy(fleet.folder / name, other)
    yield "a secret that is not the fleet file's enrolls nobody", (ask(fleet, "enroll", other, account="lee", key=KEY), ask(fleet, "status", account="lee")), ("denied", "no_account")


def is_signed(root, text, signature):
    try:
        Ed25519PublicKey.from_public_bytes(root).verify(signature, hashlib.sha256(b"hushvault v2 fleet file" + text.encode()).digest())
    except InvalidSignature:
        return False
    return True


def later_files(fleet):
    first = json.loads((fleet.folder / "fleet.json").read_text())

    def order_file(**changes):
        (fleet.folder / "edited.json").write_text(json.dumps(first | changes))
        return order(fleet, "fleet-file", "--like", "edited.json")

    dearer = {"memory_kib": 64, "passes": 2, "lanes": 1}
    yield "a file with more lanes than the founders'", order_file(stretching=dearer | {"lanes": 2}), "refused"
    yield "a file with 13 passes", order_file(stretching=dearer | {"passes": 13}), "refused"
    yield "a file with a higher cost, another root and the last serial", order_file(stretching=dearer, root=Ed25519PrivateKey.generate().public_key().public_bytes_raw().hex(), serial=2**32 - 1), "carried out"
    time.sleep(REFUND_S)
    succeeds(fleet, "fleet-file", "--admin", fleet.boxes[0]["admin"], "--out", "signed.json")
    signed, root = json.loads((fleet.folder / "signed.json").read_text()), bytes.fromhex(first["root"])
    texts = signed["file"], signed["file"].replace("64", "65")
    yield "the root's signature on it, and on an edited copy", [is_signed(root, text, bytes.fromhex(signed["signature"])) for text in texts], [True, False]
    yield "that it has the cost, the fourth serial and nothing else new", json.loads(signed["file"]) == first | {"stretching": dearer, "serial": 4}, True
    for name, text, account in ("later", signed["file"], "fay"), ("first", json.dumps(first), "gus"):
        (fleet.folder / "fleet.json").write_text(text)
        yield f"an enrollment with the {name} file", ask(fleet, "enroll", account=account, key=KEY), "enrolled"
        yield "a recovery with it, of a record at the other cost", ask(fleet, account="ana" if name == "later" else "fay"), "key"


def probes(fleets):
    fleet = fleets.start("charter")
    for group in refunds, budgets, erasures, frequent_writers, peppers, later_files:
        yield from group(fleet)
