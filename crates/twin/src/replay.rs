//! For the simulator: the logs as a wiretap shows them, applied to ledgers of its own.
//!
//! It can reach no vault. It reads only the frames that it is given.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hushvault_protocol::exchange::Proof;
use hushvault_protocol::{AccountId, GUESSES, Version};

use super::witnessed;
use crate::base::hardware::Position;
use crate::base::{LOGS, encode};
use crate::consensus::frames::{Batch, Entry, Frame, Kind, LogFrame, Payload, RaftFrame};
use crate::consensus::raft::opening::Opening;
use crate::governance::ballot::{Ballot, Warrant};
use crate::governance::budget::PerBudget;
use crate::governance::keys::{AccountHash, Keys, TryId};
use crate::governance::order::Order;
use crate::ledger::Ledger;
use crate::ledger::command::{Attempt, Command, Enrollment, Milestone, Successor};
use crate::ledger::lanes::LaneHead;
use crate::ledger::oracle::Oracle;
use crate::ledger::rulings::{KnownBy, NoRecord, Ruling};
use crate::ledger::stamps::{Carried, Stamp};

pub struct Replay {
    keys: Arc<Keys>,
    logs: [Overheard; LOGS],
    /// The accounts that overheard entries close, until someone takes them.
    pub closed: Vec<AccountHash>,
    /// A log in which some box has taken a change of seats, and not known that the one before it is committed.
    pub stale_voters: Option<usize>,
    /// What was wrong with a carried head, or with what a lane forgot.
    pub false_head: Option<&'static str>,
    /// The digest of the order behind each ballot that has opened log 0, if there is one.
    pub orders_used: BTreeSet<[u8; 32]>,
    /// The eras of those under the standing permit.
    pub permit_used: BTreeSet<u32>,
}

struct Overheard {
    /// Each with the position before it.
    entries: BTreeMap<Position, (Position, Entry)>,
    seat_changes: BTreeSet<Position>,
    /// Likewise, those that boxes add to a copy without a word, until an append follows one.
    unspoken: BTreeMap<Position, (Position, Entry)>,
    applied: Position,
    committed: BTreeSet<Position>,
    ledger: Ledger,
    oracle: Oracle,
    charged: Charged,
}

/// An attempt of each try that a lane has compared.
type Charged = BTreeMap<(AccountHash, TryId), AttemptBytes>;

/// An attempt, encoded. It holds the proof that its client sent.
pub type AttemptBytes = Vec<u8>;

/// What came of one committed entry.
pub struct Applied {
    /// As in `LogStatus`.
    pub ledger_digest: (u64, u64),
    /// The attempts that were not ruled right, and would have been with the right password.
    pub found_wrong: Vec<AttemptBytes>,
    pub found_right: Vec<AttemptBytes>,
    /// The tries and resets that replaced or erased a record.
    pub changes: Vec<TryId>,
    /// An attempt of each try that was refunded, unless this lane never compared that try.
    pub refunds: Vec<Option<AttemptBytes>>,
    /// By this lane, since founding.
    pub refilled: u64,
    /// The accounts whose erasure began or was settled, each with how many wrong tries it had by then.
    pub erasures: Vec<(AccountHash, u8)>,
    /// The version of each record that was stored.
    pub writes: Vec<Version>,
    pub spent: PerBudget,
    pub amendments: u32,
    /// How many commands were void.
    pub voided: usize,
    /// How many rows the lane forgot.
    pub forgotten: usize,
}

/// A commit does not follow from those before it.
pub struct Fork;

impl Replay {
    pub fn new(keys: Arc<Keys>) -> Self {
        let logs = std::array::from_fn(|log| Overheard {
            entries: BTreeMap::new(),
            seat_changes: BTreeSet::new(),
            unspoken: BTreeMap::new(),
            applied: Position::GENESIS,
            committed: [Position::GENESIS].into(),
            ledger: Ledger::new(&keys, log),
            oracle: Oracle::default(),
            charged: Charged::new(),
        });
        Self {
            keys,
            logs,
            closed: Vec::new(),
            stale_voters: None,
            false_head: None,
            orders_used: BTreeSet::new(),
            permit_used: BTreeSet::new(),
        }
    }

