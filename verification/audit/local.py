#!/usr/bin/env python3
"""The audit on one machine: a fleet, background load, the stories, a hostile gateway, every fault but the cuts, and the last probes."""

import argparse
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from urllib.request import urlopen

import exchange
import hostile
import schedule
import sealing
import stories
from clients import append

HERE = Path(__file__).parent
ENROLLING_S = 3


class Fleet:
    def __init__(self, binary, out, per_site=schedule.PER_SITE):
        self.binary, self.out, self.folder, self.record = binary, out, out / "fleet", out / "faults.jsonl"
        out.mkdir(exist_ok=True)
        shape = ["--boxes-per-site", str(per_site), "--gateways-per-site", "2", "--rtt-ms", "80", "--cheap-stretching"]
        self.up = subprocess.Popen([binary, "up", "--dir", self.folder, *shape], stdout=subprocess.PIPE, text=True)
        next(line for line in self.up.stdout if line.startswith("ready"))
        self.boxes, self.gateways = (json.loads((self.folder / f"{kind}.json").read_text()) for kind in ("boxes", "gateways"))
        # A process has one number: the boxes come first.
        self.processes, self.children = self.boxes + self.gateways, {}
        append(self.record, {"fleet_size": len(self.boxes)})

    def gateways_of(self, target):
        aim, n = target.split(":")
        return [len(self.boxes) + gateway["gateway"] for gateway in self.gateways if gateway.get(aim) == int(n)]

    def signal(self, numbers, which):
        for n in numbers:
            os.kill(self.processes[n]["pid"], which)

    def kill(self, numbers):
        self.signal(numbers, signal.SIGKILL)
        time.sleep(0.5)

    def start(self, numbers):
        for n in numbers:
            process = self.processes[n]
            home = f"boxes/{n}" if "box" in process else f"gateways/{process['gateway']}"
            with (self.folder / home / "log").open("a") as log:
                self.children[n] = subprocess.Popen(process["command"], stderr=log)
            process["pid"] = self.children[n].pid

    def take_images(self, name):
        for n, box in enumerate(self.boxes):
            # A running box may delete a file under us. No disk is believed, so a ragged image will do.
            with suppress(shutil.Error):
                shutil.copytree(box["disk"], self.out / name / str(n))

    def replace_disks(self, numbers, image):
        for n in numbers:
            shutil.rmtree(self.boxes[n]["disk"])
            if image:
                shutil.copytree(self.out / image / str(n), self.boxes[n]["disk"])

    def reopen(self):
        return subprocess.run([self.binary, "reopen", "--dir", self.folder], capture_output=True, text=True)

    def suffer(self, fault, start_at):
        kind, numbers = fault["fault"], fault["boxes"] + self.gateways_of(fault["target"])
        sleep_until(start_at + fault["start"])
        self.signal(numbers, signal.SIGSTOP if kind == "pause" else signal.SIGKILL)
        start = time.time()
        if kind in ("wipe", "restore"):
            time.sleep(0.5)
            self.replace_disks(fault["boxes"], "old" if kind == "restore" else None)
        sleep_until(start_at + fault["end"])
        end = time.time()
        self.signal(numbers, signal.SIGCONT) if kind == "pause" else self.start(numbers)
        append(self.record, {**fault, "start": start, "end": end})

    def probe(self, promise, what, held, saw):
        append(self.record, {"probe": what, "promise": promise, "held": held, "saw": saw})

    def stop(self):
        for name, child in self.children.items():
            # The hostile gateway must pass the signal on to its own processes.
            child.terminate() if name == "hostile" else child.kill()
            child.wait()
        self.up.terminate()
        self.up.wait()


def sleep_until(unix_s):
    time.sleep(max(0, unix_s - time.time()))


def cut_power(fleet, image=None):
    everyone, start = range(len(fleet.boxes)), time.time()
    fleet.kill(range(len(fleet.processes)))
    if image:
        fleet.take_images(f"before-{image}")
        fleet.replace_disks(everyone, image)
    fleet.start(range(len(fleet.processes)))
    time.sleep(3)
    asked = time.time()
    append(fleet.record, {"fault": "kill", "boxes": list(everyone), "start": start + 0.5, "end": asked})
    ceremony = fleet.reopen()
    append(fleet.record, {"fault": "closed", "boxes": [], "start": start, "end": time.time()})
    return ceremony.returncode == 0, f"{time.time() - asked:.1f} s: {ceremony.stdout}{ceremony.stderr}".strip()


def stop_gracefully(fleet):
    start = time.time()
    fleet.signal([0], signal.SIGTERM)
    status = fleet.children[0].wait()
    took = time.time() - start
    fleet.probe("stop", "SIGTERM ends a box within 5 s, with status 0", status == 0 and took < 5, f"{status}, {took:.1f} s")
    fleet.start([0])


