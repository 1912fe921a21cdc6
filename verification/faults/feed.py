"""An account service's reader of events. It records all that it is told, and judges none of it."""

import asyncio
import json
from typing import Any, Self

from fleet import PIPE, tied


class Feed:
    def __init__(self, fleet: Any) -> None:
        self.fleet, self.record, self.cursor = fleet, fleet.record, "start"
        self.words = "events", "--dir", fleet.dir
        self.lines: list[dict[str, Any]] = []

    def hear(self, text: str) -> None:
        if text.startswith("{") and text.endswith("}"):  # a reader that is killed may leave half a line
            self.lines.append(line := json.loads(text) | {"at": self.record.now()})
            self.cursor = line.get("cursor", self.cursor)

    async def catch_up(self) -> None:
        for text in (await self.fleet.must(*self.words, "--after", self.cursor, limit=60)).splitlines():
            self.hear(text)

    async def follow(self) -> None:
        async def listen(output: Any) -> None:
            async for text in output:
                self.hear(text.decode().strip())
        self.process = await asyncio.create_subprocess_exec(*tied(), self.fleet.program, *self.words, "--follow", "--after", self.cursor, stdout=PIPE)
        self.listener = asyncio.create_task(listen(self.process.stdout))

    async def stop(self) -> None:
        if self.record.expect("alive", self.process.returncode is None, f"the reader runs on; its exit code is {self.process.returncode}"):
            self.process.kill()
        await self.listener

    async def restart(self) -> None:
        await self.stop()
        await self.follow()

    async def __aenter__(self) -> Self:
        await self.catch_up()
        self.lines, self.start = [], self.record.now()
        await self.follow()
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.stop()
        self.end = self.record.now()
        await self.catch_up()

    async def name(self, accounts: list[Any]) -> None:
        """Looks up these accounts' aliases, and puts the whole reading in the record."""
        aliases: dict[str, str] = {}
        for i in range(0, len(accounts), 1000):
            names = [account.name for account in accounts[i:i + 1000]]
            said = await self.fleet.must(*self.words, *(f"--alias-of={name}" for name in names), limit=60)
            aliases.update(zip(names, said.splitlines()[-len(names):], strict=True))
        self.record.note("feed", start=self.start, end=self.end, aliases=aliases, heard=[line for line in self.lines if "cursor" not in line])