    fn see_ballot(&mut self, ballot: Ballot) {
        let (copies, opening) = (ballot.copies, Opening::new(ballot));
        for (log, overheard) in self.logs.iter_mut().enumerate() {
            let first = opening.first_entry(log);
            (overheard.unspoken).extend(first.map(|entry| (entry.at, (copies[log], entry))));
        }
    }

    /// Returns the attempts in the entries that are new, each with its log and position.
    pub fn overhear(&mut self, frame: &[u8]) -> Vec<(usize, Position, AttemptBytes)> {
        match Frame::decode(frame) {
            Some(Frame::Log(log, LogFrame::Raft(frame)) | Frame::Relay(log, frame, _)) => {
                self.check_acknowledgement(log, &frame);
                self.note_entries(log, frame)
            }
            Some(Frame::Detour { frame, .. }) => self.overhear(&frame),
            Some(Frame::Support(support)) => {
                if support.voters[0].is_some() {
                    let Ballot { era, warrant, .. } = &support.ballot;
                    (self.orders_used).extend(warrant.order().map(|it| it.order.digest()));
                    (self.permit_used).extend((*warrant == Warrant::StandingPermit).then_some(era));
                }
                self.see_ballot(support.ballot);
                Vec::new()
            }
            Some(Frame::Bundle(frames)) => {
                (frames.iter()).for_each(|(log, frame)| self.check_acknowledgement(*log, frame));
                Vec::new()
            }
            _ => Vec::new(),
        }
    }

    /// An acknowledgement tells how far its sender's log and commit reach. That of a snapshot names no commit.
    fn check_acknowledgement(&mut self, log: u8, frame: &RaftFrame) {
        let (log, term) = (usize::from(log), frame.term);
        if matches!(frame.kind, Kind::AppendResponse { reject: false, .. })
            && (1..frame.at.index).contains(&frame.commit.index)
        {
            let [first, last] =
                [frame.commit.index + 1, frame.at.index].map(|index| Position { term, index });
            if self.logs[log].seat_changes.range(first..=last).count() > 1 {
                self.stale_voters = Some(log);
            }
        }
    }

    fn note_entries(&mut self, log: u8, frame: RaftFrame) -> Vec<(usize, Position, AttemptBytes)> {
        let Kind::Append(entries) = frame.kind else {
            return Vec::new();
        };
        let (log, mut before, mut attempts) = (usize::from(log), frame.at, Vec::new());
        // An era that appended nothing leaves its first entry at the end of the next one's copy.
        let (overheard, mut followed) = (&mut self.logs[log], before);
        while let Some((earlier, entry)) = overheard.unspoken.remove(&followed) {
            overheard.entries.insert(followed, (earlier, entry));
            followed = earlier;
        }
        for entry in entries {
            let at = entry.at;
            if let Payload::Seats(_) = entry.payload {
                self.logs[log].seat_changes.insert(at);
            }
            self.logs[log].entries.entry(at).or_insert_with(|| {
                for command in batches(&entry).flat_map(|batch| batch.commands) {
                    attempts.extend(command.attempt().map(|it| (log, at, bytes_of(it))));
                    if let Command::Close(closure) = command {
                        self.closed.push(closure.account())
                    }
                }
                (before, entry)
            });
            before = at;
        }
        attempts
    }

    /// Applies a log up to a box's commit index. An index of an earlier term than the box's waits for a later one.
    pub fn commit(&mut self, log: usize, through: Position) -> Result<Vec<Applied>, Fork> {
        let Overheard {
            entries,
            applied,
            committed,
            ledger,
            oracle,
            charged,
            ..
        } = &mut self.logs[log];
        if through.index <= applied.index || !entries.contains_key(&through) {
            return Ok(Vec::new());
        }
        let (mut at, mut newest_first) = (through, Vec::new());
        while at.index > applied.index {
            let (before, entry) = entries.get(&at).ok_or(Fork)?;
            newest_first.push(entry);
            at = *before;
        }
        if at != std::mem::replace(applied, through) {
            return Err(Fork);
        }
        committed.extend(newest_first.iter().map(|entry| entry.at));
        let mut audit = Audit {
            oracle,
            forgotten: Vec::new(),
            fault: &mut self.false_head,
        };
        let apply = |entry| apply(ledger, charged, &mut audit, &self.keys, entry);
        let applied = newest_first.into_iter().rev().map(apply).collect();
        for (floor, row) in audit.forgotten {
            (self.logs[row.account.home()].oracle).note_forgotten(floor, row);
        }
        for Overheard { oracle, ledger, .. } in &mut self.logs {
            self.false_head = self.false_head.or(oracle.check_forgotten(ledger).err());
        }
        Ok(applied)
    }

