"""A gateway that drops, duplicates, delays, replays, swaps and damages calls and replies, and forges hints.

It takes datagrams and HTTPS from phones, and has links of its own to the boxes, so no honest gateway merges its copies. Its
arguments are a fleet's folder and the audit's. SIGUSR1 makes it replay every `finish` that it has seen. On SIGTERM it prints what it found.
"""

import asyncio
import itertools
import json
import multiprocessing
import os
import random
import shutil
import signal
import socket
import ssl
import sys
from collections import Counter, defaultdict
from contextlib import closing, suppress
from pathlib import Path

from raw import HINTS, RAW_PATIENCE_S, Links, reply, send

# What is done to a call, and how often.
DEEDS = {"deliver": 10, "drop the call": 1, "drop the reply": 2, "duplicate": 3, "delay": 2, "refuse, and deliver later": 2,
         "deliver, and refuse": 2, "swap the reply": 1, "damage the reply": 1, "damage the call": 1, "splice a ticket": 1, "replay": 3}
PROCESSES = 5
OPEN, TICKET_END, ANSWER_BYTES = 1, 321, 432
# A call's bytes beside its padded message, by its first byte.
OVERHEAD = {1: 1 + 1120 + 16, 2: TICKET_END + 16 + 16}


def copy_folder(folder, to, gateway_for):
    """A folder for `hushvault batch`, whose fleet file names other gateways."""
    shutil.copytree(folder, to, ignore=shutil.ignore_patterns("boxes", "gateways"))
    fleet = json.loads((folder / "fleet.json").read_text())
    fleet["sites"] = [[gateway_for(gateway) for gateway in site] for site in fleet["sites"]]
    (to / "fleet.json").write_text(json.dumps(fleet))
    return to


def damaged(data):
    at = random.randrange(1, len(data))
    return data[:at] + bytes([data[at] ^ 1 << random.randrange(8)]) + data[at + 1:]


class Gateway:
    def __init__(self, folder, wire):
        self.folder, self.links, self.wire = folder, Links(folder), wire
        self.listener, self.socket = socket.create_server(("127.0.0.1", 0)), socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        self.socket.bind(("127.0.0.1", 0))
        self.address = {"url": f"https://127.0.0.1:{self.listener.getsockname()[1]}", "datagrams": f"127.0.0.1:{self.socket.getsockname()[1]}"}
        self.pieces, self.finishes, self.last_answer = defaultdict(dict), {}, bytes(ANSWER_BYTES + 1)
        self.done, self.broken, self.tasks = Counter(), Counter(), set()

    async def listen(self):
        tls = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        tls.load_cert_chain(self.folder / "gateways/0/certificate.pem", self.folder / "gateways/0/key.pem")
        await asyncio.start_server(self.serve_https, sock=self.listener, ssl=tls, backlog=4096)
        asyncio.get_running_loop().add_reader(self.socket, self.read_datagrams)

    def spawn(self, work):
        self.tasks.add(task := asyncio.create_task(work))
        task.add_done_callback(self.tasks.discard)

    async def deliver(self, call, after_s=0):
        """To any box. Gives what follows the call id in a reply, or None."""
        await asyncio.sleep(after_s)
        with suppress(OSError, EOFError):
            async with asyncio.timeout(RAW_PATIENCE_S):
                reader, writer = await self.links.connect(random.randrange(len(self.links.addresses)))
                with closing(writer):
                    send(writer, call)
                    body = await reply(reader)
            self.wire.write(body)
            if body[0] == 0:
                self.last_answer = body
                self.broken["an answer of another size"] += len(body) != 1 + ANSWER_BYTES
                self.done["late copies that a box answered"] += after_s > 0
            return body

    async def tamper(self, call):
        body = await self.deliver(call)
        self.broken["a box answered a call that was tampered with"] += bool(body) and body[0] == 0
        return body

    async def mistreat(self, call):
        self.wire.write(call)
        self.broken["a call that is not padded"] += (len(call) - OVERHEAD[call[0]]) % 256 != 0
        deed, = random.choices(list(DEEDS), DEEDS.values())
        other = next((each for each in reversed(self.finishes) if each[:TICKET_END] != call[:TICKET_END]), None)
        if call[0] != OPEN:
            self.finishes[call] = None
        if deed == "splice a ticket" and (call[0] == OPEN or not other):
            deed = "deliver"
        self.done[deed] += 1
        hint, another_answer = bytes([1, random.randrange(len(HINTS))]), self.last_answer
        match deed:
            case "drop the call":
                return None
            case "duplicate":
                return random.choice(await asyncio.gather(*(self.deliver(call) for _ in range(3))))
            case "delay":
                return await self.deliver(call, random.uniform(0.05, 3))
            case "refuse, and deliver later":
                self.spawn(self.deliver(call, random.uniform(0.1, random.choice((1, 15)))))
                return hint
            case "damage the call":
                return await self.tamper(damaged(call))
            case "splice a ticket":
                return await self.tamper(other[:TICKET_END] + call[TICKET_END:])
            case "replay":
                self.spawn(self.deliver(call, random.uniform(0.1, random.choice((1, 5, 30)))))
        body = await self.deliver(call)
        instead = {"drop the reply": None, "deliver, and refuse": hint, "swap the reply": another_answer,
                   "damage the reply": body and damaged(body)}
        return instead.get(deed, body)

    async def serve(self, packet):
        """The last piece of a copy earns the reply. It checks no pass, and tells every probe that all is well."""
        call_id, (index, count), piece = packet[17:25], packet[26:28], packet[28:-16]
        pieces = self.pieces[call_id, count]
        pieces[index] = piece
        if not piece:
            return b"\2" + call_id + b"\1\0"
        if index == count - 1 and len(pieces) == count:
            body = await self.mistreat(b"".join(pieces[n] for n in range(count)))
            return body and b"\2" + call_id + body
        return None

    def read_datagrams(self):
        """All that wait. asyncio would read one a turn, so on a busy machine every phone gave up on them and came by TLS."""
        with suppress(BlockingIOError):
            while True:
                self.datagram_received(*self.socket.recvfrom(2048))

    def datagram_received(self, data, addr):
        async def answer():
            if packet := await self.serve(data):
                self.socket.sendto(packet, addr)

        self.done["datagrams"] += 1
        self.spawn(answer())

    async def serve_https(self, reader, writer):
        with suppress(OSError, EOFError, asyncio.CancelledError), closing(writer):
            while True:
                head = (await reader.readuntil(b"\r\n\r\n")).lower()
                packet = await self.serve(await reader.readexactly(int(head.split(b"content-length:")[1].split()[0])))
                self.done["HTTPS requests"] += 1
                if not packet:
                    return
                writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n" % len(packet) + packet)

    def replay_all(self):
        for call in self.finishes:
            self.done["replays at the end"] += 1
            self.spawn(self.deliver(call, random.uniform(0.01, 10)))


