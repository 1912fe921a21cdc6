# The bugs

One file for each bug that an independent review found at `565bd16`, or that was found since: how it showed, who found it if that is known, its cause, its fix, what that cost, and its test.
A star marks one that is open, in whole or in part; [the known issues](../../docs/known-issues.md) list those. [The check of the promises](../check-of-promises.md) has the runs on the mended code. [What the fixes cost](../what-the-fixes-cost.md) together was measured too.

## Lost data, forked logs and wrong answers

- [An erased or changed record was still served](erased-record-is-still-served.md) \*
- [A ticket outlived a rollback](ticket-outlives-a-rollback.md)
- [An app that had seen an undone version was refused until it restarted](app-outlives-a-rollback.md)
- [A change of password could bring back a key that a rollback undid](change-outlives-a-rollback.md)
- [An upgraded fleet went on serving in format 5](upgraded-fleet-stays-in-format-5.md) \*
- [A restart of an upgraded fleet lost the feed's events](restart-loses-the-events-since-the-switch.md)
- [A rollback of one log undid lockouts and deletions](lanes-forget-a-lockout.md) \*
- [The feed said `wrong` after `deleted`](feed-says-wrong-after-deleted.md) \*
- [The feed reported a gap though live boxes had the events](gap-beside-live-boxes.md)
- [After a rollback, the feed's reader failed on its cursor for ever](cursor-ahead-of-the-fleet.md)
- [The feed's reader never got past a gap on a slow link](reader-never-passes-a-gap.md)
- [The feed took five times its memory](feed-takes-five-times-its-memory.md)
- [A fault in the vector code would have cost guesses](a-fault-in-the-vectors-costs-guesses.md)
- [Damage to a chip's file set its marks or its keyring back](two-spoiled-blocks-set-marks-back.md)
- [One signed reopening opened restored stand-ins again and again](order-opens-again.md)
- [`submit` counted on the copy of a box that had restarted](restarted-witness.md)
- [Boxes that were down hid the others' refusal](absent-boxes-hide-a-refusal.md)
- [A reopening chose between two histories by their terms](two-histories-in-one-reopening.md)
- [Two good reopenings at once kept the vault closed](two-orders-burn-eras.md)
- [A reopening fails if the only box with the freshest copy dies after the signing](second-signing.md) \*
- [The simulator demanded one signing of a first opening whose stand-in founder had restarted](first-order-needs-its-founder.md)
- [One start with a TPM's key files mislaid ruined them for good](mislaid-keys-are-ruined.md)
- [A copy of a stand-in reopened the vault without what its original had acknowledged](copied-stand-in-votes.md)
- [`submit` called an order carried out that a later one had cancelled](replaced-order-is-called-carried-out.md)
- [The runbook's wait after a theft ended while the stolen chip had its seat](wait-after-a-theft-ends-early.md)
- [`sign` said that boxes would refuse an order of 0.1.0, and they carried it out](old-order-is-said-to-be-refused.md)
- [A late cancellation gave a removed chip its seat back](removed-chip-returns.md)
- [A release was called retired though a TPM with the secrets still unsealed for it](retirement-skips-a-coming-seat.md)
- [A box with damaged blocks never read its segments](reload-skips-the-check.md)
- [The scrub never read a block's parity](scrub-skips-the-parity.md)
- [Mending a block's parity kept a full disk full](parity-holds-up-the-removals.md)
- [A reply with no bytes proved that a record was on no box](denials-make-a-box-whole.md)
- [A shrink removed every box that had the records](shrink-drops-the-copies.md)
- [A chip was retired on the vote of a box that had just died](chip-retired-beside-a-dying-box.md)
- [Boxes that each lacked another record mended none](different-missing-records.md)
- [One failed read made a box remove a sound block](unread-block-is-removed.md)
- [One spoiled page lost a whole segment, or closed the vault](one-spoiled-page.md)
- [A failed read of the double-write buffer lost a torn page](unread-buffer-is-dropped.md)
- [Small damage lost more than its own rows](bad-page-hides-a-good-one.md)
- [A page that was on no box stalled a rotation](lost-page-stalls-a-rotation.md)
- [One page that is on no box can keep every epoch's key](lost-page-keeps-every-key.md) \*
- [A bad sector under a lost page stalls a rotation](bad-sector-stalls-a-rotation.md) \*
- [A new chip for a stopped box made its last copy unreadable](retirement-erases-the-last-copy.md) \*
- [A stolen box's seat cannot be removed while the others lack a page](lacking-page-blocks-a-removal.md) \*
- [A repeated merge removed its sound output, and then met damage](merge-removes-its-last-output.md)
- [A segment that was written over a longer one left records behind its end](shorter-layout-leaves-a-tail.md)
- [Blocks that were kept for a lost page kept locked records](blocks-beneath-a-lost-page.md) \*
- [A box can pass for whole though a record that is back in force is blank](blank-outlives-a-rollback.md) \*
- [A locked record stayed in the files for two days](locked-record-lingers.md)
- [A box that was long away dropped entries that only its journal had](long-absence-discards-a-copy.md) \*
- [A voter that was catching up made an open vault look closed](catching-up-voter.md)
- [`fleet restart` and a pending replacement each counted on the other's box](restart-beside-a-replacement.md)
- [A box fetched one block over and over](one-block-fetched-for-ever.md)
- [A peer's block was written unread](a-peers-block-is-written-unread.md)
- [A start left a whole ledger for a later one with gaps](start-jumps-to-fetched-blocks.md)
- [A killed box reported a damaged block, which it had removed itself](killed-box-reports-a-damaged-block.md)
- [After a power cut, a box restarts on less than it had flushed](restart-falls-behind-its-flush.md)
- [Two leaders committed different entries at one index](stale-voters.md)
- [News of a commit outlived a rollback](commit-of-an-earlier-era.md)
- [A box gave up on records, and then said that it had them](gives-up-records.md)
- [A page's last copy was never offered](last-copy-never-offered.md)
- [One host's word that a record was superseded kept it off other boxes](superseded-lie.md)
- [A box took its seat after reading only its newest records](ready-with-holes.md)
- [A wrong `disk` in one box's config destroyed another box's journal](wrong-disk-folder.md)
- [A failed read passed for the end of a file, for damage, or for a failed write](failed-reads.md)
- [A box with an emptied disk was ready before its journal had caught up](ready-before-its-journal.md)
- [A snapshot took the place of a box's own journal](snapshot-displaces-journal.md)
- [A box dropped the record of an entry that it acknowledged while a snapshot waited](acknowledged-while-a-snapshot-waits.md)
- [One box's damaged record replaced the good copies, in the upgrade](missing-record-spreads.md)
- [After the upgrade, a log's takeover could be too large to commit](takeover-too-large.md)
- [A record of an abandoned fork could fill in for a missing one](two-forks-share-an-era.md)
- [Segments piled up beneath a record that no box had](segments-beneath-a-missing-record.md)
- [Repeated reopenings kept the last partitions from being cut](reopenings-starve-partitions.md)
- [A power cut took a fetched block as the box wrote it again](fetched-block-is-rewritten.md)
- [A box that was far behind waited for good for a third peer](two-peers-are-too-few-to-reload.md)
- [A torn block closed the vault for good](torn-block.md)
- [A malformed block with a true seal stopped a start](a-sealed-block-stops-a-start.md)
- [After a failed sync, a restarted box vouched for what was only in the page cache](failed-sync.md)
- [A box that started from saved tables did not check the ledger file beneath them](ledger-beneath-tables.md)
- [Damage to a chip's file set its counters back](chip-falls-back.md)
- [A start could put the only durable copy of a chip's marks or keys at risk](chip-trusts-the-cache.md)
- [Marks that were written early could close the vault for good](early-marks-close-the-vault.md)
- [An intent could outbid a TPM's last write](an-intent-outbids-a-last-write.md)
- [A retired issuer's key still deleted accounts](retired-issuer-outlives-its-order.md)
- [A reopening discarded what surviving boxes had reported](reopening-ignores-survivors.md)
- [Moving a box left its chip behind](moved-box-leaves-its-chip.md)
- [After a rollback of some logs, accounts answered no try](uneven-rollback.md)
- [The old fleet said `locked` of an account that had moved](deleted-after-leaving.md)
- [A move with a wrong root in the app's file lost the key](wrong-root-loses-the-key.md)
- [An enrollment destroyed a key in mid-move](parked-copy-is-evicted.md)
- [An app that leaves out a name's fleet gives it ten more guesses](a-fleet-that-is-left-out.md) \*
- [A stranger's record in the successor gave an erased name ten new guesses](stranger-resets-a-count.md)
- [A sign-in could end a name beyond deletion, in a fleet with no successor](sign-in-sends-a-name-nowhere.md)
- [A deletion said `no_account` of a name between two fleets](deletion-misses-a-name-between-fleets.md)
- [A deletion said `no_account` of a name that left meanwhile](deletion-misses-a-name-that-leaves.md)
- [A refused move left a copy that blocked its name](refused-move-leaves-a-copy.md)
- [A name that had moved and was then locked needed the old fleet](moved-and-locked.md)
- [A lock never reached the successor](lock-stays-behind.md)
- [With two fleets, a call outside its scope got an answer](two-fleets-outside-the-scope.md)
- [A repeated erasure said `erased` while a key was in force](erasure-confirmed-after-a-move.md)
- [A token for `enroll` spent nine guesses, with no event](self-signed-voucher.md)
- [A stolen sign-in could park over a key's only copy](sign-in-parks-over-a-copy.md)
- [A token with no scope could send a name nowhere, and a list was no scope](token-with-no-scope.md)
- [An inherited lock bypassed the budget for deletions](inherited-lock-is-free.md)
- [A token's limit of 24 hours was put to the time that it had left](token-lifetime.md)
- [A repair under a wrong pepper ruined a good record](wrong-pepper-ruins-a-record.md)
- [A repeated typo heard the count of a fleet that the account had left](old-fleets-count.md)
- [A rollback of the successor loses a key that had moved](successor-is-rolled-back.md) \*
- [What the old fleet has signed outlives its rollback](vouchers-outlive-a-rollback.md)
- [A `Backup` confirmed a record that a rollback had undone](backup-confirms-an-undone-record.md)
- [A move brought an abandoned copy into force](stale-copy-arrives.md)
- [An older app's second `park` ended the wait](a-second-park-ends-the-wait.md)
- [An order brought back a leaving that was never committed](a-leaving-comes-back.md)
- [A prepared app heard `no_account` for an account that had moved](prepared-app-hears-no-account.md)
- [A recovery of a later key had the id of an earlier event](recovery-hides-behind-an-earlier-one.md)
- [A write that the tenth guess had overtaken was acknowledged](early-answer-after-a-lock.md)
- [A tenth wrong guess stayed off the count](tenth-guess-untallied.md)
- [A lane read one row for ever, and a wrong try stayed off the count](forgetting-never-ends.md)
- [A quiet box kept erased records in its journal](journal-keeps-erased-records.md)
- [A box that has restarted into a closed vault keeps its journal](closed-vault-keeps-its-journal.md) \*
- [A quiet box kept a swept block until its next flush](swept-block-waits-for-a-flush.md)
- [A right guess could make a box multiply the identity](right-guess-multiplies-the-identity.md)
- [A glitch can make the audit's fallback a verdict](a-glitch-makes-the-fallback-a-verdict.md) \*
- [A box's `y` came from entropy alone](y-from-entropy-alone.md)
- [Empty batches used up the live check's turn](empty-batches-escape-the-sample.md)
- [A repair heard `changed`, and the record kept its wrong pepper](repair-counts-before-a-reset.md)
- [A try under another account's old ticket heard `locked`](borrowed-ticket-hears-locked.md)
- [A serving fleet went over to an abandoned history by itself](renewal-returns-to-an-abandoned-history.md)
- [Boxes of an abandoned history passed for ready](abandoned-boxes-pass-for-ready.md)
- [A box of an abandoned history may need a new chip](abandoned-marks-never-fall.md) \*

## Clients

- [A repeated `startOver` destroyed another device's newer backup](start-over-destroys-a-newer-backup.md)
- [Two devices set a password at once, and both heard `done`](two-passwords-are-done.md)
- [A move repeated a password that another device had replaced](move-repeats-a-replaced-password.md)
- [With no home, the anchor went to a folder that all users can write](anchor-in-a-shared-folder.md)
- [A `Backup` said `failed`, and forgot that it had replaced the password](failed-change-is-forgotten.md)
- [In a page, a new account brought a spent anchor back](page-revives-an-anchor.md)
- [In the example services, one person's name could pass for another's](a-name-passes-for-another.md)
- [A second run of a list deleted the key of a number's next owner](second-run-deletes-the-next-owner.md)
- [A run of deletions ended in success, and had not deleted everyone](deletions-succeed-undone.md)
- [The example page showed ten tries after every reload](page-shows-ten-tries.md)
- [A second tab of the example page wiped a live backup](second-tab-wipes-a-backup.md)
- [The example services ran only beside a healthy local fleet](example-services-need-a-local-fleet.md)
- [A repeated write claimed a record that the phone had seen go](repeat-claims-a-record-that-is-gone.md)
- [A typo cost a guess in a change that could never be made](a-typo-outside-the-scope.md)
- [A receipt answered for another call](receipt-answers-for-another-call.md)
- [A write that might yet arrive hid an earlier one from `resume`](not-yet-hides-a-change.md)
- [`resume` pointed to a password that it had found not to be in force](earlier-change-of-a-live-change.md)
- [After `PartlyDone`, an app could ask for a password that is gone](partly-done-hides-the-password.md)
- [An app that went by the news could back up under the wrong key](news-names-the-wrong-key.md)
- [A new key that arrived after the news of a try was never reported](late-key-unreported.md)
- [After a change that never left, `resume` could point to its password](a-change-that-never-left.md)
- [A wrong pepper passed the check, and the right password was counted wrong](a-wrong-pepper-passes.md)
- [An old fleet file lowered a record's cost](an-old-file-lowers-the-cost.md)
- [A repeated change cost a guess in the Rust client](rust-repeated-change-costs-a-guess.md)
- [A repeated change cost a guess in TypeScript](ts-repeated-change-costs-a-guess.md)
- [The command line said to repeat a change, and that cost a guess](cli-says-to-repeat-a-change.md)
- [A phone's own change was reported as another device's](own-change-seems-anothers.md)
- [An eleventh write in doubt drops the first from the receipt](an-eleventh-write-in-doubt.md)
- [A password that had just been called wrong cost a second guess](a-retyped-typo-costs-again.md)
- [A preparation that heard `locked` ended a doubt](a-preparation-ends-a-doubt.md)
- [An acknowledgement waited for a call, and dropped its receipt](an-acknowledgement-waits-for-a-call.md)
- [A receipt that could not be removed had every try refused](a-receipt-that-will-not-go.md)
- [A damaged receipt ended a doubt that still lived](a-damaged-receipt-ends-a-doubt.md)
- [A damaged receipt in the folder was ignored, and the key erased](a-damaged-receipt-is-ignored.md)
- [With a predecessor, one fleet's doubts were forgotten](two-fleets-forget-a-doubt.md)
- [With full storage, `resume` confirmed a password that never left](a-receipt-keeps-its-mark.md)
- [A receipt had every change refused, for good](a-receipt-refuses-every-change.md)
- [No password was named once another device had written](no-password-is-named.md)
- [A known typo cost a second guess if an earlier try of it was in doubt](a-known-typo-costs-again.md)
- [A known typo cost a second guess after a move](typo-costs-again-after-a-move.md)
- [A repeated erasure erased a later key](repeated-erasure-erases-a-later-key.md)
- [A lost reply beside a second write misled an app](doubts-beside-a-second-write.md)
- [A copy of an earlier key blocked a move out of 0.2.0](no-notice-from-0.2.0.md)
- [An abandoned move's copy can block later moves](copy-blocks-a-move.md) \*
- [A brief receipt hid a doubt from release 0.2.0](a-brief-receipt-hides-a-doubt.md)
- [Several writes in doubt on a full disk refused every recovery](brief-receipts.md) \*
- [A save that stalled overwrote a later receipt](a-stalled-save-is-stored-last.md)
- [A write that waited its turn got an earlier write's result](a-queued-write-is-not-announced.md)
- [TypeScript denied a token that named its fleet in upper case](upper-case-fleet-is-denied.md)
- [An erased account was said to have a password](an-erased-account-has-a-password.md)
- [A repeat said `erased` while the phone's own enrollment was on its way](erased-before-an-enrollment.md)
- [A typo cost a guess in a change that could never succeed](a-hopeless-change-costs-a-guess.md)
- [A verdict went to standard output, in place of the key](a-verdict-in-place-of-the-key.md)
- [A write that found its budget spent ended `unknown`](spent-budget-ends-unknown.md) \*
- [Phones were slow to give up on sites with no power](slow-news-of-dead-sites.md)
- [Typos in a write shut the nearest lane](typos-in-a-write-shut-the-near-lane.md)
- [An `open` shows that an account is worn](open-shows-wear.md)
- [A typo is refunded to the allowance only for minutes](late-typo-is-not-refunded.md) \*
- [With a predecessor, one gateway could have a call denied](one-site-denies-an-errand.md)
- [One site's word and the others' silence passed for a lost majority](silence-passes-for-a-lost-majority.md) \*
- [A typo from another keypad was another guess](another-keypad-is-another-guess.md)
- [TypeScript refused a fleet file with only `nearest`](a-file-with-only-nearest.md)
- [With two writes in doubt, a person who has no key may lose a guess](a-bookmark-names-one-write.md)
- [A new process can spend a guess that the old one would have saved](a-new-process-forgets.md) \*
- [A retyped try that was counted was said to have cost nothing](retyped-try-is-said-to-be-free.md)
- [Memos outlived their record](memos-stay-on-the-phone.md)
- [One unanswered typo locked the account](one-typo-locks-the-account.md)
- [Boxes trusted memos too much](memos-trust-too-much.md)
- [An account service of 0.2.0 could enroll nobody with a new library](untagged-token-enrolls-nobody.md)
- [One site could keep an app from renewing its pass](busy-site-hides-a-bad-pass.md)
- [A deletion in the new fleet alone was confirmed, and the key stayed](deletion-leaves-the-old-fleet-out.md)
- [A cut-off move blocks its name for a third fleet's app](third-fleet-meets-a-parked-copy.md) \*
- [An `Account` kept asking a dead fleet for a name that had moved](account-clings-to-a-dead-fleet.md) \*
- [A receipt was ignored once the app's file had dropped its fleet](receipt-of-a-dropped-fleet.md)
- [A browser's crash lost the receipt](a-browsers-crash-loses-the-receipt.md)
- [Without `acknowledge`, every new account was refused](refused-until-acknowledged.md)
- [A spent budget for writes had a deletion refused](spent-budget-blocks-a-name-between-fleets.md)
- [A cancelled write that had followed a move lost its receipt](cancel-after-a-move-loses-the-receipt.md)
- [The example services refused a CRLF list with generations](crlf-list-deletes-nobody.md)
- [Kotlin reported a cancelled call as refused although it took effect](kotlin-cancel-says-refused.md)
- [A call that was cancelled before it began got the result of the one before](cancel-revives-a-receipt.md)
- [After a cancel in mid-call, a repeat claimed a record that was gone](cancel-in-mid-call.md)
- [A cancelled `resume` of a damaged receipt put the call before in doubt](damaged-receipt-revives-a-call.md)
- [After a cancel, the right password heard an old `Wrong`](cancel-revives-a-wrong.md)
- [A repeat called a password wrong that had become right](repeat-says-an-old-wrong.md)
- [`resume` called a password wrong that had become right](resume-says-an-old-wrong.md)
- [A repeat in TypeScript took an old answer for a new one](ts-repeat-hears-an-old-answer.md)
- [A `wrong` that `resume` had reported was said again](resumed-wrong-is-said-again.md)
- [A typo that `resume` reported was not refunded](resumed-typo-is-not-refunded.md)
- [A cancelled `resume` had the app delete its receipt](cancel-drops-the-receipt.md)
- [The watch kept an old receipt after `intend_another_write`](watch-keeps-an-old-receipt.md)
- [A cancel spent the one warning that the password may have changed](cancel-spends-the-warning.md)
- [A cancel that lost one result forgot the other doubts](cancel-forgets-the-doubts.md)
- [`--after` passed one run's receipt on as the next one's](after-passes-a-receipt-on.md)
- [`--after` without credentials printed no receipt](after-denied-drops-the-receipt.md)
- [TypeScript was late to say why it waited](typescript-tells-late.md)
- [One account's cancel had the others' calls refused](cancel-closes-the-worker.md)
- [In Node, a call that had ended closed the worker under another](gc-closes-the-worker.md)
- [Two sites could have a call denied](two-sites-deny.md)
- [One site could have a call denied at its deadline](one-site-denies.md)
- [A right password was wrong in the other client](unicode-versions-differ.md)
- [A right PIN was wrong on a keypad with other digits](digits-of-another-keypad.md) \*
- [Smart punctuation made a right password wrong](smart-punctuation.md) \*
- [Editing keys in a piped password cost a guess](editing-keys-in-a-pipe.md)
- [A password from a file that Windows had saved cost a guess](byte-order-mark-in-a-password.md)
- [The clients judged a new password differently if it began or ended with U+FEFF or U+0085](clients-trim-differently.md)
- [The terminal altered passwords](terminal-alters-passwords.md)
- [Keys from before the prompt became part of the password](keys-before-the-prompt.md)
- [Lines typed ahead of the prompt were left for the shell](password-left-for-the-shell.md)
- [A write that lost the last version ended `unknown`](unknown-at-the-last-version.md)
- [A right password heard `denied` after a repair](stale-denied.md)
- [A reset that lost to a repair stayed `unknown`](reset-loses-to-a-repair.md)
- [A retyped typo showed an old count](retyped-typo-shows-an-old-count.md)
- [A change of password could take twice its deadline](change-password-deadline.md)
- [A call in a browser waited for ever for its worker](browser-call-hangs-on-its-worker.md)
- [By HTTPS, a few silent gateways used up the deadline](silent-gateways-outlast-the-deadline.md)
- [A refusal by datagram kept a phone from the gateways that have only HTTPS](datagram-refusal-ends-https.md)
- [Acknowledgements by datagram kept a phone from HTTPS](acknowledgements-end-https.md)
- [A phone that had been frozen no longer left a silent gateway](frozen-phone-keeps-a-dead-gateway.md)
- [A gateway could keep a post in Node alive after it was given up](node-outlives-its-signal.md)
- [On Node 26 no gateway was reached](node-26-reaches-no-gateway.md)
- [One gateway's reply ended the app's process](gateway-crashes-node.md)
- [Kotlin threw on half a surrogate pair](kotlin-throws-on-half-a-pair.md)
- [Swift read a reply of any length](swift-reads-any-reply.md)
- [In Swift a panic ended the app](swift-ends-the-app-at-a-panic.md)
- [The Rust client read endless filler from a gateway](endless-filler-from-a-gateway.md)

## Restored machines and TPMs

- [On TPMs, every reopening could be a rollback](tpm-rollback-gives-guesses.md)
- [An order that gives up exactness can undo 25 minutes](giving-up-exactness.md) \*
- [Such an order could be kept for a later day](inexact-order-is-kept.md)
- [One start without `chip.marks` destroyed a vault on TPMs](one-start-without-marks-loses-all.md)
- [A TPM's "not now" halted its box](tpm-busy-halts-the-fleet.md)
- [The last write wore a TPM out in nine and a half years](tpm-wears-out-early.md)
- [Snapshots wore a TPM out early](forced-snapshots-wear-a-tpm.md)
- [Long cuts wear a TPM out early](long-cuts-wear-a-tpm.md) \*
- [A box that rested its TPM never came back to a log](a-rest-that-never-ends.md)
- [A keeper's idle session would have stopped its box](keepers-session-idles.md)
- [A box that ended just after its keeper made no last write](stop-misses-a-dead-keeper.md)
- [A record of an abandoned fork opened, if the fork began within an era](fork-within-an-era.md)
- [One restored machine gave ten more guesses](one-restored-machine.md)
- [A stand-in whose file is put back forgets](restored-stand-in.md) \*
- [The stand-in was not sealed](stand-in-is-not-sealed.md) \*
- [A blank copy could link with its original by sending its proof back](reflected-proof.md)
- [Silent callers kept a box from linking with other sites](silent-callers-keep-links-down.md)
- [A release was called retired while a box still unsealed for it](retired-release-unseals.md) \*
- [`fleet status` passed with no gateway, and called a slow fleet dead](status-misleads.md)
- [An old copy of the config brought a revoked gateway back](old-config-revives-a-gateway.md)
- [A custodian signed for a chip that had proved nothing](signing-for-an-unproven-chip.md)
- [A TPM believes its host](a-tpm-believes-its-host.md) \*
- [A firmware's drivers are not in PCR 4](drivers-are-not-in-pcr-4.md) \*
- [A hostile drive reaches Linux's ext4 code](a-drive-reaches-ext4.md) \*
- [A retirement halfway through an upgrade closed the vault](early-retirement-closes-the-vault.md)
- [A release that was listed twice could stop every box for good](repeated-release-stops-tpms.md)
- [A box on a TPM could crash as it stopped](crash-at-exit-on-a-tpm.md)
- [A blank chip could get the seed after it had lost its seat](blank-chip-is-admitted-late.md)
- [A chip took an epoch's key without checking it](epochs-key-is-not-checked.md)
- [A new fleet spent 30 days under a key that cannot be erased](a-month-in-epoch-0.md)
- [Marks that were torn under 0.2.0 kept a later release closed](torn-marks-of-0.2.0.md) \*
- [Former custodians could still approve a release](former-custodians-approve-a-release.md) \*
- [A box that had rested its TPM never came back](rested-tpm-never-returns.md)
- [A TPM that was off across an upgrade could never return](tpm-misses-an-upgrade.md)
- [The statement of stand-ins hid a reopening that gave up exactness](statement-hides-an-inexact-reopening.md)
- [The standing permit was spent though the vault never closed](permit-is-spent-early.md)
- [Routine upkeep of a host lost its chip](upkeep-loses-the-chips-key.md) \*
- [`keep-chips` kept a wrong key, and set the right spare aside](keep-chips-keeps-a-wrong-key.md)
- [A reinstalled system had no way back to its chip](reinstall-costs-a-chip.md)
- [A TPM in lockout kept its box out for nothing](tpm-lockout-keeps-a-box-out.md)

## A majority that did not serve

- [A rebuilding box waited for a neighbour that it no longer asked](wait-for-a-silent-neighbour.md)
- [Under heavy writes a rebuild stood still with a few MB left](slow-lender-stalls-a-rebuild.md)
- [Many new boxes swamped their lenders by asking again](borrowers-swamp-a-lender.md) \*
- [A box asks every neighbour for a page that its whole site lacks](mending-asks-every-neighbour.md) \*
- [One of three connected sites served late](hub-catches-up-late.md)
- [On Debian 12's kernel, one scrape of the metrics closed the vault](box-aborts-before-linux-6.4.md)
- [Restarts that never overlapped closed the vault](spaced-restarts-close-the-vault.md)
- [A step of the slow pass could keep a full disk from being tidied](slow-pass-blocks-the-tidying.md)
- [A second start voted on half-fetched segments](doubt-ends-before-the-reading.md)
- [After a restart, a replaced file waited for most of the disk to be read](replaced-file-waits-for-the-check.md)
- [A box that had no room for a new epoch's key halted](new-key-on-a-full-disk.md)
- [A start waited for room in silence](a-start-waits-for-room-in-silence.md)
- [A full disk halted a box, or kept it waiting for room that only it could make](full-disk-halts-or-waits-for-itself.md) \*
- [A box with a hung disk kept a damaged majority from serving](hung-box-claims-to-be-whole.md)
- [After a rollback, one lost page kept a fifth of all accounts waiting](lost-page-blocks-a-relocking.md)
- [After a rollback, lost pages can still keep a log's accounts waiting](relocking-waits-for-its-lists.md) \*
- [An upgrade stopped if every box lacked a record from 0.1.0](upgrade-stops-at-missing-records.md)
- [A wiped box waited for its peers' scrub, if a block was spoiled on all of them](spoiled-block-is-lent-in-vain.md)
- [A stray file kept an epoch's key from being erased](stray-file-keeps-a-key.md)
- [A box that got a lost key back did not read its own disk again](returned-key-opens-nothing.md)
- [A chip was retired on the vote of a box that had only just started](no-leader-after-a-step-down-to-three.md)
- [A status went unserved among three connected sites](cut-sites-elect-again-and-again.md)
- [A box that was far behind never caught up while a small fleet grew](newcomers-block-a-reload.md)
- [An app hears that the vault has no majority, though it has one](cut-site-says-no-majority.md)
- [An app with its own HTTP stack still could](own-stack-hears-no-majority.md)
- [In TypeScript, one `overload` hid a lost majority](overload-hides-a-lost-majority.md)
- [One site that said `overload` twice held a phone until its deadline](one-site-says-overload-twice.md)
- [Overloaded boxes said that there was no majority](overload-says-no-majority.md)
- [A reset among rivals reached its deadline](a-reset-among-rivals-timed-out.md) \*
- [A rotation waited for recent typos to age](rotation-waits-for-old-typos.md)
- [A rebuilt box missed a fold](rebuild-misses-a-fold.md)
- [A lane kept a row for good, because it never waited for the read](a-row-kept-for-good.md)
- [A box whose merges were late stopped before it had handed over](stops-while-it-leads.md)
- [A box that was losing its seat held the only named copy](leaving-box-holds-the-named-copy.md)
- [A box that was losing its seat was denied a key while log 0 needed its vote](leaving-box-is-denied-a-key.md)
- [One dead name server, and no link is ever made again](slow-names-never-link.md)
- [Three failed routes stopped the whole vault](partial-partition.md)
- [One failed route kept a restarted box from its seat](snapshot-awaits-a-distant-leader.md)
- [A box with links to a minority never caught up, and could keep the vault closed](few-links-never-give-up.md)
- [A follower answered through a dead relay for ever](snapshot-ack-lost.md)
- [Slow syncs caused endless elections](slow-disks.md)
- [With slow syncs, new records queued for ever and right passwords were refused](slow-syncs-queue-records.md)
- [A leader that lagged was never replaced](lagging-leader.md)
- [A leader that lags was replaced later than in 0.1.0](lagging-leader-goes-late.md)
- [When every link was late, every leader stepped down](all-links-late.md)
- [A local fleet with distant sites never opened](far-sites-never-open.md)
- [A sole lender held back while its log waited for the borrowers](sole-lender-holds-back.md)
- [On slow links a rebuild fetched everything many times over, and the other boxes stopped serving](rebuild-floods-slow-links.md)
- [A busy leader made a box report records as unavailable](false-records-unavailable.md)
- [When every disk was slow, leaders passed their logs round](futile-handovers.md)
- [A relay that lagged held its neighbours back](lagging-relay.md)
- [A box with a hung disk said that it was ready, and answered nothing](hung-disk-swallows-calls.md)
- [A leader with a slow record file kept other boxes from their seats](slow-store-keeps-boxes-unseated.md)
- [One second of full disks closed the vault](full-disks.md)
- [A body that comes a byte at a time exhausts a gateway's memory](trickled-body.md)
- [Unsigned orders stop a box](unsigned-orders-stall-boxes.md)
- [A retired box that keeps running keeps its links](retired-box-keeps-its-links.md)
- [An order that came late stranded boxes](stale-order-strands-boxes.md)
- [A box that had just resumed dropped a reopening's order](resumed-box-drops-the-order.md)
- [Chips that had no say were counted as exact, and every order failed](uncounted-chips-seem-exact.md)
- [Boxes whose seats were removed stopped a reopening](removed-boxes-stop-a-reopening.md)
- [Rival orders could leave the vault closed](rival-orders.md)
- [A calm reopening could waste a ballot](rival-drafters.md)
- [A retired chip that still ran could keep the vault closed](retired-chip-hides-a-promise.md)
- [A stranded box does not come back by itself](stranded-box-needs-an-order.md)
- [An order that read normally aborted boxes](order-with-a-zero-incarnation.md)
- [After an outage, all boxes saved their tables at once](saving-stampede.md)
- [Two candidates tied for ever](tied-candidates.md)
- [The ends of a chain of sites tied in elections](chain-ends-tie.md)
- [A frame on a detour could be passed on again and again](detours-go-round.md)
- [A detour let one host speak for any seat](detours-speak-for-any-seat.md)
- [A log stood still if only its leader had a block, and could not lend it](only-the-leader-has-a-block.md)
- [Leaders on lossy links, or that stuttered, kept their logs](unsteady-leaders.md)
- [A box on lossy links could take over from another](lossy-boxes-win-elections.md) \*
- [Three boxes that were down passed for failing links](down-boxes-pass-for-a-stall.md)
- [Bypasses deepened a shortage of CPU](copies-feed-a-shortage.md)
- [False bypasses held up the elections after two sites died](false-bypasses-hold-up-an-election.md)
- [Refusals of one pre-vote spoiled the next](stale-refusals-spoil-a-pre-vote.md)
- [A resting box dropped other boxes' complaints](a-resting-box-drops-complaints.md)
- [A short stall ended in refusals, with CPU to spare](a-stall-ends-in-refusals.md)
- [Everyone stopped when only one site reached the others](hub-says-no-majority.md)
- [A dead leader's last append put off its election](late-append-undoes-a-hurry.md)
- [One bad page kept a reopened majority from serving](lender-lags-behind-a-hole.md)
- [A box that caught up waited for a neighbour with a slow disk](slow-neighbour-holds-up-a-fetch.md)
- [Amendments made a box rest its TPM](amendments-make-a-tpm-rest.md)
- [Leaders gave way to a box whose disk was hung](leaders-give-way-to-a-hung-box.md)
- [On real distances, calls were refused with a majority up](refusals-with-a-majority.md)
- [Two candidates split the vote twice, and calls were refused with a majority up](rivals-split-the-vote.md)
- [A leader that was elected again started its followers from the first entry](reelected-leader-sends-snapshots.md)
- [Leaders stepped down for boxes whose links were no better](leaders-give-way-to-no-better.md)
- [A box whose log blocked swallowed every call](blocked-log-swallows-calls.md)
- [Gateways kept choosing a box that answered pings and no calls](mute-box-keeps-its-calls.md)
- [A leader that could commit nothing took calls, and said that it was ready](stuck-leader-takes-calls.md)
- [A whole box that missed a reopening waited for a slow one](whole-latecomer-waits.md)
- [A power cut as a seat was added kept three boxes of four closed](new-seat-has-no-say.md)
- [Damage that all boxes share stops every call for a while](shared-damage-stops-every-box.md) \*

## Right passwords that were refused

- [Writes and recoveries lost four races to one steady writer](losing-to-one-steady-writer.md)
- [A box that had missed a change of issuers denied the new tokens](paused-box-denies-a-new-issuer.md)
- [A box that was unsure of the time served tokens from the future](unsure-box-serves-the-future.md) \*
- [Stale pings set a box's clock back, and it denied valid tokens](stale-pings-set-the-clock.md)
- [A start stood on segments that hid rows which it had in memory](loose-segments-after-a-start.md)
- [Node never connected over a slow link with only IPv4](node-refused-on-a-slow-link.md)
- [One `gateway_roots` served one client and shut out the other](gateway-roots-differ-by-client.md)
- [The TypeScript client refused credentials and fleet files as people save them](typescript-refuses-saved-text.md)
- [The npm package had no code, and no worker under Vite's development server](npm-pack-ships-no-code.md)
- [Calls ended `unknown` on an account that was being rewritten](rewritten-account.md)
- [A reset in doubt could outlast one that was under way beside it](joined-reset-is-outlasted.md)
- [The loser of two changes of password ended `unknown`](rival-password-change.md)
- [A call that raced an erasure ended `unknown`](overtaken-by-erase.md)
- [A repeated reset on an erased account never got an answer](stale-reset-never-ends.md)
- [Two wrong tries could report the same count](recalled-try-shares-a-count.md)
- [A call could lose every race on an account that others kept rewriting](writes-that-lose-every-race.md)
- [A copy of a recovery at a lagging box ended its rest](a-lagging-box-upsets-a-rest.md)
- [Calls that race a write reached their deadline on slow disks](rivals-outwait-their-deadline.md)
- [One lapsed turn jammed an account's line](abandoned-places-jam-the-line.md)
- [Recoveries reached their deadline on an account that was reset again and again](recoveries-lose-to-resets.md)
- [A reset with another key could lose every race](other-key-loses-every-race.md)
- [Strangers spend the allowance for good](spent-allowance.md)
- [A spent allowance refuses resets](spent-allowance-refuses-resets.md)
- [One wrong try is charged by every lane](charged-five-times.md)
- [Guessing outruns the refills](guessing-outruns-the-refills.md) \*
- [Accounts with wrong guesses were refused for an hour after the guessing had ended](reserve-outlasts-the-attack.md)
- [A few accounts spend everyone's extra writes](extra-writes.md)
- [One stranger starves owners on their last guesses](one-pass-starves-last-guesses.md)
- [Copies outrank people](copies-outrank-people.md)
- [Copies starved the owners of flooded accounts](copies-starve-flooded-owners.md)
- [A fixed set of tokens starved owners](fixed-tokens-starve-owners.md)
- [A call that was opened and then shed came back as a copy](a-shed-call-returns-as-a-copy.md)
- [An alert could miss a rank's first refusals](first-refusals-were-not-counted.md)
- [A burst of one token's opens ranks as people's](a-burst-of-opens.md)
- [A false gateway with valid tokens can lie about its passes](a-proven-link-lies.md)
- [Replays of a typo could lower the next try's rank](replays-lower-the-next-try.md)
- [Strangers at a box's port can turn out a new gateway](strangers-turn-out-a-new-gateway.md)
- [Ten thousand passes take a gateway's connections](passes-take-all-connections.md)
- [Refusals took all of a gateway's time](refusals-took-all-of-a-gateway.md)
- [A full box's long rounds kept it full](long-rounds-feed-an-overload.md)
- [Slow commits hid a network that drops answers](slow-commits-hid-dropped-answers.md)
- [A late gateway refuses without regard to passes](a-late-gateway-refuses-blindly.md)
- [Gateways collapsed in a storm](gateways-collapsed-in-a-storm.md)
- [Busy sites traded their calls](busy-sites-traded-their-calls.md)
- [Gateways aborted as an overload ended](gateways-aborted-after-an-overload.md)
- [A busy gateway sent calls away from a box that had time](busy-gateways-left-idle-sites.md)
- [Much used tokens ranked as people](used-tokens-ranked-as-people.md)
- [Apps were told of no majority in an overload](no-majority-in-an-overload.md)
- [A flood with a fresh token for every call](fresh-token-flood.md) \*
- [Phones with only HTTPS wait behind a storm's dead connections](https-behind-a-storm.md)
- [A gateway that is short of CPU ignores most opens that return](returns-hear-nothing.md) \*
- [Forgotten counts of calls came back after three days](counts-return-after-three-days.md)
- [Calls fail when two sites die in a storm on the world map](deaths-in-a-world-storm.md) \*

## Ceremonies and tools

- [An order retired a chip while a restart counted on it](order-beside-a-restart.md)
- [`fleet restart` waited for a seat that had been removed](restart-awaits-a-removed-seat.md)
- [A leftover file had the runbook shred a serving chip](leftover-chip-file.md)
- [The steps after a theft failed for two kinds of seat](theft-of-the-last-or-a-coming-seat.md)
- [A reopening counted on a box that could not link](reopening-counts-an-old-release.md)
- [Changes to configs were not followed, or not reported](configs-are-half-reread.md)
- [Errors quoted files of secrets](errors-quote-secrets.md)
- [The documented founding installed boxes that could not start](install-leaves-a-crash-loop.md)
- [A box's open files grew with its store](open-files-grow.md)
- [The runbook gave an old version for links between boxes](runbook-has-an-old-link-version.md)
- [The runbook said that a reset or a lockout ends the alert for a lost record](reset-ends-no-alert.md)
- [`batch` rounded a huge `id`, and misread an overlong line](batch-rounds-an-id.md)
- [Heirs who never took office could reopen the vault](uncommitted-heirs-reopen.md)
- [A retired chip that never joined got the secrets](retired-blank-chip-gets-the-secrets.md)
- [A host that set its clock back could use an expired token](clock-set-back-revives-tokens.md) \*
- [A stranger could spoil a blank chip](stranger-spoils-a-blank-chip.md)
- [`fleet status` said to wait where only a reopening helped](closed-vault-not-called-closed.md)
- [A dead box could not be restarted when it mattered most](dead-box-cannot-be-restarted.md)
- [Submitting a reopening again failed](reopening-submitted-twice.md)
- [`up` never started a fleet again once seat 0 had a new chip](up-after-a-new-first-chip.md)
- [The drill said that the right pepper secret was not the one](drill-disowns-the-pepper.md)
- [Custodians who signed one file at once lost signatures](signatures-overwrite-each-other.md)
- [Runs of `fleet restart` together stopped the vault](restarts-at-once.md)
- [Running the founding loop again overwrote the chips' identities](founding-loop-overwrites-ids.md)
- [Upgrading a gateway by the runbook replaced the pass secret](upgrade-replaces-the-pass-secret.md)
- [The runbook's orders for a flood kept the leaked issuer](flood-orders-overwrite.md)
- [A box that had served in the latest era was called stranded](served-box-called-stranded.md)
- [An order went back to an abandoned history, with no warning](order-returns-to-an-abandoned-history.md)
- [`submit` gave wrong advice on a reopening](submit-misleads.md)
- [An install that was cut short, or repeated for a new chip, left no working box](install-cannot-be-finished.md)
- [A power cut could spoil an install for good](power-cut-spoils-an-install.md)
- [The tools did not sync the files that they wrote](tools-do-not-sync.md)
- [The gateways' procedures undid each other](gateway-procedures-undo-each-other.md)
- [An upgrade could install the old program, and report success](upgrade-installs-the-old-program.md)
- [The pepper's drill could not sign in](drill-has-no-login.md)
- [An order could stop the box that connected the others](order-stops-the-box-between.md)
- [Founding again replaced a later fleet file](found-replaces-a-later-file.md)
- [A founding failed because the TPM was busy](founding-meets-a-busy-tpm.md)
- [A retirement that was submitted to a few boxes closed the vault](retirement-unseen-boxes.md)
- [`fleet restart` took the old process for a new one](restart-takes-old-process-for-back.md)
- [For one missing record, `fleet status` said that the vault did not serve](lost-record-blocks-the-tools.md)
- [A reopening was drafted to fail while a new chip caught up](reopening-drafted-to-fail.md)
- [A reopening was drafted while the logs still grew](reopening-drafted-too-early.md)
- [`fleet status` misread a closed vault](status-misreads-a-closed-vault.md)
- [A chip from another factory never joined, and nothing said why](chip-of-another-factory.md) \*
- [`up` replaced a later fleet file](up-replaces-a-later-file.md)
- [After a change of custodians was cut short, a reopening failed with no advice](succession-in-doubt.md)
- [`fleet status` counted a retired chip's vote](retired-chip-counts-as-a-vote.md)
- [`fleet status` hid a ledger block that was on no box](lost-block-is-hidden.md)
- [A vault that is half open voids orders](half-open-vault-voids-orders.md)
- [A stale draft was "carried out", and did nothing](stale-draft-is-carried-out.md)
- [A token without `nbf` could be used for a day after it expired](undated-tokens.md)
- [A real founding used stand-in chips unless told otherwise](stand-ins-by-default.md)
- [The shipped configs put the admin ports on every address](admin-ports-on-every-address.md)
- [Anyone on the path could take over a gateway's link](gateway-link-is-taken-over.md)
- [A name with U+2028 deleted another person's key](line-separator-in-a-name.md)
- [An exact order was drafted for seats that no ledger showed yet](exact-order-for-later-seats.md)
- [The example services ended with their feed's reader](service-dies-with-its-reader.md)
- [A seat was handed over or removed on the vote of a box that had just died](handover-beside-a-dying-box.md)
- [Ordinary files were refused, with a misleading cause](ordinary-files-are-refused.md)
- [Commands aborted on a closed pipe](closed-pipe-aborts.md)
- [`widen-links` could cut a box off, and exit 0](widen-links-cuts-a-box-off.md)
- [The shipped proxy held back acknowledgements, and kept an old certificate](the-shipped-proxy.md)
- [The prober counted only successes while no datagram got through](prober-misses-dead-datagrams.md)
- [A ready box answered 404 to ordinary health checks](ready-only-by-get.md)
- [SIGHUP ended a server at once](sighup-ends-a-server.md)
- [After `cargo install`, `up` lacked `hushvault-box`](cargo-install-lacks-the-box.md)
- [A signed amendment never expired](amendments-never-expire.md)
- [A box that was built with `lab` could hold a real fleet's secrets](lab-box-in-a-real-fleet.md) \*
- [One share of another split stopped `pepper restore`](one-stray-share-stops-a-restore.md)
- [`make pepper` and `make chip` failed and kept their file](failed-make-keeps-its-file.md)
- [An update of libc could restart every box at once](library-update-restarts-the-boxes.md)
- [A revocation ended in success and revoked nothing](revoked-key-stays-listed.md)
- [`fleet host configure` ended in success for a config that the box refuses](host-takes-a-wrong-config.md)
- [A gateway's first certificate could not be mended](first-certificate-sticks.md)
- [Outputs replaced signed papers](outputs-replace-signed-papers.md)
- [A fleet file could hold a private key, or roots that no phone can read](fleet-file-is-not-checked.md)
- [`batch` took a misspelt `predecessor` for none](misspelt-predecessor-is-left-out.md)
- [A spreadsheet's list was reported as deleted, and every key stayed](quoted-list-deletes-nobody.md)
- [A command's output replaced a key](output-replaces-a-key.md)
- [A misspelt field counted as absent](misspelt-field-is-ignored.md)
- [Unreadable credentials were told that their token is no JWT](credentials-get-a-false-reason.md)
- [A gateway could abort when its list of boxes grew](gateway-aborts-when-boxes-grows.md)
- [On some hosts `[::]` took no IPv4](deaf-to-ipv4.md)
- [An emptied box that alone answered gave an order a stale serial](emptied-box-misleads-a-proposal.md)
- [The rehearsal ignored faults on links](rehearsal-ignores-a-fault.md)

## Untraced

- [Faults that have no test yet](seen-and-not-traced.md) \*
- [A box's memory keeps rising under a steady load](memory-keeps-rising.md) \*

## Tests

- [The README's test command failed on a fresh machine](readme-tests-need-other-crates.md)
- [Distant sites were tested with timers that no release has](far-sites-had-longer-timers.md)
- [A port that was just leased is in use](leased-ports-in-use.md)
- [Two tests of forks could run for ever](crowd-misses-a-log.md)
- [A test took "not ready" for the ruling on an amendment](not-ready-is-no-ruling.md)
- [The test of a sole lender could starve it before the scene began](sole-lender-starves-itself.md)
- [A benchmark's record could miss a short outage](outage-counted-after-the-kills.md)
- [The benchmark's changes and resets were all refused](bench-makes-no-changes.md)
- [`merge` failed on a history with a byte order mark](merge-and-byte-order-marks.md)
- [Each load machine prepared the lean calls of all of them](lean-calls-for-every-machine.md)
- [The tests' thief could no longer open a block](thief-opens-no-block.md)
- [A test read a count before a held try was tallied](test-outruns-a-held-try.md)
- [The benchmark's attacks by HTTPS got no verdict](https-attacks-get-no-verdict.md)
- [The soak's runner ran out of files](soak-runs-out-of-files.md)
- [The fleet that 0.2.0 makes for the tests could lack its unsettled change](fixture-is-settled.md)
- [A software TPM wrote to a folder that a test was removing](tpm-outlives-its-test.md)
- [The simulator demanded the tally of an account that was on no disk](tally-of-a-lost-row.md)
- [The simulator demanded that an order open a later closing](order-for-an-open-vault.md)
- [The simulator demanded still logs in the middle of a rotation](still-logs-in-a-rotation.md)
- [A test met its own lock on a chip's file](test-meets-its-own-lock.md)
- [All boxes removed their files at once, ten seconds after a start](all-boxes-remove-files-at-once.md)
- [Two tests of the simulator drafted an order with a used serial](test-drafts-a-stale-serial.md)
- [A refund hid a held try from the script that makes a release's fleet](refund-hides-a-held-try.md)
- [A folder's error hid its file's](folders-error-hides-the-files.md)
- [A slow host did not slow a gateway's datagrams](slow-host-misses-sendmmsg.md)
- [The test of the monitoring needed a fifth of the machine's disk free](monitoring-test-sees-the-machines-disk.md)
- [A test blamed a slow disk for the phone's own network](test-blames-a-disk-for-the-phones-way.md)