    /// How many guesses the account has lost, and the entry of its home log that last changed it.
    pub fn head(&self, account: &AccountId) -> (u8, u64) {
        let account = self.keys.hash(account);
        let last = self.logs[account.home()]
            .oracle
            .until(account, u64::MAX)
            .last();
        last.map_or((0, 0), |(made, head)| {
            (GUESSES - head.guesses_left(), *made)
        })
    }

    /// Whether that log awaits a takeover, and how many rows its lane has.
    pub fn takeover(&self, log: usize) -> (bool, usize) {
        let ledger = &self.logs[log].ledger;
        (
            ledger.next_takeover().is_some(),
            ledger.lanes.rows().count(),
        )
    }

    /// The index of the last commit that is in every copy at or above `floor`, on whatever fork.
    pub fn kept_above(&self, log: usize, floor: Position) -> u64 {
        let Overheard {
            entries, committed, ..
        } = &self.logs[log];
        let last_commit = |mut at: Position| {
            while !committed.contains(&at) {
                at = entries.get(&at)?.0;
            }
            Some(at.index)
        };
        let copies = entries.range(floor..).map(|(at, _)| *at).chain([floor]);
        copies.filter_map(last_commit).min().unwrap_or(u64::MAX)
    }
}

fn batches(entry: &Entry) -> impl Iterator<Item = Batch> + use<> {
    Batch::all_in(entry).into_iter().flatten()
}

fn bytes_of(attempt: &Attempt) -> AttemptBytes {
    encode(&Command::Attempt(attempt.clone()))
}

struct Audit<'a> {
    oracle: &'a mut Oracle,
    forgotten: Vec<(Stamp, LaneHead)>,
    fault: &'a mut Option<&'static str>,
}

impl Audit<'_> {
    fn rule_on<'a>(
        &mut self,
        ledger: &mut Ledger,
        command: Command,
        heads: &mut impl Iterator<Item = Carried<'a>>,
        keys: &Keys,
    ) -> Ruling {
        let carried = command
            .needs_head()
            .and_then(|of| Some((of, heads.next()?)));
        let checked = carried.map(|(of, head)| self.oracle.check_carried(ledger, of, head));
        let (mut account, mut rows) = (carried.map(|((account, _), _)| account), Vec::new());
        match &command {
            Command::Close(closure) => account = Some(closure.account()),
            Command::Forget(_) | Command::TaggedForget(..) => {
                rows.extend(ledger.lanes.rows().copied())
            }
            _ => {}
        }
        let heads = &mut carried.map(|(_, head)| head).into_iter();
        let ruling = ledger.rule_on(witnessed(command), heads, keys);
        if !matches!(ruling, Ruling::Void) {
            *self.fault = self.fault.or(checked.and_then(Result::err));
        }
        account.inspect(|account| self.oracle.note(ledger, *account));
        rows.retain(|row| ledger.lanes.get(row.account).is_none());
        let with_floor = |row: LaneHead| (ledger.lane_view(row.account).floor, row);
        self.forgotten.extend(rows.into_iter().map(with_floor));
        ruling
    }
}

