#!/usr/bin/env python3
"""Phones whose own site's gateways stall them, while four sites are true. Its arguments are the hushvault program and a new folder.

Unlike calls through hostile.py, these must be served. Each account spends all ten guesses, and one true site dies on the way.
"""

import asyncio
import json
import socket
import ssl
import subprocess
import sys
import time
from pathlib import Path

from clients import HINTS, Batch, append, box_addresses
from hostile import Gateway, copy_folder
from local import HERE, Fleet
from stories import ACCOUNT_MARK, KEY_MARK, PASSWORD_MARK

# How many seconds late it is, what it then says, and whether it secretly delivers the call.
STALLS = {"acknowledging": (0, "working", False), "withholding": (0, "working", True),
          "late": (1.5, "working", False), "late-overload": (1.5, "overload", False), "late-refusal": (1.5, "gave_up", True)}
ACCOUNTS, DYING_SITE, DIES_AT_S = 6, 3, 6


class Staller(Gateway):
    async def mistreat(self, call):
        late_s, hint, delivers = self.stall
        self.done["calls"] += 1
        if delivers:
            self.spawn(self.deliver(call))
        await asyncio.sleep(late_s)
        return bytes([1, HINTS.index(hint)])

    async def serve(self, packet):
        if not packet[28:-16]:
            await asyncio.sleep(self.stall[0])
        return await super().serve(packet)


async def life(batch, account):
    async def call(op, **fields):
        return await batch.call({"op": op, "account": account, "site": 0, **fields})

    await call("enroll", password=PASSWORD_MARK, key=KEY_MARK + "ab" * 24)
    for n in range(10):
        if n in (0, 9):
            await call("recover", password=PASSWORD_MARK)
        await call("recover", password=f"{PASSWORD_MARK}typo-{n}")
    if (await call("recover", password=PASSWORD_MARK))["result"] == "locked":
        append(batch.record, {"closed": account})


async def stall(fleet, name, way, wire):
    datagrams, tls = socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK), ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    datagrams.bind(("127.0.0.1", 0))
    tls.load_cert_chain(fleet.folder / "gateways/0/certificate.pem", fleet.folder / "gateways/0/key.pem")
    gateway = Staller(box_addresses(fleet.folder), wire, datagrams)
    gateway.stall = STALLS[name]
    server = await asyncio.start_server(gateway.serve_https, "127.0.0.1", 0, ssl=tls)
    asyncio.get_running_loop().add_reader(datagrams, gateway.read_datagrams)
    false = {"url": f"https://127.0.0.1:{server.sockets[0].getsockname()[1]}", "datagrams": f"127.0.0.1:{datagrams.getsockname()[1]}"}
    nearest = json.loads((fleet.folder / "fleet.json").read_text())["sites"][0]

    def gateway_for(true):
        chosen = false if true in nearest else true
        return {"url": chosen["url"]} if way == "https" else chosen

    folder = copy_folder(fleet.folder, fleet.out / f"{name}-{way}", gateway_for)
    batch = await Batch.start(fleet.binary, folder, fleet.out / "calls.jsonl", f"{name} {way}")
    await asyncio.gather(*(life(batch, f"{ACCOUNT_MARK}{name}-{way}-{n}") for n in range(ACCOUNTS)))
    await batch.close()
    fleet.probe("0", f"the {name} gateway was called, by {way}", gateway.done["calls"] > 0, gateway.done["calls"])


async def run(fleet):
    with (fleet.out / "wire").open("ab") as wire:
        stalls = asyncio.gather(*(stall(fleet, name, way, wire) for name in STALLS for way in ("any", "https")))
        await asyncio.sleep(DIES_AT_S)
        start = time.time()
        await asyncio.to_thread(fleet.kill, [DYING_SITE, *fleet.gateways_of(f"site:{DYING_SITE}")])
        await stalls
    append(fleet.record, {"fault": "kill", "boxes": [DYING_SITE], "start": start, "end": time.time()})


def main():
    fleet = Fleet(sys.argv[1], Path(sys.argv[2]), per_site=1)
    try:
        asyncio.run(run(fleet))
    finally:
        fleet.stop()
    sys.exit(subprocess.run([sys.executable, HERE / "check.py", *fleet.out.glob("*.jsonl")]).returncode)


if __name__ == "__main__":
    main()
