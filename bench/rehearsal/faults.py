"""Which of a workload's faults fall on which machine, and the cutting of links."""

import operator
import random
import shutil
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from typing import NamedTuple, NotRequired, TypedDict

# The hosts in each role.
Site = dict[str, list[str]]
Span = tuple[float, float]
# A fault's number, and when it truly began and ended on one machine.
Timing = tuple[int, float, float]


class Fields(TypedDict):
    """A fault as the workload's file has it."""

    kind: str
    target: str
    seconds: float
    at: NotRequired[float]
    ahead_s: NotRequired[float]
    sync_ms: NotRequired[float]
    delay_ms: NotRequired[float]
    loss_percent: NotRequired[float]


class Phase(TypedDict):
    name: str
    seconds: int
    fault: NotRequired[list[Fields]]


class Workload(TypedDict):
    seed: int
    accounts: int
    phase: list[Phase]
    soak: NotRequired[bool]


class Member(NamedTuple):
    role: str
    number: int
    site: int
    host: str


class Fault(NamedTuple):
    number: int
    kind: str
    target: str
    islands: list[list[Member]]
    start_s: float
    end_s: float
    fields: Fields


class Cut(NamedTuple):
    number: int
    hosts: set[str]
    start_s: float
    end_s: float


KILLS = ("kill", "restore", "wipe", "power_cut")
# Whether each stops a packet, by whether its sender and its receiver are on the island.
CUTS = {"cut": operator.ne, "mute": operator.gt, "deafen": operator.lt}
KINDS = {*KILLS, *CUTS, "pause", "restart", "full_disk", "damage", "skew", "slow", "slow_disk"}

# A box's clock is not a load machine's, so an outage is claimed only from this much later, and ends as much earlier.
OUTAGE_MARGIN_S = 1
IP = shutil.which("ip") or shutil.which("ip", path="/usr/sbin:/sbin")


def members_of(sites: list[Site]) -> Iterator[Member]:
    """The boxes and then the gateways, numbered as in the fleet's folder."""
    for role in ("boxes", "gateways"):
        placed = [(index, host) for index, site in enumerate(sites) for host in site[role]]
        yield from (Member(role, number, *place) for number, place in enumerate(placed))


def script(workload: Workload, members: list[Member]) -> list[Fault]:
    """Every fault, timed on the run's clock, with the islands that it hits."""
    dice, phase_start = random.Random(workload["seed"]), 0
    planned: list[Fault] = []
    run_s = sum(phase["seconds"] for phase in workload["phase"])
    for phase in workload["phase"]:
        for fault in phase.get("fault", []):
            # A kind that only `hushvault bench` knows would be reported as applied, and do nothing.
            if fault["kind"] not in KINDS:
                raise ValueError(f"the rehearsal cannot apply `{fault['kind']}`; teach it in server.py")
            if unknown := fault.keys() - Fields.__annotations__.keys():
                raise ValueError(f"a fault has the unknown field `{min(unknown)}`")
            if is_link(fault["target"]) and fault["kind"] not in CUTS:
                raise ValueError(f"the rehearsal cannot apply a fault to `{fault['target']}`, unless it is `cut`, `mute` or `deafen`")
            start_s = phase_start + fault.get("at", 0)
            end_s, islands = min(start_s + fault["seconds"], run_s), targets(fault["target"], members, dice)
            if not all(islands):
                raise ValueError(f"no machine is `{fault['target']}`; check the workload against the machines")
            planned.append(Fault(len(planned), fault["kind"], fault["target"], islands, start_s, end_s, fault))
        phase_start += phase["seconds"]
    return planned


def is_link(target: str) -> bool:
    return target.startswith("link:")


def hit_by(fault: Fault) -> list[Member]:
    return [member for island in fault.islands for member in island]


def plan(me: Member, members: list[Member], planned: list[Fault]) -> tuple[list[Fault], list[Cut]]:
    """What befalls this member's process, and the hosts that it cannot reach and when."""
    faults, cuts = [], []
    for fault in planned:
        hit = hit_by(fault)
        if fault.kind in CUTS:
            stops = CUTS[fault.kind]
            # A link's first site is an island, but only as its second site sees it.
            islands, world = (fault.islands[:1], hit) if is_link(fault.target) else (fault.islands, members)
            apart = {one.host for one in world for island in islands if me in world and stops(me in island, one in island)}
            cuts += [Cut(fault.number, apart, fault.start_s, fault.end_s)] if apart else []
        elif me in hit and fault.kind == "restart":
            turn_s = fault.start_s + (fault.end_s - fault.start_s) * in_turn(hit, members).index(me) / len(hit)
            faults.append(fault._replace(start_s=turn_s, end_s=turn_s))
        elif me in hit:
            faults.append(fault)
    return faults, cuts