fn apply(
    ledger: &mut Ledger,
    charged: &mut Charged,
    audit: &mut Audit,
    keys: &Keys,
    entry: &Entry,
) -> Applied {
    let (mut found_wrong, mut found_right, mut changes) = (Vec::new(), Vec::new(), Vec::new());
    let (mut erasures, mut writes) = (Vec::new(), Vec::new());
    let (mut refunds, mut voided, forgotten_before) = (Vec::new(), 0, audit.forgotten.len());
    ledger.begin_entry(entry.at);
    for batch in batches(entry) {
        ledger.begin_batch(batch.seen, batch.stamps);
        let heads = &mut batch.heads.iter();
        for command in batch.commands {
            let is_overtaken = matches!(&command, Command::Rewrite(it)
                if ledger.head_of(it.attempt.account).is_being_deleted())
                && ledger.in_force().format >= crate::governance::formats::AFTER_0_2_0;
            let compared = match command.attempt() {
                _ if is_overtaken => None,
                Some(attempt) if would_match(ledger, keys, attempt) => {
                    let bytes = bytes_of(attempt);
                    charged.insert((attempt.account, attempt.try_id), bytes.clone());
                    Some(bytes)
                }
                _ => None,
            };
            let change = match &command {
                Command::Change(it) => Some((it.account, it.by, &it.successor)),
                Command::Rewrite(it) => {
                    Some((it.attempt.account, it.attempt.try_id, &it.successor))
                }
                _ => None,
            };
            let changing = change.map(|(account, by, _)| (account, by, ledger.writes(account)));
            let at_stake = match &command {
                Command::Enroll(Enrollment { account, .. })
                | Command::EnrollIn(_, Enrollment { account, .. })
                | Command::Settle(Milestone { account, .. }) => Some(*account),
                _ => change.map(|(account, ..)| account),
            };
            let at_stake = at_stake.map(|account| (account, ledger.head_of(account).in_force()));
            let erases = matches!(change, Some((.., Successor::Nothing { .. })));
            let named = match &command {
                Command::Refund(refund) | Command::TaggedRefund(refund, _) => {
                    charged.get(&refund.of())
                }
                _ => None,
            };
            let refunded = ledger.standing.totals.refunded;
            let ruling = audit.rule_on(ledger, command, heads, keys);
            voided += usize::from(matches!(ruling, Ruling::Void));
            match ruling {
                // A rewrite's attempt may be sound, and its head too old.
                Ruling::Void => {}
                // Its password is counted already, and it is not charged.
                Ruling::Retyped(KnownBy::Tag, _) => {}
                Ruling::Right(_) => found_right.extend(compared),
                _ => found_wrong.extend(compared),
            }
            refunds.extend((refunded..ledger.standing.totals.refunded).map(|_| named.cloned()));
            if let Some((account, before)) = at_stake {
                let erasure = (account, GUESSES - ledger.head_of(account).guesses_left());
                match (before, ledger.head_of(account).in_force()) {
                    (Ok(_), Err(_)) if erases => erasures.push(erasure),
                    (Err(NoRecord::Unsettled(_)), Err(NoRecord::NoAccount)) => {
                        erasures.push(erasure)
                    }
                    (Err(NoRecord::NoAccount), Ok(version)) => writes.push(version),
                    _ => {}
                }
            }
            if let Some((account, by, before)) = changing
                && ledger.writes(account) != before
            {
                changes.push(by);
                writes.extend(ledger.writes(account).filter(|_| !erases));
            }
        }
    }
    // Its entries never end, so it makes no cut and keeps every row.
    ledger.note_changes();
    let ledger_digest = (ledger.through(), ledger.digest());
    Applied {
        ledger_digest,
        found_wrong,
        found_right,
        changes,
        refunds,
        refilled: ledger.standing.totals.refilled,
        erasures,
        writes,
        spent: ledger.standing.totals.spent,
        amendments: ledger.in_force().serial(),
        voided,
        forgotten: audit.forgotten.len() - forgotten_before,
    }
}

/// Asks the real rule about the same attempt with a right password, which must leave the ledger as it is.
fn would_match(
    ledger: &mut Ledger,
    keys: &Keys,
    &Attempt {
        account,
        version,
        try_id,
        pardon,
        ..
    }: &Attempt,
) -> bool {
    let proof = Proof::new([0; _]);
    let mut right = Attempt::new(keys, (account, version, try_id), &proof, &proof);
    right.pardon = pardon;
    let right = witnessed(Command::Attempt(right));
    let ruling = ledger.rule_on(right, &mut std::iter::empty(), keys);
    matches!(ruling, Ruling::Right(_))
}
