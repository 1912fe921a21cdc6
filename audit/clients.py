"""Two clients, which write down all that they send and get: `hushvault batch`, and raw HTTPS to one box."""

import asyncio
import base64
import itertools
import json
import multiprocessing
import secrets
import ssl
import time
from concurrent.futures import ProcessPoolExecutor

import exchange

RAW_PATIENCE_S = 10
SERVER_NAME = "box.hushvault.internal"


def append(path, line):
    with path.open("a") as record:
        record.write(json.dumps(line) + "\n")


class Batch:
    """The product's own client library, with its retries."""

    def __init__(self, process, record):
        self.process, self.record = process, record
        self.ids, self.waiting = itertools.count(), {}
        self.listener = asyncio.create_task(self.listen())

    @classmethod
    async def start(cls, binary, folder, record):
        pipe = asyncio.subprocess.PIPE
        return cls(await asyncio.create_subprocess_exec(binary, "batch", "--dir", folder, stdin=pipe, stdout=pipe), record)

    async def listen(self):
        async for line in self.process.stdout:
            answer = json.loads(line)
            self.waiting.pop(answer.pop("id")).set_result((answer, time.time()))
        for future in self.waiting.values():
            future.set_exception(RuntimeError("hushvault batch ended with calls unanswered"))

    async def call(self, request):
        number, start = next(self.ids), time.time()
        self.waiting[number] = future = asyncio.get_running_loop().create_future()
        self.process.stdin.write(json.dumps({"id": number, **request}).encode() + b"\n")
        answer, end = await future
        append(self.record, {"sent": request, "got": answer, "start": start, "end": end})
        return answer

    async def close(self):
        self.process.stdin.close()
        await self.process.wait()


class Raw:
    """A phone that keeps none of the rules for retrying. Each attempt is a line, and `try` names its share."""

    def __init__(self, folder, record):
        fleet = json.loads((folder / "fleet.json").read_text())
        if fleet["stretching"] != exchange.CHEAP:
            raise SystemExit("found the fleet with --cheap-stretching")
        self.record, self.fleet = record, bytes.fromhex(fleet["fleet"])
        self.addresses = [address.rsplit(":", 1) for site in fleet["sites"] for address in site]
        self.issuer = exchange.Issuer(bytes.fromhex(json.loads((folder / "issuer.key").read_text())))
        self.tls = ssl.create_default_context(cadata=fleet["root"])
        self.pool = ProcessPoolExecutor(3, multiprocessing.get_context("spawn"))

    def token(self, account, forged):
        def part(data):
            return base64.urlsafe_b64encode(data).rstrip(b"=")

        claims = {"sub": account, "aud": self.fleet.hex(), "exp": int(time.time()) + 300, "jti": secrets.token_hex(8)}
        text = b".".join(part(json.dumps(each).encode()) for each in ({"alg": "EdDSA", "kid": self.issuer.public.hex()[:16]}, claims))
        return (text + b"." + part(self.issuer.sign(b"other words" if forged else text))).decode()

    async def compute(self, function, *arguments):
        return await asyncio.get_running_loop().run_in_executor(self.pool, function, self.fleet, *arguments)

    async def call(self, account, password, boxes, trick):
        """One try, at all of `boxes` at once. With `bare`, x is 0, so that a right guess makes Z the identity."""
        x = 0 if trick == "bare" else secrets.randbelow(exchange.ORDER)
        share = await self.compute(exchange.share, account, password, x)
        sent = {"op": "recover", "account": account, "password": password, "try": share.hex(), "trick": trick}
        if trick not in ("replay", "repeat"):
            await asyncio.gather(*(self.attempt({**sent, "box": box}, x) for box in boxes))
            return
        first = {**sent, "box": boxes[0], "trick": None}
        answer = await self.attempt(first, x)
        if trick == "replay" and answer["result"] == "key":
            # An eavesdropper knows no password, so this is a wrong try of its own.
            await self.attempt({**sent, "box": boxes[-1], "password": None, "proof": first["proof"]}, x)
        elif trick == "repeat":
            for box in boxes[1:]:
                await self.attempt({**sent, "box": box}, x)

    async def attempt(self, sent, x):
        got, start, writer = {"result": "refused", "reason": "no proof was sent"}, time.time(), None
        try:
            async with asyncio.timeout(RAW_PATIENCE_S):
                host, port = self.addresses[sent["box"]]
                reader, writer = await asyncio.open_connection(host, int(port), ssl=self.tls, server_hostname=SERVER_NAME)
                await self.converse(reader, writer, sent, x, got)
        except (OSError, EOFError):
            pass
        if writer:
            writer.transport.abort()
        append(self.record, {"sent": sent, "got": got, "start": start, "end": time.time()})
        return got

    async def converse(self, reader, writer, sent, x, got):
        """Keeps `got` true at every step, since the connection may break at any."""
        def hear(answer):
            got.pop("reason", None)
            got.update(answer)

        token = self.token(sent["account"], sent["trick"] == "forged")
        post(writer, "begin", {"share": sent["try"]}, f"Authorization: Bearer {token}\r\n")
        begun, size = await response(reader)
        if begun["result"] != "share":
            return hear(begun)
        got["share"] = {"size": size, "version": begun["version"], "point": begun["share"]}
        if sent["trick"] == "abandon":
            return None
        expected = None
        if "proof" not in sent:
            shares = bytes.fromhex(sent["try"]), bytes.fromhex(begun["share"])
            proof, expected = await self.compute(exchange.proofs, sent["account"], sent["password"], x, *shares)
            sent["proof"] = proof.hex()
        hear({"result": "unknown"})
        post(writer, "finish", {"proof": sent["proof"]})
        if sent["trick"] == "vanish":
            return await asyncio.sleep(x % 100 / 1000)
        hear((await response(reader))[0])
        if got["result"] == "key":
            got["proof_holds"] = bytes.fromhex(got["proof"]) == expected
        return None


def post(writer, call, fields, headers=""):
    body = json.dumps(fields)
    head = f"POST /v1/{call} HTTP/1.1\r\nHost: {SERVER_NAME}\r\n{headers}Content-Type: application/json\r\n"
    writer.write(f"{head}Content-Length: {len(body)}\r\n\r\n{body}".encode())


async def response(reader):
    head = await reader.readuntil(b"\r\n\r\n")
    body = await reader.readexactly(int(head.lower().split(b"content-length:")[1].split()[0]))
    return json.loads(body), len(head) + len(body)
