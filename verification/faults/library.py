"""The one library that the raw client needs. The vault uses none of its code."""

import os
import subprocess
import sys
from pathlib import Path

FOLDER = Path(__file__).resolve().parents[2] / "target/audit/tools"


def fetch() -> None:
    """Puts it under target/ if it is not there, and on the path of this process and its children."""
    if not (FOLDER / "cryptography").exists():
        subprocess.run([sys.executable, "-m", "pip", "install", "--quiet", "--root-user-action=ignore", "--target", FOLDER, "cryptography==51.0.1"], check=True)
    sys.path.insert(0, str(FOLDER))
    os.environ.update(PYTHONPATH=str(FOLDER), PYTHONDONTWRITEBYTECODE="1")
