"""A hostile gateway: it stands before the true ones, sees every call, and loses or forges replies."""

import functools
import http.client
import http.server
import ssl
import threading
import time
import urllib.parse

# Where docs/protocol.md puts a call's kind in a packet, and a reply's in a reply.
CALL_KIND, FINISH, REPLY_KIND, ANSWER = 28, 2, 9, 0
CALL_ID = slice(17, 25)
PROBE_LENGTH = 44


class Relay:
    """`file` is the fleet file that leads here. `tamper` gets each answer to a `finish`, and may lose it as None.

    A `finish` for whose call id `holds` is true goes no further, until `release`. Nor do its later copies.
    While it `is_down` it passes nothing on, and answers with the `hint` if there is one: at its first site, or if `all_sites_hint`.
    The first site has `first_hint` in its place, if that is set.
    """

    def __init__(self, file):
        self.tamper = lambda answer: answer
        self.holds = lambda call_id: False
        self.is_down = False
        self.hint = self.first_hint = None
        self.all_sites_hint = False
        self._first_site = file["sites"][0][0]["url"]
        self.turned_away = threading.Event()
        self.finishes = []
        self.calls: set[bytes] = set()
        self._held = []
        self.held_calls = set()
        self.answered = threading.Event()
        self._tls = ssl.create_default_context(cadata=file["gateway_roots"])
        self._servers = [self._serve(site[0]["url"]) for site in file["sites"]]
        self.file = {**file, "sites": [[{"url": f"http://127.0.0.1:{s.server_port}"}] for s in self._servers]}

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for server in self._servers:
            server.shutdown()
            server.server_close()

    def release(self):
        """Delivers the last `finish` that was held, and waits for its answer."""
        self._deliver(self._held[-1])
        self.held_calls.clear()

    def way_to_deliver(self, call_id):
        """The same for that `finish`, if it was held here. Its later copies stay held."""
        held = next((it for it in reversed(self._held) if it[2][CALL_ID] == call_id), None)
        return held and functools.partial(self._deliver, held)

    def _deliver(self, held):
        while self._post(*held)[REPLY_KIND] != ANSWER:
            time.sleep(0.05)

    def _post(self, url, path, packet):
        gateway = http.client.HTTPSConnection(urllib.parse.urlsplit(url).netloc, context=self._tls)
        gateway.request("POST", path, packet)
        reply = gateway.getresponse().read()
        gateway.close()
        return reply

    def _forward(self, url, path, packet):
        if self.is_down:
            self.turned_away.set()
            hints = self.hint and (self.all_sites_hint or url == self._first_site)
            hint = self.first_hint if self.first_hint and url == self._first_site else self.hint
            return bytes([2, *packet[CALL_ID], 1, hint]) if hints else None
        if len(packet) > PROBE_LENGTH:
            self.calls.add(packet[CALL_ID])
        is_finish = len(packet) > PROBE_LENGTH and packet[CALL_KIND] == FINISH
        if is_finish:
            self.finishes.append(packet)
            if packet[CALL_ID] in self.held_calls or self.holds(packet[CALL_ID]):
                self._held.append((url, path, packet))
                self.held_calls.add(packet[CALL_ID])
                return None
        reply = self._post(url, path, packet)
        if is_finish and reply[REPLY_KIND] == ANSWER:
            reply = self.tamper(reply)
            self.answered.set()
        return reply

    def _serve(self, url):
        relay = self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def do_POST(self):
                reply = relay._forward(url, self.path, self.rfile.read(int(self.headers["Content-Length"])))
                if reply is None:
                    self.close_connection = True
                    return
                self.send_response(200)
                self.send_header("Content-Length", str(len(reply)))
                self.send_header("Access-Control-Allow-Origin", "*")
                self.end_headers()
                self.wfile.write(reply)

            def log_message(self, *_):
                pass

        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        # A phone hangs up on the posts that it no longer needs.
        server.handle_error = lambda *_: None
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        return server
