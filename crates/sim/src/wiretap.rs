//! Follows each client's proof into the logs, from the frames between boxes.
//!
//! A right password is answered as soon as its lane rules, so silence from then on is a verdict too. It leaks
//! whether or not the try is ever tallied or answered, and so it is counted here, and not from replies.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use hushvault_kernel::budget::{Budget, PerBudget};
use hushvault_kernel::hardware::Position;
use hushvault_kernel::tuning::REFILL_TIME;
use hushvault_kernel::{LOGS, Status};
use hushvault_protocol::exchange::{Proof, Share};
use hushvault_protocol::{GUESSES, Version};
use hushvault_twin::inside::{Applied, Fork, Replay, twin};
use hushvault_twin::keys::{Keys, TryId};

use super::watch::broken;
use super::world::{Checked, World};

/// So much of a proof goes into a log.
const LOGGED: usize = 16;

pub struct Wiretap {
    pub replay: Replay,
    proofs: BTreeMap<Vec<u8>, Followed>,
    /// For each account, the tries that some lane has compared and not found right.
    compared: BTreeMap<usize, BTreeSet<Share>>,
    /// For each lane, the account and share of every comparison that it has charged, and not refunded.
    charged: [Vec<(usize, Share)>; LOGS],
    /// The refunds of tries that were no typos, each with its lane, until they are checked.
    copies: Vec<(usize, (usize, Share))>,
    /// For each log, the highest index that any box has called committed.
    committed: [u64; LOGS],
    /// And how far the replay has come.
    followed: [u64; LOGS],
    /// For each lane, the guesses that time has given back.
    pub refilled: [u64; LOGS],
    /// How far the boxes' monotonic clocks have leapt, all told.
    pub leaps: Duration,
    /// For each home log, how many wrong tries each account had at its last erasure.
    erased: [BTreeMap<[u8; 12], u8>; LOGS],
    /// For each home log, the records stored up to their account's eighth version.
    ordinary_writes: [u64; LOGS],
    extra_writes: [u64; LOGS],
    /// The tries that were sent along with the right password for their own account. Any other stays charged somewhere.
    pub typos: BTreeSet<(usize, Share)>,
    /// The accounts that some box has called locked.
    locked: BTreeSet<usize>,
    /// The accounts for which some leader has appended a fence that closes them.
    pub closed: BTreeSet<[u8; 12]>,
    pub changes: BTreeSet<TryId>,
}

struct Followed {
    call: usize,
    account: usize,
    share: Share,
    /// That of the record that it is for, if an app made it.
    version: Option<Version>,
    /// The log and position of every entry that has carried this proof.
    carriers: Vec<(usize, Position)>,
    /// How many of those entries there were when the account was first called locked.
    carriers_before_the_lock: Option<usize>,
    /// A lane has found it wrong in an entry which repeated one of an earlier term.
    was_wrong_when_resent: bool,
}

impl Wiretap {
    pub fn new(keys: Arc<Keys>) -> Self {
        let (proofs, compared, charged, refilled, typos, locked, changes) = Default::default();
        Self {
            replay: Replay::new(keys),
            proofs,
            compared,
            charged,
            refilled,
            leaps: Duration::ZERO,
            copies: Vec::new(),
            committed: [0; LOGS],
            followed: [Position::GENESIS.index; LOGS],
            erased: Default::default(),
            ordinary_writes: [0; LOGS],
            extra_writes: [0; LOGS],
            typos,
            locked,
            closed: BTreeSet::new(),
            changes,
        }
    }

    pub fn expect(
        &mut self,
        proof: &Proof,
        call: usize,
        account: usize,
        (share, version): (Share, Option<Version>),
    ) {
        let carriers_before_the_lock = self.locked.contains(&account).then_some(0);
        self.proofs
            .entry(proof.expose()[..LOGGED].to_vec())
            .or_insert(Followed {
                call,
                account,
                share,
                version,
                carriers: Vec::new(),
                carriers_before_the_lock,
                was_wrong_when_resent: false,
            });
    }

    /// A box sends a batch again if its leader is lost, so a log can have one attempt in two terms.
    fn note_if_resent(&mut self, log: usize, index: u64, attempt: &[u8]) {
        let proof = self.proof_in(attempt);
        let here = || {
            proof
                .carriers
                .iter()
                .filter(|it| it.0 == log)
                .map(|it| it.1)
        };
        let is_repeat = |later: Position| here().any(|it| it.index < index && it.term < later.term);
        if here().filter(|it| it.index == index).any(is_repeat) {
            proof.was_wrong_when_resent = true;
        }
    }

    pub fn was_wrong_when_resent(&self, proof: &Proof) -> bool {
        self.proofs[&proof.expose()[..LOGGED]].was_wrong_when_resent
    }

