#!/usr/bin/env python3
"""One machine's part in measuring a filled fleet. It prints one JSON line for each figure. See docs/scale.md."""

import argparse
import json
import os
import shutil
import socket
import subprocess
import threading
import time
import urllib.request
from pathlib import Path

RECORD, FACT, LOGS = 144, 13, 5
HOUR_OF_ENROLLMENTS = 2000 * 3600
COPY_PORT = 3000  # above the box's own


def say(what, **figures):
    print(json.dumps({"what": what, "at": round(time.time(), 2), **figures}), flush=True)


def get(place, path):
    try:
        return urllib.request.urlopen(f"http://{place['host']}:{place['port'] + 2}{path}", timeout=2).read().decode()
    except OSError:
        return None


def wait(holds):
    while not holds():
        time.sleep(0.05)


def forget(disk):
    """Takes a folder's files out of the page cache."""
    for path in disk.glob("[lr]*"):
        with open(path) as file:
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


class Box:
    def __init__(self, args, places):
        self.args, self.places, self.place = args, places, places[args.number]
        self.home = args.dir / "boxes" / str(args.number)
        self.disk, self.log = self.home / "disk", self.home / "log"

    def run(self):
        args, began = self.args, time.time()
        records = ["--records", str(args.records)] if args.records else []
        fill = ["fill", args.workload, "--dir", args.dir, "--accounts", str(args.accounts), "--boxes", str(args.number)]
        subprocess.run([args.binary, *fill, *records], check=True)
        say("filled", seconds=time.time() - began)
        threading.Thread(target=self.lend, daemon=True).start()
        self.start("first start")
        self.sizes("idle")
        wait(lambda: 'result="key"' in (get(self.place, "/metrics") or ""))
        time.sleep(args.after)
        self.sizes("under load")
        for step in args.steps:
            getattr(self, step)()
            time.sleep(5)
        self.process.wait()

    def start(self, what):
        forget(self.disk)
        began = time.time()
        with open(self.log, "w") as log:
            self.process = subprocess.Popen([f"{self.args.binary}-box", "--config", self.home / "config.toml"], stderr=log)
        wait(lambda: get(self.place, "/ready"))
        lines = self.log.read_text().splitlines()
        loaded = next(float(line.split("=")[-1]) for line in lines if "loaded the ledger" in line)
        fetched = [line.split("is fetching ")[1].split() for line in lines if "is fetching " in line]
        sources = {}
        for count, _, _, _, seat, *_ in fetched:
            sources[seat] = sources.get(seat, 0) + int(count)
        silences = sum("silent_source" in line for line in lines)
        say(what, seconds=time.time() - began, loading=loaded, records_from=sources, silences=silences, **self.usage())

    def stop(self):
        self.process.kill()
        self.process.wait()

    def usage(self):
        status = dict(line.split(":") for line in Path(f"/proc/{self.process.pid}/status").read_text().splitlines())
        return {name: int(status[name].split()[0]) * 1024 for name in ("VmRSS", "VmHWM")}

    def sizes(self, what):
        disk = sum(path.stat().st_blocks * 512 for path in self.disk.iterdir())
        answered = [line for line in get(self.place, "/metrics").splitlines() if '"key"' in line or '"rotated"' in line]
        io = Path(f"/proc/{self.process.pid}/io")
        read = int(io.read_text().split("read_bytes:")[1].split()[0]) if os.access(io, os.R_OK) else None
        say(what, disk=disk, read_from_disk=read, counts=answered, **self.usage())

    def wipe(self):
        shutil.rmtree(self.disk)
        self.disk.mkdir()

    def restart(self):
        self.stop()
        self.start("restart")

    def old(self):
        """Restarts without the journal, and without as many accounts as an hour of peak enrolls."""
        self.stop()
        for path in self.disk.iterdir():
            each = {"records": RECORD, "ledger": FACT}.get(path.name.split("-")[0])
            os.truncate(path, max(0, path.stat().st_size - each * HOUR_OF_ENROLLMENTS // LOGS) if each else 0)
        self.start("restart on an hour-old disk")

    def rebuild(self):
        self.stop()
        self.wipe()
        self.copy(self.places[0])
        self.wipe()
        time.sleep(5)
        self.start("rebuild")

    def copy(self, source):
        """The yardstick: the same files over one bare TCP connection, and then a sync."""
        buffer, size = memoryview(bytearray(1 << 20)), 0
        with socket.create_connection((source["host"], source["port"] + COPY_PORT)) as link:
            link.recv(1)
            began = time.time()
            with open(self.disk / "copy", "wb", buffering=0) as file:
                while count := link.recv_into(buffer):
                    size += file.write(buffer[:count])
                os.fsync(file.fileno())
        say("plain copy", seconds=time.time() - began, bytes=size)

    def lend(self):
        """Both the copy and the rebuild after it find the source's page cache empty."""
        server = socket.create_server(("", self.place["port"] + COPY_PORT))
        while True:
            with server.accept()[0] as link:
                forget(self.disk)
                link.send(b".")
                for path in self.disk.glob("[lr]*"):
                    with open(path, "rb") as file:
                        link.sendfile(file, count=path.stat().st_size)
            forget(self.disk)


def load(args, places):
    wait(lambda: all(get(place, "/status") for place in places))
    subprocess.run([args.binary, "found", "--dir", args.dir], check=True)
    wait(lambda: all(get(place, "/ready") for place in places))
    part = args.out / "part"
    bench = ["bench", args.workload, "--remote", args.dir, "--out", part, "--steps", "enroll,load"]
    subprocess.run([args.binary, *bench], check=True)
    subprocess.run([args.binary, "merge", part, "--out", args.out], check=True)


def waits(args, _):
    """The p99 of right passwords between two Unix times. A failure is infinitely slow."""
    calls = (json.loads(line) for line in open(args.out / "history.jsonl") if '"recover"' in line and '"right"' in line)
    calls = [call for call in calls if args.start <= call["start_us"] / 1e6 < args.end and call["result"] != "locked"]
    took = sorted(call["end_us"] - call["start_us"] if call["result"] == "key" else float("inf") for call in calls)
    say("waits", count=len(took), p50_ms=took[len(took) // 2] / 1000, p99_ms=took[len(took) * 99 // 100] / 1000)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="hushvault")
    parser.add_argument("--dir", type=Path, required=True, help="this machine's copy of the founded folder")
    parser.add_argument("--workload", default="workloads/scale-five-boxes.toml")
    parser.add_argument("--out", type=Path, default=Path("out"))
    roles = parser.add_subparsers(required=True)
    box = roles.add_parser("box", help="fill one box's disk, run the box, and mistreat it under load")
    box.add_argument("number", type=int)
    box.add_argument("--accounts", type=int, required=True)
    box.add_argument("--records", type=int)
    box.add_argument("--after", type=float, default=95, help="seconds of load before the steps")
    box.add_argument("--steps", type=lambda text: text.split(","), default=[], help="of restart, old and rebuild")
    box.set_defaults(run=lambda args, places: Box(args, places).run())
    roles.add_parser("load", help="open the fleet, run the workload and check it").set_defaults(run=load)
    span = roles.add_parser("waits", help=waits.__doc__)
    span.add_argument("start", type=float)
    span.add_argument("end", type=float)
    span.set_defaults(run=waits)
    args = parser.parse_args()
    args.run(args, json.loads((args.dir / "layout.json").read_text())["boxes"])


main()
