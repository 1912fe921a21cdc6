"""The controls of host.c, which gives an unchanged server a wrong clock, a bad disk, a slow network or a power cut."""

import os
import shutil
import struct
import subprocess
from pathlib import Path
from typing import Literal

SOURCE = Path(__file__).with_name("host.c")
FAULTS = ("skew", "full_disk", "power_cut", "slow", "slow_disk")
SETTINGS = CLOCK_AHEAD_S, DISK_IS_FULL, POWER_WAS_CUT, NOTES_WRITES, SYNC_MS, DELAY_MS, LOSS_PPM = range(7)
# A fault's field, the setting that it adds to, and the scale between them.
FIELDS: dict[Literal["ahead_s", "sync_ms", "delay_ms", "loss_percent"], tuple[int, int]] = {
    "ahead_s": (CLOCK_AHEAD_S, 1), "sync_ms": (SYNC_MS, 1), "delay_ms": (DELAY_MS, 1), "loss_percent": (LOSS_PPM, 10_000),
}


class Host:
    def __init__(self, home: Path, will_lose_power: bool) -> None:
        self.home, library = home, home / "host.so"
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, SOURCE, "-ldl", "-pthread"], check=True)
        (home / "host").write_bytes(bytes(len(SETTINGS) * 8))
        self.set(NOTES_WRITES, will_lose_power)
        self.forget_writes()
        self.environment = os.environ | {"LD_PRELOAD": str(library), "BAD_HOST": str(home)}

    def set(self, setting: int, value: int) -> None:
        with (self.home / "host").open("r+b", buffering=0) as file:
            os.pwrite(file.fileno(), struct.pack("q", value), 8 * setting)

    def add(self, setting: int, change: int) -> None:
        self.set(setting, change + struct.unpack_from("q", (self.home / "host").read_bytes(), 8 * setting)[0])

    def forget_writes(self) -> None:
        shutil.rmtree(self.home / "unsynced", ignore_errors=True)
