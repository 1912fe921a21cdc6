# The journal

One entry for each decision: the problem, the options with their figures, and the mistakes. An entry tells how things stood
when it was written, and the [architecture](../docs/architecture.md) how they stand now. "The prototypes" were throwaway
programs that came before this repository, and "the starting design" is the plan drawn from them. Neither is kept here. "The first version" is this
repository before gateways and sealed calls, when each phone had a TLS connection to a box. Entries use the code's own words, which [the glossary](../docs/architecture.md#glossary) translates.

## Ten to read first

1. [How others count guesses](counting-guesses.md): why the count comes before the comparison, and why not OPAQUE.
2. [One round trip](one-round-trip.md): ten guesses from five logs, and the designs that lost.
3. [Using Raft](raft.md) when no disk can be trusted.
4. [A reopening names positions](reopening-by-position.md): telling a power cut from a rollback.
5. [Sealed calls](sealed-calls.md): why gateways need no trust.
6. [The pepper](pepper.md): why a broken box is not enough.
7. [Abandoned forks](abandoned-forks.md): how one rollback gave 49 guesses.
8. [Bounding a rollback on TPMs](bounding-a-rollback.md): what today's hardware can and cannot promise.
9. [Bugs found by simulation](bugs-found-by-simulation.md).
10. [Stretching while the person types](typing.md): where the wait really was.

[The bugs](bugs/README.md) that independent reviews reproduced have a folder of their own. [The weakenings](weakenings.md) says how each place ended where a document said less than a promise, with [the arguments](weakenings-argued.md). Every other entry follows, by subject.

## The guess

