#!/usr/bin/env python3
"""Runs one workload on a new fleet of separate machines. Start it on all of them alike; see README.md."""

import argparse
import json
import os
import resource
import shutil
import signal
import socket
import subprocess
import sys
import time
import tomllib
from contextlib import suppress
from pathlib import Path
from typing import Any, NoReturn, cast

import clocks
import faults
import host as bad_host
import meters
from board import Board
from server import Server

# Time for every machine to hear of the start, for the generators to warm up, and for apps to prepare.
LEAD_S = 12
# Lean phones also make their calls before the clock starts, and get a tenth of the load's time besides.
LEAN_LEAD_S = 20
CLOCK_MARGIN_MS = 5
SOCKET_BUFFER = 16 << 20
# The judge's stages that one wait for it may span.
JUDGE = 3


class Run:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options, self.began = options, time.time()
        machines = tomllib.loads(options.machines.read_text("utf-8-sig"))
        roles = {"boxes", "gateways", "load"}
        if machines.keys() != {"judge", "site"} or any(site.keys() != roles for site in machines["site"]):
            sys.exit(f"{options.machines} must have `judge`, each `site` with `boxes`, `gateways` and `load`, and no other field")
        self.judge: str = machines["judge"]
        self.sites: list[faults.Site] = machines["site"]
        self.members = list(faults.members_of(self.sites))
        self.servers = [member.host for member in self.members]
        self.generators = [host for site in self.sites for host in site["load"]]
        everyone = [self.judge, *self.servers, *self.generators]
        if len(set(everyone)) < len(everyone) or options.me not in everyone:
            sys.exit(f"{options.machines} must name each machine once, {options.me} among them")
        # With names in the fleet's files, a load machine would look one up for every call.
        self.addresses = {host: socket.gethostbyname(host) for host in self.servers}
        self.workload = cast(faults.Workload, tomllib.loads(options.workload.read_text("utf-8-sig")))
        self.seconds = sum(phase["seconds"] for phase in self.workload["phase"])
        try:
            self.faults = faults.script(self.workload, self.members)
        except ValueError as error:
            sys.exit(f"{options.workload}: {error}")
        self.work: Path = options.work / options.name
        self.reports: Path = options.reports / options.name
        self.work.mkdir(parents=True, exist_ok=options.resume)
        self.on_loopback = options.me.startswith("127.")
        address = (options.me if self.on_loopback else "", options.port)
        self.board = Board(self.work / "board", options.name, address, options.patience)
        if options.trace:
            os.environ["HUSHVAULT_TRACE"] = str(self.work / "trace")

    def post_trace(self) -> None:
        """A build without timestamps leaves it empty."""
        if self.options.trace:
            (self.work / "trace").touch()
            with (self.work / "trace").open("rb") as lines:
                subprocess.run(["zstd", "-qfo", self.board.folder / "trace.zst"], stdin=lines, check=True, timeout=self.options.patience)

    def hushvault(self, *words: object, check: bool = True, **how: Any) -> subprocess.CompletedProcess[Any]:
        usual = {"timeout": self.options.patience, "stdout": subprocess.DEVNULL}
        return subprocess.run([self.options.binary, *map(str, words)], check=check, **(usual | how))

    def fill(self, fleet: Path, *number: int) -> None:
        scale = self.options.account_scale
        records = max(int(self.workload["accounts"] * scale + 0.5), self.options.records)
        words = ["--dir", fleet, "--accounts", max(records, self.options.ledger), "--records", records]
        words += ["--account-scale", scale, "--mistyped", self.options.mistyped]
        # Release 0.1.0 has neither option.
        words += [f"--{name}={share}" for name in ("young", "bare") if (share := getattr(self.options, name))]
        words += ["--lean"] if self.options.lean else []
        self.hushvault("fill", self.options.workload, *words, "--boxes", *number)

    def hear(self, name: str) -> Any:
        return self.board.read(self.judge, name, JUDGE)

    def unpack(self, archive: str, folder: Path) -> None:
        self.board.fetch(self.judge, archive, self.work / archive, JUDGE)
        shutil.unpack_archive(self.work / archive, folder)

    def tell(self, news: str) -> None:
        print(f"{time.time() - self.began:4.0f} s  {news}", flush=True)


