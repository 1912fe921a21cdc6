"""Two clients, which write down all that they send and get: `hushvault batch`, and a raw one that goes around the gateways to one box."""

import asyncio
import base64
import itertools
import json
import multiprocessing
import secrets
import shutil
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing, suppress

import exchange
import sealing

RAW_PATIENCE_S = 10
HINTS = ("working", "no_majority", "overload", "gave_up", "unreadable", "bad_pass", "no_box", "expired_pass")


def append(path, line):
    with path.open("a") as record:
        record.write(json.dumps(line) + "\n")


def box_addresses(folder):
    return [(box["host"].strip("[]"), box["port"]) for box in json.loads((folder / "layout.json").read_text())["boxes"]]


def with_other_pepper(folder, to):
    """A folder for `hushvault batch` whose pepper secret and fingerprint agree with each other, and not with the records."""
    shutil.copytree(folder, to, ignore=shutil.ignore_patterns("boxes", "gateways"))
    secret, fleet = secrets.token_bytes(32), json.loads((folder / "fleet.json").read_text())
    (to / "pepper.key").write_text(secret.hex())
    for path in to / "fleet.json", to / "charter.json":
        path.write_text(path.read_text().replace(fleet["pepper"], exchange.mac(secret, b"hushvault v3 fingerprint").hex()))
    return to


async def connect(address):
    reader, writer = await asyncio.open_connection(*address)
    writer.write(b"hushvault link 2")
    return reader, writer


async def reply(reader):
    """The frame that replies to call 0."""
    while True:
        frame = await reader.readexactly(int.from_bytes(await reader.readexactly(2), "big"))
        if frame[:2] == b"\0\0":
            return frame


