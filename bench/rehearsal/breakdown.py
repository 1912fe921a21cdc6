#!/usr/bin/env python3
"""Says where a rehearsal's time went, as Markdown tables: breakdown.py REPORTS/NAME --map crates/map/world.toml"""

import argparse
import gzip
import json
import re
import subprocess
import tomllib
from collections.abc import Callable, Iterable, Iterator
from datetime import datetime
from pathlib import Path
from statistics import fmean
from typing import Any

import meters
import traces
from faults import Site
from traces import Recovery

# What a returning box logs at each stage. The stage ends once it has said so of every log that it names.
STAGES = {"loaded its ledgers": "loaded the ledger", "has every snapshot": r"log \d caught up", "votes": r"seated in log \d"}
LOGS = 5
FIRST_LINE = "this is a test fleet"
GROUPS = ("boxes", "gateways", "load")
DISK_THREADS = ("journal", "store")
WITHHELD = "withheld by its host"
STARVED_PERCENT = 25


def row(*cells: object) -> str:
    return "| " + " | ".join(f"{it:.1f}" if isinstance(it, float) else str(it) for it in cells) + " |"


def head(*cells: object) -> str:
    return "\n" + row(*cells) + "\n" + "|---" * len(cells) + "|"


def spread(figures: Iterable[float]) -> list[float]:
    """Half, 90% and the last."""
    ordered = sorted(figures)
    return [ordered[-(-len(ordered) * percent // 100) - 1] for percent in (50, 90, 100)]


def read_traces(folder: Path, rtt_ms: traces.Map, sites: list[Site]) -> list[Recovery]:
    found = traces.Traces(rtt_ms, [site["boxes"] for site in sites])
    for path in folder.glob("*.zst"):
        text = subprocess.run(["zstd", "-dc", path], capture_output=True, text=True, check=True).stdout
        found.add(path.stem, text.splitlines(keepends=True))
    return list(found.recoveries())


def dead_sites(report: dict[str, Any], second: float) -> set[int]:
    down = [it["target"] for it in report["faults"] if it["kind"] == "kill" and it["start_s"] <= second < it["end_s"]]
    return {int(target.partition(":")[2]) for target in down if target.startswith(("site:", "boxes:"))}


def requests(report: dict[str, Any], start: int, series: dict[str, meters.Series], recoveries: list[Recovery], rtt_ms: traces.Map) -> Iterator[str]:
    """Each column is a mean, so its parts add up: of the middle tenth, or of the slowest 1%."""
    groups: dict[str, list[Recovery]] = {}
    for phase in report["phases"]:
        mine = [it for it in recoveries if 0 <= it.began_s - start - phase["start_s"] < phase["seconds"]]
        mine.sort(key=lambda it: it.wait_ms)
        if count := len(mine):
            groups[f"{phase['name']}: typical"] = mine[count * 45 // 100:count * 55 // 100 + 1]
            groups[f"{phase['name']}: slowest 1%"] = mine[count * 99 // 100:]
    followed = [[it for it in group if it.parts_ms] for group in groups.values()]
    yield head("ms", *groups)
    for part, words in traces.PARTS.items():
        yield row(words, *(fmean(it.parts_ms.get(part, 0) for it in group) if group else "" for group in followed))
    yield row("**in all**", *(fmean(it.wait_ms for it in group) if group else "" for group in followed))
    limits = [[traces.limit_ms(rtt_ms, it.home, dead_sites(report, it.began_s - start)) for it in group] for group in followed]
    yield row("**the limit**", *(fmean(it) if it else "" for it in limits))
    yield row("followed, of those sampled", *(f"{len(it)} of {len(group)}" for it, group in zip(followed, groups.values())))

    def is_starved(it: Recovery) -> bool:
        second = int(it.began_s - start)
        return any(shares_of(series[host], range(second, second + 1))[WITHHELD] > STARVED_PERCENT for host in it.machines)

    causes: dict[str, Callable[[Recovery], bool]] = {
        "a machine on the way was starved by its host": is_starved,
        "the home site was dead": lambda it: it.home in dead_sites(report, it.began_s - start),
        "another site answered": lambda it: it.parts_ms["distance"] > 0,
        "it took a far lane, or a second commit": lambda it: it.parts_ms["lane"] + it.parts_ms["earlier"] > 0,
        "it waited over 50 ms for another log": lambda it: it.parts_ms["horizon"] > 50,
    }
    for words, holds in causes.items():
        yield row(words, *(f"{fmean(map(holds, group)):.0%}" if group else "" for group in followed))


def shares_of(series: meters.Series, seconds: range) -> dict[str, float]:
    """Of all a machine's cores, in percent. Linux's time is sending, but for what the threads that write files spend there."""

    def total(*names: str) -> float:
        return sum(sum(meters.values(series, name, seconds)) for name in names)

    cores = total(*(f"cores: {state}" for state in meters.CPU_STATES)) or 1
    own = total(*(name for name in series if name.startswith("user cores in hushvault")))
    files = total(*(f"thread {name}: cores in Linux" for name in DISK_THREADS))
    times = {"computing": own, "sending": total("cores: system", "cores: irq", "cores: softirq") - files, "disk": files + total("cores: iowait")}
    times |= {"other programs": total("cores: user", "cores: nice") - own, WITHHELD: total("cores: steal"), "idle": total("cores: idle")}
    return {name: 100 * time / cores for name, time in times.items()}


def machines(report: dict[str, Any], sites: list[Site], series: dict[str, meters.Series]) -> Iterator[str]:
    yield head("% of a machine's cores: half, 90%, the last", *shares_of({}, range(0)), "the busiest")
    for phase in report["phases"]:
        seconds = range(phase["start_s"], phase["start_s"] + phase["seconds"])
        dead = dead_sites(report, seconds.start) & dead_sites(report, seconds.stop - 1)
        for group in GROUPS:
            hosts = [host for n, site in enumerate(sites) for host in site[group] if group == "load" or n not in dead]
            shares = {host: shares_of(series[host], seconds) for host in hosts}
            cells = (", ".join(f"{it:.0f}" for it in spread(mine[name] for mine in shares.values())) for name in shares[hosts[0]])
            yield row(f"{phase['name']}: {group}", *cells, min(hosts, key=lambda host: shares[host]["idle"]))


def stages_of(log: str) -> Iterator[tuple[float, dict[str, float]]]:
    """When each start but the first began, and the seconds from then to the end of each stage that it reached."""
    lines = [(datetime.fromisoformat(at).timestamp(), text) for at, text in re.findall(r"^(\d{4}-\S+Z) (.*)", log, re.MULTILINE)]
    starts = [n for n, (_, text) in enumerate(lines) if FIRST_LINE in text]
    for first, end in zip(starts[1:], [*starts[2:], len(lines)]):
        began = lines[first][0]
        took = {}
        for stage, pattern in STAGES.items():
            firsts = {found[0]: at for at, text in reversed(lines[first:end]) if (found := re.search(pattern, text))}
            if len(firsts) == (LOGS if r"\d" in pattern else 1):
                took[stage] = max(firsts.values()) - began
        yield began, took


def returns(report: dict[str, Any], start: int, logs: dict[int, str]) -> Iterator[str]:
    starts = [(box, began - start, stages) for box, log in logs.items() for began, stages in stages_of(log)]
    yield head("seconds from a box's start", "boxes", "half", "90%", "the last", "which")
    for phase in report["phases"]:
        mine = [(box, stages) for box, at, stages in starts if 0 <= at - phase["start_s"] < phase["seconds"]]
        for stage in STAGES:
            if took := [(stages[stage], box) for box, stages in mine if stage in stages]:
                yield row(f"{phase['name']}: {stage}", f"{len(took)} of {len(mine)}", *spread(it for it, _ in took), f"box {max(took)[1]}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("reports", type=Path, help="one run's folder")
    parser.add_argument("--map", type=Path, help="the round trips between its sites, if it was traced")
    options = parser.parse_args()
    report = json.loads((options.reports / "report.json").read_text())
    recorded = json.loads(gzip.decompress((options.reports / "machines.json.gz").read_bytes()))
    start, sites = recorded["start"], recorded["sites"]
    series = {host: {name: {int(second): it for second, it in values.items()} for name, values in figures.items()}
              for group in GROUPS for host, figures in recorded[group].items()}
    if options.map:
        rtt_ms = tomllib.loads(options.map.read_text())["rtt_ms"]
        print(*requests(report, start, series, read_traces(options.reports / "traces", rtt_ms, sites), rtt_ms), sep="\n")
    print(*machines(report, sites, series), sep="\n")
    logs = {box: (options.reports / "logs" / f"{box}.log").read_text() for box in range(len(recorded["boxes"]))}
    print(*returns(report, start, logs), sep="\n")


if __name__ == "__main__":
    main()