class Staller(Gateway):
    """It never gives an answer. It is so many seconds late, then gives this hint, and may secretly deliver the call."""

    def __init__(self, folder, wire, late_s, hint, delivers):
        super().__init__(folder, wire)
        self.late_s, self.hint, self.delivers = late_s, hint, delivers

    async def mistreat(self, call):
        self.done["calls"] += 1
        if self.delivers:
            self.spawn(self.deliver(call))
        await asyncio.sleep(self.late_s)
        return bytes([1, HINTS.index(self.hint)])

    async def serve(self, packet):
        if not packet[28:-16]:
            await asyncio.sleep(self.late_s)
        return await super().serve(packet)


async def run(gateway):
    loop, ended = asyncio.get_running_loop(), asyncio.Event()
    await gateway.listen()
    loop.add_signal_handler(signal.SIGUSR1, gateway.replay_all)
    loop.add_signal_handler(signal.SIGTERM, ended.set)
    await ended.wait()
    for task in gateway.tasks:
        task.cancel()
    needed = [*DEEDS, "late copies that a box answered", "replays at the end", "datagrams", "HTTPS requests"]
    findings = {"left_undone": [each for each in needed if not gateway.done[each]], "broken": +gateway.broken, "done": gateway.done}
    os.write(sys.stdout.fileno(), json.dumps(findings).encode() + b"\n")


def main(folder, out):
    """Five processes share the work. A single one falls behind on a busy machine, and the phones' retries then keep it there."""
    gateways = [Gateway(folder, (out / "wire").open("ab", buffering=0)) for _ in range(PROCESSES)]
    processes = [multiprocessing.get_context("fork").Process(target=lambda gateway=gateway: asyncio.run(run(gateway))) for gateway in gateways]
    for process in processes:
        process.start()
    turns = itertools.cycle(gateways)
    copy_folder(folder, out / "hostile", lambda _: next(turns).address)
    for which in signal.SIGUSR1, signal.SIGTERM:
        signal.signal(which, lambda number, _: [os.kill(process.pid, number) for process in processes])
    print("ready", flush=True)
    for process in processes:
        process.join()
    sys.exit(any(process.exitcode for process in processes))


if __name__ == "__main__":
    main(*map(Path, sys.argv[1:]))