def be_server(run: Run) -> bool:
    options, board = run.options, run.board
    me = run.members[run.servers.index(options.me)]
    is_box, fleet = me.role == "boxes", options.disk / options.name
    program = f"{options.binary}-{'box' if is_box else 'gateway'}"
    mine, cuts = ([], []) if options.resume else faults.plan(me, run.members, run.faults)
    with Server(program, fleet / me.role / str(me.number), board.folder / "log") as server:
        server.cores = options.box_cores if is_box else None
        if not options.resume:
            run.unpack("laid-out.tar", fleet)
            if is_box:
                run.fill(fleet, me.number)
            elif not run.on_loopback:
                allow_large_socket_buffers()
            server.configure(options.set if is_box else options.set_gateway)
        if any(fault.kind in bad_host.FAULTS for fault in mine):
            server.host = bad_host.Host(server.folder, any(fault.kind == "power_cut" for fault in mine))
        server.start()
        has_cuts = any(fault.kind in faults.CUTS for fault in run.faults)
        board.post("started", has_cuts and not run.on_loopback and faults.can_cut())
        can_cut = run.hear("founded")
        if not options.resume:
            server.await_ready(options.patience)
        if is_box and any(fault.kind == "restore" for fault in mine):
            server.take_image(run.work / "image")
        if is_box and options.cold:
            server.starts_cold = True
            os.sync()
            server.drop_page_cache()
        board.post("prepared")
        start = run.hear("start")
        with (faults.cutting(cuts if can_cut else [], start, run.addresses, server.times),
              meters.recording(board.folder / "meters.jsonl", start, run.seconds, server)):
            server.suffer(mine, start)
        board.post("loaded", server.absences)
        board.post("times", server.times)
        if run.workload.get("soak"):
            try:
                server.await_ready(10)
            except RuntimeError as error:
                server.crashes.append(f"none, but after the soak {error}")
        run.post_trace()
        run.hear("audited")
        server.notice_crash()
        board.post("crashes", server.crashes)
        run.hear("collected")
    shutil.rmtree(fleet)
    return True


def allow_large_socket_buffers() -> None:
    """With the usual 200 KiB, a gateway loses datagrams whenever it waits a few milliseconds for a core."""
    for limit in (Path("/proc/sys/net/core") / name for name in ("rmem_max", "wmem_max")):
        try:
            limit.write_text(str(max(SOCKET_BUFFER, int(limit.read_text()))))
        except OSError as error:
            print(f"going on without larger socket buffers: {error}")


def be_generator(run: Run) -> bool:
    options, board = run.options, run.board
    site, hosts = next((n, site["load"]) for n, site in enumerate(run.sites) if options.me in site["load"])
    run.unpack("fleet.tar", run.work / "fleet")
    bench = ["bench", options.workload, "--remote", run.work / "fleet", "--out", board.folder]
    bench += ["--site", site, "--part", f"{hosts.index(options.me)}/{len(hosts)}"]
    bench += ["--shards", len(run.generators) * options.check_one_in]
    bench += ["--rate-scale", options.rate_scale, "--account-scale", options.account_scale]
    bench += ["--lean"] if options.lean else []
    run.hushvault(*bench, "--steps", "enroll")
    board.post("prepared")
    start = run.hear("start")
    with meters.recording(board.folder / "meters.jsonl", start, run.seconds):
        run.hushvault(*bench, "--steps", "load", "--start-at", start, timeout=run.seconds + options.patience)
    board.post("loaded")
    run.post_trace()
    run.hear("open")
    run.hushvault(*bench, "--steps", "audit")
    histories = [board.folder / f"history-{n}.jsonl" for n in range(len(run.generators))]
    subprocess.run(["zstd", "-1", "-T0", "-q", "--rm", *histories], check=True, timeout=options.patience)
    board.post("audited")
    passed = check_shard(run, run.hear("audited"))
    run.hear("collected")
    return passed


def check_shard(run: Run, conditions: list[dict[str, object]]) -> bool:
    """Load machine N checks shard N of every machine's history: all the calls on some of the accounts."""
    name, shard = f"history-{run.generators.index(run.options.me)}.jsonl.zst", run.work / "shard.jsonl"
    pieces = {host: run.work / "pieces" / f"{host}.zst" for host in run.generators}
    run.board.for_all(run.generators, lambda host: run.board.fetch(host, name, pieces[host]))
    shard.write_text("".join(json.dumps(line) + "\n" for line in conditions))
    with shard.open("a") as file:
        subprocess.run(["zstd", "-dcq", *pieces.values()], stdout=file, check=True, timeout=run.options.patience)
    checked = run.hushvault("check", shard, "--json", stdout=subprocess.PIPE, check=False)
    run.board.post("findings.json", json.loads(checked.stdout))
    return checked.returncode == 0


