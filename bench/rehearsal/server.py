"""The process of one box or gateway, and the faults that its own machine applies to it."""

import os
import random
import shutil
import signal
import subprocess
import threading
import time
import tomllib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Self
from urllib.request import urlopen

import host
from faults import KILLS, Fault, Span, Timing, sleep_until

STOP_PATIENCE_S = 10
# As in deploy/hushvault.service, which says why.
TUNABLES = {"GLIBC_TUNABLES": "glibc.malloc.trim_threshold=1048576:glibc.malloc.mmap_threshold=1048576"}


class Server:
    def __init__(self, program: str, folder: Path, log: Path) -> None:
        self.program, self.folder, self.log = program, folder, log
        self.config, self.disk = folder / "config.toml", folder / "disk"
        self._process: subprocess.Popen[bytes] | None = None
        self.image: Path | None = None
        self.host: host.Host | None = None
        self.cores: str | None = None
        self.absent_since: float | None = None
        self.holds: Counter[str] = Counter()
        self.lock, self.stopped = threading.Lock(), False
        self.starts_cold = False
        # The exit statuses of unprovoked deaths, and the spans in which it was certainly dead or frozen.
        self.crashes: list[int | str] = []
        self.absences: list[Span] = []
        self.times: list[Timing] = []

    @property
    def process(self) -> subprocess.Popen[bytes]:
        assert self._process, "the server was never started"
        return self._process

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        if self._process:
            self.process.kill()
            self.process.wait()

    def configure(self, fields: list[str]) -> None:
        self.config.write_text("".join(f"{field}\n" for field in fields) + self.config.read_text())
        # A power cut must not take the config or the chip with it.
        os.sync()

    def admin_url(self) -> str:
        address: str = tomllib.loads(self.config.read_text())["listen"]["admin"]
        return "http://" + address.replace("0.0.0.0", "127.0.0.1")

    def start(self) -> None:
        with self.log.open("a") as log:
            command: list[str | Path] = [*(["taskset", "-c", self.cores] if self.cores else []), self.program, "--config", self.config]
            environment = (self.host.environment if self.host else os.environ) | TUNABLES
            self._process, self.stopped = subprocess.Popen(command, stdout=log, stderr=log, env=environment), False

    def await_ready(self, patience_s: float) -> None:
        deadline = time.monotonic() + patience_s
        while time.monotonic() < deadline and self.process.poll() is None:
            with suppress(OSError), urlopen(f"{self.admin_url()}/ready", timeout=2):
                return
            time.sleep(0.2)
        raise RuntimeError(f"{self.program} is not ready, and last said: {self.log.read_text()[-500:]}")

    def take_image(self, image: Path) -> None:
        """Of a running box it is no consistent moment, and need not be: no disk is believed."""
        image.mkdir()
        for file in self.disk.iterdir():
            with suppress(FileNotFoundError):
                shutil.copy(file, image)
        os.sync()
        self.image = image

    def suffer(self, faults: list[Fault], start: float) -> None:
        with ThreadPoolExecutor(len(faults) + 1) as pool:
            list(pool.map(lambda fault: self.suffer_one(fault, start), faults))

    def suffer_one(self, fault: Fault, start: float) -> None:
        sleep_until(start + fault.start_s)
        began = time.time()
        self.change(fault, 1)
        sleep_until(start + fault.end_s)
        self.change(fault, -1)
        self.times.append((fault.number, began, time.time()))

    def change(self, fault: Fault, step: int) -> None:
        """Begins or ends a fault. They add up, so the server returns only when the last one that holds it ends."""
        with self.lock:
            kind, holds = fault.kind, self.holds
            dice = random.Random(f"{fault.number} {self.folder.name}")
            if kind in (*KILLS, "restart") and step > 0 or kind == "full_disk" and step < 0:
                self.stop(gracefully=kind == "restart" and not holds["pause"])
            holds[kind] += step
            if kind == "full_disk":
                assert self.host
                self.host.set(host.DISK_IS_FULL, holds[kind])
            elif kind in ("skew", "slow", "slow_disk"):
                assert self.host
                for field, (setting, scale) in host.FIELDS.items():
                    self.host.add(setting, step * round(scale * fault.fields.get(field, 0)))
            elif step > 0 and kind == "power_cut":
                assert self.host
                self.host.set(host.POWER_WAS_CUT, dice.randrange(1, 1 << 32))
            elif step > 0 and self.disk.exists():
                self.change_disk(kind, dice)
            held_dead = any(holds[kind] for kind in (*KILLS, "restart"))
            if not (held_dead or holds["pause"]) and self.absent_since:
                self.absences.append((self.absent_since, time.time()))
                self.absent_since = None
            if self.stopped and not held_dead:
                self.start()
            self.process.send_signal(signal.SIGSTOP if holds["pause"] else signal.SIGCONT)
            if held_dead or holds["pause"]:
                self.absent_since = self.absent_since or time.time()

    def change_disk(self, kind: str, dice: random.Random) -> None:
        if kind == "damage":
            for path in sorted(self.disk.iterdir()):
                damage(path, dice)
        elif kind in ("wipe", "restore"):
            shutil.rmtree(self.disk)
            if self.host:
                self.host.forget_writes()
            if kind == "restore" and self.image:
                shutil.copytree(self.image, self.disk)

    def stop(self, gracefully: bool) -> None:
        self.notice_crash()
        if gracefully:
            self.process.terminate()
            with suppress(subprocess.TimeoutExpired):
                self.process.wait(STOP_PATIENCE_S)
        self.process.kill()
        self.process.wait()
        self.stopped = True
        if self.starts_cold:
            self.drop_page_cache()

    def drop_page_cache(self) -> None:
        for path in self.disk.glob("*"):
            with suppress(FileNotFoundError), path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def notice_crash(self) -> None:
        """A box may refuse to start on a full disk."""
        if self.process.poll() is not None and not self.stopped and not self.holds["full_disk"]:
            self.crashes.append(self.process.returncode)


def damage(path: Path, dice: random.Random) -> None:
    """Overwrites a random stretch in half of the files, and cuts one in twenty short."""
    with suppress(FileNotFoundError), path.open("r+b") as file:
        size, draw = file.seek(0, os.SEEK_END), dice.randrange(20)
        at = file.seek(dice.randint(0, size))
        if draw == 0:
            file.truncate()
        elif draw <= 10:
            file.write(dice.randbytes(min(dice.randrange(1, 4096), size - at)))
