# Before the first release

The changelog as it stood at `aa270df3`, which became release 0.1.0. Formats still changed freely then, so each change meant founding a test fleet again.

**Found your test fleet again.** The charter, the records, the disk, the links and the credentials have changed since `06d61c3`, and the disk and the links again since `565bd16`.
Since `4d1ed8c` the disk is version 4, the links between boxes 5, receipts 4, order files 3, chips 2, and the fleet file 4, with new records and sealed messages. So make new chips, and give apps the new library with the new file.

## Security

- After a failed sync, a restarted box could count on bytes that were only in the page cache. Every start now reads from the disk itself.
- A box that restarted, or missed a reopening, dropped its journal unread, though it might hold the only copy of a key. It now takes such records from it. Disks and links are version 3.
- One damaged disk could stop a log, if the other boxes that had its latest entries restarted. Boxes now keep entries in memory until a majority has stored them, up to 192 MiB for each log.
- A reopening no longer needs a second order if it comes just as a paused box resumes. A box with an emptied disk is ready only once its journal has caught up.
- A charter or order that lists one release twice is refused. It could stop every box on a TPM for good.
- `order submit` no longer says that an amendment is carried out when it was drafted from a box that was behind, and an earlier one had the same terms.
- A box or gateway goes on when its standard error blocks. Such a box used to stop voting, and to swallow calls.
- Gateways pass over a box that answers pings and no calls. One such box in each site could keep everyone from being served.
- A leader whose links lose many packets or keep closing, or that is starved of CPU, now steps down if another box would do better.
- Rival reopening orders no longer keep the vault closed if one of them has a majority.
- A new chip, a release's retirement and `fleet restart` no longer stop a box through which alone the others reach each other. `/status` has `reaches`.
- A restarted box no longer waits for its seat until a failed route to a leader is mended.
- A box that reaches most others only through a neighbour now catches up past records that were replaced. It could stay without its seat, or keep a reopening from ending.
- With syncs of over 120 ms, writes of records queued without end, and new accounts were refused. They now share their syncs.
- A box fails `/ready` while its links lag, and while it lacks a ledger block that an absent box might have. One that is catching up no longer logs `records_unavailable` for records that were replaced, even if its leader is busy.
- While a log cannot commit, its boxes lend to those that rebuild with no limit, so the vault is back sooner.
- Leaders no longer step down by turns when all round trips take about 340 ms, and a box on lossy links stands later in elections.
- A box most of whose logs have committed nothing for 3 s, though they have entries waiting, refuses calls at once and fails `/ready`. Tries used to end `unknown` there.
- On slow links a box that rebuilt asked again for data that was on its way, until the other boxes could not serve. It now waits for it.
- `up --rtt-ms` now opens a fleet with a round trip of over 400 ms.
- `reopen` no longer leaves out a box that alone holds the latest entries, unless it is given `--despite-warnings`. `up` never does.
- A box could vote and show `/ready` while it lacked records, and keys were then lost with a minority of the disks. It now reads every record before it takes its seat, which makes a restart longer,
  and never gives up on one. `/status` has `whole`, `unchecked_records`, `unavailable_records` and `damaged_ledger_bytes`, and the alert `TooFewCopies` is new.
- On TPMs an ordinary reopening is now exact, and old files open nothing. After a majority loses power with no warning the vault stays closed, until custodians sign
  `reopen --give-up-exactness`, which the statement counts. Take the new `deploy/tpm.conf`, and propose unfinished orders again.
- A stand-in chip is sealed under `chip_key`, and a release needs it on a volume of its own: see the new unit and `deploy/install`. A seat gets the secrets once,
  and a stand-in that has not joined by the first reopening needs a new identity and a `new-chip` order.
