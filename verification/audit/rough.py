#!/usr/bin/env python3
"""The stories under the faults that only `hushvault bench` can apply: cuts, slow links and disks, damage, and lost writes.

Bench holds the fleet and makes the background and the flood. The calls, their record and its check are the audit's own.
"""

import argparse
import json
import signal
import subprocess
import sys
import time
import tomllib
from pathlib import Path
from urllib.request import urlopen

import hostile
from clients import append
from local import HERE, Fleet, search_for_secrets

# Bench begins its traffic, and says so, this long before the first phase.
WARMING_S = 2
# The faults that certainly take a box's vote away, by the name that the checker knows them by.
SILENCING = {"cut": "cut", "mute": "cut", "deafen": "cut", "pause": "pause", "kill": "kill", "restore": "kill", "wipe": "kill", "power_cut": "kill"}
# Short enough that boxes rewrite their segments many times in a run.
SWEEP_S = 30


def start_bench(fleet, workload, *more):
    """Takes over the folder of a fleet that has stopped. Gives the process, and when its first phase begins."""
    bench = subprocess.Popen([fleet.binary, "bench", workload, "--dir", fleet.folder, "--out", fleet.out / "background", *more],
                             stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    next(line for line in bench.stdout if line.startswith("seconds:"))
    return bench, time.time() + WARMING_S


def metric(box, name):
    """Summed over the logs."""
    lines = urlopen(f"http://{box['admin']}/metrics", timeout=5).read().decode().splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.split("{")[0].split(" ")[0] == f"hushvault_{name}")


def note_faults(fleet, start_at):
    report = json.loads((fleet.out / "background/report.json").read_text())
    for fault in report["faults"]:
        boxes = [member["box"] for member in fault["members"] if "box" in member and fault["kind"] in SILENCING]
        append(fleet.record, {"fault": SILENCING.get(fault["kind"], fault["kind"]), "target": fault["target"], "boxes": boxes,
                              "start": start_at + fault["start_s"], "end": start_at + fault["end_s"]})
    # Only a power cut of everything may close the vault, so no other reopening excuses a call.
    for cut in (fault for fault in report["faults"] if (fault["kind"], fault["target"]) == ("power_cut", "all")):
        reopening = next(each for each in report["reopenings"] if each["answered_s"] > cut["end_s"])
        append(fleet.record, {"fault": "closed", "boxes": [], "start": start_at + cut["start_s"], "end": start_at + reopening["answered_s"]})
        fleet.probe("5", "the vault reopens after a power cut that loses unsynced writes", reopening["granted"], reopening)


def audit(options):
    def recorder(step, *more):
        return subprocess.Popen([sys.executable, HERE / "record.py", step, "--binary", fleet.binary, "--dir", fleet.folder,
                                 "--out", fleet.out / "calls.jsonl", "--seed", str(options.seed), "--workload", options.workload,
                                 "--per-second", options.per_second, "--seconds", str(seconds), *more])

    def await_end(process, what):
        fleet.probe("0", f"{what} ran to its end", process.wait() == 0, f"status {process.wait()}")

    # The last calls must end while bench still holds the fleet.
    seconds = sum(phase["seconds"] for phase in tomllib.loads(options.workload.read_text())["phase"]) - 12
    fleet = Fleet(options.binary, options.out, options.boxes_per_site)
    fleet.stop()
    https = hostile.copy_folder(fleet.folder, fleet.out / "https", lambda gateway: {"url": gateway["url"]})
    gateway = subprocess.Popen([sys.executable, HERE / "hostile.py", fleet.folder, fleet.out], stdout=subprocess.PIPE)
    try:
        gateway.stdout.readline()
        bench, start_at = start_bench(fleet, options.workload)
        load = recorder("load", "--start-at", str(start_at), "--other-ways", https, fleet.out / "hostile")
        # Bench has just written these. Each box reads its own again when the first fault restarts it.
        for config in fleet.folder.glob("boxes/*/config.toml"):
            config.write_text(f"sweep_s = {SWEEP_S}\n{config.read_text()}")
        print(bench.stdout.read())
        await_end(bench, "bench, with its own check,")
        await_end(load, "the recorder")
        note_faults(fleet, start_at)
        saved = {path.parent.parent.name for path in fleet.folder.glob("boxes/*/disk/segment-*") if path.stat().st_size > 8192}
        fleet.probe("0", "boxes wrote rows to segments while they ran", bool(saved), sorted(saved))

        fleet = Fleet(options.binary, options.out, options.boxes_per_site)
        gateway.send_signal(signal.SIGUSR1)
        await_end(recorder("close"), "the closing audit")
        gateway.terminate()
        await_end(gateway, "the hostile gateway")
        search_for_secrets(fleet, options.seed)
    finally:
        gateway.terminate()
        fleet.stop()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", required=True, help="the hushvault program")
    parser.add_argument("--out", required=True, type=Path, help="a new folder")
    parser.add_argument("--seed", type=int, default=2)
    parser.add_argument("--workload", type=Path, default=HERE / "rough.toml")
    parser.add_argument("--boxes-per-site", type=int, default=3, help="as many as the workload is written for")
    parser.add_argument("--per-second", default="4", help="new accounts with stories")
    options = parser.parse_args()
    options.out.mkdir()
    audit(options)
    sys.exit(subprocess.run([sys.executable, HERE / "check.py", *options.out.glob("*.jsonl")]).returncode)


if __name__ == "__main__":
    main()
