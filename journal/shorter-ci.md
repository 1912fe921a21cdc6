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

## One queue

At `4a3cfe02` a run took 40 to 50 minutes on 32 cores. The aim was 25 from a fresh clone and 15 on a second run.
The machine was shared, at a load of 35 to 125, so each figure here is CPU time from one run. The first whole run, from a fresh clone and beside other builds, took 1,979 s and 38,600 s of CPU. So 32 cores need at least 20 minutes from cold. The simulator has 9,300 of those seconds, and the two builds of a release 3,600.

| change | gain |
|---|---|
| The fleet tests built their servers with `cargo build`, whose features differ from those of `cargo test`. So the kernel, the host and about 100 dependencies were compiled twice. Now they ask for the tests' own build. | The README's tests compile nothing while they run. They did for five minutes of three cores, by an earlier measurement. CI did it in three folders. |
| The newcomer's build is the one that every other stage on stand-ins uses. Only its cargo home is special. | One cold build less: about 2,300 s |
| `package."*"` had `opt-level = 3`, which reaches macros and build scripts too. Now the profile has that level, and our crates are named for a lower one. | Dependencies fall from 725 to 435 s in each cold folder. Our crates rose from 1,171 to 1,247, through slower macros or noise. |
| No line tables | Our crates fall from about 1,490 to 1,171 s, and the kernel alone from 85 to 73, or in a release from 82 to 74. The `hushvault` program falls from 141 MB, in an incremental build, to 39. |
| Four build folders begin as a copy of the TPM build's dependencies. | Not measured alone. The simulator's build still compiles some 70 small crates, whose features differ, but not AWS-LC, rustls or protobuf. |
| No barrier. A job starts when its own build ends, and what races no clock runs under `SCHED_IDLE`. | The first phase took about half of a run. |
| The fleet tests are dealt into 14 shares of four cores, and two of nine for large fleets. The clients' checks and the upgrades are jobs too. | No fixed group of cores is the last to end. |

A cold `cargo test --workspace --no-run` now takes 30 minutes of CPU, and the tests took 6 minutes on two cores. `cargo build --release` takes 18 minutes of CPU.

Idle priority was rejected above without a measurement. A share of 46 tests on TPMs passed in 141 s on four cores, beside idle-priority compilers and a load of 75 to 98. It used half of those cores.

The tests are the same. Listed by the old scripts' filters and by the new jobs, on the same programs, there were 378 on TPMs, 247 slow ones outside the simulator and the models, and 114 of the simulator, with no difference. No seed, scene or planted bug changed.
Two things did. The stages on stand-ins run the programs of `cargo test`, which have its dependencies' features, and `install`, `release` and `shipped` cover the others. And most slow tests share four cores, not nine, still at five boxes to a core.

### What lost

- **`lto = "off"`** takes the kernel from 85 to 65 s, and to 59 without line tables. It cannot be set for one package, so it would change the cryptography's code under every timed test. Its effect on their speed was not measured.
- **`opt-level = "s"`** compiles no quicker: 48 s against 50.
- **A hot spot in the kernel's build.** We guessed at serde. No generic function is over 2% of its code.
- **No incremental builds by default** would save a first build a sixth, and cost every later edit far more. CI turns them off.
- **A compiler cache.** Its server would compile outside a job's cores and priority, and most of the time goes to our own crates, whose features or source differ in each folder. It was not tried.
- **A process for each test** would pack best, but only the test knows how many cores it takes.
- **Reusing a stage's verdict** on a second run was left out. A fault test that is not run shows nothing.
- **45 boxes in every demo.** Idle, they take 1.2 cores of a fast processor and 900 MB. They did open in 6 s on two, but a slower pair has no slack. So two cores get 15, four get 25, and eight get all.
