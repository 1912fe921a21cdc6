"""A real fleet, the phone under test, and the faults that a case can stage between them."""

import contextlib
import functools
import hmac
import json
import os
import resource
import shutil
import signal
import subprocess
import tempfile
import threading
import time
import urllib.error
import urllib.request
from pathlib import Path

from relay import Relay

WORKSPACE = Path(__file__).resolve().parents[2]
# No case is meant to reach this. It only keeps a broken library from hanging the run.
PATIENCE_S = 120
PASSWORD = "plum-tree-41"


@functools.cache
def hushvault():
    if "HUSHVAULT" in os.environ:
        return os.path.abspath(shutil.which(os.environ["HUSHVAULT"]))
    subprocess.run(["cargo", "build", "--locked"], cwd=WORKSPACE, check=True)
    return WORKSPACE / os.environ.get("CARGO_TARGET_DIR", "target") / "debug/hushvault"


def wait_until(is_so, what):
    deadline = time.monotonic() + PATIENCE_S
    while not is_so():
        assert time.monotonic() < deadline, f"it never came to pass that {what}"
        time.sleep(0.05)


class Fleet:
    """Three sites of one box and one gateway each, so that a site's number is also theirs."""

    @classmethod
    @contextlib.contextmanager
    def start(cls, *options):
        with tempfile.TemporaryDirectory(prefix="hushvault-cases-") as folder:
            command = [hushvault(), "up", "--dir", folder, "--sites", "3", "--boxes-per-site", "1", *options]
            with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as up:
                try:
                    if not any(line.startswith("ready") for line in up.stdout):
                        raise SystemExit("the fleet did not start")
                    yield cls(Path(folder))
                finally:
                    up.terminate()

    def __init__(self, folder):
        self.folder = folder
        self.file, self.boxes, self.gateways = (
            json.loads((folder / f"{name}.json").read_text()) for name in ("fleet", "boxes", "gateways")
        )

    @contextlib.contextmanager
    def with_another_pepper_secret(self):
        """The same fleet, for an account service and an app whose files agree on a secret that is not the founders'."""
        secret = os.urandom(32)
        fingerprint = hmac.digest(secret, b"hushvault v3 fingerprint", "sha256").hex()
        with tempfile.TemporaryDirectory() as folder:
            for path in filter(Path.is_file, self.folder.iterdir()):
                content = path.read_bytes().replace(self.file["pepper"].encode(), fingerprint.encode())
                Path(folder, path.name).write_bytes(secret.hex().encode() if path.name == "pepper.key" else content)
                shutil.copymode(path, Path(folder, path.name))
            yield Fleet(Path(folder))

    def credentials(self, name, *options):
        return self._run("token", name, *options).strip()

    def untagged_credentials(self, name):
        """As an account service gives them that knows nothing of `pepper_tag`."""
        with tempfile.TemporaryDirectory() as folder:
            for path in filter(Path.is_file, self.folder.iterdir()):
                shutil.copy(path, folder)
            Path(folder, "fleet.json").write_text(json.dumps({**self.file, "pepper": None}))
            token = Fleet(Path(folder)).credentials(name).split("~")[1]
        return f"{self.credentials(name).split('~')[0]}~{token}"

    def rust(self, op, account, **fields):
        """The outcome that the Rust client gets, in the phone's words."""
        answer = json.loads(self._run("batch", text=json.dumps({"id": 1, "op": op, "account": account, **fields})))
        return " ".join(str(answer[field]) for field in ("result", "key", "guesses_left") if field in answer)

    def order(self, *terms):
        """Has the custodians sign an amendment, and carries it out."""
        run = functools.partial(subprocess.run, cwd=self.folder, stdout=subprocess.DEVNULL, check=True)
        (self.folder / "order").unlink(missing_ok=True)
        run([hushvault(), "order", "propose", "--dir", ".", "--out", "order", "--despite-warnings", *terms])
        for custodian in range(3):
            run([hushvault(), *f"order sign --yes --fleet fleet.json --key custodians/{custodian}.key order".split()])
        run([hushvault(), "order", "submit", "--dir", ".", "order"])

    def issue(self, like):
        """Has the custodians order a later fleet file, and gives it as the fleet signs it."""
        run = functools.partial(subprocess.run, cwd=self.folder, stdout=subprocess.DEVNULL)
        (self.folder / "like.json").write_text(json.dumps(like))
        self.order("fleet-file", "--like", "like.json")
        serial = json.loads((self.folder / "order").read_text())["amendment"]["order"]["serial"]

        def is_signed():
            run([hushvault(), "fleet-file", "--admin", self.boxes[0]["admin"], "--out", "signed"], check=False)
            signed = self.folder / "signed"
            return signed.exists() and json.loads(json.loads(signed.read_text())["file"])["serial"] == serial

        wait_until(is_signed, "the first box signed the file")
        return (self.folder / "signed").read_bytes()

    def serve(self, signed):
        for gateway in self.gateways:
            (self.folder / f"gateways/{gateway['gateway']}/signed-fleet.json").write_bytes(signed)

    def serves(self, site):
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            return direct.open(f"http://{self.gateways[site]['admin']}/ready").status == 200
        except urllib.error.HTTPError:
            return False

    def _run(self, *command, text=""):
        command = [hushvault(), *command, "--dir", self.folder]
        return subprocess.run(command, input=text + "\n", stdout=subprocess.PIPE, encoding="utf-8", check=True).stdout