def be_judge(run: Run) -> bool:
    board, fleet = run.board, run.work / "fleet"
    found(run, fleet)
    spread_ms = clocks.spread_ms(run.generators)
    board.read_all(run.generators + run.servers, "prepared")
    start = int(time.time()) + (LEAN_LEAD_S + run.seconds // 10 if run.options.lean else LEAD_S)
    board.post("start", start)
    run.tell(f"the load starts at {start} and lasts {run.seconds} s")
    if run.options.rotate_at is not None:
        faults.sleep_until(start + run.options.rotate_at)
        rotate(run, fleet, start)
    closing = [fault for fault in run.faults if run.workload.get("soak") and faults.closes_the_vault(fault, run.members)]
    reopenings = [reopen(run, fleet, start, fault) for fault in closing]
    faults.sleep_until(start + run.seconds)
    absences = board.read_all(run.servers + run.generators, "loaded")
    outages = list(faults.outages([spans for it, spans in zip(run.members, absences) if it.role == "boxes"]))
    # This leaves a vault that serves alone. If one stays closed, the audit says so.
    with suppress(subprocess.TimeoutExpired):
        run.hushvault("reopen", "--dir", fleet, check=False)
    board.post("open")
    run.tell("auditing")
    slack_ms = max(spread_ms, clocks.spread_ms(run.generators)) + CLOCK_MARGIN_MS
    board.read_all(run.generators, "audited")
    board.post("audited", [{"op": "clock", "slack_us": slack_ms * 1000}, *outages])
    run.tell(f"checking, with {slack_ms} ms of slack for clocks and {len(outages)} spans without a majority")
    crashes = dict(zip(run.servers, board.read_all(run.servers, "crashes")))
    times = [span for spans in board.read_all(run.servers, "times") for span in spans]
    died = [f"the server on {host} died unprovoked, with status {it}" for host in crashes for it in crashes[host]]
    applied = {"faults": list(faults.marks(run.faults, times, start)), "reopenings": reopenings, "crashes": died}
    board.post("applied.json", applied)
    collect(run)
    board.post("collected")
    collected = time.time()
    passed = conclude(run, slack_ms, start)
    # Long enough for the others to read the last post.
    faults.sleep_until(collected + 5)
    return passed


def rotate(run: Run, fleet: Path, start: int) -> None:
    """Many recent wrong guesses hold up its end. The waits are worth reporting all the same."""
    try:
        run.hushvault("rotate", "--dir", fleet, timeout=start + run.seconds - time.time())
        run.tell(f"the rotation ended {time.time() - start:.0f} s into the load")
    except subprocess.TimeoutExpired:
        run.tell("the rotation had not ended when the load did")


def reopen(run: Run, fleet: Path, start: int, fault: faults.Fault) -> dict[str, object]:
    """A soak's custodians hold their ceremony as soon as a majority is back from a restart."""
    faults.sleep_until(start + fault.end_s)
    asked_s = time.time() - start
    done = run.hushvault("reopen", "--dir", fleet, check=False, stderr=subprocess.PIPE, text=True)
    granted = done.returncode == 0
    return {"asked_s": asked_s, "answered_s": time.time() - start, "granted": granted, "reason": None if granted else done.stderr}


def found(run: Run, fleet: Path) -> None:
    places = []
    for site in run.sites:
        for flag, role in (("--site", "boxes"), ("--gateways", "gateways")):
            places += [flag, ",".join(run.addresses[host] for host in site[role])]
    run.hushvault("lay-out", "--dir", fleet, "--cheap-stretching", "--port", run.options.first_port, *places)
    run.fill(fleet)
    run.board.post_folder("laid-out.tar", fleet)
    can_cut = all(run.board.read_all(run.servers, "started"))
    run.tell("the disks are filled")
    for fault in faults.left_to_operator(run.workload, can_cut):
        run.tell(f"left to the operator: {fault}")
    run.hushvault("found", "--dir", fleet)
    run.board.post_folder("fleet.tar", fleet)
    run.board.post("founded", can_cut)


def collect(run: Run) -> None:
    def from_machine(host: str) -> None:
        run.board.fetch(host, "meters.jsonl", run.work / "meters" / f"{host}.jsonl")
        if run.options.trace:
            run.board.fetch(host, "trace.zst", run.reports / "traces" / f"{host}.zst")
        if host in run.servers:
            role, number, *_ = run.members[run.servers.index(host)]
            prefix = "" if role == "boxes" else "gateway-"
            return run.board.fetch(host, "log", run.reports / "logs" / f"{prefix}{number}.log")
        for name in ("timing.json", "audit.json", "findings.json"):
            run.board.fetch(host, name, run.work / "parts" / host / name)

    run.board.for_all(run.servers + run.generators, from_machine)


def conclude(run: Run, slack_ms: int, start: int) -> bool:
    hosts = {role: [it.host for it in run.members if it.role == role] for role in ("boxes", "gateways")}
    machines = {group: {host: meters.load(run.work / "meters" / f"{host}.jsonl") for host in hosts}
                for group, hosts in (hosts | {"load": run.generators}).items()}
    meters.save(run.reports, machines, slack_ms, start, run.sites)
    parts = sorted((run.work / "parts").iterdir())
    words = [*parts, "--out", run.reports, "--checked-apart", "--applied", run.board.folder / "applied.json"]
    merged = run.hushvault("merge", *words, check=False, stdout=subprocess.PIPE, text=True)
    (run.reports / "report.txt").write_text(merged.stdout)
    print(meters.by_phase(run.workload["phase"], machines))
    # The details of each phase come before the first empty line.
    print("\n" + merged.stdout.partition("\n\n")[2][:6000], end="", flush=True)
    return merged.returncode == 0


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("workload", type=Path)
    add("--name", required=True, help="a new name for this run")
    add("--machines", required=True, type=Path, help="the list of machines, the same on all")
    add("--me", required=True, help="this machine's name in that list")
    add("--binary", required=True, type=Path, help="hushvault, with hushvault-box and hushvault-gateway beside it")
    add("--work", required=True, type=Path, help="a folder for histories and disk images")
    add("--disk", required=True, type=Path, help="a folder for a box's disk and chip")
    add("--reports", required=True, type=Path, help="where the judge leaves the reports")
    add("--port", default=7100, type=int, help="of each machine's file server")
    add("--first-port", default=7000, type=int, help="of the three that a box or a gateway listens on")
    add("--rate-scale", default=1, type=float)
    add("--account-scale", default=1, type=float)
    add("--lean", action="store_true", help="give most people lean phones, as `bench --lean` does")
    add("--box-cores", metavar="LIST", help="pin this machine's box to these cores, as `taskset -c` takes them")
    add("--rotate-at", type=int, metavar="SECOND", help="begin a new epoch so far into the load")
    add("--ledger", default=0, type=int, metavar="ACCOUNTS", help="pad the ledger to this size, with no records")
    add("--records", default=0, type=int, metavar="ACCOUNTS", help="give records to some of the padding too, up to so many in all")
    add("--mistyped", default=0, type=float, metavar="SHARE", help="of the padding, with one wrong guess each")
    add("--young", type=float, metavar="SHARE", help="as for `hushvault fill`")
    add("--bare", type=float, metavar="SHARE", help="likewise")
    add("--cold", action="store_true", help="drop a box's files from the page cache before the load, and whenever it stops")
    add("--check-one-in", default=1, type=int, metavar="N", help="check all the calls on one account in N")
    add("--patience", default=120, type=int, metavar="SECONDS", help="the limit on each stage but the load")
    add("--set", action="append", default=[], metavar="FIELD=VALUE", help="add to every box's config")
    add("--set-gateway", action="append", default=[], metavar="FIELD=VALUE", help="add to every gateway's config")
    add("--trace", action="store_true", help="collect the timestamps of a traced build, for breakdown.py")
    add("--resume", action="store_true", help="rejoin the run, on a box's machine that lost power")
    return parser.parse_args()


def interrupt(news: str) -> None:
    print(news, file=sys.stderr, flush=True)
    os.kill(os.getpid(), signal.SIGTERM)


def give_up(number: int, _: object) -> NoReturn:
    """Unwinds, so that the server is killed and its cuts are healed."""
    raise TimeoutError(f"stopped by {signal.Signals(number).name}")


def main() -> None:
    run = Run(parse_options())
    me = run.options.me
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    for number in (signal.SIGTERM, signal.SIGALRM):
        signal.signal(number, give_up)
    signal.alarm(run.seconds + 5 * run.options.patience)
    with run.board:
        run.board.watch(run.servers + run.generators if me == run.judge else [run.judge], interrupt)
        passed = (be_judge if me == run.judge else be_server if me in run.servers else be_generator)(run)
    if not passed:
        sys.exit(f"The run failed its checks. The evidence is in {run.work}.")
    shutil.rmtree(run.work)


if __name__ == "__main__":
    main()
