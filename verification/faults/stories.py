"""What happens to each account. All of it follows from the seed."""

import hashlib
import random

from network import KEY, NAME, PASSWORD

SITES = 5
# A story's race comes this long after its enrollment.
RACE_S = 6


class Story:
    def __init__(self, seed, number, per_site, kinds):
        """Each of its `steps` has its time, in seconds from the enrollment."""
        self.dice, self.per_site = random.Random(f"{seed}/{number}"), per_site
        self.kind = self.dice.choice(kinds)
        self.account = f"{NAME}story-{self.kind.__name__}-{number}"
        self.steps, self.passwords, self.made = [], [], 0
        self.right = self.new_password()
        self.key = self.new_key()
        self.add(-RACE_S, "enroll", password=self.right, key=self.key)
        self.kind(self)

    def typo(self):
        self.made += 1
        return f"{PASSWORD}{self.made}-{self.dice.getrandbits(32):x}"

    def new_password(self):
        self.passwords.append(self.typo())
        return self.passwords[-1]

    def new_key(self):
        return KEY + hashlib.sha256(self.typo().encode()).hexdigest()[:48]

    def add(self, at, op, **fields):
        site = fields.pop("site", self.dice.randrange(SITES))
        request = {"op": op, "account": self.account, "site": site, **fields}
        if op != "enroll" and self.dice.random() < 0.15:
            request |= {"box": site * self.per_site + self.dice.randrange(self.per_site), "deadline_ms": 2000}
        self.steps.append((RACE_S + at, request))

    def raw(self, at, password, trick, fan=1, **fields):
        request = {"account": self.account, "password": password, "boxes": self.dice.sample(range(SITES * self.per_site), fan), **fields}
        self.steps.append((RACE_S + at, {**request, "trick": trick, "site": self.dice.randrange(SITES)}))

    def spend(self, guesses):
        for _ in range(guesses):
            self.add(self.dice.uniform(-4.5, -2), "recover", password=self.typo())

    def race(self, wrong, right):
        """From all sites, within about one round trip or within a few."""
        spread = self.dice.choice((0.01, 0.1, 0.5))
        for n in range(wrong):
            self.add(self.dice.uniform(0, spread), "recover", password=self.typo(), site=n % SITES)
        for _ in range(right):
            self.add(self.dice.uniform(0, spread + 0.4), "recover", password=self.right)
        for _ in range(2):
            self.add(self.dice.uniform(0, 2), "status")


def nine(story):
    """Exactly nine wrong, so that every right password must bring the key."""
    before = story.dice.randint(0, 8)
    story.spend(before)
    story.race(9 - before, 5)
    story.add(3, "recover", password=story.right)


def brink(story):
    """The ninth, tenth and eleventh at once."""
    before = story.dice.randint(4, 9)
    story.spend(before)
    story.race(story.dice.randint(10, 15) - before, 4)
    story.add(3, "recover", password=story.right)
    story.add(3, "enroll", password=story.new_password(), key=story.new_key())


def storm(story):
    story.race(20, 3)


def impatient(story):
    """Right passwords whose phones give up midway, on the last guess."""
    story.spend(9)
    for _ in range(6):
        story.add(story.dice.uniform(0, 0.5), "recover", password=story.right, deadline_ms=story.dice.randint(20, 200))
    story.raw(0, story.right, "vanish", fan=3)
    story.add(3, "recover", password=story.right)


def changing(story):
    """Changes race each other, guesses, and the old and new passwords."""
    story.spend(story.dice.randint(0, 8))
    new = story.new_password()
    story.add(story.dice.uniform(-0.3, 0.2), "change_password", password=story.right, new_password=new)
    if story.dice.random() < 0.5:
        story.add(story.dice.uniform(-0.3, 0.3), "replace_key", password=story.right, key=story.new_key())
    story.add(0, "erase", password=story.typo())
    story.race(story.dice.randint(0, 4), 2)
    for at in 0.3, 1, 3:
        story.add(at, "recover", password=new)


def erasing(story):
    """An erasure races guesses and two new enrollments. The count must outlive it."""
    story.spend(story.dice.randint(3, 9))
    story.add(0, "erase", password=story.right)
    story.race(story.dice.randint(0, 3), 1)
    for at in story.dice.uniform(0, 1.5), 1.5:
        story.add(at, "enroll", password=story.new_password(), key=story.new_key())
    story.add(3, "status")


def lawless(story):
    """One share at many boxes, replays, hang-ups, forged tokens and the share that makes Z the identity."""
    story.spend(story.dice.randint(4, 8))
    story.raw(-1, story.right, "replay", fan=2)
    story.raw(0, story.typo(), None, fan=5)
    story.raw(0, story.typo(), "repeat", fan=3)
    story.raw(0, story.typo(), story.dice.choice(("vanish", "bare")), fan=2)
    story.raw(0, story.right, story.dice.choice((None, "bare")), fan=2)
    story.raw(0.5, story.dice.choice((story.right, story.typo())), story.dice.choice(("abandon", "forged")))
    story.race(story.dice.randint(0, 3), 1)


