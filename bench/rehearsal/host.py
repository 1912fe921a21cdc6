"""The controls of host.c, which gives an unchanged server a wrong clock, a full disk or a power cut."""

import os
import shutil
import struct
import subprocess
from pathlib import Path

SOURCE = Path(__file__).with_name("host.c")
FAULTS = ("skew", "full_disk", "power_cut")
CLOCK_AHEAD_S, DISK_IS_FULL, POWER_WAS_CUT = range(3)


class Host:
    def __init__(self, home):
        self.home, library = home, home / "host.so"
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, SOURCE, "-ldl"], check=True)
        (home / "host").write_bytes(bytes(3 * 8))
        self.forget_writes()
        self.environment = os.environ | {"LD_PRELOAD": str(library), "BAD_HOST": str(home)}

    def set(self, setting, value):
        with (self.home / "host").open("r+b", buffering=0) as file:
            os.pwrite(file.fileno(), struct.pack("q", value), 8 * setting)

    def forget_writes(self):
        shutil.rmtree(self.home / "unsynced", ignore_errors=True)
