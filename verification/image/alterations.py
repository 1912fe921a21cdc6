"""What an operator can change about a boot. Each is ignored, or gives another measurement, or starts no box."""

import re
import time
import uuid
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor

from machine import DATA_AT, DEPLOY, EMULATOR, Machine, run, until
from rig import IMAGE, OTHER, attest, config, host, ok, order_machine, patiently, refusal

HOSTILE = "rdinit=/e2fsck init=/e2fsck lockdown=none LD_PRELOAD=/data/hostile.so initrd=\\initrd"
BOOTS = "EFI/BOOT/BOOTX64.EFI"
SHELL = uuid.UUID("7c04a583-9e3e-4f1c-ad65-e05268d0b4d1")
# An operator's programs in place of ours. If Linux unpacked them, no box would start.
INITRD = "".join(
    f"070701{1:08x}{0o100755:08x}{0:016x}{1:08x}{0:08x}{4:08x}{0:032x}{len(name) + 1:08x}{0:08x}{name}\0"
    + "\0" * (-(111 + len(name)) % 4) + "junk"
    for name in ("init", "hushvault-box", "TRAILER!!!")
).encode()  # fmt: skip


def runs_as_built(machine: Machine) -> None:
    machine.says("waiting to found a fleet")
    fixed = re.findall(r'CONFIG_CMDLINE="(.*)"', (DEPLOY / "linux.config").read_text())
    assert re.findall(r"Kernel command line: (.*)", machine.console()) == fixed
    assert not re.search("rdinit|RAMDISK|Loaded initrd", machine.console())


def is_unchanged(machine: Machine) -> None:
    runs_as_built(machine)
    attest(machine)


def is_refused(machine: Machine) -> None:
    why = refusal(lambda: attest(machine))
    assert "not an approved release" in why, why


def a_boot_entrys_command_line_and_initrd_are_ignored(machine: Machine) -> None:
    machine.install(IMAGE)
    machine.put("initrd", INITRD)
    machine.add_entry("Boot", "\\EFI\\BOOT\\BOOTX64.EFI", HOSTILE)
    machine.power_on()
    machine.says('starting Boot0100 "hostile"')
    is_unchanged(machine)


def a_command_line_and_initrd_from_the_firmware_are_ignored(machine: Machine) -> None:
    machine.install(IMAGE)
    machine.put(BOOTS, b"")
    (machine.home / "initrd").write_bytes(INITRD)
    machine.power_on("-kernel", str(IMAGE), "-initrd", str(machine.home / "initrd"), "-append", HOSTILE)
    # QEMU also writes into the header of a Linux that it loads, which changes the measurement.
    runs_as_built(machine)


def add_ons_credentials_and_programs_on_the_disk_are_ignored(machine: Machine) -> None:
    for name in ("init", "hushvault-box", "e2fsck", "libc.so.6", "libtss2-tcti-device.so.0", "openssl.cnf"):
        (machine.files / name).write_text("junk")
    machine.install(IMAGE)
    for folder in (f"{BOOTS}.extra.d", "loader/addons", "loader/credentials"):
        machine.put(f"{folder}/hostile.addon.efi", OTHER.read_bytes())
        machine.put(f"{folder}/hostile.cred", INITRD)
    machine.power_on("-smbios", f"type=11,value=io.systemd.stub.kernel-cmdline-extra={HOSTILE}")
    is_unchanged(machine)
    until("the box and the channel listen", lambda: all(map(machine.listens, range(7000, 7004))))
    assert [port for port in (*range(1, 1025), *range(7000, 7010)) if machine.listens(port)] == [7000, 7001, 7002, 7003]


def an_image_with_one_bit_changed_is_refused(machine: Machine) -> None:
    machine.install(OTHER)
    machine.power_on()
    is_refused(machine)


def the_image_is_refused_if_the_firmwares_shell_starts_it(machine: Machine) -> None:
    machine.install(IMAGE)
    machine.put("startup.nsh", b"fs0:\\EFI\\BOOT\\BOOTX64.EFI\r\n")
    machine.add_entry("Boot", SHELL)
    machine.power_on()
    machine.says("UEFI Interactive Shell")
    runs_as_built(machine)
    is_refused(machine)