def closes_the_vault(fault: Fault, members: list[Member]) -> bool:
    boxes: Callable[[list[Member]], int] = lambda among: sum(member.role == "boxes" for member in among)
    return fault.kind in KILLS and 2 * boxes(hit_by(fault)) >= boxes(members)


def marks(planned: list[Fault], times: list[Timing], start: float) -> Iterator[dict[str, object]]:
    """As report.json has them. A fault lasts from the first machine's beginning it to the last one's ending it."""
    for fault in planned:
        spans = [(began - start, ended - start) for number, began, ended in times if number == fault.number]
        moments = [moment for span in spans for moment in span] or [fault.start_s, fault.end_s]
        members = [{"box" if it.role == "boxes" else "gateway": it.number} for it in hit_by(fault)] if spans else None
        yield {"kind": fault.kind, "target": fault.target, "members": members, "start_s": min(moments), "end_s": max(moments)}


def left_to_operator(workload: Workload, can_cut: bool) -> list[Fields]:
    faults = [fault for phase in workload["phase"] for fault in phase.get("fault", [])]
    return [it for it in faults if it["target"].startswith("leaders") or (it["kind"] in CUTS and not can_cut)]


def targets(target: str, members: list[Member], dice: random.Random) -> list[list[Member]]:
    """In groups, whose members still reach one another in a cut. No machine knows who the `leaders` are."""
    aim, _, count = target.partition(":")
    boxes = [member for member in members if member.role == "boxes"]
    match aim:
        case "site" | "boxes":
            return [[member for member in (members if aim == "site" else boxes) if member.site == int(count)]]
        case "link":
            one, other = map(int, count.split("-"))
            return [[member for member in members if member.site == site] for site in (one, other)]
        case "box" | "gateway":
            return [[(boxes if aim == "box" else members[len(boxes):])[int(number)]] for number in count.split(",")]
        case "random" | "all":
            return [[member] for member in (members if aim == "all" else dice.sample(boxes, int(count)))]
        case "leaders":
            return []
    raise ValueError(f"the rehearsal cannot apply a fault to `{target}`; run that workload with `hushvault bench`")


def in_turn(hit: list[Member], members: list[Member]) -> list[Member]:
    """A site's boxes, and its gateways, are as far apart as they can be."""

    def progress(member: Member) -> tuple[int, Member]:
        like = [other for other in members if (other.role, other.site) == (member.role, member.site)]
        return (2 * like.index(member) + 1) * 1000 // len(like), member

    return sorted(hit, key=progress)


def outages(absences: list[list[Span]]) -> Iterator[dict[str, object]]:
    """From the spans in which each box was dead or frozen, the history's lines for those without a majority."""
    changes = [change for spans in absences for start, end in spans for change in ((start, -1), (end, 1))]
    present, since = len(absences), None
    for moment, change in sorted(changes):
        present += change
        if present <= len(absences) // 2:
            since = since or moment
        elif since:
            start_us, end_us = (round(1e6 * s) for s in (since + OUTAGE_MARGIN_S, moment - OUTAGE_MARGIN_S))
            if start_us < end_us:
                yield {"op": "no_majority", "start_us": start_us, "end_us": end_us}
            since = None


def sleep_until(unix_s: float) -> None:
    time.sleep(max(0, unix_s - time.time()))


def can_cut() -> bool:
    """Tries it on an address that is kept for documentation."""
    return bool(IP) and route("replace", ["192.0.2.1"]) and route("del", ["192.0.2.1"])


def route(verb: str, addresses: Iterable[str]) -> bool:
    assert IP
    commands = "".join(f"route {verb} blackhole {address}/32\n" for address in addresses)
    done = subprocess.run([IP, "-force", "-batch", "-"], input=commands, text=True, capture_output=True, timeout=10, check=False)
    return done.returncode == 0


@contextmanager
def cutting(cuts: list[Cut], start: float, addresses: dict[str, str], times: list[Timing]) -> Iterator[None]:
    """The machines on both sides drop what they would send across. No route outlives this.

    Adds to `times` when each cut began and ended."""
    changes = [(at, step, cut) for cut in cuts for at, step in ((cut.start_s, 1), (cut.end_s, -1))]
    over, failed = threading.Event(), []
    depth: Counter[str] = Counter()
    began: dict[int, float] = {}

    def play() -> None:
        for at, step, (number, hosts, *_) in sorted(changes, key=lambda change: (change[0], -change[1])):
            if over.wait(max(0, start + at - time.time())):
                return
            began.setdefault(number, time.time())
            depth.update({addresses[host]: step for host in hosts})
            changed = [addresses[host] for host in hosts if depth[addresses[host]] == max(step, 0)]
            if not route("replace" if step > 0 else "del", changed):
                failed.append(at)
            if step < 0:
                times.append((number, began[number], time.time()))

    thread = threading.Thread(target=play, daemon=True)
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join()
        if +depth:
            route("del", +depth)
    if failed:
        raise RuntimeError(f"`ip route` failed at {failed} s, so the cuts were not the workload's")
