"""What a machine did in each second of a run, as its kernel and its box or gateway count it."""

import gzip
import json
import os
import re
import statistics
import threading
import time
from collections.abc import Collection, Iterator
from contextlib import contextmanager, suppress
from http.client import HTTPException
from pathlib import Path
from urllib.request import urlopen

from faults import Phase, Site
from server import Server

# A total's name, and its source if there may be several.
Key = tuple[str] | tuple[str, str | int]
# Each figure's value, by second.
Series = dict[str, dict[int, float]]
# By group, and then by host.
Machines = dict[str, dict[str, Series]]

TICKS_PER_S = os.sysconf("SC_CLK_TCK")
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
NET_COUNTS = {
    "Tcp:": ("OutSegs", "InSegs", "RetransSegs", "PassiveOpens", "ActiveOpens"),
    "Udp:": ("OutDatagrams", "InDatagrams", "RcvbufErrors", "SndbufErrors"),
}
# Each one's place in /sys/block/*/stat, and its scale.
DISK_COUNTS = {"reads": (0, 1), "read MB": (2, 512e-6), "writes": (4, 1), "written MB": (6, 512e-6), "share of the time busy": (9, 1e-3)}
SERVER_COUNTS = re.compile(r"^hushvault_(\w+_(?:total|sum|count)(?:\{.*\})?) (\S+)", re.MULTILINE)
LOG_LEADERS = re.compile(r"^hushvault_log_leader\{.*\} (\d+)", re.MULTILINE)
# Each is added up over the logs.
GAUGES = ("ready", "whole", "log_seated", "log_segment_bytes", "log_ledger_bytes", "log_memory_bytes", "disk_free_bytes", "rebuild_seconds_left")
NAP_S = 0.01
LONGEST_STALL = "longest stall, ms"


@contextmanager
def recording(path: Path, start: int, seconds: int, server: Server | None = None) -> Iterator[None]:
    thread = threading.Thread(target=record, args=(path, start, seconds, server), daemon=True)
    thread.start()
    yield
    thread.join()


def record(path: Path, start: int, seconds: int, server: Server | None) -> None:
    before = None
    with path.open("a", buffering=1) as file:
        for end in range(max(0, int(time.time()) + 1 - start), seconds + 1):
            stall_s = nap_until(start + end)
            metrics = metrics_of(server) if server else ""
            now = dict([*machine(), *processes(), *(of_server(server, metrics) if server else [])])
            if before:
                figures = {**gains(before, now), LONGEST_STALL: round(stall_s * 1000, 1), **(dict(held(server, metrics)) if server else {})}
                print(json.dumps({"second": end - 1, "figures": figures}), file=file)
            before = now


def nap_until(unix_s: float) -> float:
    """Returns the longest that a short sleep overran, which shows a machine that froze or had no core free."""
    longest: float = 0
    while (began := time.time()) < unix_s:
        time.sleep(NAP_S)
        longest = max(longest, time.time() - began - NAP_S)
    return longest


def gains(before: dict[Key, float], now: dict[Key, float]) -> dict[str, float]:
    """Totals are keyed by name and source, and the sources of one name add up."""
    sums: dict[str, float] = {}
    for key, total in now.items():
        if (gain := total - before.get(key, total)) > 0:
            sums[key[0]] = round(sums.get(key[0], 0) + gain, 4)
    return sums


def machine() -> Iterator[tuple[Key, float]]:
    for state, ticks in zip(CPU_STATES, Path("/proc/stat").read_text().split()[1:]):
        yield (f"cores: {state}",), int(ticks) / TICKS_PER_S
    for disk in Path("/sys/block").glob("*/stat"):
        counts = disk.read_text().split()
        yield from (((f"{disk.parent.name}: {name}",), int(counts[at]) * scale) for name, (at, scale) in DISK_COUNTS.items())
    snmp = [line.split() for line in Path("/proc/net/snmp").read_text().splitlines()]
    for kind, wanted in NET_COUNTS.items():
        pairs = zip(*(line for line in snmp if line[0] == kind))
        yield from (((f"{kind.lower()} {name}",), int(count)) for name, count in pairs if name in wanted)
    for device in Path("/sys/class/net").glob("*/statistics"):
        for count in ("tx_packets", "tx_bytes", "tx_dropped"):
            yield (f"{device.parent.name}: {count}",), int((device / count).read_text())


def processes() -> Iterator[tuple[Key, float]]:
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            name, _, rest = (process / "stat").read_text().partition("(")[2].rpartition(")")
            user, system = map(int, rest.split()[11:13])
            yield (f"cores in {name.partition('/')[0]}", process.name), (user + system) / TICKS_PER_S
            yield (f"user cores in {name.partition('/')[0]}", process.name), user / TICKS_PER_S


