#!/usr/bin/env python3
"""check.py PROGRAMS OUT: once a fleet's power is cut, nothing of it still runs and could write to its folder."""

import sys
from pathlib import Path

from fleet import BOXES, Fleet

fleet = Fleet(Path(sys.argv[1]), Path(sys.argv[2]), "tpm")


def running():
    for file in Path("/proc").glob("[0-9]*/cmdline"):
        try:
            if f"{fleet.folder}/" in file.read_text(errors="replace"):
                yield file.parent.name
        except OSError:
            continue


with fleet.powered():
    assert len(list(running())) >= 2 * BOXES
assert not list(running()), "a process has outlived the power cut"
