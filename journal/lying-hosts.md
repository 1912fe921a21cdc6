# Hosts that lie to the ceremonies

**Problem.** We had written "nothing here is trusted: a bad draft can only fail" above the ceremonies, and it was false. An independent
review put a proxy before one box's admin port and had it report era 4,294,967,294. The draft took the highest era, the custodians signed,
and every chip accepted. A chip's era never goes down, so after the next power cut no order could name a higher one. Every key was lost,
with every disk and chip intact. We had checked that a bad order cannot open an old state, and never asked what it can use up.

## What a host could do

We went through all that the tools took from an admin port. Each row is a test in `crates/cli/tests/fleet/hostile/liars.rs`, on five real
boxes, and each failed before the change.

| the attack | before | now |
|---|---|---|
| One host reports nearly the last era | The second reopening said "a box reports the last possible era". | Its answer counts as none. |
| Custodians sign a leap, or retired ones do, for boxes that have lost their ledger | The boxes took it. | Refused by the box. |
| Two hosts report false amendments, copies or incarnations | The first lie retired the honest chips: "only 2 boxes are up and sound". | Their answers count as none. |
| A host replays an old answer, and another passes on a third box's | `fleet status` gave no table of the others. | Neither counts as ready, and the others are shown. |
| A host answers with advice and terminal codes | Printed in the operator's table. | Dropped. Endless and slow answers were already cut at 1 MB and 2 s. |
| A host truthfully shows the freshest copy, and cuts its box off | Every order named that copy: "did not open within 100s". | The second order does without that box. |

Three more were found by reading. Hosts could put off an order for ever by letting their boxes come up one at a time, so the wait now ends after
60 s (a unit test). One box with its clock held back could go on reporting a leader, and one box could set the era by which `fleet status`
judges the rest. Both now go by the majority, and have no test of their own. Founding needed nothing: the chip in seat 0 already signs the root and the charter.

## The era rule, in the box

Mending the tool is not enough. Custodians sign the file that they are handed, and a box with an old disk obeys retired ones. These options were weighed on paper.

1. **A chip accepts only its own era plus one, or plus a thousand.** A box that slept through reopenings could not take part. Worse, retired
   custodians could walk chips so far apart that no one order suits a majority.
2. **A window above the last era in which the chip acknowledged anything.** Retired custodians name the top of the window, and nobody can follow.
3. **Rank eras by who signed.** Retired custodians can sign any chain of heirs, and a box with an empty disk cannot tell it from the true one.
4. **The chip remembers the custodians,** or promises only after a holder of the copy has checked them. This would stop retired custodians at every
   chip that has seen their removal. It changes the chip's format or adds a round to the reopening, and still needs a rule for those in office.
5. **An order carries a proof that the era before it was reached.** The proof is a keyed hash of the era, which a box gives out only for its own.

We chose 5. Any chip can catch up in one step, and yet the highest era in the fleet rises by one for each write to a chip. We first
thought to do without the proof, since closed boxes already tell each other their eras. But a host could then show a high era to the tool and
hide it from its peers, and every draft would be refused.

Retired custodians can still walk a chip upwards, one synced write after another. A pause between orders would slow that, but the host owns the clock.
Instead a draft does not follow boxes that are more than 2^24 eras ahead of the majority. So a minority can use up at most a 256th of the eras for each
reopening that the custodians sign, and they see the era when they sign.

The model lets orders choose their eras freely, which includes all that the rule allows, so it is unchanged. The simulator now offers
every box an order for the last era whenever it makes a false order, and fails if a chip accepts. That draws no random number, so old seeds run as they did,
but for one thing: its careless custodians no longer name an era two above every chip's. 1,000 seeds passed, and 1,000 more with amendments.
With the rule taken out (`verification/planted/order-skips-eras.patch`), 52 of 500 failed.

## Reports

`POST /report` returns the status with the caller's nonce, signed. The tools need the fleet's id to check it, so `--admins` now goes with a fleet file.

- **The root signs, not the chip.** To check a chip's signature one must know which chips hold seats, and that comes from the reports. The root
  follows from the id alone. Every box runs the same code and names its own seat, so nothing is lost, and one broken box breaks the fleet anyway.
- **The text is signed,** rather than our binary encoding of it, so that a tool can check a report with more fields than it knows, during an upgrade.
- A signature does not make a box helpful. Naming the median copy instead of the freshest does not work either: then only a bare majority can
  accept, and one of those can be the hostile one. So the tool learns from each failed order which boxes to leave out.

## The fleet file

`statement verify` took only the id from `fleet.json`, so it passed a file with the operator's own root and a cheaper Argon2 cost. The test saw it exit 0.
Comparing a list of fields would have worked until someone added a field. Now one function, `Fleet::file`, makes the file from what the fleet signs.
Founding writes its result and `verify` compares with it, as a whole, and also refuses fields that it does not know. The test alters whatever fields the file has.

## What is left

- A minority can delay a reopening by one order for each box that holds a fresher copy than all the honest ones and withholds it.
- A box whose clock is held back signs that it is ready, or that seats are changing. The first is no worse than its host killing it a moment
  later. The second stops `fleet restart` until that box is stopped.
- A stranger who reaches a blank chip's admin port first can still spoil it, before there is any key to lose.