- [How others count guesses](counting-guesses.md), and why we do not use OPAQUE
- [The exchange's suite](exchange-suite.md), key wrapping and normalisation
- [Which typed texts are one password](password-spelling.md), and how a record shows its rule
- [Smart punctuation](smart-punctuation.md): why some new passwords are refused, and not folded
- [The baseline](baseline.md): the first version that worked, in two round trips
- [One round trip](one-round-trip.md): ten guesses from five lanes
- [Shutting the far lanes first](shutting-far-lanes.md), so that a worn account keeps its nearest one
- [`wrong` in three round trips](wrong-in-three-round-trips.md), and timers that follow the map
- [Changing and erasing a record](changing-a-record.md)
- [A forgotten password, and deletion](reset-and-deletion.md)
- [A successor fleet](a-successor-fleet.md): park, leave, arrive
- [Moves and rollbacks](moves-and-rollbacks.md): a copy is named by its record, and waits for the floor
- [Two fleets, one table](two-fleets-one-table.md), and a notice for what does not move
- [Two fleets, one history](two-fleets-one-history.md): which fleet settles a doubt
- [Moves, events, scopes and generations, reviewed](moves-and-events-reviewed.md): a wrong root, an evicted copy, and a count that a stranger reset
- [Typos must not spend the allowance](refunds.md)
- [One anchor](one-anchor.md): how the fleet knows a typo that is typed again
- [A broken box must not be enough](pepper.md): a pepper from the account service
- [Three holes in the budgets and in `enrolled`](budgets-attacked.md): guesses taken before the owner came, writes spent by a few, and an answer after a lockout
- [The identity point stays](the-identity-point.md): what of `x = 0` is left to the hardware
- [Sealed calls](sealed-calls.md): the channel moves from the connection into the message
- [Attacks that fail](attacks-that-fail.md), and what some that work take

## No disk is believed

- [Carried heads, and lanes that forget](carried-heads.md): ruling on an account that is on the disk
- [Segment files](segments.md): accounts on the disk, in pages that prove absence
- [When a box counts as a copy](wholeness.md): one state for votes, readiness and seats, and what proves that a page is lost
- [Present before whole](presence.md): a box votes while it reads its disk, and nothing is given up for it until it has
- [Purging erased records](purging.md): within ten minutes, without rewriting the disk
- [Noticing that two ledgers differ](comparing-ledgers.md)
- [The store](the-store.md): one rule for restarts, rebuilds and repair, and why holes went
- [Converting a disk of release 0.1.0](converting-a-disk.md), without ruling on what may not be committed
- [Epoch keys](epoch-keys.md): kept only in chips, and erased only when a box's own disk can do without
- [A billion accounts](a-billion-accounts.md): the store at size, what was real, and what it took
- [The store's last targets](the-stores-last-targets.md): memory with few accounts, a wiped site, a restart, and both stores compared
- [Epoch keys, attacked](epoch-keys-attacked.md) on real processes
- [The store and the conversion, attacked](the-store-attacked.md) with hostile disks
- [Using Raft](raft.md), and [keeping it in one folder](consensus-in-one-folder.md)
- [The ledger is a list of facts](ledger-as-facts.md)
- [A reopening names positions](reopening-by-position.md)
- [Reopening: freeze first, then choose](freeze-then-choose.md): one signing, stranded boxes, and the standing permit
- [A reopening names incarnations again](orders-name-incarnations.md), in a form that release 0.2.0 can check
- [Substitutes in a reopening](substitutes.md)
- [A reopening beside a majority that still votes](reopening-beside-voters.md) forks no log
- [Reopening and the seats, reviewed](reopening-and-seats-reviewed.md): a dishonest operator, and a check of the changed tests
- [The store, seats, reopening and epochs, read for new trust](new-trust-reviewed.md): a takeover that did not fit, and what the seed and a disk give
- [Amendments](amendments.md), and whose chip counts
- [Hosts that lie to the ceremonies](lying-hosts.md): eras one at a time, signed reports, and the fleet file
- [Changing the seats](changing-the-seats.md), one step at a time, which log 0 decides
- [Ceremonies that survive a typo](ceremonies.md), a hostile folder and years of amendments
- [Custodians' keys in OpenSSH](openssh-keys.md)
- [The stand-in chip's file](stand-in-chip.md)
- [Marks in two pairs](marks-in-pairs.md): two syncs before an acknowledgement, and why not one
- [Two syncs, with three blocks of marks](two-syncs.md): an intent beside the journal, and a start that syncs its files at once
- [A quicker start on slow disks](a-quicker-start.md), and the soak there
- [A chip made of a TPM](tpm-chip.md), and approved releases
- [What an operator hands to an approved release](tpm-host.md): the bus, the environment, links, a planted key, and why retiring stays unbounded
- [A boot image with no way in](boot-image.md): why Linux is built from source, the disk, the operator's channel, and attesting many chips
- [The TPM chip, attacked](tpm-attacked.md): a replayed quote, a false founder, and marks that never grow old
- [Bounding a rollback on TPMs](bounding-a-rollback.md) to 25 minutes, and keeping retired custodians out of office
- [No way out of a chip](no-way-out-of-a-chip.md): test fleets, and the box as a program of its own
- [The mended TPM chip, reviewed](tpm-bound-reviewed.md): leaders that kept no time, a fork within an era, and what held
- [Abandoned forks](abandoned-forks.md): why one rollback gave 49 guesses
- [A minority must refuse](a-minority-refuses.md)

## Speed, floods and size

- [A box's threads and links](box-threads.md)
- [A gateway's threads](gateway-threads.md): one pump, in rounds; and [a cheaper gateway](a-cheaper-gateway.md)
- [Which box gets a call](gateway-routing.md), and when a box counts as dead
- [Floods at a gateway](gateway-floods.md): a million passes, each used seldom
- [A starved gateway](a-starved-gateway.md): what a flood costs it, and sending phones elsewhere
- [After an overload](after-an-overload.md): new people go before those who were refused
- [What feeds an overload](what-feeds-an-overload.md): long rounds, standing queues, probes and handshakes
- [Each part of the price, taken out](the-price-in-parts.md), and the count of tuned numbers
- [HTTPS in a crowd](https-in-a-crowd.md): fewer packets, turning phones away before the handshake, and leaving a silent gateway
- [Sealed calls on 45 machines](tuning-on-45-machines.md): the beat, few boxes or many, and one datagram or two
- [Their runs](runs-of-sealed-calls.md), beside the first version
- [The target, on separate machines](the-target-at-scale.md): the storm, mass enrollment and peak on 15 boxes
- [The limit, 45 boxes and large disks](limit-and-size-at-scale.md), on separate machines
- [The target on separate machines, again](the-target-again.md), with a rotation and a million deletions
- [The target on separate machines, a third time](the-target-a-third-time.md), with large disks
- [The target on separate machines, a fourth time](the-target-a-fourth-time.md): the storm, broken links, overloads, and 45 boxes with large disks
- [Where the time goes, at full size](where-the-time-goes.md): one table of steps, machines and limits; where 45 boxes break; and the storm again
- [CPU for each try](cpu-per-try.md): what helped, what did not, and the miss
- [A quarter less CPU for a try](a-quarter-less-cpu.md): cheaper cryptography with the same bytes, and what aws-lc does not gain
- [Calls in rounds](calls-in-rounds.md): what batches gain, with vectors and without, and the two targets that they miss
- [A try after the audit](a-try-after-the-audit.md): 1.8 times the tries of 0.3.0, the roofline, and what gained nothing
- [Gathering calls](gathering-calls.md): rounds of 2 ms that were not kept, a box at 100 µs a try, and a follower's costs
- [An audit of every result](an-audit-of-every-result.md): why the password exchange is in vectors again, and what planted faults showed
- [Curve arithmetic in vectors](curves-in-vectors.md): half the cryptography for a lone call, a quarter in eights, and its safeguards
- [The curves on AVX2](curves-on-avx2.md): the same field and proof by fused multiply-adds, at 2.5 times the library's speed
- [A box's CPU on the new store](cpu-on-the-new-store.md): the limit against 0.1.0, and each part against its roofline
- [The final timings](final-timings.md): the limit against 0.1.0 on equal terms, and calm waits against it and the first version
- [Every microsecond of a try](every-microsecond-of-a-try.md): a whole box profiled, a quarter more tries, and each part against its roofline
- [A cheaper storm](a-cheaper-storm.md): fewer hedges at busy boxes, a lighter vault thread, and what gained nothing
- [Pacing the store](pacing-the-store.md): where the slowest 1% waited for merges, the scrub and a rotation
- [The storm on the world map](the-storm-on-the-world-map.md): finding the nearest living site, spreading calls while sites return, and what a flood really adds
- [Sending each entry once to a site](relays.md)
- [A common beat](a-common-beat.md), and half a site at a time
- [What wakes 45 boxes](what-wakes-45-boxes.md): the frames, the roofline, a needless wait of 3 ms, and the slow start
- [Naps, and smaller rounds](naps.md): who wakes and why, links that wake nobody, and a fifth fewer syncs
- [What applying a try costs](applying-a-try.md)
- [Shorter pauses](short-pauses.md) when a leader or a site goes
- [Wide links that lose packets](lossy-links.md)
- [Bypassing a link that has just fallen silent](bypasses.md), at no cost in calm
- [Quicker elections](quicker-elections.md) that keep the pre-vote and the timeout
- [Bounding connections](connection-limits.md)
- [Gateways prove a key](gateway-keys.md), in place of reputations
- [Counting a pass in one place](counting-in-one-place.md), in place of gossip through the logs; and [counts that grow](counts-that-grow.md)
- [The cliff](the-cliff.md): why more load got fewer people served
- [Refusing once](refusing-once.md), [three inboxes](three-inboxes.md) and [refusing in the network driver](refusing-in-the-driver.md): a gateway that is short of CPU
- [Two states of a full gateway](two-states-of-a-full-gateway.md), and what phones' timers can save
- [Trying to starve people](starving-people.md) under the new admission, and overloads on a quiet machine
- [Forgotten passwords](forgotten-passwords.md) draw on all lanes' allowance
- [Admission](admission.md), and [the same without connections](admission-without-connections.md)
- [One queue in place of six gates](one-queue.md), and what else was taken out
- [Two replayed calls starved everyone](replayed-calls.md); and [floods that fill a core](floods-that-fill-a-core.md)
- [What kept the fleet down after an outage](after-an-outage.md)
- [The client's failover](client-failover.md), when it spoke to boxes
- [The client's timers](client-timers.md): racing datagrams against HTTPS
- [Getting away from a slow gateway or a dead site](hedges.md): acknowledgements, one hedge, and probes while typing
- [When the answer is late, or the whole site is](late-answers.md): a hedge for acknowledged calls, probes in a browser, and the timers that went
- [The wait when sites fail, on three maps](sites-that-fail.md): 175 ms more, where 130 was the aim
- [Where a right password's milliseconds go](where-the-milliseconds-go.md): two races mended, and no timer worth removing
- [What a site's death adds](a-sites-death.md): an earlier hedge, a site whose lane is open, and a busy site told from a dead one
- [Who waits longest in calm](who-waits-longest.md): ordinary tries, the price of a shorter beat, and which lane a late typo shuts
- [Leaders are chosen by one cost](one-cost.md), judged against the fleet's median
- [Leaving a slow leader](a-slow-leader.md): a try takes the quickest lane
- [The first contact](first-contact.md): racing addresses, and no wait for DNS
- [Stretching while the person types](typing.md)
- [A write is answered before it is settled](answer-before-settling.md)
- [One bookmark for all writes in doubt](one-bookmark.md), why it is no shorter, and [its review](bookmark-reviewed.md)
- [One record of an account's doubts, across two fleets](one-record-of-doubts.md)
- [One `Backup` object for apps](one-backup-object.md): five rules, a free check of the password, and a recovery code
- [An independent trial of `Backup`](trial-of-backup.md): an app from the guide, and attempts to lose its key
- [What clears a client's doubt](client-doubt.md)
- [Which new passwords are refused](weak-passwords.md)
- [Filling a fleet](filling-a-fleet.md), and loading its ledger
- [A wrong guess in 30 bytes](memory-for-wrong-guesses.md)
- [Fetching records in stretches](fetching-in-stretches.md)
- [A rebuild that yields](pacing-a-rebuild.md), and crosses the wide area once
- [An absence costs what was missed](an-absence-costs-what-was-missed.md): an hour of blocks for a box that is away, and merges that hurry
- [A rebuild that finishes](a-rebuild-that-finishes.md): why a wiped site got 12 MB a second
- [Indexing in batches](indexing-in-batches.md): a rebuild at 63 MB a second, and the bad seconds at 600 million
- [Saving the tables by turns](saving-by-turns.md), so that a restart is short with no chore
- [The first runs at scale](first-runs-at-scale.md), on five machines
- [Ten years of ledger](ten-years-of-ledger.md): saved tables, and a budget for writes
- [Ten years in 48 GB](ten-years-in-48-gb.md)
- [Taking the storage apart](storage-in-parts.md)

## Running a fleet

- [Stopping and restarting boxes](graceful-stop.md)
- [Where a stand-in's key is kept](a-stand-ins-key.md)
- [Moving a box to another address](moving-a-box.md)
- [The fleet's file over the air](fleet-file-over-the-air.md): signing only what was ordered
- [Versions of formats](versions.md)
- [A reproducible build, and an upgrade across formats](releases.md)
- [Upgrades that roll, and a kept fleet](rolling-upgrades.md)
- [Restarting in waves](restarting-in-waves.md)
- [A prober](prober.md) that holds no key and spends no guess
- [A feed of events](feed-of-events.md) for the account service
- [Scopes, a budget for deletions that lasts, and generations of names](scopes-and-generations.md)
- [Checking what operators use](operations-checks.md)

## How we know

- [A fleet on one machine](local-fleet.md)
- [The load generator](load-generator.md), and [the same through gateways](load-through-gateways.md)
- [Every other call](every-other-call.md), timed against 0.3.0
- [A lean generator](a-lean-generator.md), and the command that finds the limit
- [The figures that release 0.1.0 gave](figures-of-0.1.0.md), and its targets
- [The figures that release 0.3.0 gave](figures-of-0.3.0.md), most of them of earlier builds
- [The figures of 0.4.0 on one machine](figures-of-0.4.0.md), by turns with 0.3.0, and each target as met or missed
- [Release 0.1.0 under the harder workloads](baseline-of-0.1.0.md): the baseline
- [The soak](soak.md), and what it found
- [Memory that stayed after a fault](memory-after-faults.md)
- [The history checker](history-checker.md)
- [Bugs found by simulation](bugs-found-by-simulation.md)
- [Runs of the simulator, the models and the planted bugs](test-runs.md)
- [A shorter `.ci/run`](shorter-ci.md)
- [A hostile gateway in the simulator](a-hostile-gateway.md), and [load in it](load-in-the-simulator.md)
- [A hostile host in the simulator](hostile-host.md): a ledger kept on loan gave a retired chip its seat back
- [A model of seats, marks and reopening](model.md)
- [A model of lanes](model-of-lanes.md)
- [Fuzzing](fuzzing.md)
- [A hostile operator](hostile-operator.md)
- [Tokens, names, and a flood with neither](tokens-and-names.md): three holes that a review found
- [The six holes, tried again](six-holes-again.md) after sealed calls
- [The eight holes, tried again](eight-holes-again.md): five more in the mends, and a check of the changed tests
- [A second client](typescript-client.md), from the document alone, and [its port to sealed calls and browsers](browser-client.md)
- [Stretching while the person types, in a browser](typing-in-a-browser.md): no package could be stopped midway
- [One script of cases for every client](script-of-cases.md)
- [Kotlin and Swift over the Rust client](kotlin-and-swift.md)
- [A trial by a newcomer](trial-by-a-newcomer.md), in five settings, and what tripped it
- [What custodians and operators lacked](tools-for-operators.md): a release of the tool, a gateway that says what is wrong, and real waits
- [The audit's client, for sealed calls](audit-of-sealed-calls.md), and what its first run found
- [The audit of peppers, hedges and budgets](third-audit.md), and the finding that it left open
- [The audit after the kernel was split off](fourth-audit.md): the same runs, a gateway that stalls, and one check that still fails
- [The check of the promises, after the fixes](check-of-promises.md): every run, and scenes with the faults behind the known bugs
- [The promises, checked after 0.3.0](promises-checked-after-0.3.0.md): presence, the marks, short faults and the upgrade, together
- [Every scene, on 0.4.0](every-scene-on-0.4.0.md): each run, and where the late answers came from
- [The last checks of 0.4.0](the-last-checks-of-0.4.0.md): the frozen audit, the soak and the youngest mechanisms, on 45 boxes
- [Fewer tools, and a quick test command](fewer-tools.md): one runner, one judge and one preloaded library
- [The procedures, walked](procedures-walked.md) as they are written, and cut short
- [What the fixes cost](what-the-fixes-cost.md)
- [Timing the fixes after 0.3.0](timing-after-0.3.0.md), on 45 boxes and at the limit of five
- [Timing the vectors, two syncs and fewer wake-ups](timing-two-syncs-and-vectors.md) against 0.3.0
- [Timing the naps and the cheaper gateway](timing-naps-and-the-gateway.md) against 0.3.0, and whether they slowed full boxes
- [Nineteen conflicts between the documents](nineteen-conflicts.md), and how each was settled
- [A shorter manual](a-shorter-manual.md), which stayed far above its target
- [A reset that other writes overtake](overtaken-resets.md): a bound that it did not need, and a check that still fails
- [Sealed calls, reviewed](sealed-calls-reviewed.md): what an attacker with every gateway could and could not do
- [The layout of the code](layout.md): folders with no circle, plain words, and the constants in one place
- [The kernel](kernel.md): a wall that the compiler keeps, and what had been true only by good manners
- [A third attack on the box](third-attack-on-the-box.md): checks that only an honest host made, and a sixteenth try that stops every box
- [The platform](platform.md): what a hostile host could have done through each call, and what it still can
- [One way to do each thing](one-way-to-do-each-thing.md): what was doubled, what stays so, and the protocol's two halves
- [A first reading](a-first-reading.md): the rule and one recovery, traced from the repository alone
- [Timing before the commit](timing-before-the-commit.md): right against wrong passwords, with a clock
- [Saved tables, the budget for writes, later files and peers' clocks, reviewed](late-additions-reviewed.md)
- [The pepper, closing and the one queue, reviewed](pepper-and-closing-reviewed.md): junk that starved a box, and a pepper inside a token
- [A third attack from outside](third-attack-from-outside.md): a gateway that is late on purpose, one pass on every connection, and a chosen pepper
- [Twice the limit](twice-the-limit.md): small boxes keep 76 to 89% of their best, and a ration at the gateway was not kept
- [The curves on AVX2, and the path to the commit, reviewed](avx2-and-the-call-path-reviewed.md)
- [The three inboxes and the clients' new timers, reviewed](gateway-and-clients-reviewed.md): a site that held a phone, and a backlog of dead connections
- [Paired marks, the store's pace and restated charges, reviewed](pairs-and-pacing-reviewed.md)
- [Changed fault tests, reviewed](test-changes-reviewed.md), and [again after the split](the-split-reviewed.md)
- The first version's [runs](first-version-runs.md), [reviews](first-reviews.md) and [audits](first-audits.md)
- [Upgrades go one way](one-way-upgrades.md): leaving format 5, and a ceiling for the kernel
- [The kernel's seven rooms](seven-rooms.md)
- [Before the first release](before-the-first-release.md): the changelog up to 0.1.0
