"""How machines keep step: each serves one folder, read-only, and posts a file when it ends a stage."""

import shutil
import tarfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from urllib.request import urlopen

PATIENCE_S = 900
POLL_S = 0.5
FAILED = "failed"


class Handler(SimpleHTTPRequestHandler):
    def translate_path(self, path):
        # A machine that is still in an earlier run must not answer for this one.
        run, _, name = path[1:].partition("/")
        return super().translate_path(f"/{name}") if run == self.server.run else ""

    def log_message(self, *_):
        pass


class Server(ThreadingHTTPServer):
    request_queue_size = 256


class Board:
    def __init__(self, folder, run, port):
        folder.mkdir(exist_ok=True)
        self.folder, self.run, self.port = folder, run, port
        self.server = Server(("", port), partial(Handler, directory=folder))
        self.server.run = run
        self.serving = threading.Thread(target=self.server.serve_forever, daemon=True)
        self.serving.start()

    def __enter__(self):
        return self

    def __exit__(self, kind, error, _):
        if kind:
            self.post(FAILED, repr(error))
        self.close()

    def close(self):
        """Stays long enough for the others to read the last post."""
        if self.serving.is_alive():
            time.sleep(8 * POLL_S)
            self.server.shutdown()
            self.server.server_close()
            self.serving.join()

    def post(self, name, text=""):
        (self.folder / "draft").write_text(str(text))
        (self.folder / "draft").rename(self.folder / name)
        print(time.strftime("%T"), name, text, flush=True)

    def post_folder(self, name, folder):
        with tarfile.open(self.folder / "draft", "w") as archive:
            archive.add(folder, ".")
        (self.folder / "draft").rename(self.folder / name)

    def read(self, host, name):
        with self._await(host, name) as answer:
            return answer.read().decode()

    def fetch(self, host, name, path):
        path.parent.mkdir(parents=True, exist_ok=True)
        with self._await(host, name) as answer, path.open("wb") as file:
            shutil.copyfileobj(answer, file)

    def await_all(self, hosts, name):
        with ThreadPoolExecutor(len(hosts)) as pool:
            list(pool.map(lambda host: self.read(host, name), hosts))

    def _await(self, host, name):
        deadline = time.monotonic() + PATIENCE_S
        while time.monotonic() < deadline:
            if answer := self._get(host, name):
                return answer
            if failure := self._get(host, FAILED):
                raise RuntimeError(f"{host} failed: {failure.read().decode()}")
            time.sleep(POLL_S)
        raise TimeoutError(f"{host} did not post {name}; look at its output")

    def _get(self, host, name):
        try:
            return urlopen(f"http://{host}:{self.port}/{self.run}/{name}", timeout=20)
        except OSError:
            return None
