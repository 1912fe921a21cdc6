"""What a wrong try takes from the allowance, before refunds, in each phase of workloads/slow.toml on 15 boxes. The figures are a box's own."""

import subprocess
import time
import tomllib
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from urllib.request import urlopen

WORKLOAD = Path(__file__).resolve().parents[2] / "workloads/slow.toml"
MOST_CHARGES = 1.05
# Bench begins its traffic, and says so, this long before the first phase.
WARMING_S = 2


def metric(box: dict[str, str], name: str) -> float:
    """Summed over the logs."""
    lines = urlopen(f"http://{box['admin']}/metrics", timeout=5).read().decode().splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.split("{")[0].split(" ")[0] == f"hushvault_log_{name}")


def probes(fleets: Any) -> Iterator[tuple[str, object, object]]:
    (fleet := fleets.start("hedges", per_site=3)).stop()
    words = [fleet.binary, "bench", WORKLOAD, "--dir", fleet.folder, "--out", fleet.out / "bench", "--rate-scale", "0.01", "--account-scale", "0.01"]
    with subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as bench:
        assert bench.stdout and any(line.startswith("seconds:") for line in bench.stdout)
        # The workload's faults spare the last site. Each reading is a second early, since bench stops the fleet at the end.
        edge, before = time.time() + WARMING_S - 1, None
        for phase in {"seconds": 0}, *tomllib.loads(WORKLOAD.read_text())["phase"]:
            edge += phase["seconds"]
            time.sleep(max(0, edge - time.time()))
            now = metric(fleet.boxes[-1], "allowance_spent") + metric(fleet.boxes[-1], "refunds"), metric(fleet.boxes[-1], "wrong_guesses")
            if before:
                ratio = (now[0] - before[0]) / (now[1] - before[1])
                yield f"that a guess is charged at most {MOST_CHARGES} times in {phase['name']} ({ratio:.3f})", ratio <= MOST_CHARGES, True
            before = now
        print(bench.stdout.read())
    yield "the exit code of bench", bench.returncode, 0
