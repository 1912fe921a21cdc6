"""Two clients, which write down all that they send and get: `hushvault batch`, and a raw one that goes around the gateways to one box."""

import asyncio
import base64
import itertools
import json
import multiprocessing
import secrets
import time
from concurrent.futures import ProcessPoolExecutor

import exchange
import sealing

RAW_PATIENCE_S = 10
HINTS = ("working", "no_majority", "overload", "gave_up", "unreadable", "bad_pass", "no_box")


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
    """A phone that is its own gateway, and keeps none of the rules for retrying. Each attempt is a line, and `try` names its share."""

    def __init__(self, folder, record):
        fleet = json.loads((folder / "fleet.json").read_text())
        if fleet["stretching"] != exchange.CHEAP:
            raise SystemExit("found the fleet with --cheap-stretching")
        self.record, self.fleet, self.key = record, bytes.fromhex(fleet["fleet"]), bytes.fromhex(fleet["key"])
        self.addresses = [(box["host"].strip("[]"), box["port"]) for box in json.loads((folder / "layout.json").read_text())["boxes"]]
        self.issuer = exchange.Issuer(bytes.fromhex(json.loads((folder / "issuer.key").read_text())))
        self.pool = ProcessPoolExecutor(3, multiprocessing.get_context("spawn"))

    def token(self, account, forged):
        def part(data):
            return base64.urlsafe_b64encode(data).rstrip(b"=")

        claims = {"sub": account, "aud": self.fleet.hex(), "exp": int(time.time()) + 300, "jti": secrets.token_hex(8)}
        text = b".".join(part(json.dumps(each).encode()) for each in ({"alg": "EdDSA", "kid": self.issuer.public.hex()[:16]}, claims))
        return (text + b"." + part(self.issuer.sign(b"other words" if forged else text))).decode()

    async def compute(self, function, *arguments):
        return await asyncio.get_running_loop().run_in_executor(self.pool, function, *arguments)

    async def connect(self, box):
        reader, writer = await asyncio.open_connection(*self.addresses[box])
        writer.write(b"hushvault link 2")
        return reader, writer

    async def open(self, reader, writer, account, token, purpose):
        call, secret = await self.compute(sealing.seal_open, self.fleet, self.key, account, token, purpose)
        send(writer, call)
        return await self.answer(reader, secret)

    async def answer(self, reader, secret):
        """Gives the answer or the hint, and the size of its frame. Only a hint has a `reason`."""
        while True:
            frame = await reader.readexactly(int.from_bytes(await reader.readexactly(2), "big"))
            if frame[:3] == b"\0\0\0":
                return await self.compute(sealing.open_answer, secret, frame[3:-1]), len(frame)
            if frame[:3] == b"\0\0\1":
                return {"result": "refused", "reason": HINTS[frame[3]]}, len(frame)

    async def call(self, account, password, boxes, trick):
        """One try, at all of `boxes` at once. With `bare`, x is 0, so that a right guess makes Z the identity."""
        x = 0 if trick == "bare" else secrets.randbelow(exchange.ORDER)
        share = await self.compute(exchange.share, self.fleet, account, password, x)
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
                reader, writer = await self.connect(sent["box"])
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
            # No copy of the call exists, so these two mean that it counted nothing, and the checker holds them to it.
            is_refusal = answer["result"] in ("again", "allowance_spent")
            got.update({"result": "refused", "reason": answer["result"]} if is_refusal else answer)

        account, share = sent["account"], bytes.fromhex(sent["try"])
        opened, size = await self.open(reader, writer, account, self.token(account, sent["trick"] == "forged"), sealing.EXCHANGE)
        if opened["result"] != "share":
            return hear(opened)
        got["share"] = {"size": size, "version": opened["version"], "point": opened["share"].hex()}
        if sent["trick"] == "abandon":
            return None
        expected = None
        if "proof" not in sent:
            proof, expected = await self.compute(exchange.proofs, self.fleet, account, sent["password"], x, share, opened["share"])
            sent["proof"] = proof.hex()
        proof, salt = bytes.fromhex(sent["proof"]), secrets.token_bytes(16)
        call, secret = await self.compute(sealing.seal_recovery, opened["ticket"], account, share, proof, salt)
        hear({"result": "unknown"})
        send(writer, call)
        if sent["trick"] == "vanish":
            return await asyncio.sleep(x % 100 / 1000)
        verdict, _ = await self.answer(reader, secret)
        # A hint promises nothing about a proof that has been sent.
        hear({**verdict, "result": "unknown"} if "reason" in verdict else verdict)
        if got["result"] == "key":
            got["proof_holds"] = bytes.fromhex(got["proof"]) == expected
        return None


def send(writer, call):
    """One call at a time is under way, so each is number 0. None says that it is a suspect."""
    frame = b"\0\0\0" + sealing.varint(len(call)) + call
    writer.write(len(frame).to_bytes(2, "big") + frame)
