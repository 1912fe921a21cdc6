# The procedures, walked

## On stand-ins

Each machine was a set of namespaces, with its own address, root folder and chip volume, and with systemd 252 as its first process. Five boxes, five gateways and a prober ran from the shipped units and scripts,
with the five-site configs cut down to five seats. The box was built without `lab`. The shell lines were taken from the documents themselves, and `ssh`, `scp` and `sudo` were small stand-ins.
A power cut was SIGKILL to a whole machine, which loses no unsynced write.

One account had spent three guesses, and one was locked. Whenever they were checked and served, the first gave its key with seven left, and the second was locked.
The walk was made at `4d1ed8c`, and the procedures that failed were walked again once mended. † marks those that were walked only then.

| procedure | interrupted by | found |
|---|---|---|
| README's "Try it", on 45 boxes | `up` killed at four moments, and run twice; `bench` killed | If `up` is killed while it lays the folder out, it asks for an empty one. Nothing is enrolled by then. |
| founding | a machine that is down; `install` killed at four steps; seat 0 killed beside `found`; each step twice | [`install`](bugs/install-cannot-be-finished.md), [`found`](bugs/found-replaces-a-later-file.md) |
| a rehearsal from one folder † | `found` killed, and run twice | |
| orders, the statement; new custodians, by `ssh-agent` † | `submit` killed; a missing signature; the last order's copies | [`submit`](bugs/submit-misleads.md), [old copies](bugs/flood-orders-overwrite.md) |
| the account service's "Try it" † | | |
| a dead box; a full disk † | a disk that is half emptied; a chip removed under its box; a lost chip key; the new box killed during its order | [`install`](bugs/install-cannot-be-finished.md) |
| too few copies † | every record overwritten on every box | One old image brought all back. |
| moving seat 0 to a new name | the first step twice; peers that keep the old name | |
| a dead site; a partition † | | |
| a power cut; `--stranded` on a sound fleet † | a named box restarted; a second cut during `submit` †; a box of an abandoned history | [`submit`](bugs/submit-misleads.md), [`fleet status`](bugs/served-box-called-stranded.md) |
| a flood's orders | | [One replaced the other.](bugs/flood-orders-overwrite.md) |
| gateways: install, upgrade, rotate, renew; a leaked secret † | an old folder; a failed copy; half a new pair | [They undid each other.](bugs/gateway-procedures-undo-each-other.md) |
| a new fleet file | run before the order; half a file, and a restart | [The gateway did not start.](bugs/gateway-procedures-undo-each-other.md) |
| the prober, and the pepper's drill | an account service with the wrong secret | [The drill had no login.](bugs/drill-has-no-login.md) Such a service does not start, so the prober is blind. |
| an upgrade | a failed copy; the tool killed, and begun again | [The old program stayed.](bugs/upgrade-installs-the-old-program.md) |

**The units.** `systemd-analyze verify` passes all three, and all three ran. The box got its encrypted credential, also after a reboot, and did not start without the machine's key. It stopped in time on `systemctl stop`,
came back by itself after SIGKILL, and ran with no capabilities, in its own user namespace and under the filter of system calls. The gateway bound port 443, and the prober read its login.

**Not tried.**

- `OOMScoreAdjust`, `MemorySwapMax` and the full `LimitNOFILE` had no effect, for want of a capability and of a memory controller. No stop ran into `TimeoutStopSec`, and no credential was bound to a TPM.
- Real `ssh` and `sudo`, the gateway's `sysctl`, the Debian packages, nginx, Prometheus, and a smart card.
- A box that is truly stranded, a box that saves its tables, an upgrade that changes a format, `pepper restore --out`, the Node example, and a flood itself.

## On software TPMs

We followed [tpm.md](../docs/tpm.md), and the founding's and the runbook's steps that it points to, on five boxes with an address and a `swtpm` each. `hushvault tpm boot` stood in for the machines, so neither systemd, an image nor `ssh` took part.
One account had one wrong guess, and gave its key with nine left after each reopening that we checked, and at the end.

| procedure | how we interrupted it | outcome |
|---|---|---|
| attesting and founding | a power cut between the two; one as the others joined; one before the first opening | finished |
| each custodian's `found` | seat 0 restarted first | **No way on was written.** Clearing every TPM and beginning again works, and the docs now say so. |
| reopening after a warned cut | another cut between signing and submitting | The old order is refused with advice, and a new one opens. |
| reopening after an unwarned cut | three more such cuts, 0.15, 0.3 and 0.6 s into `submit` | An ordinary order is refused with advice. The fourth that gave up exactness opened. |
| approving a release | one box off | It followed once it was back. |
| upgrading | an unwarned cut with two of four boxes upgraded | The mixed fleet reopened, and the upgrade finished. |
| upgrading | `fleet restart` killed after four boxes | A second run waited 30 s for the lock, and finished. |
| retiring a release | submitted with one box upgraded | **[The vault closed](bugs/early-retirement-closes-the-vault.md), and [boxes crashed as they stopped](bugs/crash-at-exit-on-a-tpm.md).** Both are mended. |
| retiring a release | one box off during both orders | `submit` named it. It had to boot the old release once, which the list of errors did not say, and now does. |
| replacing a chip | power cuts before the order, and as the box started after it | finished |
| moving a box | the whole fleet stopped just after the order | It reopened, and all five became ready. |

The inspectors' commands run in a test, and were not walked again.
