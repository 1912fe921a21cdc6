#!/usr/bin/env python3
"""What a wrong try takes from the allowance, before refunds, in each phase of workloads/slow.toml on 15 boxes.

Its arguments are the hushvault program and a new folder. The charges are a box's own figures, and the tries are from bench's history.
"""

import json
import sys
import tomllib
from pathlib import Path

from local import HERE, Fleet, sleep_until
from rough import metric, start_bench

WORKLOAD = HERE.parents[1] / "workloads/slow.toml"
MOST_CHARGES = 1.05


def main():
    fleet = Fleet(sys.argv[1], Path(sys.argv[2]), per_site=3)
    fleet.stop()
    bench, start_at = start_bench(fleet, WORKLOAD, "--rate-scale", "0.01", "--account-scale", "0.01")
    phases = tomllib.loads(WORKLOAD.read_text())["phase"]
    # The workload's faults spare the last site. Each reading is a second early, since bench stops the fleet at the end.
    marks, edge = [], start_at - 1
    for seconds in 0, *(phase["seconds"] for phase in phases):
        edge += seconds
        sleep_until(edge)
        marks.append((edge, *(metric(fleet.boxes[-1], f"log_{name}") for name in ("allowance_spent", "refunds", "wrong_guesses"))))
    print(bench.stdout.read())
    failed = bench.wait() != 0
    history = map(json.loads, (fleet.out / "background/history.jsonl").read_text().splitlines())
    heard = [call["end_us"] / 1e6 for call in history if call.get("result") == "wrong"]
    for phase, before, after in zip(phases, marks, marks[1:]):
        _, spent, refunds, counted = (late - early for early, late in zip(before, after))
        # Tries under way at either edge make the history's figure a little different, so the ratio is of the box's own two.
        tries, ratio = sum(before[0] < end <= after[0] for end in heard), (spent + refunds) / counted
        held = ratio <= MOST_CHARGES
        print(f"{'held' if held else 'FAILED':6} {phase['name']}: {ratio:.3f}; {spent + refunds:.0f} charges, {refunds:.0f} refunds, {counted:.0f} guesses counted, {tries} heard")
        failed |= not held
    sys.exit(failed)


if __name__ == "__main__":
    main()
