"""How far the machines' clocks differ, by ICMP timestamps, which any Linux kernel answers. It needs root."""

import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor

REQUEST, REPLY = 13, 14
DAY_MS = 86_400_000
PROBES = 8


def spread_ms(hosts: list[str]) -> int:
    with ThreadPoolExecutor(len(hosts)) as pool:
        offsets = list(pool.map(offset_ms, hosts))
    return round(max(offsets) - min(offsets)) + 1


def offset_ms(host: str) -> float:
    """Believes the quickest probe, and takes its way out to be as long as its way back."""
    with socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_ICMP) as line:
        line.connect((host, 0))
        line.settimeout(1)
        probes = [found for number in range(PROBES) if (found := probe(line, number))]
    if not probes:
        raise RuntimeError(f"{host} answers no ICMP timestamp request; let them through")
    return min(probes)[1]


def probe(line: socket.socket, number: int) -> tuple[float, float] | None:
    checksum = ~((REQUEST << 8) + number) & 0xFFFF
    sent = time.time() * 1000
    line.send(struct.pack("!BxHxxH12x", REQUEST, checksum, number))
    try:
        while True:
            kind, echoed, theirs = struct.unpack_from("!B5xH4xI", line.recv(1024)[20:].ljust(16))
            if (kind, echoed) == (REPLY, number):
                trip = time.time() * 1000 - sent
                return trip, (theirs - sent - trip / 2 + DAY_MS / 2) % DAY_MS - DAY_MS / 2
    except TimeoutError:
        return None
