# A shorter `.ci/run`

## The problem

It took 1,791 s on 32 cores at `d9667560`, against a target of 1,200: 832 s for builds and the simulator, and then 959 s for the stages on real fleets.

## What changed

The gains are computed from that run's logs.

| change | gain |
|---|---|
| The models run beside the simulator. They ran after it, and one search kept a single core busy for two minutes. | 156 s of the first phase |
| The slow tests of `check` and `kernel` race no clock, and join the models. Those of the host, gateway, client and lab move to a shorter queue. | `slow` falls from 836 to 671 s |
| `install` compiles in the first phase, with one build folder for its three programs. It compiled their dependencies three times, on four cores. | 650 s of the longest queue, for about 60 more in the first phase. Measured: 1,900 s of CPU to compile, and then 12 s |
| `probes` moves to that queue. | the audit's falls from 756 to about 615 s |

That comes to about 1,400 s, so **the target is missed.** Every stage on fleets has as many cores of its own as before.

## What was left out

- **A cheaper simulator.** A profile of 20 s of four sweeps is flat. Cryptography takes 41%, our code and the standard library 36%, and no function over 8%. By estimate, more optimisation would gain little more than a second build costs.
- **Simulating at idle priority beside the fleets.** That might meet the target. But it would share their caches and hyperthreads, and a container's quota ignores priorities. A run that fails by chance costs more than three minutes.

## A cheaper simulator, after all

The profile was flat only by function. By caller, over a third of a run was the checks of disks, which derived the fleet's keys, copied the machine and opened each file, every time.

| twelve seeds, one run each on a busy machine | CPU, s |
|---|---|
| before | 23.7 |
| the checks keep their keys, share files between copies, and reread only a file that has changed | 15.4 |
| and a build at `opt-level=3`, which only CI's long run makes | 11.6 |

The fingerprint was the same in all three. The stage took 446 s on twenty shared cores, where it had taken 1,077 on 32.
Seven planted bugs were run again, most of them of disks, and all are caught. `ready-with-holes` first survived, since its patch named only a line's number and had drifted by one.

Ten tests of over 6 s also moved to the slow run, unchanged. `cargo test --workspace` then took 256 s on two cores, where it had taken 444.

All of `.ci/run` then passed in 1,121 s at 8d6ea45c. Most of its builds were warm, so that does not show the target met from a fresh clone.