- `order submit` fails for a retirement until every seat has signed that its TPM erased the release, and names those that have not.
- A start without `chip.marks` no longer destroys a vault on TPMs, and a TPM that says "not now" no longer stops its box.
- A host could set its clock back, and use an expired token. The logs now keep a floor under the time, from the tokens that they serve. Account services should set `nbf`. The disk and the links have version 3.
- After a rollback, a record that was written in the undone time could pass for the one in force. A record is now bound to its term, which takes two bytes of memory for each account.
- A TPM again lasts ten years at ten starts a day, and short cuts that force snapshots no longer wear it. The alert `TpmWearingFast` is new. The keeper no longer holds an idle session, which could have stopped its box on a real TPM.
- A quiet box kept erased records in its journal, encrypted. They now leave it within ten minutes.
- A box blinds the point that it multiplies, so a chosen share no longer has it work on zeros when the guess is right.
- `order submit` refuses to retire a release that the majority still needs, and a box on a TPM no longer crashes now and then as it stops.
- A host could keep a retired issuer's tokens working at its box, and delete accounts with them. Every log now voids what rests on them.
- After a rollback of some logs and not of others, accounts answered no try. They now give their key, or are locked again if any log remembers their lockout or deletion.
- A tenth wrong guess whose box had died could stay off the count, and so not erase the record. Boxes now look until it shows.
- One wrong pepper in 16 million passed its check, and right passwords then counted as wrong. The check now has 16 bytes, a record 185, and the fleet file is version 4.
- An app with an old fleet file lowered a record's cost when it changed or reset the password. It now keeps the higher cost.
- In Node a gateway could make `refresh` hang, or keep a core busy. It no longer can.
- A reset now has a receipt, so an app that restarts no longer spends a guess on the password that it replaced. `reset-password` and `repair` take `--after`.
- A machine whose entropy repeated could give an offline test of a password. It no longer does.
- Lost frames during a swap of seats could let two leaders commit different entries. So could a host that kept news of a commit from before a rollback. Both are mended.
- A body that came a byte at a time could exhaust a gateway's memory, or a phone's, and unsigned orders could stop a box. Neither can now.
- The allowance refills in three hours of service, so strangers can no longer spend it for good. It now only slows an insider: see [the allowance](../docs/runbook.md#the-allowance), and take the new alert `AllowanceRefillingFast`.
  A wrong try stays charged once, and a spent allowance refuses no reset.
- The extra writes are 1,125 million and not 15, which a million accounts cannot spend, even if all are picked for one log.
- Passes that hold many of a gateway's connections give way first.
- A token is no longer ranked as hostile after nine typos, or a status before each, where one stranger's flood could starve it. No one sender can take all that is served of hostile calls.
- A call that a box has opened and then shed keeps its rank when it returns. `hushvault_shed_total` starts at zero for every rank.
- Replays of a typo no longer lower the next try's rank. A box takes 32 MiB more memory.
- A crowd from a few addresses at a box's port for gateways turns out its own links, and not those of a gateway at another address.
- A flood with a fixed set of tokens no longer starves flooded accounts' owners or last guesses: the latest sign-ins and the least used go first. Gateways tell boxes of each pass's expiry and use. Account services should give all credentials one lifetime.
- Copies of a call outrank people at five boxes at most, and no longer shut out the gateway that carried them. A flood with fresh tokens ranks below people whose accounts it leaves alone.
  The metrics of admission have three new ranks, `flooded`, `common` and `strangers_finish`, and most calls of a calm fleet are `common`. Upgrade gateways with boxes, and take the new `ShuttingOutHonestCalls`.
- `new-chip` cuts the links of a retired box that still runs.
- Boxes, gateways and tools connect while a name server is down, and past an address that swallows packets.
- Repeating a change of password, `replace_key` or `erase` after `unknown` costs no guess, after `renew` and at a new cost too. For a new process there are *receipts*:
  `on_receipt` and `resume` in the libraries, and `--after` on the command line. Boxes answer a new call, the *recall*.
- In Kotlin and Swift, a call that is cancelled just as it takes effect counts as `Unknown`, and a repeat gives its result.
- A typo that is retyped after `unknown` shows the guesses that are left now.
- The Rust client reads at most 256 KiB on a connection, so a gateway cannot keep it busy with endless filler.
- A call has one deadline, both halves of `change_password` included. A phone that was frozen during a call still leaves a silent gateway.
- A fleet can have a *pepper* from the account service, and then a broken box can test no password. Founders must choose, and losing its secret loses every key.
  `hushvault pepper` keeps that secret in shares.
- Every new custodian must sign the order or the charter that names them, so a typo can no longer close the vault for good. Printed keys have a type and a checksum.
- `order sign` shows an order and asks before it signs, unless given `--yes`. It takes OpenSSH keys, with a passphrase or through `ssh-agent`.
- After one rollback, a box could be restarted on the abandoned ledger and give more than ten guesses. It now refuses that ledger.
- Two replayed calls could starve everyone else. They no longer hide each other.
- An erasure no longer gives an insider free guesses, and an account that writes often draws on a budget apart.
- An enrollment that is sent again after a lockout hears `locked`, and `enrolled` comes with `guesses_left`.
- A release from `deploy/build` opens only `/dev/tpmrm0`, sends secrets only to the TPM that it has proved, and follows no link among its files.
  It refuses the settings for tests: `tpm.connection`, `tpm.advance_ms`, `tick_ms`, `relays` and `site_delay_ms`.
- Inspectors must use `hushvault tpm endorsement`. The old recipe could certify a key that the operator had planted.
- On TPMs one reopening undoes at most 25 minutes of service, and no amendment, so retired custodians stay retired. `order sign --since` is gone.
- Retired custodians can no longer reopen with a list of custodians from a rolled-back history, and an order's file can no longer hide a warning or show false signers.
- One run of `reopen --custodians` signs for one era, so hosts cannot collect a second rollback by hiding the first.
- Junk in the shape of a `finish` could starve a box. A stranger's `finish` now ranks below a gateway's calls.
- A client sends no token that holds more than a JWT, and commands never print credentials that were given as a path.
- After a rollback on TPMs, a ticket or a proposal from before it can no longer act, and an account's sixteenth try no longer stops every box.
- Damage to a chip's newest rollback counters no longer sets them back. That takes one more sync before each acknowledgement.
- The TPM chip is marked as experimental.
- A box is now a kernel, a platform and an untrusted host. The code to trust fell from 17,460 lines to 11,900. A disk or chip that cannot be read stops the box, and no longer passes for an empty one.

## Apps

- A typo that `resume` reports is given back to the fleet's allowance by the next right try, as other typos are.
- `batch` says so if a line exceeds 64 KiB or its `id` does not fit in 64 bits, and does not run it.
- By HTTPS, a few paused gateways in a row could use up a call's deadline in Rust, Kotlin and Swift. A phone now finds one that is running. An app's own `Transport` must pass on the shutdown of a stream.
- If only some gateways took datagrams, and those refused, the Rust client never asked the others by HTTPS. It now does.
- In Kotlin and Swift, a call that was cancelled before it began put the one before in doubt again, so a password that had since become right did not get the key. **Take `account.watch()` before each call, and read `mayBeCommitted` there.** In Rust, take a new `watch` for each call.
- A password that was typed again after `unknown` could hear a plain `wrong` although it had become the right one. **`Wrong` now says whether it is outdated.**
- In TypeScript, a repeat after `unknown` could take a gateway's old answer: a count that had since fallen, or `enrolled` for an account that had been deleted.
- In Node, after a garbage collection, the end of one account's call could have another's refused, for `no_worker`.
- A write that loses the account's last version to a rival is `invalid`, where it ended `unknown`.
- Keys that were pressed before the password prompt became part of the password, and cost a guess. The command now fails, and tries nothing. A script must wait for the prompt, or use `--password-stdin`.
- `resume` could say `NotYet` although an earlier write in the receipt had taken effect, or another device had overtaken it, and the old password then cost a guess. It now recalls every entry.
- With several writes in doubt, or one that never left, `resume` did not say which had taken effect, and an app could ask for the wrong password. **Read `account.news()` after `resume` and after any `EarlierChange`:** it says which password to ask for, and `--after` prints it. **After a new key was in doubt, keep every key until `recover` shows which is in force.** Receipts are version 4, and older ones are invalid.
- In Kotlin and Swift, a write that was cancelled in mid-call and then repeated could hear `Changed` or `Enrolled` for a record that another device had replaced. And a cancelled `resume` of a damaged receipt put the call before in doubt again.
- Passwords that were typed ahead of the prompt could be left for the shell. They are now dropped, even if the run ends before its prompt.
- TypeScript judged the strength of a new password differently if it began or ended with U+FEFF or U+0085.
- A run with `--after` that was `denied` printed no receipt, though the earlier run was not settled.
- `resume` and `--after` gave a plain `wrong` for a password that had become right. It is now outdated, as a repeat's is. A receipt may have a new flag, which older clients call invalid.
- If a network began to drop long datagrams after one answer had come, the Rust client never turned to HTTPS. It now does when a call stalls for the third time.
- In Kotlin and Swift, a cancel that lost a write's result made the `Account` forget its other calls in doubt, so a retyped typo was a second guess.
- One gateway could have a call `denied` at its deadline, if no other brought an answer. It is now `refused`.
- On a network that drops long incoming datagrams, the Rust client kept leaving HTTPS, and calls reached their deadline. It now stays.
- Writes that raced others could end `unknown` while disks were slow. A change now takes three commits where it took four. Disks and links are version 4.
- A call with a wrong pepper that loses to a repair is `denied`, where it ended `unknown`.
- In Kotlin and Swift, `resume` could say `Changed` for a call that was cancelled before it began, and the next write could hear the success of one that another device had undone. Both now say `Unknown`. After any cancel, `resume` reports a write that took effect as `EarlierChange`.
- In Kotlin and Swift, a cancel that lost the refusal after `NotYet` let the next call spend a guess on a password that another device had changed. That call is now refused too.
- A run with `--after` that sent no change printed the earlier run's receipt as its own, so a third run could say `changed` for a password that was never sent. It now says `unknown`.
- The guide for apps could be read as saying that nothing was written when `resume` gives `Unknown` for `EarlierChange`. Keep both keys until `recover` shows which is in force.
- With `nearest` in the fleet file, two sites could make a call `denied`. It now takes three, as the protocol says.
- In TypeScript, cancelling one account's call while the worker loaded had every other account's call refused, even one that had yet to ask for the worker.
- A `resume` that was cancelled before it began had the app delete its receipt, and the old password then cost a guess. **Give each new `Account` the stored receipt:** `storedReceipt` in Kotlin and Swift, `restore_receipt` in Rust.
- In Rust, `Watch::receipt` still marked a write as the latest after `intend_another_write`.
- With no site named and no gateway answering, the TypeScript client tells the app why within two seconds, where it took 3.6.
- By HTTPS, a few silent gateways in a row could use up a call's deadline. After 3 s of silence a phone now tries the others, four a second.
- A write that was made again after `unknown` could hear `enrolled`, `changed` or `erased` although the same `Account` had seen another device undo it. It now ends as `unknown`.
- `resume` and `--after` could say `changed` for a call whose write never left, or `refused` for an enrollment that was stored. They now say `unknown`. `on_receipt` is also called when another write begins.
- Resets rest for a recovery at its first loss, if no other write waits.
- Resets and recoveries are served on an account that is reset again and again. Resets that race may take effect together, and one password stays.
- Once `resume` has said `wrong`, the same request is a new try.
- A repair that races a reset with the wrong pepper is no longer lost. A reset that is repeated after an erasure and a reopening hears `no_account`, and not `unknown`.
- A wrong try whose answer was lost, and that an erasure then overtook, reports the count that it left, and not a later one.
- Rival writes wait in line, so the slowest phone no longer loses every race, and writes rest for a recovery that has lost twice. A reset that ended `unknown` can no longer outlast one that heard `changed`.
  The protocol has a new purpose, `reset`, a new aim, `recover again`, and a new answer, `same_key`, and `exchange` may answer any write.
- A reset with another key is `invalid` even while other devices keep rewriting the account. It could end `unknown`.
- A call that another device's write or erasure has overtaken no longer ends `unknown`. It goes on as if it had begun afterwards, so the loser of two changes of password hears `wrong`.
- Kotlin no longer throws on half a surrogate pair. In Swift a failure inside the library throws, where it ended the app, so `refresh` needs `try`. `URLSessionStack` reads at most 64 KiB of a reply.
- In a browser a call ends by its deadline, as `refused` with `no_worker`, if the worker's script stalls. A worker that dies in mid-stretch ends it likewise, after ten seconds.
- The TypeScript client works on Node 26, and on Node 20 a gateway's reply can no longer end the app's process.
- Passwords are normalised by Unicode 14 in every client, for ever. One that was enrolled with a later character that NFKC changes must be reset.
- The terminal keeps a tab in a password. After Escape, an arrow or another control key it tries nothing, where it used to drop keys and spend a guess.
- A box that had missed a repair could have the right password `denied`. Clients now ask for the current record first, with a new kind of `open`. Upgrade boxes before apps.
- A reset that other writes overtake now goes on until its deadline, and not for only four rounds.
- By HTTPS, a phone leaves a silent gateway after one round trip, and a crowded site before the handshake. A proxy must not buffer responses.
- Credentials are now a lasting secret. Commands take them from `HUSHVAULT_TOKEN` or `--token-file`, and `--token` is gone.
- A pass that lasts longer than a token may is refused. The account service has [a guide](../docs/account-service.md).
- A common password with digits, symbols or look-alikes added, such as `hunter2`, can no longer be chosen. One that is enrolled still works.
- Clients race a gateway's IPv6 and IPv4 addresses, and the fleet file can list them.
- Gateways acknowledge datagrams, and a phone leaves a slow gateway or a dead site after one round trip of silence. Upgrade gateways before apps.
  `stand_by`, in place of `prepare`, finds out before the tap.
- A phone also leaves a site that has acknowledged a call and is late with the answer, or that is slow while the person types. Browsers probe too.
- Every client stretches the password while the person types, if the app calls `typed` after each key. So does the terminal.
- A gateway acknowledges a `finish` over HTTPS too, so **a proxy must not buffer responses.** A crowded gateway sends new connections to other sites.
- A call whose stretching finds no memory now fails, where it used to hang.
- Ten minutes after an account is locked or deleted, the fleet forgets its tries. A later retry hears `locked`.

## Custodians and operators

- `order propose` warns of a reopening that may go back to a history which a rollback abandoned.
- A fleet in which every link or every disk is slow keeps its leaders.
- A connected majority now serves when routes between sites fail, when a leader's uplink lags, when syncs take 400 ms, and when a relay halts. Two candidates no longer tie for ever.
  A leader with cut or slow links logs `giving up log`.
- No reopening is drafted, signed or submitted that would discard a commit which any box reports. Its file holds every box's report, and an edited field draws a warning.
  So does an order that discards entries which a box has acknowledged.
- `order submit` retires no chip while the majority needs its vote.
- `order propose reopen` waits until the logs stand still, and for up to 30 s if the vault may only be electing. `order submit` says at once when an order has lapsed.
- `fleet status` recognises a closed vault that has an `unfounded` seat, and calls no box stranded while the vault does not serve.
- The tools sync each fleet file, order and key before they say that it is written.
- Take the new `install`, `install-gateway` and `provision`. A power cut could leave files empty that no later run replaced.
- A leader with a slow record file no longer keeps a rebuilding box from its seat.
- A box that stops just after its keeper has died leaves its TPM exact.
- `order submit` may be repeated for a reopening too, and custodians may sign one file at once.
- Take the new runbook, `install` and `install-gateway`. An install that was cut short can be finished, and an upgrade no longer undoes a new certificate or pass secret, or installs an old copy of the program.
  The orders for a flood are now two steps. `fleet status` tells a box that `has served in era N` from a stranded one, and `found` replaces no later `fleet.json`.
- A blank chip gets the secrets only from a box that serves, or from the founder before the first opening. `fleet` in its config keeps it from joining a stranger's.
- A fleet's first opening needs the box in seat 0, and only that box gives the secrets to founding stand-ins.
- A box itself refuses a `new-chip` order that would retire a vote which the majority needs.
- `founders` in the config, from `hushvault make founders`, keeps a stranger from spoiling a chip before the founding. The shipped config needs it filled in, and a release needs it or `fleet`. Chips are at format 2.
- A flood of connections to the peer port no longer keeps a box from linking with distant peers.
- Of two copies of a blank stand-in, only the first to ask gets the secrets. Links between boxes are at version 3.
- Runs of `fleet restart` take turns, and need no margin for a box that shows no vote. `fleet status` says when only a reopening may help.
- The pepper's drill succeeds while the account service has the wrong secret. `up` starts a fleet whose first seat has a new chip.
- A reopening that comes late no longer strands boxes. A box that is stranded all the same comes back by a new chip, or by `order propose reopen --stranded`.
- Custodians whose appointment was signed and never carried out can no longer reopen the vault.
- A box that moves to another machine gets a new chip. **If you have ever copied a chip, retire it.** `deploy/provision` installs a box, and may be run again.
- `install-gateway` refuses a `passes.json` that would replace every live secret.
- `deploy/build` also builds and packages `hushvault`, without its lab, with man pages and shell completions.
- `hushvault --help` groups the commands by who uses them. `recover` and its like take `--dir` for a local fleet.
- After a power cut, `fleet status` says that the vault is closed, and names the command that reopens it. Its JSON has `closed`.
  A box without a leader now shows as `has its vote` or `has no vote`.
- A power cut that spoils a whole disk block no longer closes the vault or takes records. Boxes write and sync more, and their disks have `spare-*` files.
- A box whose disk is full waits for room and keeps its vote, where it used to halt. One whose disk hangs sends its calls elsewhere. `fleet status` shows both as `waiting`,
  and calls the vault closed when a majority have halted. Its JSON has `stalled` and `halted` for each box.
- After an outage, boxes no longer all save their tables at once.
- Boxes save their tables by themselves, in turn, and rebuild a lost disk on five threads.
- A reopening no longer takes up to six seconds more when few boxes have the newest copy of a log.
- A box avoids a slow leader, and gateways go by a box's load. Calls wait in one queue, by priority, for 200 ms at most.
- Boxes and gateways give back the memory that an outage took. Use the new unit, which sets `GLIBC_TUNABLES`.
- A box does less curve work for a try, and its ledger takes less memory: see [capacity](../docs/performance.md#ten-years-on).
- After a reopening, a box with an older copy opens it at once, since it may hold the last sound copy of a record.
- `order submit` waits for an amendment on slow TPMs, where it used to report a failure.
- A reopening no longer grows with each change of custodians.
- A gateway is not ready if its certificate is out of date or its `site` cannot exist, and it logs why. The alert `CertificateEnding` gives three weeks' notice.
- Metrics show how long calls and commits take, the release, and free disk. The dashboard begins with each site's slowest 1% of recoveries, and shows gateways.
- `order submit` retires a release only if the boxes that it reaches show a majority on the releases that stay.
- `fleet restart` no longer takes a box that missed one report for restarted.
- `fleet status` succeeds while the vault serves, even if most boxes lack a record or are checking their disks. It then says to take no box away, and `--json` has `serves`.
- A reopening leaves out a new chip that is still catching up, and draws no false warning for it.
- A chip from another factory logs why it cannot join. Keep `factory.key` for the fleet's life.
- `up` and `found --dir` keep a later edition of `fleet.json`.
- `fleet status` says when a chip is retired, and counts no vote for it.
- `fleet status` shows a ledger block that is on no box, and `--json` has `lost_block`. `fleet restart` then needs `--despite-warnings`.
- `order submit` no longer blames restored machines for an order that has lapsed or was carried out. `order propose` waits for the logs that a refused order has opened.
- If a reopening fails because a change of custodians is in doubt, `order submit` says who must sign, and when to give `--after`.

## Testing

- Workloads have the faults `slow` and `slow_disk`, and an attack that replays calls. A benchmark types a password and times the wait from the tap.
- The audit's tools cover peppers, budgets, hedges and saved tables, under cuts, slow links and lost writes.
- New workloads cover slow machines, a crowded site, and a rebuild and a restart at full size.

## Documents

- The documents are shorter, and use standard terms. [One page](../docs/proofs.md) argues that there is no eleventh guess.
- The runbook no longer describes hourly certificates, `/v1/` or box addresses in `fleet.json`. Moving a box now includes the gateways' configs.
