"""A device with a `Backup`. Its secure store, its account service and its gateways are all here, so each step can be its last."""

import contextlib
import http.server
import json
import subprocess
import tempfile
import threading

from relay import CALL_ID, CALL_KIND, FINISH, PROBE_LENGTH, Relay
from stage import Phone

SIGN_IN = "enroll,recover,change,erase,reset"


class Person:
    """What the account service knows. It gives a sign-in only the recommended scopes."""

    def __init__(self, name, fleet, old=None):
        self.name, self.fleet, self.old = name, fleet, old
        self.generation, self.scope = 0, SIGN_IN
        self.is_signed_in = True

    def account(self, generation=None):
        generation = self.generation if generation is None else generation
        return f"{self.name}\x1f{generation}" if generation else self.name

    def grant(self, start_over=None):
        assert self.is_signed_in
        if start_over == self.generation:
            assert self.vault("delete") == "locked"
            self.generation += 1
        earlier = [self.credentials(number, "status") for number in range(self.generation)]
        return [self.credentials(self.generation, self.scope), str(self.generation), *earlier]

    def vault(self, op, **fields):
        """Asks by a way that has no fault."""
        return self.fleet.rust(op, self.account(), deadline_ms=60_000, **fields)

    def credentials(self, generation, scope):
        fleets = [(self.fleet, scope)] + ([(self.old, scope + ",move")] if self.old else [])
        return ",".join(fleet.credentials(self.account(generation), "--scope", words) for fleet, words in fleets)


class SteppingRelay(Relay):
    """Tells `step` of each call before it goes on, and of each answer to a `finish`. A true result stops that one."""

    def __init__(self, file, step):
        super().__init__(file)
        self._step, self._stopped, self._lock = step, {}, threading.Lock()

    def _forward(self, url, path, packet):
        if len(packet) <= PROBE_LENGTH or self.is_down:
            return super()._forward(url, path, packet)
        is_finish = packet[CALL_KIND] == FINISH
        if self._stops("finish" if is_finish else "open", packet, lambda: self._deliver((url, path, packet))):
            return None
        reply = super()._forward(url, path, packet)
        return None if is_finish and self._stops("answer", packet) else reply

    def _stops(self, kind, packet, deliver=None):
        with self._lock:
            if (kind, packet[CALL_ID]) not in self._stopped:
                self._stopped[kind, packet[CALL_ID]] = self._step(kind, deliver)
            return self._stopped[kind, packet[CALL_ID]]


class Device(contextlib.ExitStack):
    """Each start of its app takes the next of the `phones`, so that one library must read what another has stored."""

    def __init__(self, person, phones, checks=True):
        super().__init__()
        self.person, self._phones, self._checks = person, list(phones), checks
        self.store, self.is_full = {}, False
        self.locks = self.enter_context(tempfile.TemporaryDirectory())
        self.on_step = lambda kind, deliver: False
        self.relay = self.enter_context(SteppingRelay(person.fleet.file, self._step))
        self._file = dict(self.relay.file)
        if person.old:
            self._file["predecessor"] = self.enter_context(SteppingRelay(person.old.file, self._step)).file
        self._port = self._serve()
        self._process = None
        self.callback(self.close_the_app)

    def start(self, deadline_ms=60_000):
        self.close_the_app()
        self._phones.append(self._phones.pop(0))
        self._process = subprocess.Popen(self._phones[-1], stdin=subprocess.PIPE, stdout=subprocess.PIPE, encoding="utf-8")
        settings = (f"127.0.0.1:{self._port}", deadline_ms, "checks" if self._checks else "", self.locks)
        self.expect("done", "backup", json.dumps(self._file), self.person.name, *settings)
        return self

    @property
    def pid(self):
        return self._process.pid

    def kill(self):
        self._process.kill()
        self._process.wait()

    def close_the_app(self):
        if self._process:
            self._process.communicate()
        self._process = None

    def ask(self, *request):
        try:
            return Phone(self._process).ask(*request)
        except SystemExit:
            return "killed"

    def expect(self, result, *request):
        got = self.ask(*request)
        assert got == result, f"`{request[0]}` gave `{got}`, and should have given `{result}`"

    def done(self, *request):
        """The first field of a call that must succeed."""
        result, *fields = self.ask(*request).split()
        assert result == "done", f"`{request[0]}` gave `{result}` {fields}"
        return fields[0] if fields else None

    def _step(self, kind, deliver=None):
        return self.on_step(kind, deliver)

    def _answer(self, request, first, text=None):
        if request == "get":
            return [self.store[first]] if first in self.store else []
        assert not self._step(f"before {request}")
        if request == "set":
            assert not self.is_full
            self.store[first], answer = text, []
        else:
            answer = self.person.grant(int(first) if first else None)
        self._step(f"after {request}")
        return answer

    def _serve(self):
        device = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                answer = device._answer(*self.rfile.read(int(self.headers["Content-Length"])).decode().split("\t", 2))
                self.send_response(200)
                self.send_header("Access-Control-Allow-Origin", "*")
                self.end_headers()
                self.wfile.write("\t".join(["ok", *answer]).encode())

            def log_message(self, *_):
                pass

        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        # A request that fails gets no answer, which the phone reports as its store's or its service's error.
        server.handle_error = lambda *_: None
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        self.callback(server.server_close)
        self.callback(server.shutdown)
        return server.server_port
