"""A link that falls behind. Until its input closes, this holds each packet with mark 2 for longer and longer, up to a limit.
With the argument `far` it is a long link instead, and holds each for as many STEPs as its DSCP field says."""
import contextlib
import fcntl
import heapq
import itertools
import os
import select
import struct
import subprocess
import sys
import time

RAMP, MOST = 0.15, 3   # seconds of delay gained in each second; and in all
STEP = 0.002

if __name__ == "__main__":
    os.nice(-10)
    tun = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(tun, 0x400454CA, struct.pack("16sH", b"late", 0x1001))
    subprocess.run("""set -e; ip link set late mtu 65535 txqueuelen 20000 up; echo 0 > /proc/sys/net/ipv4/conf/late/rp_filter
        ip route add default dev late table 8; ip rule add pref 6 fwmark 2 lookup 8""", shell=True, check=True)
    print("ready", flush=True)
    began, held, turns = time.monotonic(), [], itertools.count()
    while 0 not in select.select([0, tun], [], [], 0.002)[0]:
        now = time.monotonic()
        with contextlib.suppress(BlockingIOError):
            while packet := os.read(tun, 70000):
                delay = (packet[1] >> 2) * STEP if "far" in sys.argv else min(MOST, (now - began) * RAMP)
                heapq.heappush(held, (now + delay, next(turns), packet))
        while held and held[0][0] <= now:
            os.write(tun, heapq.heappop(held)[2])
    subprocess.run("ip rule del pref 6", shell=True, check=True)