class Batch:
    """The product's own client library, with its retries."""

    def __init__(self, process, record, way):
        self.process, self.record, self.way = process, record, way
        self.ids, self.waiting = itertools.count(), {}
        self.listener = asyncio.create_task(self.listen())

    @classmethod
    async def start(cls, binary, folder, record, way="usual"):
        pipe = asyncio.subprocess.PIPE
        return cls(await asyncio.create_subprocess_exec(binary, "batch", "--dir", folder, stdin=pipe, stdout=pipe), record, way)

    async def listen(self):
        async for line in self.process.stdout:
            answer = json.loads(line)
            self.waiting.pop(answer.pop("id")).set_result((answer, time.time()))
        for future in self.waiting.values():
            future.set_exception(RuntimeError("hushvault batch ended with calls unanswered"))

    async def call(self, request):
        number, start = next(self.ids), time.time()
        self.waiting[number] = future = asyncio.get_running_loop().create_future()
        fields = {name: value for name, value in request.items() if name != "other_pepper"}
        self.process.stdin.write(json.dumps({"id": number, **fields}).encode() + b"\n")
        answer, end = await future
        append(self.record, {"sent": request, "got": answer, "start": start, "end": end, "way": self.way})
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
        self.addresses, self.last_ticket = box_addresses(folder), None
        self.issuer = exchange.Issuer(bytes.fromhex(json.loads((folder / "issuer.key").read_text())))
        self.pepper_secret = bytes.fromhex((folder / "pepper.key").read_text())
        self.pool = ProcessPoolExecutor(3, multiprocessing.get_context("spawn"))

    def token(self, account, forged):
        def part(data):
            return base64.urlsafe_b64encode(data).rstrip(b"=")

        now = int(time.time())
        claims = {"sub": account, "aud": self.fleet.hex(), "iat": now, "exp": now + 300, "jti": secrets.token_hex(8)}
        text = b".".join(part(json.dumps(each).encode()) for each in ({"alg": "EdDSA", "kid": self.issuer.public.hex()[:16]}, claims))
        return (text + b"." + part(self.issuer.sign(b"other words" if forged else text))).decode()

    async def compute(self, function, *arguments):
        return await asyncio.get_running_loop().run_in_executor(self.pool, function, *arguments)

    async def connect(self, box):
        return await connect(self.addresses[box])

    async def open(self, reader, writer, account, token, purpose):
        call, secret = await self.compute(sealing.seal_open, self.fleet, self.key, account, token, purpose)
        send(writer, call)
        return await self.answer(reader, secret)

    async def answer(self, reader, secret):
        """Gives the answer or the hint, and the size of its frame. Only a hint has a `reason`."""
        frame = await reply(reader)
        if frame[2] == 0:
            return await self.compute(sealing.open_answer, secret, frame[3:-1]), len(frame)
        return {"result": "refused", "reason": HINTS[frame[3]]}, len(frame)

    async def ticket(self, account, box):
        """An answer to `open` that has a ticket, or None."""
        with suppress(OSError, EOFError):
            async with asyncio.timeout(RAW_PATIENCE_S):
                reader, writer = await self.connect(box)
                with closing(writer):
                    opened, _ = await self.open(reader, writer, account, self.token(account, False), sealing.EXCHANGE)
                    return opened if opened["result"] == "share" else None

    async def under(self, opened, account, password, box, trick, shares=()):
        """A new try under a ticket from before, which lists `shares` as its typos. Gives its own share, and the answer."""
        x = secrets.randbelow(exchange.ORDER)
        share = (await self.compute(exchange.share, self.pepper_secret, self.fleet, account, password, x)).hex()
        sent = {"op": "recover", "account": account, "password": password, "try": share, "trick": trick, "box": box}
        return share, await self.attempt({**sent, "earlier": list(shares)[-9:]}, x, opened)

    async def keep(self, account, boxes, tries):
        """Opens once, and makes each try that many seconds later."""
        async def later(wait_s, password):
            await asyncio.sleep(wait_s)
            share, got = await self.under(opened, account, password, secrets.choice(boxes), "kept", typos)
            if got["result"] == "wrong":
                typos.append(share)

        typos = []
        if opened := await self.ticket(account, boxes[0]):
            self.last_ticket = account, opened
            await asyncio.gather(*(later(*each) for each in tries))

    async def call(self, account, password, boxes, trick, tries=()):
        """One try, at all of `boxes` at once. With `bare`, x is 0, so that a right guess makes Z the identity."""
        if trick == "kept":
            await self.keep(account, boxes, tries)
            return
        if trick == "borrowed":
            if self.last_ticket and self.last_ticket[0] != account:
                await self.under(self.last_ticket[1], account, password, boxes[0], trick)
            return
        x = 0 if trick == "bare" else secrets.randbelow(exchange.ORDER)
        share = await self.compute(exchange.share, self.pepper_secret, self.fleet, account, password, x)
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

    async def attempt(self, sent, x, opened=None):
        got, start, writer = {"result": "refused", "reason": "no proof was sent"}, time.time(), None
        try:
            async with asyncio.timeout(RAW_PATIENCE_S):
                reader, writer = await self.connect(sent["box"])
                await self.converse(reader, writer, sent, x, got, opened)
        except (OSError, EOFError):
            pass
        if writer:
            writer.transport.abort()
        append(self.record, {"sent": sent, "got": got, "start": start, "end": time.time()})
        return got

    async def converse(self, reader, writer, sent, x, got, opened):
        """Keeps `got` true at every step, since the connection may break at any."""
        def hear(answer):
            got.pop("reason", None)
            # No copy of the call exists, so these two mean that it counted nothing, and the checker holds them to it.
            is_refusal = answer["result"] in ("again", "allowance_spent")
            got.update({"result": "refused", "reason": answer["result"]} if is_refusal else answer)

        account, share = sent["account"], bytes.fromhex(sent["try"])
        if not opened:
            opened, size = await self.open(reader, writer, account, self.token(account, sent["trick"] == "forged"), sealing.EXCHANGE)
            if opened["result"] != "share":
                return hear(opened)
            got["share"] = {"size": size, "version": opened["version"], "point": opened["share"].hex()}
        if sent["trick"] == "abandon":
            return None
        expected = None
        if "proof" not in sent:
            proof, expected = await self.compute(exchange.proofs, self.pepper_secret, self.fleet, account, sent["password"], x, share, opened["share"])
            sent["proof"] = proof.hex()
        proof, salt = bytes.fromhex(sent["proof"]), secrets.token_bytes(16)
        earlier = [bytes.fromhex(each) for each in sent.get("earlier", ())]
        call, secret = await self.compute(sealing.seal_recovery, opened["ticket"], account, share, proof, salt, earlier)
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
