"""The process of one box or gateway, and the faults that its own machine applies to it."""

import os
import shutil
import signal
import subprocess
import time
import tomllib
from contextlib import suppress
from urllib.request import urlopen

from faults import sleep_until

STOP_PATIENCE_S = 10


class Server:
    def __init__(self, program, folder, log):
        self.program, self.folder, self.log = program, folder, log
        self.config, self.disk = folder / "config.toml", folder / "disk"
        self.process = self.image = None
        # The exit statuses of unprovoked deaths, and the spans in which it was certainly dead or frozen.
        self.crashes, self.absences = [], []

    def __enter__(self):
        return self

    def __exit__(self, *_):
        if self.process:
            self.process.kill()
            self.process.wait()

    def configure(self, fields):
        self.config.write_text("".join(f"{field}\n" for field in fields) + self.config.read_text())
        # A power cut must not take the config or the chip with it.
        os.sync()

    def admin_url(self):
        return "http://" + tomllib.loads(self.config.read_text())["listen"]["admin"].replace("0.0.0.0", "127.0.0.1")

    def start(self):
        with self.log.open("a") as log:
            self.process = subprocess.Popen([self.program, "--config", self.config], stdout=log, stderr=log)

    def await_ready(self, patience_s):
        deadline = time.monotonic() + patience_s
        while time.monotonic() < deadline and self.process.poll() is None:
            with suppress(OSError), urlopen(f"{self.admin_url()}/ready", timeout=2):
                return
            time.sleep(0.2)
        raise RuntimeError(f"{self.program} is not ready, and last said: {self.log.read_text()[-500:]}")

    def take_image(self, image):
        """Of a running box it is no consistent moment, and need not be: no disk is believed."""
        image.mkdir()
        for file in self.disk.iterdir():
            with suppress(FileNotFoundError):
                shutil.copy(file, image)
        os.sync()
        self.image = image

    def suffer(self, faults, start):
        for kind, start_s, end_s in faults:
            sleep_until(start + start_s)
            if kind == "pause":
                self.process.send_signal(signal.SIGSTOP)
            else:
                self.stop(gracefully=kind == "restart")
            since = time.time()
            if kind in ("wipe", "restore") and self.disk.exists():
                shutil.rmtree(self.disk)
            if kind == "restore" and self.image:
                shutil.copytree(self.image, self.disk)
            sleep_until(start + end_s)
            self.absences.append((since, time.time()))
            if kind == "pause":
                self.process.send_signal(signal.SIGCONT)
            else:
                self.start()

    def stop(self, gracefully):
        self.notice_crash()
        if gracefully:
            self.process.terminate()
            with suppress(subprocess.TimeoutExpired):
                self.process.wait(STOP_PATIENCE_S)
        self.process.kill()
        self.process.wait()

    def notice_crash(self):
        if self.process.poll() is not None:
            self.crashes.append(self.process.returncode)