def of_server(server: Server, metrics: str) -> Iterator[tuple[Key, float]]:
    pid = server.process.pid
    with suppress(OSError):
        for thread in Path(f"/proc/{pid}/task").iterdir():
            name = (thread / "comm").read_text().strip()
            running_ns, waiting_ns, slices = map(int, (thread / "schedstat").read_text().split())
            yield (f"thread {name}: cores", thread.name), running_ns / 1e9
            system = int((thread / "stat").read_text().rpartition(")")[2].split()[12])
            yield (f"thread {name}: cores in Linux", thread.name), system / TICKS_PER_S
            yield (f"thread {name}: waiting for a core", thread.name), waiting_ns / 1e9
            yield (f"thread {name}: wake-ups", thread.name), slices
        for name, total in re.findall(r"^(\w+_bytes): (\d+)", Path(f"/proc/{pid}/io").read_text(), re.MULTILINE):
            yield (f"disk: {name}", pid), int(total)
    for name, total in SERVER_COUNTS.findall(metrics):
        yield (name, pid), float(total)


def metrics_of(server: Server) -> str:
    with suppress(OSError, HTTPException), urlopen(f"{server.admin_url()}/metrics", timeout=0.5) as answer:
        page: bytes = answer.read()
        return page.decode()
    return ""


def held(server: Server, metrics: str) -> Iterator[tuple[str, float]]:
    yield "logs led", LOG_LEADERS.findall(metrics).count(server.folder.name)
    for name in GAUGES:
        yield name, sum(map(float, re.findall(rf"^hushvault_{name}(?:{{.*}})? (\S+)", metrics, re.MULTILINE)))
    with suppress(OSError):
        process = Path(f"/proc/{server.process.pid}")
        yield "resident MiB", int((process / "statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE") >> 20
        yield "open files", len(os.listdir(process / "fd"))


def load(path: Path) -> Series:
    series: Series = {}
    for line in map(json.loads, path.read_text().splitlines()):
        for name, value in line["figures"].items():
            series.setdefault(name, {})[line["second"]] = value
    return series


def save(folder: Path, machines: Machines, slack_ms: int, start: int, sites: list[Site]) -> None:
    text = json.dumps({"clock_slack_ms": slack_ms, "start": start, "sites": sites, **machines})
    (folder / "machines.json.gz").write_bytes(gzip.compress(text.encode(), compresslevel=3))
    tables = (table(group, by_host.values()) for group, by_host in machines.items())
    (folder / "machines.txt").write_text("\n".join(tables) + "\n")


def values(series: Series, name: str, seconds: range) -> list[float]:
    return [series.get(name, {}).get(second, 0) for second in seconds]


def by_phase(phases: list[Phase], machines: Machines) -> str:
    """How busy the median and the busiest machine of each group were, whatever kept them so."""
    width, start = max(len(phase["name"]) for phase in phases), 0
    lines = [" " * width + "".join(f"{group + ': busy, stall, drops':>31}" for group in machines)]
    for phase in phases:
        seconds, line = range(start, start := start + phase["seconds"]), phase["name"].ljust(width)
        for by_host in machines.values():
            ticks = [{state: sum(values(it, f"cores: {state}", seconds)) for state in CPU_STATES} for it in by_host.values()]
            busy = [1 - (it["idle"] + it["iowait"]) / (sum(it.values()) or 1) for it in ticks]
            stall = max(max(values(it, LONGEST_STALL, seconds)) for it in by_host.values())
            drops = sum(sum(values(it, "udp: RcvbufErrors", seconds)) for it in by_host.values())
            line += f"{statistics.median(busy):11.0%}{max(busy):5.0%}{stall:7.0f}{drops:8.0f}"
        lines.append(line)
    legend = "The median and the busiest machine's CPU; the longest stall in ms; datagrams that found a socket full."
    return "\n".join(["", *lines, legend])


def table(title: str, machines: Collection[Series]) -> str:
    """Each machine's mean for a second: the least, the median, the most and their sum; then the highest second."""
    lines = [f"{title:58}" + "".join(f"{word:>11}" for word in ("least", "median", "most", "sum", "peak"))]
    for name in sorted({name for series in machines for name in series}):
        means = [sum(series.get(name, {}).values()) / len(series[LONGEST_STALL]) for series in machines]
        peak = max(value for series in machines for value in series.get(name, {}).values())
        if max(means) >= 0.01:
            row = (min(means), statistics.median(means), max(means), sum(means), peak)
            lines.append(f"  {name:56}" + "".join(f"{value:11.4g}" for value in row))
    return "\n".join(lines)