class Phone:
    @classmethod
    @contextlib.contextmanager
    def start(cls, command):
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, encoding="utf-8") as process:
            yield cls(process)

    def __init__(self, process):
        self._process = process

    def ask(self, *request):
        """The phone's reply, with spaces between its fields."""
        print(*request, sep="\t", file=self._process.stdin, flush=True)
        watchdog = threading.Timer(PATIENCE_S, self._process.kill)
        watchdog.daemon = True
        watchdog.start()
        reply = self._process.stdout.readline()
        watchdog.cancel()
        if not reply:
            raise SystemExit(f"the phone died or hung at `{request[0]}`")
        return " ".join(reply.split())

    @contextlib.contextmanager
    def short_of_memory(self, spare_bytes):
        pid = self._process.pid
        used = int(Path(f"/proc/{pid}/statm").read_text().split()[0]) * resource.getpagesize()
        usual = resource.prlimit(pid, resource.RLIMIT_AS)
        resource.prlimit(pid, resource.RLIMIT_AS, (used + spare_bytes, usual[1]))
        try:
            yield
        finally:
            with contextlib.suppress(ProcessLookupError):
                resource.prlimit(pid, resource.RLIMIT_AS, usual)


class Stage(contextlib.ExitStack):
    """One case's account, and its faults, which end with the case."""

    def __init__(self, fleet, other, phone, name):
        super().__init__()
        self.fleet, self.other, self.phone, self.name = fleet, other, phone, name
        self.key = os.urandom(32).hex()

    def expect(self, outcome, *request):
        got = self.phone.ask(*request)
        assert got == outcome, f"`{request[0]}` gave `{got}`, and should have given `{outcome}`"

    def new_phone(self, file=None, credentials=None, deadline_ms=60_000, outcome="ok", stored=""):
        """A short deadline is for a case that can end no other way."""
        credentials = credentials or self.fleet.credentials(self.name)
        self.expect(outcome, "account", json.dumps(file or self.fleet.file), self.name, credentials, deadline_ms, stored)

    def new_screen(self):
        """A new account, from the client that the phone has."""
        self.expect("ok", "account", "", self.name, self.fleet.credentials(self.name), 60_000)

    def enroll(self):
        self.new_phone()
        self.expect("enrolled 10", "enroll", PASSWORD, self.key)

    def expect_guesses_left(self, guesses):
        """Asks by a way that has no fault."""
        got = self.fleet.rust("status", self.name)
        assert got == f"active {guesses}", f"the fleet says `{got}`, and should have {guesses} guesses left"

    def relay(self, fleet=None):
        return self.enter_context(Relay((fleet or self.fleet).file))

    def pause(self, *processes):
        self.callback(wait_until, lambda: all(map(self.fleet.serves, range(3))), "the fleet served again")
        for process in processes:
            os.kill(process["pid"], signal.SIGSTOP)
            self.callback(os.kill, process["pid"], signal.SIGCONT)

    def kill(self, process):
        """It stays dead, so such a case comes last."""
        os.kill(process["pid"], signal.SIGKILL)
