"""More that can be done to a fleet: ailing disks, a link that falls behind, lost answers, name servers, and orders."""
import asyncio, contextlib, os, re, shlex, socket, struct, subprocess, sys
from pathlib import Path
import late, network
from fleet import PIPE, Fleet

DISK_FAULTS = ["well", "slow", "hung", "full", "tear"]   # as in disk.c


class MoreFleet(Fleet):
    chip = "file"

    async def found(self, per_site, seed):
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", self.root / "disk.so", Path(__file__).with_name("disk.c")], check=True)
        wrapper = self.root / "hushvault"   # it adds the one option that `Fleet.found` lacks
        wrapper.write_text(f'#!/bin/sh\n[ "$1" = up ] && set -- "$@" --chip {self.chip}\nexec {shlex.quote(self.program)} "$@"\n')
        wrapper.chmod(0o755)
        self.program = wrapper
        await super().found(per_site, seed)

    async def start(self, servers):
        for box in (s for s in servers if s.disk and s.command[0] != "env" and self.chip == "file"):
            self.set_disks([box], "well")
            box.command = ["env", f"LD_PRELOAD={self.root / 'disk.so'}", f"AILMENT={self.ailment(box)}", *box.command]
        await super().start(servers)

    def config(self, server):
        return Path(server.command[-1])

    def rewrite(self, server, change):
        """Changes a config by rename, since a running box rereads it."""
        (draft := self.config(server).with_suffix(".new")).write_text(change(self.config(server).read_text()))
        draft.rename(self.config(server))

    @contextlib.contextmanager
    def ailing(self, kind, servers, excused=True):
        """Notes a fault. Servers that it excuses are healthy again only once they have said that they are ready."""
        self.fault(kind, servers), self.trouble(servers if excused else [], add=kind)
        yield
        self.fault("heal", servers), self.trouble(servers if excused else [], add="unseated", drop=kind)

    # Disks.

    def ailment(self, box):
        return self.root / f"ailment-{box.seat}"

    def set_disks(self, boxes, fault, files=""):
        for box in boxes:
            with open(os.open(self.ailment(box), os.O_RDWR | os.O_CREAT), "r+b", buffering=0) as shared:
                shared.seek(4), shared.write(struct.pack("i1016s", 0, f"{box.disk}/{files}".encode()))
                shared.seek(0), shared.write(struct.pack("i", DISK_FAULTS.index(fault)))

    def struck(self, boxes):
        """Those whose disk's fault has met a write or a sync."""
        return [box for box in boxes if struct.unpack_from("ii", self.ailment(box).read_bytes())[1]]

    @contextlib.contextmanager
    def disks(self, fault, boxes, files="", excused=True):
        with self.ailing(f"{fault}_disk", boxes, excused):
            self.set_disks(boxes, fault, files)
            yield
            self.record.note("struck", servers=[box.name for box in self.struck(boxes)])
            if not self.struck(boxes):
                self.record.note("error", what=f"the fault `{fault}` met no write to `{files}*`")
            self.set_disks(boxes, "well")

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
        subprocess.run(["mount", "--bind", resolv, "/etc/resolv.conf"], check=True)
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
        subprocess.run(["umount", "/etc/resolv.conf"], check=True)

    # Orders.

    async def must(self, *words, limit=20):
        code, said = await self.command(*words, limit=limit)
        self.record.expect("commands", code == 0, f"`{' '.join(map(str, words[:2]))}` should succeed, and gave {code}: {said}")
        return said

    async def signed(self, *terms):
        """An order with these terms, signed by three custodians."""
        order = self.root / f"order-{self.record.now()}.json"
        await self.must("order", "propose", "--dir", self.dir, "--out", order, "--despite-warnings", *terms, limit=125)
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
