"""A raw client, which goes around the gateways to one box."""

import asyncio
import base64
import hashlib
import json
import multiprocessing
import secrets
import shutil
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing, suppress

import exchange
import sealing
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

LINK_VERSION, MAX_RECORD, RAW_PATIENCE_S = 4, 8192, 10
HINTS = ("working", "no_majority", "overload", "gave_up", "unreadable", "bad_pass", "no_box", "expired_pass")


def with_other_pepper(folder, to):
    """A folder for `hushvault batch` whose pepper secret and fingerprint agree with each other, and not with the records."""
    shutil.copytree(folder, to, ignore=shutil.ignore_patterns("boxes", "gateways"))
    secret, fleet = secrets.token_bytes(32), json.loads((folder / "fleet.json").read_text())
    (to / "pepper.key").write_text(secret.hex())
    for path in to / "fleet.json", to / "charter.json":
        path.write_text(path.read_text().replace(fleet["pepper"], exchange.mac(secret, b"hushvault v3 fingerprint").hex()))
    return to


class Links:
    """Opens links to the boxes of a fleet's folder, with its spare gateway's key. One call at a time is under way on each, so all are number 0."""

    def __init__(self, folder):
        self.addresses = [(box["host"].strip("[]"), box["port"]) for box in json.loads((folder / "layout.json").read_text())["boxes"]]
        self.key = signing_key(folder / "link.key")

    async def connect(self, box):
        reader, writer = await asyncio.open_connection(*self.addresses[box])
        try:
            writer.write(b"hushvault gw" + 2 * LINK_VERSION.to_bytes(2, "big"))
            write_frame(writer, self.key.public_key().public_bytes_raw())
            _, challenge = await read_frame(reader), await read_frame(reader)
            write_frame(writer, self.key.sign(b"hushvault gateway proof" + challenge[1:]))
        except BaseException:
            writer.close()
            raise
        nonce, scalar = challenge[2:], hashlib.sha512(self.key.private_bytes_raw()).digest()[:32]
        shared = X25519PrivateKey.from_private_bytes(scalar).exchange(X25519PublicKey.from_public_bytes(nonce))
        return reader, Tagged(writer, hashlib.sha256(b"hushvault gateway tags" + nonce + self.key.public_key().public_bytes_raw() + shared).digest())


class Tagged:
    """A link's writer after the handshake, which sends records with their tags."""

    def __init__(self, writer, key):
        self.writer, self.key, self.records = writer, AESGCM(key), 0
        self.close, self.drain, self.transport = writer.close, writer.drain, writer.transport

    def write(self, frames):
        for start in range(0, len(frames), MAX_RECORD):
            record = frames[start : start + MAX_RECORD]
            self.writer.write(len(record).to_bytes(2, "big") + record + self.key.encrypt(self.records.to_bytes(12, "big"), b"", record))
            self.records += 1


def signing_key(path):
    return Ed25519PrivateKey.from_private_bytes(bytes.fromhex(json.loads(path.read_text())))


def write_frame(writer, frame):
    writer.write(len(frame).to_bytes(2, "big") + frame)


async def read_frame(reader):
    return await reader.readexactly(int.from_bytes(await reader.readexactly(2), "big"))


def send(writer, call):
    """It reports a pass that is new and unused, and nothing against the call."""
    report = sealing.varint(secrets.randbits(64)) + sealing.varint(int(time.time()) + 300) + bytes(3)
    write_frame(writer, b"\0\0" + sealing.varint(len(call)) + call + report)


async def reply(reader):
    """An answer after a 0, or a hint after a 1."""
    while (frame := await read_frame(reader))[:2] != b"\1\0":
        pass
    return frame[2:-1]


class Raw:
    """A phone that is its own gateway, and keeps none of the rules for retrying. Each attempt is a line, and `try` names its share."""

    def __init__(self, folder, record=None):
        fleet = json.loads((folder / "fleet.json").read_text())
        if fleet["stretching"] != exchange.CHEAP:
            raise SystemExit("found the fleet with --cheap-stretching")
        self.record, self.fleet, self.key = record, bytes.fromhex(fleet["fleet"]), bytes.fromhex(fleet["key"])
        self.links, self.last_ticket = Links(folder), None
        self.issuer = signing_key(folder / "issuer.key")
        self.pepper_secret = bytes.fromhex((folder / "pepper.key").read_text())
        self.pool = ProcessPoolExecutor(3, multiprocessing.get_context("spawn"))

    def token(self, account, forged):
        def part(data):
            return base64.urlsafe_b64encode(data).rstrip(b"=")

        now = int(time.time())
        claims = {"sub": account, "aud": self.fleet.hex(), "iat": now, "exp": now + 300, "jti": secrets.token_hex(8)}
        text = b".".join(part(json.dumps(each).encode()) for each in ({"alg": "EdDSA", "kid": self.issuer.public_key().public_bytes_raw().hex()[:16]}, claims))
        return (text + b"." + part(self.issuer.sign(b"other words" if forged else text))).decode()

    async def compute(self, function, *arguments):
        return await asyncio.get_running_loop().run_in_executor(self.pool, function, *arguments)

    async def open(self, reader, writer, account, token, purpose):
        call, secret = sealing.seal_open(self.fleet, self.key, account, token, purpose)
        send(writer, call)
        return await self.answer(reader, secret)

    async def answer(self, reader, secret):
        """Gives the answer or the hint, and its size. Only a hint has a `reason`."""
        body = await reply(reader)
        return sealing.open_answer(secret, body[1:]) if body[0] == 0 else {"result": "refused", "reason": HINTS[body[1]]}, len(body)

    async def ticket(self, account, box):
        """An answer to `open` that has a ticket, or None."""
        with suppress(OSError, EOFError):
            async with asyncio.timeout(RAW_PATIENCE_S):
                reader, writer = await self.links.connect(box)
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
        got, start, writer = {"result": "refused", "reason": "no proof was sent"}, self.record and self.record.now(), None
        try:
            async with asyncio.timeout(RAW_PATIENCE_S):
                reader, writer = await self.links.connect(sent["box"])
                await self.converse(reader, writer, sent, x, got, opened)
        except (OSError, EOFError):
            pass
        if writer:
            writer.transport.abort()
        if self.record:
            self.record.note("attempt", role="hostile", start=start, deadline_ms=1000 * RAW_PATIENCE_S, **sent, **got)
        return got

    async def converse(self, reader, writer, sent, x, got, opened):
        """Keeps `got` true at every step, since the connection may break at any."""
        def hear(answer):
            got.pop("reason", None)
            # No copy of the call exists, so these mean that it counted nothing, and the judge holds them to it.
            is_refusal = answer["result"] in ("again", "share", "allowance_spent")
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
        call, secret = sealing.seal_recovery(opened["ticket"], account, share, proof, salt, earlier)
        hear({"result": "unknown"})
        send(writer, call)
        if sent["trick"] == "vanish":
            return await asyncio.sleep(x % 100 / 1000)
        verdict, _ = await self.answer(reader, secret)
        if verdict["result"] == "key":
            shown = verdict.pop("proof"), verdict.pop("parcel")
            verdict["got"] = expected and exchange.backup_key(expected, *shown)
        # A hint promises nothing about a proof that has been sent.
        hear({**verdict, "result": "unknown"} if "reason" in verdict else verdict)
        return None
