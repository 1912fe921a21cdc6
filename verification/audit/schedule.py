#!/usr/bin/env python3
"""A workload's faults. As a program, prints them as lines of a record, for a run whose faults others applied."""

import argparse
import json
import random
import tomllib
from pathlib import Path

SITES, PER_SITE = 5, 9
BOXES = SITES * PER_SITE
WORKLOAD = Path(__file__).with_name("workload.toml")
# The end of a workload is kept for the power cut, the reopening and the closing audit.
LAST_S = 68


def power_cut_s(path):
    return tomllib.loads(path.read_text())["phase"][0]["seconds"] - LAST_S


def fault_times(path):
    times, start = set(), 0
    for phase in tomllib.loads(path.read_text())["phase"]:
        times |= {start + fault["at"] for fault in phase.get("fault", ())}
        start += phase["seconds"]
    return times


def faults(path, per_site=PER_SITE):
    """Draws `random:` targets as bench/rehearsal/faults.py does, so that both name the same boxes."""
    workload = tomllib.loads(path.read_text())
    dice = random.Random(workload["seed"])
    for fault in workload["phase"][0]["fault"]:
        aim, count = fault["target"].split(":")
        n = int(count)
        if aim == "random":
            boxes = dice.sample(range(SITES * per_site), n)
        else:
            boxes = {"site": list(range(n * per_site, (n + 1) * per_site)), "box": [n], "gateway": []}[aim]
        yield {"fault": fault["kind"], "target": fault["target"], "boxes": boxes, "start": fault["at"], "end": fault["at"] + fault["seconds"]}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workload", type=Path, default=WORKLOAD)
    parser.add_argument("--start-at", type=float, required=True, help="the run's start, in Unix seconds")
    parser.add_argument("--closed", type=float, nargs=2, help="when the power cut began and the reopening ended")
    options = parser.parse_args()
    for fault in faults(options.workload):
        print(json.dumps({**fault, **{edge: options.start_at + fault[edge] for edge in ("start", "end")}}))
    if options.closed:
        print(json.dumps({"fault": "closed", "boxes": [], "start": options.closed[0], "end": options.closed[1]}))


if __name__ == "__main__":
    main()
