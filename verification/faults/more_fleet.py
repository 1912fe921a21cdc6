"""More that can be done to a fleet: ailing disks, a link that falls behind, lost answers, name servers, and orders."""
import asyncio
import contextlib
import os
import re
import shlex
import shutil
import socket
import struct
import subprocess
import sys
from pathlib import Path

import late
import network
from fleet import PIPE, Fleet
from watch import watch_boxes

HOST = Path(__file__).resolve().parents[2] / "bench/rehearsal/host.c"
SETTINGS = ["clock_ahead_s", "disk_is_full", "power_was_cut", "notes_writes", "sync_ms", "delay_ms", "loss_ppm",
            "disk_hangs", "disk_refuses", "disk_tears", "strikes", "files"]
FIRST_SCAN_MS_AT = 8 * SETTINGS.index("files") + 1024 + 8 * 5
DISK_FAULTS = {"slow": {"sync_ms": 400}, "hung": {"disk_hangs": 1}, "full": {"disk_refuses": 1}, "tear": {"disk_tears": 1}}


class MoreFleet(Fleet):
    chip, gateways_per_site = "file", 1

    async def found(self, per_site, seed):
        await asyncio.to_thread(subprocess.run, ["cc", "-O2", "-shared", "-fPIC", "-o", self.root / "host.so", HOST, "-ldl", "-pthread"], check=True)
        wrapper = self.root / "hushvault"   # it adds the options that `Fleet.found` lacks
        wrapper.write_text(f'#!/bin/sh\n[ "$1" = up ] && set -- "$@" --chip {self.chip} --gateways-per-site {self.gateways_per_site}\n'
                           f'exec {shlex.quote(self.program)} "$@"\n')
        wrapper.chmod(0o755)
        self.program = wrapper
        await super().found(per_site, seed)
        self.watchers.append(asyncio.create_task(watch_boxes(self)))

    async def start(self, servers):
        for server in (s for s in servers if s.command[0] != "env" and self.chip == "file"):
            self.host(server).write_bytes(bytes(4096))
            server.command = ["env", f"LD_PRELOAD={self.root / 'host.so'}", f"BAD_HOST={self.host(server).parent}", *server.command]
        await super().start(servers)

    def config(self, server):
        return Path(server.command[-1])

    def rewrite(self, server, change):
        """Changes a config by rename, since a running box rereads it."""
        (draft := self.config(server).with_suffix(".new")).write_text(change(self.config(server).read_text()))
        draft.rename(self.config(server))

    def set_sweep(self, box, seconds):
        """From its next start. None is the default."""
        self.rewrite(box, lambda text: f"sweep_s = {seconds}\n" * bool(seconds) + re.sub(r"(?m)^sweep_s.*\n", "", text))

    @contextlib.contextmanager
    def ailing(self, kind, servers, excused=True):
        """Notes a fault. Servers that it excuses are healthy again only once they have said that they are ready."""
        self.fault(kind, servers), self.trouble(servers if excused else [], add=kind)
        yield
        self.fault("heal", servers), self.trouble(servers if excused else [], add="unseated", drop=kind)

    # Hosts and their disks.

    def host(self, server):
        return self.config(server).with_name("host")

    def set_hosts(self, servers, **settings):
        """Sets fields of host.c's `struct host`, in the order given."""
        for server in servers:
            with self.host(server).open("r+b", buffering=0) as shared:
                for name, value in settings.items():
                    data = struct.pack("1024s", value.encode()) if name == "files" else struct.pack("q", value)
                    os.pwrite(shared.fileno(), data, FIRST_SCAN_MS_AT if name == "first_scan_ms" else 8 * SETTINGS.index(name))

    def struck(self, boxes):
        """Those whose disk's fault has met a write or a sync."""
        return [box for box in boxes if struct.unpack_from("q", self.host(box).read_bytes(), 8 * SETTINGS.index("strikes"))[0]]

    async def strike(self, boxes):
        """Waits for the first of those, for up to 30 s."""
        for _ in range(1500):
            if not self.struck(boxes):
                await asyncio.sleep(0.02)

    @contextlib.contextmanager
    def hosts(self, kind, servers, excused=False, **settings):
        with self.ailing(kind, servers, excused):
            self.set_hosts(servers, **settings)
            yield
            self.set_hosts(servers, **dict.fromkeys(settings, 0))

    @contextlib.contextmanager
    def disks(self, fault, boxes, files="", excused=True):
        for box in boxes:
            self.set_hosts([box], strikes=0, files=f"{box.disk}/{files}")
        with self.hosts(f"{fault}_disk", boxes, excused, **DISK_FAULTS[fault]):
            yield
            self.record.note("struck", servers=[box.name for box in self.struck(boxes)])
            if not self.struck(boxes):
                self.record.note("error", what=f"the fault `{fault}` met no write to `{files}*`")
        self.set_hosts(boxes, files="")

    async def cut_power(self, boxes, rng, when=lambda: asyncio.sleep(1)):
        """In a second, or `when` told, these boxes die, and what they had not synced is lost, reordered or torn."""
        for box in boxes:
            shutil.rmtree(unsynced := self.host(box).with_name("unsynced")), unsynced.mkdir()
        self.set_hosts(boxes, notes_writes=1)
        await when()
        self.kill(boxes), self.fault("power_cut", boxes)
        for box in boxes:
            self.set_hosts([box], notes_writes=0, power_was_cut=rng.randrange(1, 2**31))

    def damage(self, boxes, rng):
        """Half the files of these dead boxes get up to a block of noise, and one in twenty is cut short."""
        self.fault("damage", boxes)
        for path in sorted(path for box in boxes for path in Path(box.disk).rglob("*") if path.is_file()):
            size, fate = path.stat().st_size, rng.randrange(20)
            with path.open("r+b") as file:
                file.seek(at := rng.randint(0, size))
                if fate == 0:
                    file.truncate()
                elif fate <= 10:
                    file.write(rng.randbytes(min(rng.randrange(1, 4096), size - at)))

    # The network.

    def nft(self, rules):
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)

    @contextlib.asynccontextmanager
    async def lagging(self, boxes):
        """What these boxes send falls further and further behind. Nothing is lost."""
        link = await asyncio.create_subprocess_exec(sys.executable, late.__file__, stdin=PIPE, stdout=PIPE)
        await link.stdout.readline()
        rules = network.rules(self.servers, slow=[(box, s) for box in boxes for s in self.servers])
        with self.ailing("lag", boxes):
            self.nft(re.sub(r"(?m)^.*numgen.*$", "", rules).replace("meta mark set 1", "meta mark set 2"))
            yield
            self.firewall()
        await link.communicate(b"\n")

    @contextlib.asynccontextmanager
    async def far(self, rtt_ms):
        """Links between these sites take their round trips, where those are above the 80 ms that they have. Nobody is unhealthy for that."""
        link = await asyncio.create_subprocess_exec(sys.executable, late.__file__, "far", stdin=PIPE, stdout=PIPE)
        await link.stdout.readline()
        lines = []
        for rtt in {rtt for row in rtt_ms for rtt in row if rtt > 80}:
            rules = network.rules(self.servers, slow=[(a, b) for a in self.servers for b in self.servers if rtt_ms[a.site][b.site] == rtt])
            lines += [f"{match} ip dscp set {round((rtt - 80) / 2000 / late.STEP)} meta mark set 2\n" for match in re.findall(r"(?m)^(.*) meta mark set 1$", rules)]
        with self.ailing("far", self.servers, excused=False):
            self.nft(f"table ip far {{\nchain leaving {{\ntype route hook output priority 1;\n{''.join(lines)}}}\n}}\n")
            yield
            self.nft("delete table ip far\n")
        await asyncio.sleep(0.2), await link.communicate(b"\n")

    @contextlib.contextmanager
    def deaf_phones(self):
        """Calls arrive, and no answer does."""
        doors = ", ".join(str(port) for g in self.gateways for port in g.phone_ports)
        with self.ailing("lost_answers", self.gateways):
            self.nft(f"table ip deaf {{\nchain arriving {{\ntype filter hook input priority 1;\nmeta l4proto {{ tcp, udp }} th sport {{ {doors} }} drop\n}}\n}}\n")
            yield
            self.nft("delete table ip deaf\n")

    @contextlib.asynccontextmanager
    async def names(self):
        """Configs name their peers. The first name server is dead. The second, which this yields, gives 127.0.0.1 for every name."""
        (resolv := self.root / "resolv.conf").write_text("nameserver 127.0.0.53\nnameserver 127.0.0.54\n")
        await asyncio.to_thread(subprocess.run, ["mount", "--bind", resolv, "/etc/resolv.conf"], check=True)
        named = lambda line: re.sub(r"127\.0\.0\.1:(\d+)", r"box-\1.vault.test:\1", line[0])
        with socket.socket(type=socket.SOCK_DGRAM) as dead:
            dead.bind(("127.0.0.53", 53))
            door, live = await asyncio.get_running_loop().create_datagram_endpoint(NameServer, local_addr=("127.0.0.54", 53))
            for server in self.servers:
                self.rewrite(server, lambda text: re.sub(r"(?ms)^(peers|boxes) = \[.*?\]", named, text))
            yield live
            for server in self.servers:
                self.rewrite(server, lambda text: re.sub(r"box-\d+\.vault\.test", "127.0.0.1", text))
            door.close()
        await asyncio.to_thread(subprocess.run, ["umount", "/etc/resolv.conf"], check=True)

    # Orders.

    async def must(self, *words, limit=20):
        code, said = await self.command(*words, limit=limit)
        self.record.expect("commands", code == 0, f"`{' '.join(map(str, words[:2]))}` should succeed, and gave {code}: {said}")
        return said

    async def signed(self, *terms, way=()):
        """An order with these terms, signed by three custodians."""
        order = self.root / f"order-{self.record.now()}.json"
        await self.must("order", "propose", *(way or ("--dir", self.dir)), "--out", order, "--despite-warnings", *terms, limit=125)
        for custodian in range(3):
            await self.must("order", "sign", "--yes", "--fleet", self.dir / "fleet.json", "--key", self.dir / f"custodians/{custodian}.key", order)
        return order


class NameServer(asyncio.DatagramProtocol):
    alive = True

    def connection_made(self, door):
        self.door = door

    def datagram_received(self, query, asker):
        question = query[12:query.index(0, 12) + 5]
        address = b"\xc0\x0c\0\1\0\1\0\0\0\0\0\4\x7f\0\0\1" if question[-4:-2] == b"\0\1" else b""   # only type A has one
        if self.alive:
            self.door.sendto(query[:2] + struct.pack("!5H", 0x8180, 1, bool(address), 0, 0) + question + address, asker)
