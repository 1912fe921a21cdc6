"""A link that falls behind. Until its input closes, this holds each packet with mark 2 for longer and longer, up to a limit."""
import contextlib, fcntl, os, select, struct, subprocess, time
from collections import deque

RAMP, MOST = 0.15, 3   # seconds of delay gained in each second; and in all

if __name__ == "__main__":
    os.nice(-10)
    tun = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(tun, 0x400454CA, struct.pack("16sH", b"late", 0x1001))
    subprocess.run("""set -e; ip link set late mtu 65535 txqueuelen 20000 up; echo 0 > /proc/sys/net/ipv4/conf/late/rp_filter
        ip route add default dev late table 8; ip rule add pref 6 fwmark 2 lookup 8""", shell=True, check=True)
    print("ready", flush=True)
    began, held = time.monotonic(), deque()
    while 0 not in select.select([0, tun], [], [], 0.002)[0]:
        now = time.monotonic()
        with contextlib.suppress(BlockingIOError):
            while packet := os.read(tun, 70000):
                held.append((now + min(MOST, (now - began) * RAMP), packet))
        while held and held[0][0] <= now:
            os.write(tun, held.popleft()[1])
    subprocess.run("ip rule del pref 6", shell=True, check=True)