def search_for_secrets(fleet, seed):
    fleet_id = bytes.fromhex(json.loads((fleet.folder / "fleet.json").read_text())["fleet"])
    sample = [stories.Story(seed, number, 0) for number in range(3)]
    secret = bytes.fromhex((fleet.folder / "pepper.key").read_text())
    raw = [exchange.scalars(secret, fleet_id, story.account, story.right)[0].to_bytes(32, "little") for story in sample]
    raw += [sealing.derive(bytes.fromhex(story.key), b"hushvault v2 reset" + fleet_id + story.account.encode(), b"") for story in sample]
    raw += [secret, *(exchange.pepper_of(secret, fleet_id, story.account) for story in sample)]
    raw.append(bytes.fromhex(stories.KEY_MARK))
    needles = raw + [each.hex().encode() for each in raw] + [stories.PASSWORD_MARK.encode(), stories.ACCOUNT_MARK.encode()]
    # Every token begins with the same header.
    needles.append(subprocess.check_output([fleet.binary, "token", "--dir", fleet.folder, "ana"]).split(b"~")[1][:20])
    paths = [path for top in (fleet.folder / "boxes", fleet.folder / "gateways", fleet.out / "old") for path in top.rglob("*") if path.is_file()]
    pages = [f"http://{fleet.boxes[1]['admin']}/{page}" for page in ("metrics", "status", "fleet")]
    found, size = [], 0
    for place in [*paths, fleet.out / "wire", *pages, f"http://{fleet.gateways[0]['admin']}/metrics"]:
        with suppress(FileNotFoundError):
            data = place.read_bytes() if isinstance(place, Path) else urlopen(place).read()
            size += len(data)
            found += [str(place) for needle in needles if needle in data]
    fleet.probe("8", "no password, key, verifier, pepper, token or name on a disk, log, admin page or the wire", not found, f"{size} bytes; {found}")


def audit(fleet, options):
    def recorder(step, *more):
        return subprocess.Popen([sys.executable, HERE / "record.py", step, "--binary", fleet.binary, "--dir", fleet.folder,
                                 "--out", fleet.out / "calls.jsonl", "--seed", str(options.seed), "--workload", options.workload,
                                 "--per-second", options.per_second, *more])

    def await_end(process, what):
        """A recorder that dies leaves a record that is short, and could pass."""
        fleet.probe("0", f"{what} ran to its end", process.wait() == 0, f"status {process.wait()}")

    bench = [fleet.binary, "bench", options.workload, "--remote", fleet.folder, "--out", fleet.out / "background",
             "--rate-scale", options.rate_scale, "--account-scale", options.account_scale]
    subprocess.run([*bench, "--steps", "enroll"], check=True)
    https = hostile.copy_folder(fleet.folder, fleet.out / "https", lambda gateway: {"url": gateway["url"]})
    gateway = subprocess.Popen([sys.executable, HERE / "hostile.py", fleet.folder, fleet.out], stdout=subprocess.PIPE)
    fleet.children["hostile"] = gateway
    gateway.stdout.readline()
    start_at = int(time.time()) + 7
    background = subprocess.Popen([*bench, "--steps", "load", "--start-at", str(start_at)])
    load = recorder("load", "--start-at", str(start_at), "--other-ways", https, fleet.out / "hostile")
    sleep_until(start_at + ENROLLING_S)
    fleet.take_images("old")
    faults = [fault for fault in schedule.faults(options.workload, options.boxes_per_site) if fault["fault"] != "cut"]
    with ThreadPoolExecutor(len(faults)) as pool:
        list(pool.map(lambda fault: fleet.suffer(fault, start_at), faults))
    sleep_until(start_at + schedule.power_cut_s(options.workload))
    fleet.probe("5", "the vault reopens after all boxes and gateways are killed at once", *cut_power(fleet))
    await_end(load, "the recorder")
    gateway.send_signal(signal.SIGUSR1)
    closing = recorder("close")
    time.sleep(2)
    stop_gracefully(fleet)
    await_end(closing, "the closing audit")
    gateway.terminate()
    await_end(gateway, "the hostile gateway")
    search_for_secrets(fleet, options.seed)
    await_end(background, "the background load")
    opened, saw = cut_power(fleet, "old")
    fleet.probe("3", "custodians cannot reopen a fleet of old disks", not opened, saw)
    fleet.probe("5", "they can once the true disks are back", *cut_power(fleet, "before-old"))
    await_end(recorder("close"), "the second closing audit")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", required=True, help="the hushvault program")
    parser.add_argument("--out", required=True, type=Path, help="a new folder")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--workload", type=Path, default=schedule.WORKLOAD)
    parser.add_argument("--boxes-per-site", type=int, default=schedule.PER_SITE, help="as many as the workload is written for")
    parser.add_argument("--per-second", default="12", help="new accounts with stories")
    parser.add_argument("--rate-scale", default="0.03", help="of the background load")
    parser.add_argument("--account-scale", default="0.02")
    options = parser.parse_args()
    options.out.mkdir()
    fleet = Fleet(options.binary, options.out, options.boxes_per_site)
    try:
        audit(fleet, options)
    finally:
        fleet.stop()
    sys.exit(subprocess.run([sys.executable, HERE / "check.py", *options.out.glob("*.jsonl")]).returncode)


if __name__ == "__main__":
    main()
