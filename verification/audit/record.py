#!/usr/bin/env python3
"""Plays the stories against a running fleet, and appends every call to a record. See README.md."""

import argparse
import asyncio
import random
import time
from pathlib import Path

import schedule
from clients import Batch, Raw, append, box_addresses, with_other_pepper
from stories import stories

UNANSWERED = ("refused", "unknown")
CLOSING_AT_ONCE = 400
CLOSING_PATIENCE_S = 120


async def play(step, start_at, batch, raw):
    at, request = step
    await asyncio.sleep(start_at + at - time.time())
    if "trick" in request:
        await raw.call(request["account"], request["password"], request["boxes"], request["trick"], request.get("tries"))
    else:
        await batch.call(request)


async def close(story, batch, sites, turns, give_up_at):
    """Spends what is left one guess at a time, with the right password before the last, and knocks again after it."""
    async def ask(op, **fields):
        while time.time() < give_up_at:
            answer = await batch.call({"op": op, "account": story.account, "site": story.dice.choice(sites), **fields})
            if answer["result"] not in UNANSWERED:
                return answer
        raise TimeoutError

    async with turns:
        try:
            answer, candidates = await ask("status"), story.passwords[:]
            for _ in range(12):
                if answer["result"] in ("locked", "no_account"):
                    break
                if answer["guesses_left"] == 1 or len(candidates) > 1:
                    answer = await ask("recover", password=candidates[-1])
                    if answer["result"] != "key":
                        candidates = candidates[:-1] or candidates
                        continue
                    candidates = candidates[-1:]
                answer = await ask("recover", password=story.typo())
            await ask("recover", password=candidates[-1])
            append(batch.record, {"closed": story.account})
        except TimeoutError:
            pass


def ways(story, usual, others, dice):
    """Each account has a way of its own, and a quarter of its calls go the usual way. So do its first, and those for one box."""
    own = dice.choice([usual, *others])
    return [usual if n == 0 or "box" in request or dice.random() < 0.25 else own for n, (_, request) in enumerate(story.steps)]


async def run(options):
    power_cut_s, per_site = schedule.power_cut_s(options.workload), len(box_addresses(options.dir)) // schedule.SITES
    fault_times = schedule.fault_times(options.workload) | {power_cut_s}
    everyone = stories(options.seed, options.seconds or power_cut_s + 6, options.per_second, fault_times, per_site)
    batch = await Batch.start(options.binary, options.dir, options.out)
    if options.step == "load":
        raw = Raw(options.dir, options.out)
        others = [await Batch.start(options.binary, folder, options.out, folder.name) for folder in options.other_ways]
        misled = await Batch.start(options.binary, with_other_pepper(options.dir, options.out.with_suffix(".pepper")), options.out, "other pepper")
        dice = random.Random(options.seed)
        steps = [(step, misled if "other_pepper" in step[1] else way) for story in everyone for step, way in zip(story.steps, ways(story, batch, others, dice))]
        await asyncio.gather(*(play(step, options.start_at, way, raw) for step, way in steps if step[1]["site"] in options.sites))
        for other in misled, *others:
            await other.close()
    else:
        mine = [story for n, story in enumerate(everyone) if n % schedule.SITES in options.sites]
        turns, give_up_at = asyncio.Semaphore(CLOSING_AT_ONCE), time.time() + CLOSING_PATIENCE_S
        await asyncio.gather(*(close(story, batch, options.sites, turns, give_up_at) for story in mine))
    await batch.close()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("step", choices=("load", "close"))
    add("--binary", required=True, help="the hushvault program")
    add("--dir", required=True, type=Path, help="the fleet's folder")
    add("--out", required=True, type=Path, help="this machine's record")
    add("--start-at", type=float, default=time.time() + 2, help="in Unix seconds, the same on all machines")
    add("--sites", type=int, nargs="+", default=list(range(schedule.SITES)), help="whose clients this machine plays")
    add("--seed", type=int, default=1, help="also names the accounts, so use each once on a fleet")
    add("--seconds", type=int, help="by default, until just after the power cut")
    add("--other-ways", type=Path, nargs="+", default=[], help="copies of the fleet's folder, named `https` or `hostile`")
    add("--per-second", type=float, default=12, help="new accounts over all machines, and as many again with the later stories")
    add("--workload", type=Path, default=schedule.WORKLOAD, help="races are aimed at its faults")
    asyncio.run(run(parser.parse_args()))


if __name__ == "__main__":
    main()