def resetting(story):
    """Resets with the true key and with another race guesses, a rival write and each other. The count must outlive them."""
    story.spend(story.dice.randint(0, 9))
    story.add(story.dice.uniform(-1, 1), "reset_password", key=story.new_key(), new_password=story.typo())
    rival = story.dice.choice(("reset_password", "replace_key", "change_password", "erase", None))
    if rival == "reset_password":
        story.add(story.dice.uniform(-0.3, 0.3), rival, key=story.key, new_password=story.new_password())
    elif rival:
        fields = {"replace_key": {"key": story.new_key()}, "change_password": {"new_password": story.new_password()}, "erase": {}}
        story.add(story.dice.uniform(-0.3, 0.3), rival, password=story.right, **fields[rival])
    new = story.new_password()
    story.add(0, "reset_password", key=story.key, new_password=new)
    story.race(story.dice.randint(0, 3), 1)
    story.add(1.5, "recover", password=new)
    story.add(3, "reset_password", key=story.key, new_password=story.new_password())


def deleting(story):
    """A deletion races guesses, a reset, and an erasure with its new enrollment. Nothing may be served after it."""
    story.spend(story.dice.randint(0, 8))
    if story.dice.random() < 0.4:
        story.add(-1.5, "erase", password=story.right)
    story.add(story.dice.uniform(0, 0.3), "delete")
    story.race(story.dice.randint(0, 3), 3)
    story.raw(-1, story.right, "kept", fan=2, tries=[(3, story.right)])
    for at in story.dice.uniform(-0.2, 0.3), 2.5:
        story.add(at, "reset_password", key=story.key, new_password=story.new_password())
        story.add(at, "enroll", password=story.new_password(), key=story.new_key())
    story.add(3, "delete")


def hoarding(story):
    """One ticket for many tries. Each lists the earlier ones as typos, which must give the account nothing back."""
    typos = [(story.dice.uniform(0, 0.5), story.typo()) for _ in range(story.dice.randint(3, 9))]
    more = [(story.dice.uniform(2, 2.2), story.typo()) for _ in range(story.dice.randint(0, 9))]
    story.raw(-1, story.right, "borrowed")
    story.raw(-0.5, story.right, "kept", fan=3, tries=[*typos, (1.5, story.right), *more, (3, story.right)])


def stale(story):
    """A ticket is kept across a change. Under it the old password must bring no key, and the new one cost no guess."""
    story.spend(story.dice.randint(0, 7))
    new = story.new_password()
    op, proof = story.dice.choice((("reset_password", {"key": story.key}), ("change_password", {"password": story.right})))
    story.add(0, op, new_password=new, **proof)
    story.raw(-1, story.right, "kept", fan=3, tries=[(story.dice.uniform(1, 2), story.right), (3.5, story.right), (3.5, new)])
    story.add(3, "recover", password=new)


def mispeppered(story):
    """A phone with another pepper has the right password and the true key. It must spend nothing and overwrite nothing."""
    story.spend(story.dice.choice((0, 5, 8, 9, 9)))
    calls = {"recover": {"password": story.right}, "erase": {"password": story.right},
             "change_password": {"password": story.right, "new_password": story.typo()},
             "replace_key": {"password": story.right, "key": story.new_key()},
             "reset_password": {"key": story.key, "new_password": story.typo()}}
    for op, fields in [*calls.items(), ("recover", {"password": story.typo()})]:
        story.add(story.dice.uniform(-0.5, 0.5), op, other_pepper=True, **fields)
    story.race(0, 2)
    story.add(3, "recover", password=story.right)


def returning(story):
    """An enrollment well after an erasure must be told the guesses that are left, and then get exactly those."""
    story.spend(story.dice.randint(1, 9))
    story.add(-0.5, "erase", password=story.right)
    new = story.new_password()
    story.add(1.5, "enroll", password=new, key=story.new_key())
    story.add(3, "recover", password=new)


def restless(story):
    """Resets take the account past its eighth version, where it draws on another budget, while guesses come."""
    story.spend(story.dice.randint(0, 7))
    for n in range(10):
        story.add(0.7 * n - 4, "reset_password", key=story.key, new_password=story.right)
    story.race(story.dice.randint(0, 4), 2)


# Sets of kinds, each with its share of the rate.
KINDS = {(nine, nine, brink, brink, brink, storm, impatient, changing, changing, erasing, lawless): 1,
         (resetting, resetting, resetting, deleting, deleting, hoarding, stale): 2 / 3,
         (mispeppered, mispeppered, returning, restless): 1 / 3}
