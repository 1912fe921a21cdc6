"""What a machine did in each second of a run, as its kernel and its box count it."""

import json
import os
import re
import statistics
import threading
import time
from contextlib import contextmanager, suppress
from pathlib import Path
from urllib.request import urlopen

TICKS_PER_S = os.sysconf("SC_CLK_TCK")
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
TCP_COUNTS = ("OutSegs", "InSegs", "RetransSegs", "PassiveOpens", "ActiveOpens")
BOX_COUNTS = re.compile(r"^hushvault_(\w+_(?:total|sum|count)(?:\{.*\})?) (\S+)", re.MULTILINE)
NAP_S = 0.01
LONGEST_STALL = "longest stall, ms"


@contextmanager
def recording(path, start, seconds, box=None):
    thread = threading.Thread(target=record, args=(path, start, seconds, box), daemon=True)
    thread.start()
    yield
    thread.join()


def record(path, start, seconds, box):
    before = None
    with path.open("a", buffering=1) as file:
        for end in range(max(0, int(time.time()) + 1 - start), seconds + 1):
            stall_s = nap_until(start + end)
            now = dict([*machine(), *processes(), *(of_box(box) if box else [])])
            if before:
                figures = {**gains(before, now), LONGEST_STALL: round(stall_s * 1000, 1)}
                print(json.dumps({"second": end - 1, "figures": figures}), file=file)
            before = now


def nap_until(unix_s):
    """Returns the longest that a short sleep overran, which shows a machine that froze or had no core free."""
    longest = 0
    while (began := time.time()) < unix_s:
        time.sleep(NAP_S)
        longest = max(longest, time.time() - began - NAP_S)
    return longest


def gains(before, now):
    """Totals are keyed by name and source, and the sources of one name add up."""
    sums = {}
    for key, total in now.items():
        if (gain := total - before.get(key, total)) > 0:
            sums[key[0]] = round(sums.get(key[0], 0) + gain, 4)
    return sums


def machine():
    for state, ticks in zip(CPU_STATES, Path("/proc/stat").read_text().split()[1:]):
        yield (f"cores: {state}",), int(ticks) / TICKS_PER_S
    tcp = [line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:")]
    yield from (((f"tcp: {name}",), int(count)) for name, count in zip(*tcp) if name in TCP_COUNTS)
    for device in Path("/sys/class/net").glob("*/statistics"):
        for count in ("tx_packets", "tx_bytes", "tx_dropped"):
            yield (f"{device.parent.name}: {count}",), int((device / count).read_text())


def processes():
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            name, _, rest = (process / "stat").read_text().partition("(")[2].rpartition(")")
            ticks = sum(map(int, rest.split()[11:13]))
            yield (f"cores in {name.partition('/')[0]}", process.name), ticks / TICKS_PER_S


def of_box(box):
    pid = box.process.pid
    with suppress(OSError):
        for thread in Path(f"/proc/{pid}/task").iterdir():
            name = (thread / "comm").read_text().strip()
            running_ns, waiting_ns, slices = map(int, (thread / "schedstat").read_text().split())
            yield (f"thread {name}: cores", thread.name), running_ns / 1e9
            yield (f"thread {name}: waiting for a core", thread.name), waiting_ns / 1e9
            yield (f"thread {name}: wake-ups", thread.name), slices
    with suppress(OSError), urlopen(f"http://localhost:{box.admin_port()}/metrics", timeout=0.5) as answer:
        for name, total in BOX_COUNTS.findall(answer.read().decode()):
            yield (name, pid), float(total)


def load(path):
    """Each figure's value, by second."""
    series = {}
    for line in map(json.loads, path.read_text().splitlines()):
        for name, value in line["figures"].items():
            series.setdefault(name, {})[line["second"]] = value
    return series


def table(title, machines):
    """Each machine's mean for a second: the least, the median, the most and their sum; then the highest second."""
    lines = [f"{title:58}" + "".join(f"{word:>11}" for word in ("least", "median", "most", "sum", "peak"))]
    for name in sorted({name for series in machines for name in series}):
        means = [sum(series.get(name, {}).values()) / len(series[LONGEST_STALL]) for series in machines]
        peak = max(value for series in machines for value in series.get(name, {}).values())
        if max(means) >= 0.01:
            row = (min(means), statistics.median(means), max(means), sum(means), peak)
            lines.append(f"  {name:56}" + "".join(f"{value:11.4g}" for value in row))
    return "\n".join(lines)
