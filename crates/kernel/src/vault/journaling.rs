//! What the vault asks of its journal, one job at a time: to accept an order, to read a copy, to make
//! the marks exact again, or to sync.

use std::time::Duration;

use super::Vault;
use crate::base::LOGS;
use crate::base::hardware::{Position, Recall};
use crate::base::tuning::{LOGS_IN_FIRST_SYNC, ORDER_TICKS, RENEWAL_TIME};
use crate::context::host::{Effect, Host};
use crate::disk::journal::{Done, Found, Job, JournalDone, JournalJob};
use crate::frames::{Frame, Kind, RaftFrame};
use crate::operator::Notice;
use crate::replica::{Reopened, Replica};

pub(super) struct Journaling {
    pub found: Found,
    underway: Option<Underway>,
    next_sync: Duration,
    has_synced: bool,
    /// The size at which the journal's segment ends. It is unknown until the segment has begun.
    segment_end: Option<u64>,
    segment_is_full: bool,
    next_renewal: Duration,
    /// A new segment is to begin, even if there is nothing to sync.
    segment_is_old: bool,
    /// For each log, when this box entered its era, until the disk's copy has been read in that era.
    unread_since: [Option<Duration>; LOGS],
    /// What the logs had committed when this incarnation first served, if its marks were not exact then.
    seated_at: Option<[Position; LOGS]>,
    /// The marks fell short of that, and have not risen since.
    fell_short: bool,
}

/// The journal job that is under way.
struct Underway {
    era: u32,
    /// For each log, how many of its edits will be synced when the job is done.
    edits: [u64; LOGS],
    /// The log whose copy it reads.
    reads: Option<usize>,
}

impl Journaling {
    pub fn new(found: Found, now: Duration) -> Self {
        Self {
            found,
            underway: None,
            next_sync: now,
            has_synced: false,
            segment_end: None,
            segment_is_full: false,
            next_renewal: now + RENEWAL_TIME,
            segment_is_old: false,
            unread_since: [None; LOGS],
            seated_at: None,
            fell_short: false,
        }
    }

    pub fn enter(&mut self, now: Duration) {
        self.unread_since = [Some(now); LOGS];
    }
}

impl<H: Host> Vault<H> {
    /// An entry holds the record that it writes, which may since have been erased. A quiet fleet would keep it for
    /// months. So what one renewal has the store flush, the next drops from the journal.
    pub(super) fn renew_journal_if_due(&mut self) {
        if self.cx.now >= self.journal.next_renewal && self.serves() {
            self.journal.next_renewal = self.cx.now + RENEWAL_TIME;
            self.journal.segment_is_old = true;
            self.logs.iter_mut().for_each(Replica::flush_soon);
        }
    }

    /// A relay's round brings one bundle, and so one sync. The spacing is for a box that is sent to directly.
    pub(super) fn sync_at(&self) -> Option<Duration> {
        let free = self.halted.is_none() && self.journal.underway.is_none();
        let wanted = self
            .logs
            .iter()
            .filter_map(|log| log.consensus.sync_at(&self.cx))
            .chain(self.journal.segment_is_old.then_some(self.cx.now))
            .min();
        wanted
            .filter(|_| free && !self.spares_its_tpm())
            .map(|at| at.max(self.journal.next_sync))
    }

    /// A box is of no use with one log. But in a reopening the others may have no leader until it has synced its copy.
    fn spares_its_tpm(&self) -> bool {
        let begun = (self.logs.iter()).filter(|log| log.consensus.sync_at(&self.cx).is_some());
        self.cx.charter.tpm.is_some()
            && (!self.journal.has_synced && self.following.is_empty())
            && begun.count() < LOGS_IN_FIRST_SYNC
    }

    /// A snapshot only names records. After a power cut this box's journal may be all that holds them, and entries
    /// whose facts came by a snapshot are never applied. So in a reopening the copy goes first. The leader will resend.
    pub(super) fn would_displace_own_copy(&self, log: usize, frame: &RaftFrame) -> bool {
        let (Kind::Snapshot(snapshot), Some(since)) = (&frame.kind, self.journal.unread_since[log])
        else {
            return false;
        };
        let (at, own) = (snapshot.checkpoint.at, self.journal.found.copies[log]);
        let is_named = snapshot.voters.contains(&self.cx.me.raft_id());
        let is_reading = self.following.to_open.contains(&log)
            || self.journal.underway.iter().any(|it| it.reads == Some(log));
        // The order may never reach this box. Once the era has committed something, a majority has the records.
        let is_needed = at.era() < self.era && own >= at && at > Position::GENESIS;
        let may_come = self.cx.within(ORDER_TICKS, since);
        let has_copy = own > Position::GENESIS && own.era() < self.era;
        is_named && has_copy && (is_reading || is_needed || may_come)
    }

