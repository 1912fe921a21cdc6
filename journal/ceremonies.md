# Ceremonies that survive a typo, a hostile folder and years of amendments

**Problem.** An independent review broke the ceremonies in four ways on a local fleet. We wrote seven tests for those and their variants, in
`hostile/ceremonies.rs`, and all seven failed on the code as it was. Two more guard what we added.

## A typo closed the vault for good

Boxes carried out an order for new custodians whose keys nobody held. Checking that a key is a point of the curve catches only half of all
typos, and a checksum protects only those who use our tool. So a box now wants proof: **every new key signs that very order, and so does a
threshold of the new list.** The second rule matters when the keys that stay are the ones that were lost. At founding every key is new. Each log
applies the rule itself, and so does a reopening that relies on an amendment. Printed keys are Bech32m, as in `age`, with their kind in front.

We then asked of every other field whether a slip in it is for good.

| slip | what happens |
|---|---|
| **the seat of a new chip** | **It was for good.** With two of five chips destroyed, naming a living seat left two voters, who could seat nobody. The old check counted dead seats as steady. A box now counts only those that it is linked to. |
| a chip's key | That seat is out until another order. A majority stays, by the same check. |
| a release's measurement | One approved release must stay, and the box that takes the order must run one that stays. Both rules were there. |
| a threshold of all | It works today, and one lost key ends it. A warning, since it can be meant. |
| a top-up with one digit too many | No order takes it back, and the bound on an insider is gone. A warning. |
| the pepper's fingerprint | No order mends it, though nobody can have enrolled. The checksum. |
| duplicate keys, or keys of small order | They were refused already. |
| an issuer's key, or a budget that is too small | Another order mends it. The checksum, and a warning. |
| the addresses in a fleet file | **Open.** Phones that take it are lost until their app is updated. Boxes cannot test an address, so the words say to confirm each. |

Warnings are the tool's and not the box's: rehearsals need a site that cannot be lost, and tests need a budget of 50. The proposer must insist,
and each signer's own tool works the warning out again. For that an order's file carries one signed report, which also tells a machine with no network
who the custodians are. An operator can put in an old report. We thought that this could hide only a warning about writes, and [were wrong](eight-holes-again.md).

## A reopening outgrew 64 KiB

It carried every change of custodians since the founding, for boxes whose disks know only the founders. The review hit the limit after 23 changes.

| option | why not |
|---|---|
| Raise the limit | It moves the day. |
| Send each box only what it lacks | A box with an empty disk lacks everything. |
| Feed a box the changes one by one, and keep its place in memory | Retired custodians could feed it a rival chain, so the check against the copy could not use that place. Two mechanisms. |
| **A box vouches for the present list** | Chosen. |

Each report has a *roster*: the serial, the custodians, the threshold, and a MAC under the fleet's seed. An order carries the latest, and a box or a
copy uses it only if its serial is higher than their own. So retired custodians gain nothing from the roster of their day. This trusts no more than
before, since only a box can make the MAC, and it makes it only for what was committed.

We first meant to drop the signed changes altogether. But after a power cut a journal can hold a change that no ledger has, and then no box can vouch for
it. So `--after` stays, for changes later than the roster. It could still pass 64 KiB, if every box lost its ledger file while its journal held about ten large changes.

Reports grew in the same way, towards the tools' 4 MiB, and were copied for every `/ready`. They now hold what is in force and not how it came about, and
amendments are fetched 50 at a time. That also removed the limit of 512 KiB on all fleet files together, which would have ended such orders for good. After 60
changes of 9-of-15 custodians a report is within 1,000 bytes of its size after two. What still grows is the list of retired chips, by about 70 bytes each and to at most 255 for a seat.

## The order's folder is the operator's

`order sign` wrote `order.json.new` and renamed it, so a link of that name made a custodian overwrite their key. A random name mends that, and all
commands now use one. It is not enough for `sign`, which waits for a person: meanwhile the *folder* can become a link. So `sign` keeps the file open, and
writes to what it read. The price is that this write is not atomic, and a crash can spoil one copy of an order.

The same search found three more. Strangers' signatures could scroll an order's words off the screen, a parser's error could carry a terminal's escape codes,
and `statement verify` read the fleet file three times.

`hushvault reopen --custodians` still signs without asking. It is for keys that are on one machine, and the chips check what it drafts.

## One kind of signed document

A box signed four kinds, each with its own type, digest and checks. They are now all a `SignedFile`, the form that phones already check, and a statement
is a report that was made after a barrier. The checking moved to the tools, which no box runs. A plain report must not pass for a statement, so the question
is part of what is signed. The cost is that a statement now shows each log's figures, which anyone at an admin port could already read.

**The simulator** passed 1,500 seeds with `--amendments` after these changes: 9,761 amendments, 2,698 new chips and 303 orders from retired custodians.
