"""Three hosts with no login, from their founding through a repair, an upgrade and two losses of power."""

import hashlib
import json
import os
import re
import socket
import subprocess
import time
import urllib.error
import urllib.request
from pathlib import Path

from machine import Machine, run, until
from rig import BOXES, IMAGE, KEYS, OTHER, attest, config, host, measure, ok, order_machine, refusal, sign, terms, tool

FLEET = ["--fleet=fleet/fleet.json", "--admins=" + ",".join(f"{box}:7002" for box in BOXES)]


def ready() -> None:
    def is_ready(box: str) -> bool:
        try:
            return bool(urllib.request.urlopen(f"http://{box}:7002/ready", timeout=5).status == 200)
        except OSError:
            return False

    until("every box is ready", lambda: all(map(is_ready, BOXES)))


def order(*words: str) -> None:
    Path("order.json").unlink(missing_ok=True)
    tool("order", "propose", *FLEET, "--out=order.json", "--despite-warnings", *words)
    sign("order.json", FLEET[0])
    tool("order", "submit", *FLEET, "order.json")
    ready()


def loaded() -> None:
    def is_loaded(box: str) -> bool:
        try:
            urllib.request.urlopen(f"http://{box}:7002/ready", timeout=5)
        except urllib.error.HTTPError as error:
            return not re.search(b"unfounded|loading", error.read())
        except OSError:
            return False
        return True

    until("every box has the secrets, and has read its disk", lambda: all(map(is_loaded, BOXES)))


def call(verb: str) -> object:
    os.environ["HUSHVAULT_TOKEN"] = run("./lab", "token", "--dir=fleet", "ana")
    words = [FLEET[0], "--account=ana", "--password-stdin", "--json", "--deadline-ms=90000"]
    return json.loads(tool(verb, *words, text="plum-tree-41"))["key"]


def found(machines: list[Machine]) -> None:
    Path("fleet/charter.json").unlink()
    tool("make", "charter", *(f"--site={attest(it)}" for it in machines), *terms(), "--threshold=2", "--cheap-stretching",
         f"--custodians={KEYS['custodians']}", f"--issuers={KEYS['issuer']}", f"--pepper={KEYS['pepper']}",
         "--despite-warnings", "fleet/charter.json")  # fmt: skip
    sign("fleet/charter.json")
    sites = []
    for gateway in sorted(Path("fleet/gateways").glob("*/config.toml")):
        gateway.write_text(re.sub("site_delay_ms.*", "", gateway.read_text()))
        subprocess.Popen(["./hushvault-gateway", "--config", gateway], stderr=gateway.with_name("log").open("w"))
        sites += [f"--site=https://{it}" for it in re.findall('https = "(.*)"', gateway.read_text())]
    tool("found", "--charter=fleet/charter.json", f"--admin={machines[0].admin}", *sites,
         "--gateway-roots=fleet/gateway-roots.pem", "--out=fleet/fleet.json")  # fmt: skip
    loaded()
    order("reopen")


def restart(*more: str, flags: str = "") -> None:
    tool("fleet", "restart", *FLEET, *more, f"--command=./hushvault fleet host reboot {flags} $HOST")
    ready()


def the_channel_refuses_strangers_and_bad_files() -> None:
    host("new-key", "--key=stranger.key")
    assert "no channel opens" in refusal(lambda: host("stop", "--key=stranger.key", BOXES[0]))
    Path("cut.efi").write_bytes(IMAGE.read_bytes()[:-4096])
    assert "not a whole boot image" in refusal(lambda: host("stage", "cut.efi", *BOXES))
    Path("config.toml").write_text(config().replace("/data/chip/", "/run/chip/"))
    assert "must have chip =" in refusal(lambda: host("configure", "config.toml", *BOXES))
    assert host("status", *BOXES).count("box=running") == 3
    ok("the channel refuses a stranger, half an image and a config that would lose the chip")


def check() -> None:
    machines = [order_machine(seat) for seat in range(3)]
    for machine in machines:
        (machine.files / "config.toml").write_text(re.sub(r"gateways = \[.*", "gateways = []", config()))
        machine.install(IMAGE)
        machine.power_on(clock="2026-01-01")
    found(machines)
    ok("three boxes attest with the predicted measurement, and found a fleet")
    clocks = re.findall(r"clock=(\d+)", host("status", *BOXES))
    assert [abs(int(clock) - time.time()) < 10 for clock in clocks] == [True] * 3, clocks
    socket.create_connection(("2001:db8::1:0", 7003), timeout=30).close()
    Path("config.toml").write_text(config())
    host("configure", "config.toml", *BOXES)
    key = call("enroll")
    assert call("recover") == key
    ok("they look up names, answer over IPv6, set their clocks, take a new list of gateways as they run, and enroll")
    the_channel_refuses_strangers_and_bad_files()

    last, seen = machines[2], len(machines[2].console())
    host("stage", OTHER, last.address)
    assert hashlib.sha256(OTHER.read_bytes()).hexdigest() in host("status", last.address)
    host("stop", last.address)
    assert "box=stopped" in host("status", last.address) and not last.listens(7002)
    host("reboot", last.address)
    last.says("rebooting in", seen)
    log = host("log", last.address).split("this boot begins here")
    assert "the box has ended (exit status: 0)" in log[0] and "the TPM unseals nothing" in log[1], log
    ok("an image that is not approved gets no secret from a member's TPM, and its log says so")
    host("stage", IMAGE, last.address)
    host("reboot", last.address)
    ready()
    restart("--only=1", flags="--empty-disk")
    assert "emptied its disk" in host("log", BOXES[1])
    ok("that box returns on the approved image, and another from an emptied disk")

    releases = [terms()[1], f"--release=2:{measure(OTHER)}"]
    order("releases", *releases)
    until("every TPM knows", lambda: host("log", *BOXES).count("the TPM now unseals") >= 3)
    host("stage", OTHER, *BOXES)
    restart()
    order("releases", releases[1])
    assert call("recover") == key
    ok("the fleet moves to a second image, one box at a time, and retires the first")

    for way, more in ((Machine.press_power_button, []), (Machine.cut_power, ["--give-up-exactness"])):
        for machine in machines:
            way(machine)
        for machine in machines:
            machine.power_on()
        loaded()
        order("reopen", *more)
        assert call("recover") == key
        ok(f"the key comes back after {way.__name__} on every host, and `{' '.join(['reopen', *more])}`")
