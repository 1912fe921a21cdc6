#!/usr/bin/env python3
"""The check of promise 10 on one machine: 15 boxes, and a fiftieth of workloads/flood.toml. Its arguments are the hushvault program and a new folder."""

import subprocess
import sys
import time
from pathlib import Path

from local import HERE, Fleet
from schedule import SITES


def main():
    fleet = Fleet(sys.argv[1], Path(sys.argv[2]), per_site=3)
    try:
        bench = [fleet.binary, "bench", HERE.parents[1] / "workloads/flood.toml", "--remote", fleet.folder, "--out", fleet.out / "background",
                 "--rate-scale", "0.02", "--account-scale", "0.004"]
        subprocess.run([*bench, "--steps", "enroll"], check=True)
        start_at = str(int(time.time()) + 8)
        records = [fleet.out / f"calls-{site}.jsonl" for site in range(SITES)]
        recorders = [[sys.executable, HERE / "flood.py", "--binary", fleet.binary, "--dir", fleet.folder, "--out", record, "--site", str(site)]
                     for site, record in enumerate(records)]
        running = [subprocess.Popen([*command, "--start-at", start_at]) for command in (*recorders, [*bench, "--steps", "load,audit"])]
        failed = any([process.wait() for process in running])
    finally:
        fleet.stop()
    # Its report shows that the large flood took place.
    failed |= subprocess.run([fleet.binary, "merge", fleet.out / "background", "--out", fleet.out / "report"]).returncode != 0
    sys.exit(subprocess.run([sys.executable, HERE / "flood_check.py", *records]).returncode or failed)


if __name__ == "__main__":
    main()
