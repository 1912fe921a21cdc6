#!/usr/bin/env python3
"""Runs one workload on a new fleet of separate machines. Start it on all of them alike; see README.md."""

import argparse
import json
import shutil
import socket
import subprocess
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import clocks
import meters
from board import Board
from box import Box, faults_of

# Time for every machine to hear of the start, and for the generators to warm up.
LEAD_S = 8
CLOCK_MARGIN_MS = 5


class Run:
    def __init__(self, options):
        self.options = options
        machines = tomllib.loads(options.machines.read_text())
        self.judge, self.sites = machines["judge"], machines["site"]
        self.boxes = [host for site in self.sites for host in site["boxes"]]
        self.generators = [host for site in self.sites for host in site["load"]]
        self.workload = tomllib.loads(options.workload.read_text())
        self.seconds = sum(phase["seconds"] for phase in self.workload["phase"])
        self.work = options.work / options.name
        self.work.mkdir(parents=True, exist_ok=options.resume)
        self.board = Board(self.work / "board", options.name, options.port)

    def hushvault(self, *words, **how):
        return subprocess.run([self.options.binary, *map(str, words)], **{"check": True, **how})

    def start_time(self):
        return int(self.board.read(self.judge, "start"))

    def unpack(self, archive, folder):
        self.board.fetch(self.judge, archive, self.work / archive)
        shutil.unpack_archive(self.work / archive, folder)


def be_box(run):
    options, board = run.options, run.board
    number = run.boxes.index(options.me)
    with Box(options.binary, options.disk / options.name, board.folder / "box.log") as box:
        if not options.resume:
            run.unpack(f"box-{number}.tar", box.folder)
            box.configure(options.set)
        box.start()
        board.post("started")
        board.read(run.judge, "enrolled")
        faults = [] if options.resume else faults_of(number, run.workload, run.sites)
        if any(fault.kind == "restore" for fault in faults):
            box.take_image(run.work / "image")
        board.post("prepared")
        start = run.start_time()
        with meters.recording(board.folder / "meters.jsonl", start, run.seconds, box):
            box.suffer(faults, start)
        board.post("loaded")
        board.read(run.judge, "open")
        box.must_be_alive()
        board.post("survived")
        board.read(run.judge, "collected")
    shutil.rmtree(box.folder)


def be_generator(run):
    options, board = run.options, run.board
    site, hosts = next((n, site["load"]) for n, site in enumerate(run.sites) if options.me in site["load"])
    run.unpack("fleet.tar", run.work / "fleet")
    bench = ["bench", options.workload, "--remote", run.work / "fleet", "--out", board.folder]
    bench += ["--site", site, "--part", f"{hosts.index(options.me)}/{len(hosts)}"]
    bench += ["--rate-scale", options.rate_scale, "--account-scale", options.account_scale]
    run.hushvault(*bench, "--steps", "enroll")
    board.post("enrolled")
    start = run.start_time()
    with meters.recording(board.folder / "meters.jsonl", start, run.seconds):
        run.hushvault(*bench, "--steps", "load", "--start-at", start)
    board.post("loaded")
    board.read(run.judge, "open")
    run.hushvault(*bench, "--steps", "audit")
    subprocess.run(["zstd", "-1", "-T0", "-q", "--rm", board.folder / "history.jsonl"], check=True)
    board.post("audited")
    board.read(run.judge, "collected")


def be_judge(run):
    board, fleet = run.board, run.work / "fleet"
    found(run, fleet)
    board.await_all(run.generators, "enrolled")
    board.post("enrolled")
    board.await_all(run.boxes, "prepared")
    spread_ms = clocks.spread_ms(run.generators)
    board.post("start", int(time.time()) + LEAD_S)
    board.await_all(run.generators + run.boxes, "loaded")
    # This leaves a vault that serves alone. If one stays closed, the audit says so.
    run.hushvault("reopen", "--dir", fleet, check=False)
    board.post("open")
    board.await_all(run.generators, "audited")
    board.await_all(run.boxes, "survived")
    slack_ms = max(spread_ms, clocks.spread_ms(run.generators)) + CLOCK_MARGIN_MS
    collect(run)
    board.post("collected")
    board.close()
    conclude(run, slack_ms)


def found(run, fleet):
    # With names in the fleet's file, a load machine would look one up for every connection.
    addresses = [",".join(map(socket.gethostbyname, site["boxes"])) for site in run.sites]
    sites = [word for site in addresses for word in ("--site", site)]
    run.hushvault("lay-out", "--dir", fleet, "--cheap-stretching", *sites, stdout=subprocess.DEVNULL)
    for number in range(len(run.boxes)):
        run.board.post_folder(f"box-{number}.tar", fleet / "boxes" / str(number))
    run.board.await_all(run.boxes, "started")
    run.hushvault("found", "--dir", fleet)
    run.board.post_folder("fleet.tar", fleet)


def collect(run):
    def from_machine(host):
        part, report = run.work / "parts" / host, run.options.reports / run.options.name
        run.board.fetch(host, "meters.jsonl", run.work / "meters" / f"{host}.jsonl")
        if host in run.boxes:
            run.board.fetch(host, "box.log", report / "logs" / f"{run.boxes.index(host)}.log")
            return
        for name in ("timing.json", "audit.json", "history.jsonl.zst"):
            run.board.fetch(host, name, part / name)
        subprocess.run(["zstd", "-d", "-q", "--rm", part / "history.jsonl.zst"], check=True)

    with ThreadPoolExecutor(32) as pool:
        list(pool.map(from_machine, run.boxes + run.generators))


def conclude(run, slack_ms):
    reports, whole = run.options.reports / run.options.name, run.work / "whole"
    groups = {"boxes": run.boxes, "load": run.generators}
    machines = {group: {host: meters.load(run.work / "meters" / f"{host}.jsonl") for host in hosts}
                for group, hosts in groups.items()}
    (reports / "machines.json").write_text(json.dumps({"clock_slack_ms": slack_ms, **machines}))
    for group, by_host in machines.items():
        print(meters.table(group, by_host.values()), flush=True)
    parts = sorted((run.work / "parts").iterdir())
    merged = run.hushvault("merge", *parts, "--out", whole, "--clock-slack-ms", slack_ms, check=False)
    for report in whole.glob("report.*"):
        shutil.copy(report, reports)
    # A history with a violation is evidence, so a failure leaves the work folder as it is.
    merged.check_returncode()


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("workload", type=Path)
    add("--name", required=True, help="a new name for this run")
    add("--machines", required=True, type=Path, help="the list of machines, the same on all")
    add("--me", required=True, help="this machine's name in that list")
    add("--binary", required=True, type=Path, help="the hushvault program, with hushvault-box beside it")
    add("--work", required=True, type=Path, help="a folder for histories and disk images")
    add("--disk", required=True, type=Path, help="a folder for a box's disk and chip")
    add("--reports", required=True, type=Path, help="where the judge leaves the reports")
    add("--port", default=7100, type=int, help="of each machine's file server")
    add("--rate-scale", default=1, type=float)
    add("--account-scale", default=1, type=float)
    add("--set", action="append", default=[], metavar="FIELD=VALUE", help="add to every box's config")
    add("--resume", action="store_true", help="rejoin the run, on a box's machine that lost power")
    return parser.parse_args()


def main():
    run = Run(parse_options())
    me = run.options.me
    with run.board:
        (be_judge if me == run.judge else be_box if me in run.boxes else be_generator)(run)
    shutil.rmtree(run.work)


if __name__ == "__main__":
    main()