    pub fn is_locked(&self, account: usize) -> bool {
        self.locked.contains(&account)
    }

    pub fn note_lock(&mut self, account: usize) {
        if self.locked.insert(account) {
            for proof in self
                .proofs
                .values_mut()
                .filter(|proof| proof.account == account)
            {
                proof.carriers_before_the_lock = Some(proof.carriers.len());
            }
        }
    }

    /// Once anyone has been told `locked`, no lane may compare what is appended to it. A box that lags would act on it.
    fn check_not_locked(&mut self, log: usize, index: u64, attempt: &[u8]) -> Checked {
        let Followed {
            call,
            carriers,
            carriers_before_the_lock: Some(early),
            ..
        } = self.proof_in(attempt)
        else {
            return Ok(());
        };
        if carriers[..*early]
            .iter()
            .any(|&(lane, at)| (lane, at.index) == (log, index))
        {
            return Ok(());
        }
        Err(broken(
            3,
            format!("log {log} compared call {call} after its account was called locked"),
        ))
    }

    /// A lane refunds only a charge of its own. Unless that was for a typo, another lane must keep one.
    fn refund(&mut self, log: usize, attempt: Option<&[u8]>) -> Result<&'static str, String> {
        let tried = attempt.map(|attempt| {
            let Followed { account, share, .. } = *self.proof_in(attempt);
            (account, share)
        });
        let Some(at) = self.charged[log].iter().position(|it| Some(*it) == tried) else {
            return Err(broken(
                1,
                format!("log {log} refunded what it had not charged"),
            ));
        };
        let tried = self.charged[log].swap_remove(at);
        if self.typos.contains(&tried) {
            return Ok("a typo was refunded");
        }
        self.copies.push((log, tried));
        Ok("a copy was refunded")
    }

    /// Comes after every box's commits have been followed. The charge that stays may be in a log whose replay waits.
    pub fn check_copies(&mut self) -> Checked {
        if (0..LOGS).any(|log| self.followed[log] < self.committed[log]) {
            return Ok(());
        }
        for (log, tried) in std::mem::take(&mut self.copies) {
            if !self.typos.contains(&tried) && !self.charged.iter().flatten().any(|it| *it == tried)
            {
                let what = format!("log {log} refunded the last charge of a try that was no typo");
                return Err(broken(1, what));
            }
        }
        Ok(())
    }

    /// The ledger's figures must be what the rules make of the commands that were overheard.
    fn check_spending(&self, log: usize, spent: PerBudget) -> Checked {
        let erased: u64 = self.erased[log].values().copied().map(u64::from).sum();
        let charges = (self.charged[log].len() as u64 + erased).wrapping_sub(self.refilled[log]);
        for (budget, due, promise) in [
            (Budget::Allowance, charges, 1),
            (Budget::Writes, self.ordinary_writes[log], 10),
            (Budget::ExtraWrites, self.extra_writes[log], 10),
        ] {
            if spent[budget as usize] != due {
                let what = format!("log {log} has not charged its {budget} what is due");
                return Err(broken(promise, what));
            }
        }
        Ok(())
    }

    pub fn overhear(&mut self, frame: &[u8]) {
        for (log, at, attempt) in self.replay.overhear(frame) {
            self.proof_in(&attempt).carriers.push((log, twin(&at)));
        }
        self.closed
            .extend(self.replay.closed.drain(..).map(|account| account.0));
    }

    /// How many wrong tries the lanes have compared, by account.
    pub fn comparisons(&self) -> impl Iterator<Item = (usize, u64)> {
        (self.compared.iter()).map(|(account, it)| (*account, it.len() as u64))
    }

    /// How many of these wrong tries, by account, can never be refunded.
    pub fn beyond_typos(&self, tries: &BTreeMap<usize, BTreeSet<Share>>) -> u64 {
        let all = tries
            .iter()
            .flat_map(|(account, shares)| shares.iter().map(|share| (*account, *share)));
        all.filter(|one| !self.typos.contains(one)).count() as u64
    }

    /// The call, share and version of each of this account's proofs that has been in a log.
    pub fn carried(&self, account: usize) -> impl Iterator<Item = (usize, Share, Option<Version>)> {
        let proofs = self
            .proofs
            .values()
            .filter(move |one| one.account == account && !one.carriers.is_empty());
        proofs.map(|one| (one.call, one.share, one.version))
    }

    pub fn carriers(&self, proof: &Proof) -> &[(usize, Position)] {
        &self.proofs[&proof.expose()[..LOGGED]].carriers
    }

    /// The presented proof comes last. The expected one before it may be some other call's.
    fn proof_in(&mut self, attempt: &[u8]) -> &mut Followed {
        let presented = attempt
            .windows(LOGGED)
            .rfind(|bytes| self.proofs.contains_key(*bytes));
        presented
            .and_then(|proof| self.proofs.get_mut(proof))
            .expect("every attempt holds a proof that a client sent")
    }
}

