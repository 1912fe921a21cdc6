"""Three hosts with no login, from their founding through repairs, an upgrade and two losses of power."""

import hashlib
import json
import os
import re
import shutil
import socket
import subprocess
import time
import urllib.error
import urllib.request
from pathlib import Path

from alterations import add_driver
from machine import DATA_AT, Machine, run, until
from rig import BOXES, IMAGE, KEYS, OTHER, attest, await_evidence, config, host, measure, ok, order_machine, refusal, sign, terms, tool

FLEET = "--fleet=fleet/fleet.json"
ADMINS = "--admins=" + ",".join(f"{box}:7002" for box in BOXES)


def ready() -> None:
    def is_ready(box: str) -> bool:
        try:
            return bool(urllib.request.urlopen(f"http://{box}:7002/ready", timeout=5).status == 200)
        except OSError:
            return False

    until("every box is ready", lambda: all(map(is_ready, BOXES)))


def order(*words: str) -> None:
    Path("order.json").unlink(missing_ok=True)
    tool("order", "propose", FLEET, "--out=order.json", "--despite-warnings", *words)
    sign("order.json", FLEET, ADMINS)
    tool("order", "submit", FLEET, "order.json")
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
    words = [FLEET, "--account=ana", "--password-stdin", "--json", "--deadline-ms=90000"]
    return json.loads(tool(verb, *words, text="plum-tree-41"))["key"]


def found(machines: list[Machine]) -> None:
    Path("fleet/charter.json").unlink()
    for machine in machines:
        await_evidence(machine)
    tool("make", "charter", *(f"--site={it.admin}" for it in machines), *terms(), "--threshold=2", "--cheap-stretching",
         f"--custodians={KEYS['custodians']}", f"--issuers={KEYS['issuer']}", f"--pepper={KEYS['pepper']}",
         "--despite-warnings", "fleet/charter.json")  # fmt: skip
    sign("fleet/charter.json", ADMINS)
    sites = []
    for gateway in sorted(Path("fleet/gateways").glob("*/config.toml")):
        gateway.write_text(re.sub("site_delay_ms.*", "", gateway.read_text()))
        subprocess.Popen(["./hushvault-gateway", "--config", gateway], stderr=gateway.with_name("log").open("w"))
        sites += [f"--site=https://{it}" for it in re.findall('https = "(.*)"', gateway.read_text())]
    tool("found", "--charter=fleet/charter.json", f"--admin={machines[0].admin}", *sites,
         "--gateway-roots=fleet/gateway-roots.pem", "--out=fleet/fleet.json")  # fmt: skip
    loaded()
    order("reopen")


def restart(*more: str) -> None:
    tool("fleet", "restart", FLEET, *more)
    ready()


def an_old_config_brings_no_revoked_gateway_back() -> None:
    Path("gateways").write_text("stolen")
    stolen = tool("config", "add-gateways", *BOXES).split()[1]
    shutil.copy("config.toml", "old.toml")
    tool("config", "revoke-gateway", stolen, *BOXES)
    assert refusal(lambda: host("configure", "old.toml")).count("is revoked") == len(BOXES)
    ok("an old config brings no revoked gateway back")


def the_channel_refuses_strangers_and_bad_files() -> None:
    host("new-key", "--key=stranger.key")
    assert "no channel opens" in refusal(lambda: host("stop", "--key=stranger.key", BOXES[0]))
    Path("cut.efi").write_bytes(IMAGE.read_bytes()[:-4096])
    assert "not a whole boot image" in refusal(lambda: host("stage", "cut.efi"))
    Path("bad.toml").write_text(config().replace("/data/chip/", "/run/chip/"))
    assert "must have chip =" in refusal(lambda: host("configure", "bad.toml"))
    assert host("status").count("box=running") == 3
    ok("the channel refuses a stranger, half an image and a config that would lose the chip")


def a_driver_gets_no_secret_and_new_firmware_costs_no_chip(machine: Machine) -> None:
    machine.press_power_button()
    machine.reset_firmware_settings()
    add_driver(machine)
    machine.power_on()
    machine.says("the TPM unseals nothing")
    assert "~~~" in machine.console()
    machine.press_power_button()
    machine.reset_firmware_settings()
    machine.firmware = "OVMF_CODE_4M.secboot.fd"
    machine.power_on()
    ready()
    ok("a member's TPM unseals nothing after a driver, and its box returns under another firmware")


def a_box_gets_another_disk(machine: Machine) -> None:
    machine.press_power_button()
    run("debugfs", "-R", f"rdump chip {machine.files}", f"{machine.disk}?offset={DATA_AT}")
    (machine.files / "config.toml").write_text(config())
    machine.disk.unlink()
    machine.install(IMAGE)
    machine.power_on()
    ready()
    ok("a box keeps its seat on a new disk, with a copy of its folder `chip`")


def a_seat_gets_a_new_chip(machine: Machine) -> None:
    machine.press_power_button()
    machine.replace_tpm()
    fleet = json.loads(Path("fleet/fleet.json").read_text())["fleet"]
    (machine.files / "config.toml").write_text(f'fleet = "{fleet}"\n{config()}')
    machine.disk.unlink()
    machine.install(IMAGE)
    machine.power_on()
    order("new-chip", f"--seat={machine.number}", f"--chip={attest(machine)}")
    ok("the custodians attest a new chip as they sign, and it gets its seat")


def check() -> None:
    machines = [order_machine(seat) for seat in range(3)]
    for machine in machines:
        (machine.files / "config.toml").write_text(re.sub(r"gateways = \[.*", "gateways = []", config()))
        machine.install(IMAGE)
        machine.power_on(clock="2026-01-01")
    found(machines)
    ok("three boxes attest with the predicted measurement, and found a fleet")
    clocks = re.findall(r"clock=(\d+)", host("status"))
    assert [abs(int(clock) - time.time()) < 10 for clock in clocks] == [True] * 3, clocks
    socket.create_connection(("2001:db8::1:0", 7003), timeout=30).close()
    assert "no gateway has a link" in refusal(lambda: tool("fleet", "status", FLEET))
    shutil.copy(machines[0].files / "config.toml", "config.toml")
    for number, key_file in enumerate(sorted(Path("fleet/gateways").glob("*/link.key"))):
        shutil.copy(key_file, f"g{number}.link-key")
    Path("gateways").write_text("g0 g1 g2")
    tool("config", "add-gateways", *BOXES)
    until("`fleet status` passes", lambda: not refusal(lambda: tool("fleet", "status", FLEET)))
    key = call("enroll")
    assert call("recover") == key
    ok("they look up names, answer over IPv6, set their clocks, take a new list of gateways as they run, and enroll")
    the_channel_refuses_strangers_and_bad_files()
    an_old_config_brings_no_revoked_gateway_back()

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
    a_driver_gets_no_secret_and_new_firmware_costs_no_chip(last)
    restart("--only=1", "--empty-disk")
    assert "emptied its disk" in host("log", BOXES[1])
    ok("a box returns from an emptied disk")
    a_box_gets_another_disk(machines[1])
    a_seat_gets_a_new_chip(machines[0])

    releases = [terms()[1], f"--release=2:{measure(OTHER)}"]
    order("releases", *releases)
    until("every TPM knows", lambda: host("log").count("the TPM now unseals") >= 3)
    host("stage", OTHER)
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
