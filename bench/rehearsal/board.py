"""How machines keep step: each serves one folder, read-only, and posts a file when it ends a stage."""

import json
import tarfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import FIRST_EXCEPTION, ThreadPoolExecutor, wait
from contextlib import suppress
from functools import partial
from http.client import HTTPException
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from types import TracebackType
from typing import Any, Self, TypeVar
from urllib.request import urlopen

POLL_S = 0.4
WATCH_S = 5
FAILED = "failed"

T = TypeVar("T")


class Handler(SimpleHTTPRequestHandler):
    server: "Server"

    def translate_path(self, path: str) -> str:
        # A machine that is still in an earlier run must not answer for this one.
        run, _, name = path[1:].partition("/")
        return super().translate_path(f"/{name}") if run == self.server.run else ""

    def log_message(self, *_: object) -> None:
        pass


class Server(ThreadingHTTPServer):
    request_queue_size = 256
    run: str


class Board:
    def __init__(self, folder: Path, run: str, address: tuple[str, int], patience_s: float) -> None:
        folder.mkdir(exist_ok=True)
        self.folder, self.run, self.port, self.patience_s = folder, run, address[1], patience_s
        self.server = Server(address, partial(Handler, directory=folder))
        self.server.run = run
        self.given_up = threading.Event()
        threading.Thread(target=self.server.serve_forever, args=(0.1,), daemon=True).start()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, kind: type[BaseException] | None, error: BaseException | None, _: TracebackType | None) -> None:
        self.given_up.set()
        if kind:
            self.post(FAILED, repr(error))
            # Long enough for the others to read it.
            time.sleep(3 * WATCH_S)
        self.server.shutdown()
        self.server.server_close()

    def watch(self, hosts: list[str], on_failure: Callable[[str], None]) -> None:
        """Calls `on_failure` once, if one of the hosts posts a failure while this machine is busy with the load."""

        def look() -> None:
            with ThreadPoolExecutor(32) as pool, suppress(RuntimeError):
                while not self.given_up.wait(WATCH_S):
                    for host, failure in zip(hosts, pool.map(lambda host: self._get(host, FAILED), hosts)):
                        if failure and not self.given_up.is_set():
                            return on_failure(f"{host} failed: {json.loads(failure)}")

        threading.Thread(target=look, daemon=True).start()

    def post(self, name: str, value: object = None) -> None:
        (self.folder / "draft").write_text(json.dumps(value))
        (self.folder / "draft").rename(self.folder / name)

    def post_folder(self, name: str, folder: Path) -> None:
        with tarfile.open(self.folder / "draft", "w") as archive:
            archive.add(folder, ".")
        (self.folder / "draft").rename(self.folder / name)

    def read(self, host: str, name: str, stages: int = 1) -> Any:
        return json.loads(self._await(host, name, stages))

    def fetch(self, host: str, name: str, path: Path, stages: int = 1) -> None:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(self._await(host, name, stages))

    def read_all(self, hosts: list[str], name: str) -> list[Any]:
        return self.for_all(hosts, lambda host: self.read(host, name))

    def for_all(self, hosts: list[str], work: Callable[[str], T]) -> list[T]:
        """All at once. The first failure ends the others' waiting."""
        with ThreadPoolExecutor(len(hosts)) as pool:
            tasks = [pool.submit(work, host) for host in hosts]
            try:
                for task in wait(tasks, return_when=FIRST_EXCEPTION).done:
                    task.result()
            except BaseException:
                self.given_up.set()
                raise
            return [task.result() for task in tasks]

    def _await(self, host: str, name: str, stages: int) -> bytes:
        """Whoever waits for the judge waits for several of its stages, and so gives up later than it does."""
        deadline = time.monotonic() + self.patience_s * stages
        while time.monotonic() < deadline:
            if (answer := self._get(host, name)) is not None:
                return answer
            if failure := self._get(host, FAILED):
                raise RuntimeError(f"{host} failed: {json.loads(failure)}")
            if self.given_up.wait(POLL_S):
                break
        raise TimeoutError(f"{host} did not post {name}; look at its output")

    def _get(self, host: str, name: str) -> bytes | None:
        try:
            with urlopen(f"http://{host}:{self.port}/{self.run}/{name}", timeout=10) as answer:
                body: bytes = answer.read()
                return body
        except (OSError, HTTPException):
            return None
