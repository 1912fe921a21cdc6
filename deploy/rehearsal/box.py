"""One box's process, and the workload's faults that its own machine can apply."""

import os
import random
import shutil
import signal
import subprocess
import time
import tomllib
from collections import namedtuple

Fault = namedtuple("Fault", "kind start_s end_s")


def faults_of(number, workload, sites):
    """A `cut`, or a fault on `leaders`, needs a view of the whole fleet and is left to the operator."""
    site_of = [index for index, site in enumerate(sites) for _ in site["boxes"]]
    dice, phase_start, mine = random.Random(workload["seed"]), 0, []
    for phase in workload["phase"]:
        for fault in phase.get("fault", []):
            aim, _, count = fault["target"].partition(":")
            if fault["kind"] == "cut" or aim == "leaders":
                print("left to the operator:", fault, flush=True)
            elif number in targets(aim, int(count), site_of, dice):
                start_s = phase_start + fault["at"]
                mine.append(Fault(fault["kind"], start_s, start_s + fault["seconds"]))
        phase_start += phase["seconds"]
    mine.sort(key=lambda fault: fault.start_s)
    if any(later.start_s < earlier.end_s for earlier, later in zip(mine, mine[1:])):
        raise ValueError(f"faults overlap on box {number}; run this workload on one machine")
    return mine


def targets(aim, count, site_of, dice):
    if aim == "site":
        return [number for number, site in enumerate(site_of) if site == count]
    return dice.sample(range(len(site_of)), count) if aim == "random" else [count]


def sleep_until(unix_s):
    time.sleep(max(0, unix_s - time.time()))


class Box:
    def __init__(self, binary, folder, log):
        self.binary, self.folder, self.log = binary, folder, log
        self.config, self.disk = folder / "config.toml", folder / "disk"
        self.process = self.image = None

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

    def admin_port(self):
        return tomllib.loads(self.config.read_text())["listen"]["admin"].rpartition(":")[2]

    def start(self):
        with self.log.open("a") as log:
            self.process = subprocess.Popen([f"{self.binary}-box", "--config", self.config], stderr=log)

    def take_image(self, image):
        """Of a running box it is no consistent moment, and need not be: no disk is believed."""
        image.mkdir()
        for file in self.disk.iterdir():
            try:
                shutil.copy(file, image)
            except FileNotFoundError:
                pass
        os.sync()
        self.image = image

    def suffer(self, faults, start):
        for kind, start_s, end_s in faults:
            sleep_until(start + start_s)
            if kind == "pause":
                self.process.send_signal(signal.SIGSTOP)
                sleep_until(start + end_s)
                self.process.send_signal(signal.SIGCONT)
                continue
            self.kill()
            if kind in ("wipe", "restore"):
                shutil.rmtree(self.disk)
            if kind == "restore":
                shutil.copytree(self.image, self.disk)
            sleep_until(start + end_s)
            self.start()

    def kill(self):
        self.must_be_alive()
        self.process.kill()
        self.process.wait()

    def must_be_alive(self):
        if self.process.poll() is not None:
            raise RuntimeError(f"the box died unprovoked, with status {self.process.returncode}: {self.log}")
