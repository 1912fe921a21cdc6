"""Follows sampled recoveries from the phone to the commit and back, through the timestamps of a traced build.

Every span is the difference of two readings of one machine's clock, so the clocks need not agree. Times are in µs.

    phone SESSION CALL TRY_BEGAN SENT ANSWERED ANSWERING_SITE HOME_SITE more|right|wrong|other
    gateway CALL SITE TOOK BOXES_TRIED
    box CALL ARRIVED BEGUN ENDED
    asked CALL AT, taken CALL REQUEST AT, told CALL AT      to the vault's thread, there, and back
    ruled REQUEST BATCH CLOSED APPLIED                      at the box that took the call
    cut BATCH LOG INDEX WAITED AT                           at the leader
    decided LOG INDEX FOLLOWER AT                           this follower's answer made the majority
    synced LOG INDEX TOOK                                   at each follower
"""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import NamedTuple

# Round trips between sites, in ms.
Map = list[list[int]]

PARTS = {
    "again": "calls that were answered, and had to be made again",
    "open: distance": "`open`: the trip to another site's gateway",
    "open: way": "`open`: phone to gateway and back, with the search for one",
    "open: gateway": "`open`: the gateway, and its link to the box",
    "open: queue": "`open`: the box's queue",
    "open: work": "`open`: reading the account, and the exchange",
    "phone": "the phone's own work",
    "distance": "`finish`: the trip to another site's gateway",
    "way": "`finish`: phone to gateway and back",
    "gateway": "the gateway, and its link to the box",
    "queue": "the box's queue",
    "work": "the exchange, and the wait for the vault's thread",
    "earlier": "earlier commits of the same try",
    "beat": "the wait for the beat, at the box and at the leader",
    "lane": "the trip to a leader in another site",
    "majority": "the trip from the leader to the deciding box",
    "sync": "that box's syncs of journal and marks",
    "relays": "relays, their rounds, and the network's excess",
    "apply": "to the leader and back, and applying",
    "horizon": "hearing from the other logs",
    "answer": "the answer",
}


class Recovery(NamedTuple):
    began_s: float
    home: int
    wait_ms: float
    # They add up to the wait. There are none if some machine's lines are missing, as a killed one's last are.
    parts_ms: dict[str, float]
    # Those of the phone, the gateway, the box and the leader.
    machines: tuple[str, ...]


class Call(NamedTuple):
    tag: int
    sent: int
    answered: int
    site: int


class Traces:
    def __init__(self, rtt_ms: Map, boxes_by_site: list[list[str]]) -> None:
        self.rtt_ms, self.boxes = rtt_ms, [host for site in boxes_by_site for host in site]
        self.site_of_box = [number for number, site in enumerate(boxes_by_site) for _ in site]
        self.gateways: dict[tuple[int, int], tuple[int, str]] = {}
        self.served: defaultdict[int, list[tuple[int, ...]]] = defaultdict(list)
        # By kind, box and the line's first number.
        self.steps: defaultdict[tuple[str, int, int], list[list[int]]] = defaultdict(list)
        self.cuts: dict[int, tuple[int, ...]] = {}
        self.phones: list[list[str]] = []

    def add(self, host: str, lines: Iterable[str]) -> None:
        box = self.boxes.index(host) if host in self.boxes else -1
        for line in lines:
            kind, *words = line.split() if line.endswith("\n") else ["torn"]
            if kind == "phone":
                self.phones.append([host, *words])
            elif words:
                name, *rest = map(int, words)
                if kind == "gateway":
                    self.gateways.setdefault((name, rest[0]), (rest[1], host))
                elif kind == "box":
                    self.served[name].append((box, *rest))
                elif kind == "cut":
                    self.cuts[name] = (box, *rest)
                else:
                    self.steps[kind, box, name].append(rest)

    def recoveries(self) -> Iterator[Recovery]:
        """Those with the right password. One that follows a typo is timed from the typo's answer."""
        calls: defaultdict[tuple[str, str], list[Call]] = defaultdict(list)
        for host, session, tag, began, sent, answered, site, home, kind in self.phones:
            mine = calls[session, began]
            mine.append(Call(int(tag), int(sent), int(answered), int(site)))
            if kind == "right":
                try:
                    parts, servers = self.follow(mine, int(home))
                    parts["again"] = int(answered) - int(began) - sum(parts.values())
                except (LookupError, ValueError):
                    parts, servers = {}, ()
                in_ms = {name: took / 1000 for name, took in parts.items()}
                yield Recovery(int(began) / 1e6, int(home), (int(answered) - int(began)) / 1000, in_ms, (host, *servers))

    def follow(self, calls: list[Call], home: int) -> tuple[dict[str, int], tuple[str, ...]]:
        finish = calls[-1]
        parts, box, begun, ended = self.way_in(finish, home)
        if len(calls) > 1:
            parts["phone"] = finish.sent - calls[-2].answered
            if calls[0].tag:
                opening, _, since, until = self.way_in(calls[0], home)
                parts |= {f"open: {name}": took for name, took in opening.items()} | {"open: work": until - since}
        takings = [it for it in self.steps["taken", box, finish.tag] if begun <= it[1] <= ended]
        (request, taken), told = takings[-1], [at for at, in self.steps["told", box, finish.tag] if at <= ended][-1]
        rulings = [it for it in self.steps["ruled", box, request] if taken <= it[2] <= told]
        batch, closed, applied = rulings[-1]
        proposed = rulings[-2][2] if len(rulings) > 1 else taken
        leader, log, index, waited, cut = self.cuts[batch]
        _, follower, decided = self.first_from(index, "decided", leader, log)
        sync = self.first_from(index, "synced", follower, log)[1]
        lane, majority = self.trip(box, leader), self.trip(leader, follower)
        parts |= {"work": taken - begun, "earlier": proposed - taken, "beat": closed - proposed + waited, "lane": lane}
        parts |= {"majority": majority, "sync": sync, "relays": decided - cut - majority - sync}
        parts |= {"apply": applied - closed - waited - (decided - cut) - lane, "horizon": told - applied, "answer": ended - told}
        return parts, (self.gateways[finish.tag, finish.site][1], self.boxes[box], self.boxes[leader])

    def way_in(self, call: Call, home: int) -> tuple[dict[str, int], int, int, int]:
        """The parts before a box's thread took the call; that box; and when its work began and ended."""
        at_gateway = self.gateways[call.tag, call.site][0]
        fitting = [it for it in self.served[call.tag] if it[3] - it[1] <= at_gateway]
        box, arrived, begun, ended = min(fitting, key=lambda it: self.rtt_ms[call.site][self.site_of_box[it[0]]])
        distance = 1000 * self.rtt_ms[home][call.site]
        parts = {"distance": distance, "way": call.answered - call.sent - at_gateway - distance}
        return parts | {"gateway": at_gateway - (ended - arrived), "queue": begun - arrived}, box, begun, ended

    def first_from(self, index: int, kind: str, box: int, log: int) -> list[int]:
        lines = self.steps[kind, box, log]
        return lines[bisect_left(lines, [index])]

    def trip(self, one: int, other: int) -> int:
        return 1000 * self.rtt_ms[self.site_of_box[one]][self.site_of_box[other]]


def limit_ms(rtt_ms: Map, home: int, dead: set[int]) -> int:
    """The least that distance allows a new phone: two trips to a live site, and one from there to the nearest majority."""
    live = [site for site in range(len(rtt_ms)) if site not in dead]
    return min(2 * rtt_ms[home][site] + sorted(rtt_ms[site][other] for other in live)[len(rtt_ms) // 2] for site in live)
