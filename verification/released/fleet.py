"""A local fleet, driven only through the commands of the release that runs it."""

import json
import os
import select
import signal
import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from itertools import takewhile
from pathlib import Path
from typing import Any

Json = dict[str, Any]

BOXES = 5
LOGS = 5
PATIENCE_S = 90
ALLOWANCE, WRITES, EXTRA_WRITES = 0, 2, 3


def wait(what: str, holds: Callable[[], object], patience_s: int = PATIENCE_S) -> None:
    deadline = time.monotonic() + patience_s
    while not holds():
        if time.monotonic() > deadline:
            raise SystemExit(f"It never came about that {what}.")
        time.sleep(0.005)


@contextmanager
def awaiting_heirs() -> Iterator[int]:
    """Gives a descriptor to pass on, and at the end waits until no process has it.

    Boxes die a moment after `up`, and a TPM takes its last write after that.
    """
    ours, theirs = os.pipe()
    try:
        yield theirs
    finally:
        os.close(theirs)
        have_ended = select.select([ours], [], [], PATIENCE_S)[0]
        os.close(ours)
    assert have_ended, "a process has outlived the command that started it"


class Fleet:
    def __init__(self, programs: Path, folder: Path, chip: str) -> None:
        self.program = programs / "hushvault"
        self.folder = folder
        self.chip = chip

    def run(self, *words: object, stdin: str = "") -> str:
        command = [str(word) for word in (self.program, *words)]
        return subprocess.check_output(command, input=stdin, text=True).strip()

    @contextmanager
    def begun(self, *words: object, stdin: str = "") -> Iterator[subprocess.Popen[str]]:
        """Runs a command until the block ends. Then kills it, and waits for all that it started."""
        command = [str(word) for word in (self.program, *words)]
        pipe, both = subprocess.PIPE, subprocess.STDOUT
        with (
            awaiting_heirs() as heirloom,
            subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=both, text=True, pass_fds=[heirloom]) as process,
        ):
            try:
                assert process.stdin
                process.stdin.write(stdin)
                process.stdin.close()
                yield process
            finally:
                process.kill()

    @contextmanager
    def powered(self, rtt_ms: int = 0, meanwhile: Callable[[], None] = lambda: None) -> Iterator[None]:
        """Runs the fleet. When the block ends, every box is killed at once."""
        shape = ["--boxes-per-site", 1, "--chip", self.chip, "--cheap-stretching"]
        with self.begun("up", "--dir", self.folder, "--rtt-ms", rtt_ms, *shape) as up:
            meanwhile()
            assert up.stdout
            # Chips that were copied get a warning first.
            said = list(takewhile(lambda line: not line.startswith("ready"), up.stdout))
            assert all(line.startswith("Warning: the chips are copies") for line in said) and up.poll() is None, said
            if rtt_ms:
                # Whoever times a power cut must know who leads, and leaders move for some seconds.
                wait("each site leads its log", lambda: self.each("leader") == list(range(LOGS)))
            yield

    @contextmanager
    def only_gateway(self, site: int) -> Iterator[None]:
        """Pauses the other sites' gateways until the block ends."""
        others = [it["pid"] for it in self.read("gateways.json") if it["site"] != site]
        for pid in others:
            os.kill(pid, signal.SIGSTOP)
        try:
            yield
        finally:
            for pid in others:
                os.kill(pid, signal.SIGCONT)

    def tidy(self) -> None:
        """Removes what names this machine's paths. A start writes it anew."""
        for pattern in ("*/*/log", "*/*/config.toml", "*/*/disk/owner", "boxes.json", "gateways.json", "lock"):
            for file in self.folder.glob(pattern):
                file.unlink()

    def read(self, name: str) -> Any:
        return json.loads((self.folder / name).read_text())

    def home(self, box: int) -> Path:
        return self.folder / "boxes" / str(box)

    def ask(self, requests: list[Json], result: str) -> None:
        lines = [json.dumps({"id": 0, "deadline_ms": 60000} | it) for it in requests]
        output = self.run("batch", "--dir", self.folder, stdin="\n".join(lines))
        results = [json.loads(line)["result"] for line in output.splitlines()]
        assert results == [result] * len(requests), output

    def logs(self, box: int = 0) -> list[Json]:
        """What a box says of its logs, or nothing while it is not running."""
        try:
            admin = self.read("boxes.json")[box]["admin"]
            direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            with direct.open(f"http://{admin}/status", timeout=10) as page:
                return list(json.load(page)["logs"])
        except OSError:
            return []

    def each(self, figure: str, box: int = 0) -> list[int]:
        return [log[figure] for log in self.logs(box)]

    def spent(self, budget: int, box: int = 0) -> int:
        return sum(log["spent"][budget] for log in self.logs(box))

    def ever_charged(self, box: int) -> int:
        """The wrong tries that lanes have held. Unlike the allowance that is spent, a refund does not lower it."""
        return sum(log["spent"][ALLOWANCE] + log["refunds"] for log in self.logs(box))

    def sign(self, file: Path, *terms: object) -> None:
        self.run("order", "propose", "--dir", self.folder, "--out", file, *terms)
        sign = ["order", "sign", "--yes", "--fleet", self.folder / "fleet.json"]
        for custodian in range(3):
            self.run(*sign, "--key", self.folder / f"custodians/{custodian}.key", file)

    def amend(self, *terms: object) -> None:
        file = self.folder / "order.json"
        self.sign(file, *terms)
        self.run("order", "submit", "--dir", self.folder, file)
        file.unlink()
