#!/usr/bin/env python3
"""Records one site's honest people during somebody else's flood, and floods a few of their accounts itself. See README.md."""

import argparse
import asyncio
import itertools
import random
import time
from pathlib import Path

import sealing
from clients import Batch, Raw, append
from record import UNANSWERED
from schedule import SITES
from stories import ACCOUNT_MARK, KEY_MARK, PASSWORD_MARK

# The owners of the flooded accounts mistype this often, so one has a single guess left.
OWNERS_TYPOS = (0, 5, 9)
ATTACKERS, ATTACK_GAP_S, ATTACK_PATIENCE_S = 8, 0.1, 2
TRICKS = ("abandon", "abandon", "abandon", "status", "forged")
# The closing calls begin this long before the flood ends. With their 10 s, they end 3 s after it at the latest.
CLOSING_S = 8
STORY_S = 15


class Person:
    def __init__(self, options, kind, number, enrolls_at):
        self.account = f"{ACCOUNT_MARK}flood-{options.seed}-{kind}-{options.site}-{number}"
        self.site, self.dice = options.site, random.Random(self.account)
        self.right, self.steps = f"{PASSWORD_MARK}{self.dice.getrandbits(64):x}", []
        self.add(enrolls_at, "enroll", password=self.right, key=KEY_MARK + self.dice.randbytes(24).hex())

    def add(self, at, op, **fields):
        self.steps.append((at, {"op": op, "account": self.account, "site": self.site, **fields}))

    def recover(self, at):
        self.add(at, "recover", password=self.right)

    def mistype(self, at, times):
        for n in range(times):
            self.add(at + n * 0.7, "recover", password=f"{PASSWORD_MARK}typo-{len(self.steps)}")


def bystander(options, number):
    """One enrolls each second. Every third goes on to the last guess, and past it."""
    person = Person(options, "bystander", number, number)
    person.recover(number + 2)
    person.mistype(number + 3, 1 if number % 3 else 9)
    person.add(number + 10, "status")
    person.recover(number + 12)
    person.mistype(number + 14, 0 if number % 3 else 1)
    return person


def owner(options, typos):
    person = Person(options, "owner", typos, 0)
    person.mistype(5, typos)
    for at in range(3, options.seconds - CLOSING_S, 2):
        person.recover(at + person.dice.random())
    return person


async def live(person, batch, options):
    async def call(at, request):
        await asyncio.sleep(options.start_at + at - time.time())
        return await batch.call(request)

    person.recover(options.seconds - CLOSING_S + person.dice.random())
    answers = await asyncio.gather(*(call(*step) for step in person.steps))
    if answers[-1]["result"] not in UNANSWERED:
        append(batch.record, {"closed": person.account})


async def attack(account, tokens, raw, options):
    """Sends no proof, so it must cost no guess. It aims at the boxes that the owner's gateway asks first."""
    per_site = len(raw.addresses) // SITES
    boxes = range(options.site * per_site, (options.site + 1) * per_site)
    await asyncio.sleep(options.start_at + 1 + random.random() - time.time())
    while time.time() < options.start_at + options.seconds - ATTACK_PATIENCE_S:
        writer = None
        try:
            async with asyncio.timeout(ATTACK_PATIENCE_S):
                reader, writer = await raw.connect(random.choice(boxes))
                for trick in random.choices(TRICKS, k=10):
                    purpose = sealing.STATUS if trick == "status" else sealing.EXCHANGE
                    said = (await raw.open(reader, writer, account, tokens[trick == "forged"], purpose))[0]["result"]
                    append(raw.record, {"attacked": account, "trick": trick, "heard": said, "end": time.time()})
                    await asyncio.sleep(ATTACK_GAP_S)
        except (OSError, EOFError):
            await asyncio.sleep(ATTACK_GAP_S)
        if writer:
            writer.transport.abort()


async def run(options):
    # The attackers' tokens last five minutes, so they are made only shortly before the flood.
    await asyncio.sleep(options.start_at - 5 - time.time())
    batch, raw = await Batch.start(options.binary, options.dir, options.out), Raw(options.dir, options.out)
    append(options.out, {"flood": options.site, "start": options.start_at, "end": options.start_at + options.seconds})
    owners = [owner(options, typos) for typos in OWNERS_TYPOS]
    bystanders = [bystander(options, number) for number in range(options.seconds - CLOSING_S - STORY_S)]
    tokens = {person.account: (raw.token(person.account, False), raw.token(person.account, True)) for person in owners}
    attacks = [attack(account, tokens[account], raw, options) for account, _ in itertools.product(tokens, range(ATTACKERS))]
    await asyncio.gather(*attacks, *(live(person, batch, options) for person in owners + bystanders))
    await batch.close()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--binary", required=True, help="the hushvault program")
    add("--dir", required=True, type=Path, help="the fleet's folder")
    add("--out", required=True, type=Path, help="this machine's record")
    add("--site", required=True, type=int, help="whose clients this machine plays")
    add("--start-at", required=True, type=float, help="when the flood begins, in Unix seconds")
    add("--seconds", type=int, default=60, help="how long it lasts; 25 to 280")
    add("--seed", type=int, default=1, help="names the accounts, so use each once on a fleet")
    asyncio.run(run(parser.parse_args()))


if __name__ == "__main__":
    main()
