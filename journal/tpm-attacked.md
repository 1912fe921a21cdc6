# The TPM chip, attacked

An independent review, by someone who wrote none of the code, as an operator with every host, file, admin port and old release. All of it
ran on `swtpm`. The tests are in `crates/cli/tests/fleet/hostile/tpm`.

## 1. A recorded quote got the fleet's secrets

The quote had no nonce, because "only this release on this TPM can derive the identity's key" was thought to stay true. It does not. The
operator lets the custodians attest a blank chip, and records the evidence. Then the chip joins a fleet of the operator's, whose custodians
approve a release that prints the key. The TPM opens challenges for any program. So the operator has the key, a quote that names it, and
every answer, and a member hands over the seed once the seat is granted. The author had seen the theft, and guarded only against the wiped
*chip* coming back. The test showed that the verifier accepted the thief; it did not go on to fetch the seed.

| option | |
|---|---|
| A nonce in the quote | The register is capped by then, and must be. |
| Never store the identity's key | The next release needs it, so every signature of a chip would need a chain. |
| Derive the identity from the fleet that it will join | A founder does not know that fleet's id yet. |
| **Quote a second key, which lives for one boot** | This *witness* signs the challenge together with the TLS channel, and only while the chip is blank. |

The identity's key can still be stolen from a chip that the operator spoils. Without the secrets it opens no link, so it only wastes a seat.

## 2. `found` believed seat 0

It wrote a `fleet.json` for a seed that was made on a TPM of no named maker. Running `attest` beforehand, as the guide said, was no
cure, since the key could be stolen in between. Now the witness signs "I made the secrets of this fleet", and `found` checks that with a
new challenge. The proof ends when seat 0 restarts. Storing it would spare a fleet that has no users yet from being founded again, which
did not seem worth a file.

## 3. Marks can be kept old for ever

The documents said 20 minutes in one place and about 8 hours in another, and that nothing from before an advance could be undone. Using chips
in turn works as the author reasoned. But a start believes marks that were put back, and then advances *with them*. An operator who
restarts boxes one by one, and puts the marks back each time, keeps them at any age while the vault serves. The test undoes three wrong guesses
across three such rounds, each of two advances on every chip.

We found no simple cure in the chip. These were weighed by argument, and not built:

| option | why not |
|---|---|
| Advance as soon as a restarted box is ready | The operator keeps it out of one log, so that it votes in four and is never ready. |
| Advance at the first rise of each mark | A paused old leader supplies that rise. It also takes the wear past 500,000 writes. |
| Count marks as lost from a rejoining until the box has caught up | A power cut during a rolling restart could close the vault for good. |
| Advance every N entries | The bound is exact, but N must fit peak load, so it is days in a quiet fleet. |
| Acknowledge only with anchored marks that cover a recent barrier | After a long outage no majority could commit that barrier. |

**So the floor went to the custodians,** who sign every reopening anyway. The statement now says how far each log had come, and
`order sign --since` refuses an older copy. That needs no clock and no write to a TPM, and it also covers stand-in chips that were restored. It is
only as good as the custodians' habit. The position is the box's current term with its commit index, so a statement that was made in the
instant of an election can refuse an honest order; the one before it then serves. (`--since` is gone now: [the chips keep a bound](bounding-a-rollback.md).)

## 4. A maker's certificate says nothing of the host

A genuine TPM on a workbench quotes whatever it is told, which is how every test here works. The threat model said that a chip of one's
own would fail. No protocol can tell the two apart, so a box can now show a certificate from people who inspected its host, and a charter can
name them in place of makers. The guide also lacked that PCR 4 records no option ROM and no firmware setting.

## What held, and what is only written down

- An unapproved or retired release gets nothing from a TPM that has followed the amendment. One that was kept from it is the operator's for
  good, and nothing signed shows which boxes followed. The README now says so.
- Twenty false challenges wrote nothing to the TPM, and counted towards no lockout.
- Whoever can send commands to the TPM before the box caps the register reads the root. The guide said so, and the README now does.
- By reading alone, we found no way for a power cut or a minority to close the vault for good. One risk remains on real hardware: after a power cut all boxes
  advance at about the same time, so a second cut then relies on each TPM's counter surviving a torn write.