impl World {
    /// Replays what a box knows to be committed. Its ledger must then be the replay's, or the count is blind.
    pub fn follow_commits(&mut self, status: &Status) -> Checked {
        for (log, status) in status.logs.iter().enumerate() {
            self.wiretap.committed[log] = self.wiretap.committed[log].max(status.committed);
            let through = Position {
                term: status.term,
                index: status.committed,
            };
            let applied = self
                .wiretap
                .replay
                .commit(log, twin(&through))
                .map_err(|Fork| {
                    broken(
                        5,
                        format!("log {log} has committed a history that lacks an earlier commit"),
                    )
                })?;
            for Applied {
                ledger_digest,
                found_wrong,
                found_right,
                changes,
                refunds,
                refilled,
                erasures,
                writes,
                spent,
                amendments,
                voided,
                forgotten,
            } in applied
            {
                self.wiretap.followed[log] = ledger_digest.0;
                self.bound.note_commit(log, ledger_digest.0, amendments);
                for attempt in &found_wrong {
                    self.count_comparison(log, attempt)?;
                    self.wiretap.note_if_resent(log, ledger_digest.0, attempt);
                }
                for attempt in found_wrong.iter().chain(&found_right) {
                    self.wiretap
                        .check_not_locked(log, ledger_digest.0, attempt)?;
                }
                if !changes
                    .into_iter()
                    .all(|by| self.wiretap.changes.insert(by))
                {
                    return Err(broken(
                        5,
                        "a change or a reset took effect twice, which may undo a later one",
                    ));
                }
                for attempt in refunds {
                    let what = self.wiretap.refund(log, attempt.as_deref())?;
                    self.note(what);
                }
                self.follow_refills(log, refilled)?;
                // A typo is let off only once it has been refunded, and each lane has only its own share.
                if self.wiretap.charged[log].len() as u64
                    > self.amendments.ever_allowed / LOGS as u64 + refilled
                {
                    return Err(broken(
                        1,
                        format!("log {log} carries more charges than its allowance"),
                    ));
                }
                for (account, wrong_tries) in erasures {
                    self.wiretap.erased[log].insert(account.0, wrong_tries);
                    if wrong_tries > 0 {
                        self.note("an account with wrong tries was erased");
                    }
                }
                for version in writes {
                    if version <= 8 {
                        self.wiretap.ordinary_writes[log] += 1;
                    } else {
                        self.wiretap.extra_writes[log] += 1;
                        self.note("an account wrote past its eighth version");
                    }
                }
                if !self.wiretap.closed.is_empty() {
                    self.note("a log went on after a locked account was closed");
                }
                if voided > 0 {
                    self.note("a command was void");
                }
                if forgotten > 0 {
                    self.note("a lane forgot a row");
                }
                self.wiretap.check_spending(log, spent)?;
                self.watch.check_digest(log, ledger_digest)?;
            }
        }
        (self.wiretap.replay.false_head).map_or(Ok(()), |what| Err(broken(1, what)))
    }

    fn follow_refills(&mut self, log: usize, refilled: u64) -> Checked {
        if std::mem::replace(&mut self.wiretap.refilled[log], refilled) < refilled {
            self.note("the allowance was refilled");
        }
        let passed = self.agenda.now() + self.wiretap.leaps;
        let earned =
            passed.div_duration_f64(REFILL_TIME) * (self.charter.allowance / LOGS as u64) as f64;
        if refilled as f64 > earned {
            return Err(broken(1, format!("log {log} refilled ahead of time")));
        }
        Ok(())
    }

    /// The most wrong tries that the fleet may have judged by now, typos aside.
    pub fn ever_allowed(&self) -> u64 {
        self.amendments.ever_allowed + self.wiretap.refilled.iter().sum::<u64>()
    }

    fn count_comparison(&mut self, log: usize, attempt: &[u8]) -> Checked {
        let Followed {
            call: index, share, ..
        } = *self.wiretap.proof_in(attempt);
        let call = &self.clients.calls[index];
        self.wiretap.charged[log].push((call.account, share));
        let compared = self.wiretap.compared.entry(call.account).or_default();
        let tenth = compared.insert(share) && compared.len() == usize::from(GUESSES);
        if compared.len() > GUESSES.into() {
            return Err(broken(
                1,
                format!("a lane compared call {index}, an eleventh wrong password"),
            ));
        }
        if self.wiretap.beyond_typos(&self.wiretap.compared) > self.ever_allowed() {
            return Err(format!(
                "a lane compared call {index} beyond the fleet's allowance"
            ));
        }
        if tenth {
            self.note("lanes compared a tenth wrong password");
        }
        Ok(())
    }
}