    pub(super) fn start_journal_job(&mut self) {
        if self.journal.underway.is_some() {
            return;
        }
        let mut underway = Underway {
            era: self.era,
            edits: [0; LOGS],
            reads: None,
        };
        let job = if let Some(job) = self.canvass.next_job(&self.cx, self.era) {
            job
        } else if let Some(opening) = &self.following.carried
            && let Some(log) = self.following.to_open.pop()
        {
            underway.reads = Some(log);
            // An older copy matters too: it may hold enrollments that only a damaged store has taken in.
            Job::Read {
                log,
                at: opening.signed.order.copies[log].min(self.journal.found.copies[log]),
            }
        } else if let Some(commits) = self.commits_to_regain() {
            Job::Regain(commits)
        } else if self.sync_at().is_none_or(|at| at > self.cx.now) {
            return;
        } else {
            self.journal.next_sync = self.cx.now + self.cx.tuning.batch / 3;
            self.journal.has_synced = true;
            let mut edits = Vec::new();
            underway.edits = self
                .logs
                .each_mut()
                .map(|log| log.consensus.take_edits(&mut edits));
            let mut next_segment = Vec::new();
            if std::mem::take(&mut self.journal.segment_is_old) || self.journal.segment_is_full {
                next_segment.extend(
                    self.logs
                        .iter()
                        .filter_map(|log| log.consensus.whole_copy()),
                );
                self.journal.segment_end = None;
                self.cx.notice(Notice::Rotated);
            }
            Job::Write {
                era: self.era,
                edits,
                next_segment,
            }
        };
        self.journal.underway = Some(underway);
        self.cx.tell(Effect::Journal(JournalJob(job)));
    }

    /// A box serves only after a commit has seated this incarnation, and so unseated the earlier ones. Whatever they
    /// helped to commit comes before that.
    fn commits_to_regain(&mut self) -> Option<[Position; LOGS]> {
        if self.journal.found.recall == Recall::Exact || self.journal.fell_short {
            return None;
        }
        if self.journal.seated_at.is_none() && self.serves() {
            self.journal.seated_at = Some(self.status().logs.map(|log| Position {
                term: log.term,
                index: log.committed,
            }));
        }
        self.journal.seated_at
    }

    pub(super) fn end_journal_job(&mut self, JournalDone { result, found }: JournalDone) {
        self.journal.found = found;
        let job = self
            .journal
            .underway
            .take()
            .expect("the journal ends only the job that it was given");
        match result {
            Ok(done) => self.journal_done(done, &job),
            Err(error) => self.halt(&error),
        }
    }

    fn journal_done(&mut self, done: Done, job: &Underway) {
        match done {
            Done::Written { segment_bytes } => {
                self.journal.fell_short = false;
                // Boxes differ in how long their segments are, so that they do not all end one at once.
                let room = self.cx.tuning.segment_bytes as u64;
                let room = room * 3 / 4 + room / 512 * u64::from(self.cx.me.0[1]);
                self.journal.segment_is_full =
                    segment_bytes >= *self.journal.segment_end.get_or_insert(segment_bytes + room);
                for (log, edits) in self
                    .logs
                    .iter_mut()
                    .zip(job.edits)
                    .filter(|_| job.era == self.era)
                {
                    log.synced(&mut self.cx, edits);
                }
            }
            Done::Willing(signed) => {
                let (order, seat) = (signed.order.id(), self.cx.me.seat());
                self.canvass.heard(&self.cx, seat, order);
                self.cx.broadcast(&Frame::Willing(order, seat));
            }
            Done::Accepted(signed, signature) if signed.order.era >= self.era => {
                let (era, order) = (signed.order.era, signed.order.id());
                self.cx.notice(Notice::Accepted(era));
                self.enter(era);
                let opening = self.following.follow(&self.cx, *signed);
                opening.own = Some(signature);
                opening.announce(&mut self.cx);
                self.count_acceptance(order, self.cx.me.seat(), signature);
            }
            Done::Accepted(..) => {}
            Done::Regained(true) => self.cx.notice(Notice::RegainedMarks),
            Done::Regained(false) => self.journal.fell_short = true,
            Done::Refused(order, error) => {
                self.canvass.refused(order.order.id());
                self.follow(*order);
                self.refused_order = Some(error);
                self.cx.notice(Notice::RefusedOrder(error));
            }
            Done::Read { log, at, copy } => {
                let carried = self.following.carried.as_ref();
                let Some(opening) = carried.filter(|_| job.era == self.era) else {
                    return;
                };
                self.journal.unread_since[log] = None;
                let named = at == opening.signed.order.copies[log];
                match copy {
                    Some(copy) => self.logs[log].open(Reopened {
                        copy: *copy,
                        opening: opening.clone(),
                        named,
                    }),
                    None if named => self.cx.notice(Notice::CopyGone(log)),
                    None => {}
                }
            }
        }
    }
}
