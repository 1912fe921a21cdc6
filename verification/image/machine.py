"""One emulated machine: OVMF, a software TPM, one disk and one network card."""

import os
import shutil
import socket
import struct
import subprocess
import time
import uuid
from collections.abc import Callable
from pathlib import Path

DEPLOY = Path(__file__).resolve().parents[2] / "deploy/image"
# A folder with Debian's qemu-system-x86 and ovmf.
EMULATOR = Path(os.environ.get("EMULATOR", "/")).resolve()
ROUTER = "192.0.2.1"
PATIENCE = 300
BOOT_AT, DATA_AT = 1 << 20, 129 << 20


def run(*words: object, text: str = "") -> str:
    done = subprocess.run(list(map(str, words)), input=text, capture_output=True, text=True, timeout=900, check=False)
    if done.returncode:
        raise RuntimeError(f"{words} failed: {done.stdout}{done.stderr}")
    return done.stdout.strip()


def until(what: str, holds: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE
    while not holds():
        assert time.monotonic() < deadline, f"never happened: {what}"
        time.sleep(0.3)


def lay_network() -> None:
    run("ip", "link", "set", "lo", "up")
    run("ip", "link", "add", "lan", "up", "type", "bridge")
    run("ip", "address", "add", f"{ROUTER}/24", "dev", "lan")
    run("ip", "address", "add", "2001:db8::1/64", "dev", "lan")


def make_maker() -> None:
    at = Path("maker").resolve()
    at.mkdir()
    (at / "options").touch()
    (at / "authority.conf").write_text(
        f"statedir = {at}\nsigningkey = {at}/key.pem\nissuercert = {at}/issuer.pem\ncertserial = {at}/serial\n"
    )
    (at / "setup.conf").write_text(
        f"create_certs_tool = swtpm_localca\ncreate_certs_tool_config = {at}/authority.conf\n"
        f"create_certs_tool_options = {at}/options\n"
    )


class Machine:
    def __init__(self, number: int) -> None:
        self.number, self.address, self.home = number, f"192.0.2.{10 + number}", Path(f"machine-{number}").resolve()
        self.admin, self.files, self.disk = f"{self.address}:7002", self.home / "files", self.home / "disk"
        self.processes: list[subprocess.Popen[bytes]] = []
        self.firmware = "OVMF_CODE_4M.fd"
        self.files.mkdir(parents=True)
        self.reset_firmware_settings()
        self.replace_tpm()
        shutil.copy("maker/issuer.pem", self.files / "chain.pem")
        run("ip", "tuntap", "add", f"tap{number}", "mode", "tap")
        run("ip", "link", "set", f"tap{number}", "up", "master", "lan")

    def replace_tpm(self) -> None:
        run("swtpm_setup", "--tpm2", "--overwrite", "--create-ek-cert", "--pcr-banks=sha256", f"--tpmstate={self.home}",
            f"--config={Path('maker/setup.conf').resolve()}")  # fmt: skip

    def reset_firmware_settings(self) -> None:
        shutil.copy(EMULATOR / "usr/share/OVMF/OVMF_VARS_4M.fd", self.home / "variables")

    def install(self, image: Path) -> None:
        run("truncate", "--size=1G", self.disk)
        run(DEPLOY / "disk", image, self.files, self.disk)

    def put(self, name: str, content: bytes) -> None:
        """Onto the boot partition."""
        (self.home / "file").write_bytes(content)
        partition = f"-i{self.disk}@@{BOOT_AT}"
        for folder in list(reversed(Path(name).parents))[1:]:
            subprocess.run(["mmd", "-Ds", partition, f"::{folder}"], capture_output=True, check=False)
        run("mcopy", "-o", partition, self.home / "file", f"::{name}")

    def add_entry(self, kind: str, path: str | uuid.UUID, options: str = "") -> None:
        """Adds the firmware's variable `{kind}0100`, described as "hostile", and puts it first. A UUID names one of
        the firmware's own programs."""

        def wide(text: str) -> bytes:
            return f"{text}\0".encode("utf-16-le")

        def variable(name: str, value: bytes) -> bytes:
            vendor = uuid.UUID("8be4df61-93ca-11d2-aa0d-00e098032b8c").bytes_le
            whole = struct.pack("<HBxI28xII", 0x55AA, 0x3F, 7, len(wide(name)), len(value)) + vendor + wide(name) + value
            return whole + b"\xff" * (-len(whole) % 4)

        node, name = (4, wide(path)) if isinstance(path, str) else (6, path.bytes_le)
        place = struct.pack("<BBH", 4, node, 4 + len(name)) + name + b"\x7f\xff\x04\x00"
        if node == 6:
            place = b"\x04\x07\x14\x00" + uuid.UUID("7cb8bdc9-f8eb-4f34-aaea-3ee4af6516a1").bytes_le + place
        entry = struct.pack("<IH", 1, len(place)) + wide("hostile") + place + wide(options)
        with (self.home / "variables").open("r+b") as store:
            store.seek(100)  # past the headers of a store that is still empty
            store.write(variable(f"{kind}0100", entry) + variable(f"{kind}Order", b"\x00\x01"))

    def power_on(self, *more: str, clock: str = "utc") -> None:
        home, libraries = self.home, EMULATOR / "usr/lib/x86_64-linux-gnu"
        (home / "tpm").unlink(missing_ok=True)
        (home / "serial").write_text("")
        tpm = subprocess.Popen(
            f"swtpm socket --tpm2 --tpmstate=dir={home} --ctrl=type=unixio,path={home}/tpm --log=file={home}/tpm.log".split()
        )
        until("the TPM starts", (home / "tpm").exists)
        # With QEMU 7.2's VAES, long messages do not decrypt.
        words = f"""
            {libraries}/ld-linux-x86-64.so.2 --library-path {libraries} {EMULATOR}/usr/bin/qemu-system-x86_64
            -L {EMULATOR}/usr/share/qemu -accel tcg -cpu max,vaes=off -machine q35 -m 1024 -nodefaults -display none -rtc base={clock}
            -drive if=pflash,format=raw,readonly=on,file={EMULATOR}/usr/share/OVMF/{self.firmware}
            -drive if=pflash,format=raw,file={home}/variables -drive if=virtio,format=raw,file={self.disk}
            -chardev socket,id=tpm,path={home}/tpm -tpmdev emulator,id=tpm,chardev=tpm -device tpm-tis,tpmdev=tpm
            -netdev tap,id=lan,ifname=tap{self.number},script=no,downscript=no
            -device virtio-net-pci,netdev=lan,romfile=,mac=52:54:00:00:00:{self.number:02x}
            -serial file:{home}/serial -monitor unix:{home}/monitor,server,nowait"""
        qemu = subprocess.Popen([*words.split(), *more], env={"QEMU_MODULE_DIR": f"{libraries}/qemu"})
        self.processes = [qemu, tpm]

    def cut_power(self) -> None:
        for process in self.processes:
            process.kill()
            process.wait()

    def press_power_button(self) -> None:
        self.end_by("system_powerdown")

    def end_by(self, command: str) -> None:
        """Gives QEMU a command, and waits until the machine has ended by itself."""
        with socket.socket(socket.AF_UNIX) as monitor:
            monitor.connect(str(self.home / "monitor"))
            monitor.sendall(f"{command}\n".encode())
            assert self.processes[0].wait(PATIENCE) == 0
        self.cut_power()

    def console(self) -> str:
        return (self.home / "serial").read_text(errors="replace")

    def says(self, words: str, after: int = 0) -> None:
        until(f"{self.home}/serial says {words!r}", lambda: words in self.console()[after:])

    def listens(self, port: int) -> bool:
        with socket.socket() as tcp:
            tcp.settimeout(PATIENCE)
            return tcp.connect_ex((self.address, port)) == 0