def a_link_on_the_disk_is_not_followed(machine: Machine) -> None:
    (machine.files / "config.toml").rename(machine.files / "elsewhere")
    (machine.files / "config.toml").symlink_to("elsewhere")
    (machine.files / "last.log").symlink_to("/proc/version")
    machine.install(IMAGE)
    machine.power_on()
    machine.says("Too many levels of symbolic links")
    assert "box=failed" in patiently(lambda: host("status", machine.address))
    assert "Linux version" not in patiently(lambda: host("log", machine.address))
    assert not machine.listens(7002)


def a_crafted_file_system_is_not_mounted(machine: Machine) -> None:
    machine.install(IMAGE)
    # Its root is no folder, and every checksum is right.
    volume = f"{machine.disk}?offset={DATA_AT}"
    run("debugfs", "-w", "-R", "clri <2>", volume)
    machine.power_on()
    machine.says("the disk's file system is damaged")
    assert "EXT4-fs" not in machine.console()


def a_panic_prints_nothing(machine: Machine) -> None:
    machine.install(IMAGE)
    machine.power_on("-no-reboot")
    runs_as_built(machine)
    seen = len(machine.console())
    machine.end_by("mce 0 1 0xb200000000000000 5 0 0")  # a fatal machine check
    assert not re.search("(?i)panic|RIP|machine check|going down", machine.console()[seen:])


def a_box_that_fails_is_started_again_after_five_minutes_with_a_mended_config(machine: Machine) -> None:
    mended = machine.home / "config.toml"
    mended.write_text(config())
    (machine.files / "config.toml").write_text(config() + 'connection = "device:/data/tpm"\n')
    machine.install(IMAGE)
    machine.power_on()
    machine.says("rebooting in")
    assert "unknown field `connection`" in host("log", machine.address)
    host("configure", mended, machine.address)
    time.sleep(200)
    assert "going down" not in machine.console()
    machine.says("going down: Restart")
    attest(machine)


def driver(machine: Machine) -> bytes:
    """It only writes "~~~" to the serial port."""
    source = ".globl start; start: mov $0x3f8, %dx; mov $'~, %al; .rept 3; out %al, %dx; .endr; xor %eax, %eax; ret\n"
    run("as", "-o", machine.home / "driver.o", text=source)
    program = machine.home / "driver.efi"
    run("ld", "-mi386pep", "--subsystem=11", "--entry=start", "--strip-all", "-o", program, machine.home / "driver.o")
    return program.read_bytes()


def add_driver(machine: Machine) -> None:
    machine.put("driver.efi", driver(machine))
    machine.add_entry("Driver", "\\driver.efi")


def the_image_is_refused_after_a_firmwares_driver(machine: Machine) -> None:
    """See journal/bugs/drivers-are-not-in-pcr-4.md."""
    machine.install(IMAGE)
    add_driver(machine)
    machine.power_on()
    is_refused(machine)
    assert "~~~" in machine.console()


def the_image_is_refused_after_a_cards_option_rom(machine: Machine) -> None:
    machine.install(IMAGE)
    machine.power_on("-device", f"virtio-rng-pci,romfile={EMULATOR}/usr/lib/ipxe/qemu/efi-virtio.rom")
    is_refused(machine)


CASES = [
    a_panic_prints_nothing,
    a_boot_entrys_command_line_and_initrd_are_ignored,
    a_command_line_and_initrd_from_the_firmware_are_ignored,
    add_ons_credentials_and_programs_on_the_disk_are_ignored,
    an_image_with_one_bit_changed_is_refused,
    the_image_is_refused_if_the_firmwares_shell_starts_it,
    a_link_on_the_disk_is_not_followed,
    a_crafted_file_system_is_not_mounted,
    the_image_is_refused_after_a_firmwares_driver,
    the_image_is_refused_after_a_cards_option_rom,
]


def check_rebooting() -> None:
    check([a_box_that_fails_is_started_again_after_five_minutes_with_a_mended_config], first=9)


def check(cases: Sequence[Callable[[Machine], None]] = CASES, first: int = 10) -> None:
    machines = [order_machine(first + number) for number in range(len(cases))]

    def one(number: int) -> None:
        try:
            cases[number](machines[number])
        except Exception:
            print(f"FAILED {cases[number].__name__}, on {machines[number].home}", flush=True)
            raise
        finally:
            machines[number].cut_power()
        ok(cases[number].__name__.replace("_", " "))

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(one, range(len(cases))))
