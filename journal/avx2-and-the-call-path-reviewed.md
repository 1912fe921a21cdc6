# The curves on AVX2, and the path to the commit, reviewed

An independent review, mostly by reading. [The changed tests](test-changes-reviewed.md#from-the-last-tpm-tests-to-epochs-and-moves) were reviewed with it.

## The curves

It found no fault, so they stay on.

| safeguard | on AVX2 |
|---|---|
| arithmetic | A product is at most 25·2⁹⁸, so the first sum stays in one binade and rounds to a multiple of 2⁵¹. The subtraction and the second sum are exact. The solver takes this on trust, and a test samples it. |
| bounds | 80 of 80 answers again, half of them for this multiplier, with its negative low halves and its smaller factors. |
| published vectors, hostile neighbours, wiped stack | They run for each kind, also where IFMA is chosen. 86,400 more batches with hostile neighbours gave the library's bytes. libFuzzer was not run again. |
| start, sample and blind | Shared. The start's sizes reach each path of four cells. As with IFMA, one batch in 256 is compared, so a rare fault of a processor can pass. |
| constant time | No branch or address in the source depends on a secret, and no double is subnormal. The machine code was not read again. **The timing example [still fails](curves-on-avx2.md#the-safeguards) for secrets of zeros,** which no caller can choose. |

**The rounding mode** is the default, and nothing in a box changes it. The tests were run with each other mode set by a preloaded library.
Rounding down, rounding to zero and flushing subnormals pass them all. Rounding up gives wrong results, and the check at the start then chooses the library.

## Before the commit

Nothing was found that depends on whether the password is right.

- A gateway has only sealed bytes. Admission ranks by pass, token and account.
- The expected proof is encrypted as it is made, and both proofs have a fixed size. One function compares them, and needs a committed command.
- Reads, lanes, turns and budgets go by the account, the try's id and committed state. Refunds, events and the end of a rest follow a verdict.
- A reset and a move compare the backup key's check before the commit, and no password.

## Trust in disks, hosts, gateways and admin ports

The review read the heads that tickets carry, the feed, the giving and erasing of epochs' keys, moves, early answers to writes, and which segments a ledger believes.
It did not read the rest of the store, resizing or the chips again.

It found [one new trust in a disk](bugs/two-forks-share-an-era.md), which is mended. [Restored stand-ins](bugs/restored-stand-in.md) can still replay an order, which 0.1.0 refused.
