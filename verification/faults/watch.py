"""What is checked of every healthy box, all through a run."""

import asyncio
import re
from pathlib import Path
from typing import Any

# A journal has the records that were written to it, which may since have been erased.
OLDEST_JOURNAL_S = 600


async def watch_boxes(fleet: Any) -> None:
    record, first_seen = fleet.record, dict[Path, float]()
    while True:
        await asyncio.sleep(5)
        for box in fleet.boxes:
            page = b"" if box.troubles else await fleet.get(box, "/metrics") or b""
            if (fell_back := re.search(rb"(?m)^hushvault_curves_fell_back (\d+)", page)) and not box.troubles:
                record.expect("vectors", fell_back[1] == b"0", f"the vector code of {box.name} has passed every audit")
                age = max((record.now() - first_seen.setdefault(path, record.now()) for path in Path(box.disk).glob("journal-*")), default=0)
                record.expect("journal", age < OLDEST_JOURNAL_S, f"{box.name} has a journal of {age:.0f} s")
