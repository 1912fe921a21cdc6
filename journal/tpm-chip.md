# A chip made of a TPM

**Problem.** The chip was a file that root can read, and nothing bound the code: whoever copied a program to a host chose what held the
secrets. A box raises its marks about 110 times a second, and a TPM lasts about 500,000 writes (both figures are from the starting
design). That design also ruled out a TPM's orderly counter, and marks that are written only at shutdown. We built what it proposed:
marks in a file, tied to a counter. [docs/tpm.md](../docs/tpm.md) says how it works now. These are the places where we departed from it,
or found it incomplete. The choices were made by argument, since none is on a try's path.

## Retiring a release

| option | |
|---|---|
| A sealed file for each release | The operator keeps the file, so it works for ever. |
| A signed policy with a least version in the TPM, as designed | It needs `PolicyNV`, which `tss-esapi` 7 lacks, and a key that signs policies. |
| **The root inside the TPM, in one index for each release** | Retiring is erasing. Nothing ever left the TPM that could be shown again. |

The least version therefore lives in the charter, where it keeps custodians from approving an old release by mistake. The TPM keeps the
serial of the last approval that it followed, so that an old disk cannot have it seal the root to a retired release again.

## A blank chip can trust nothing that it finds

Our first sketch had a blank chip make its keys once and seal them, as a factory would. But anyone can seal a value *to* an approved
release. The operator would plant a key that they know, the genuine release would quote for it, and the fleet would hand over the
secrets. So a blank chip derives its identity from a TPM primary key that only its release can use, and makes its root in the boot in which it joins.

That had two holes of its own, both found on paper:

- The owner can erase a member's indices, and the same identity would come back with blank marks and its seat. So the identity also depends
  on the counter, which joining advances.
- The operator can found a fleet of their own that approves a leaking release, cut the power before that advance, and read the identity's
  key. So no other release gets the root until the counter has moved.

A TPM has no Ed25519, and no factory certifies these keys, so TLS between such boxes proves only who holds which key. A false chip
in a charter could then have welcomed seat 0 into a fleet with a known seed. Seat 0 now takes no offer, on either kind of chip.

The quote has no nonce. With one it would have to be made after the box has capped the register, and anything else on the host could then make
one too. We thought that it stated a lasting fact, and that the challenge and TLS supplied the freshness. [That was wrong](tpm-attacked.md). The verifier's half of `MakeCredential` is twenty lines, so that a
custodian needs no TPM.

## "Accept n or n+1" is not enough

A box that loses power between writing its marks for n+1 and incrementing the counter leaves a copy that the *next* advance makes
current. So a start advances twice, as in Strackx and Piessens's Ariadne (USENIX Security 2016). We first meant to put that off, to spare
writes in a reboot loop, but an operator could then have put it off for ever by restarting.

**The era cannot be in the file.** A chip that lost its marks could accept an order, rejoin the old era, and help to commit something that the
order's copy lacks. So the era is in the TPM, in two copies, since a power cut may destroy the index that is being written, and all boxes write
this one at the same moment.

**We had the limit wrong.** We first wrote that an operator can undo 22 minutes. That is one chip's window. Every commit needs only one of
the 23 chips that will later reopen, so they can be used in turn, for 23 windows. That was wrong too: [there is no limit in time](tpm-attacked.md).

## What was measured

All on `swtpm` 0.7.1, on one shared and busy machine.

- The power was cut at each of 305 points of a chip's life, before and after each command, from its first boot through joining, an era, an
  advance and two approvals. Nothing was lost. This does not tear a write inside the TPM; a test removes whole indices instead.
- With every command slowed to 100 ms and the counters advancing without pause, three power cuts of the whole fleet lost nothing, and a new
  chip proved itself within a peer's 3 s. With every TPM hanging in the middle of an advance, tries went on.
- A tap on the bus counted 1 write for an advance, 2 for a start, 2 for a reopening, 7 for an upgrade and 10 for joining.
- Five boxes served 789 tries a second for 21 minutes, at 68cce62, with no failed call. Each synced its journal and marks about 124,700 times, and
  wrote its TPM **once**. That is not peak, which this machine cannot hold, but only a timer, a start, an order or an amendment writes the TPM.
- Four rules were taken out, and a test failed for each: the second advance at a start, the cap on the register, the counter in a blank chip's
  identity, and the refusal of a chip with lost marks to accept an order.

**Not done.** No real TPM, and no boot image. The simulator and the models do not know of lost marks. The makers cannot be amended.
