//! What the vault asks of its journal, one job at a time: to promise an era, to accept a ballot, to read a copy, to make
//! the marks exact again, or to sync.

use std::time::Duration;

use super::Vault;
use crate::base::LOGS;
use crate::base::hardware::{Position, Recall};
use crate::base::keyring::Epoch;
use crate::base::tuning::RENEWAL_TIME;
use crate::consensus::context::host::{Effect, Host};
use crate::consensus::frames::{Kind, RaftFrame};
use crate::consensus::journal::{Done, Found, Job, JournalDone, JournalJob};
use crate::consensus::replica::Replica;
use crate::governance::operator::Notice;

pub(super) struct Journaling {
    pub found: Found,
    underway: Option<Underway>,
    next_sync: Duration,
    /// The size at which the journal's segment ends. It is unknown until the segment has begun.
    segment_end: Option<u64>,
    segment_is_full: bool,
    next_renewal: Duration,
    /// The chip's newest at the last renewal. No earlier key can be erased until there has been one.
    epoch: Epoch,
    /// A new segment is to begin, even if there is nothing to sync.
    segment_is_old: bool,
    /// What the logs had committed when this incarnation first served, if its marks were not exact then.
    seated_at: Option<[Position; LOGS]>,
    /// The marks fell short of that, and have not risen since.
    fell_short: bool,
    /// The disk may show more than it did.
    must_survey: bool,
}

/// The journal job that is under way.
struct Underway {
    era: u32,
    /// For each log, how many of its edits will be synced when the job is done.
    edits: [u64; LOGS],
    /// A mere renewal does not show that the box is in touch.
    has_edits: bool,
}

impl Journaling {
    pub fn new(found: Found, now: Duration, epoch: Epoch) -> Self {
        Self {
            found,
            underway: None,
            next_sync: now,
            segment_end: None,
            segment_is_full: false,
            next_renewal: now + RENEWAL_TIME,
            epoch,
            segment_is_old: false,
            seated_at: None,
            fell_short: false,
            must_survey: false,
        }
    }
}

impl<H: Host> Vault<H> {
    /// An entry holds the record that it writes, which may since have been erased. A quiet fleet would keep it for
    /// months. So what one renewal has the store flush, the next drops from the journal.
    pub(super) fn renew_journal_if_due(&mut self) {
        let newest = self.cx.keys.keyring().newest();
        let is_due = self.cx.now >= self.journal.next_renewal || newest > self.journal.epoch;
        // It needs no peer for that.
        let has_its_copy = |log: &Replica| log.consensus.view().has_this_era && log.is_usable();
        if is_due && self.logs.iter().all(has_its_copy) {
            self.journal.epoch = newest;
            self.journal.next_renewal = self.cx.now + RENEWAL_TIME;
            self.journal.segment_is_old = true;
            self.logs.iter_mut().for_each(Replica::flush_soon);
        }
    }

    /// The journal and the ledgers went without what they failed to read.
    pub(super) fn read_the_disk_again(&mut self) {
        self.journal.must_survey = true;
        self.logs
            .iter_mut()
            .for_each(|log| log.must_reload |= !log.is_current());
    }

    /// A relay's round brings one bundle, and so one sync. The spacing is for a box that is sent to directly.
    pub(super) fn sync_at(&self) -> Option<Duration> {
        let free = self.halted.is_none() && self.journal.underway.is_none();
        let wanted = self
            .logs
            .iter()
            .filter_map(|log| log.consensus.sync_at(&self.cx))
            .min()
            .and_then(|at| self.shared_sync_at(at));
        let renewal = self.journal.segment_is_old.then_some(self.cx.now);
        (wanted.into_iter().chain(renewal).min())
            .filter(|_| free)
            .map(|at| at.max(self.journal.next_sync))
    }

    /// A snapshot only names records. After a power cut this box's journal may be all that holds them, and entries
    /// whose facts came by a snapshot are never applied. So in a reopening the copy goes first. The leader will resend.
    pub(super) fn would_displace_own_copy(&self, log: usize, frame: &RaftFrame) -> bool {
        let Kind::Snapshot(snapshot) = &frame.kind else {
            return false;
        };
        let (at, own) = (snapshot.checkpoint.at, self.journal.found.copies[log]);
        let is_named = snapshot.voters.contains(&self.cx.me.raft_id());
        // The ballot may never reach this box. Once the era has committed something, a majority has the records.
        let is_needed = at.era() < self.era && own >= at && at > Position::GENESIS;
        let has_copy = own > Position::GENESIS && own.era() < self.era;
        is_named && has_copy && self.logs[log].own_copy.may_open(&self.cx, is_needed)
    }

    pub(super) fn start_journal_job(&mut self) {
        if self.journal.underway.is_some() {
            return;
        }
        let mut underway = Underway {
            era: self.era,
            edits: [0; LOGS],
            has_edits: false,
        };
        let job = if std::mem::take(&mut self.journal.must_survey) {
            Job::Survey
        } else if let Some(job) = self.next_reopening_job() {
            job
        } else if let Some(commits) = self.commits_to_regain() {
            Job::Regain(commits)
        } else if let Some(job) = self.sharing.job.take() {
            Job::Keys(job)
        } else if self.sync_at().is_none_or(|at| at > self.cx.now) {
            return;
        } else {
            self.journal.next_sync = self.cx.now + self.cx.tuning.batch / 3;
            let mut edits = Vec::new();
            underway.edits = self
                .logs
                .each_mut()
                .map(|log| log.consensus.take_edits(&mut edits));
            underway.has_edits = !edits.is_empty();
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
                stranded: self.logs.each_ref().map(Replica::stranded),
                empty_entry_seconds: self.cx.tuning.empty_entry_seconds(),
            }
        };
        self.journal.underway = Some(underway);
        self.cx.tell(Effect::Journal(JournalJob(job)));
    }

    /// A box serves only after a commit has seated this incarnation, and so unseated the earlier ones. Whatever they
    /// helped to commit comes before that. The same holds for a learner whose chip has no vote.
    fn commits_to_regain(&mut self) -> Option<[Position; LOGS]> {
        if self.journal.found.recall == Recall::Exact || self.journal.fell_short {
            return None;
        }
        let is_first =
            |log: &Replica| log.is_current() && log.consensus.is_sole_learner(self.cx.me);
        if self.journal.seated_at.is_none() && (self.serves() || self.logs.iter().all(is_first)) {
            self.journal.seated_at = Some(self.status().logs.map(|log| Position {
                term: log.term,
                index: log.committed,
            }));
        }
        self.journal.seated_at
    }

    /// A new chip that got its vote before its marks would raise the majority that a reopening needs, and be none of it.
    pub(super) fn is_about_to_regain(&self) -> bool {
        let chip = self.cx.me.tenure();
        let has_voted = |log: &Replica| log.consensus.voters().any(|it| it == chip);
        self.journal.found.recall == Recall::Lost
            && self.in_force().charter.site_of(chip.seat).is_none()
            && !self.logs.iter().any(has_voted)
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
            Done::Written {
                segment_bytes,
                advances,
            } => {
                if job.has_edits || advances > 0 {
                    self.note_wear(advances);
                }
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
            Done::Promised(Some(era)) => self.promised(era),
            Done::Surveyed(salvage) => {
                let logs = self.logs.iter_mut().zip(salvage.iter());
                logs.for_each(|(log, more)| log.take_salvage(more));
            }
            Done::Promised(None) => {}
            Done::Keys(done) => done.into_iter().for_each(|it| self.keys_done(it)),
            Done::Accepted(era, verdict) => self.accepted(era, verdict),
            Done::Regained(true) => self.cx.notice(Notice::RegainedMarks),
            Done::Regained(false) => self.journal.fell_short = true,
            Done::Read { log, at, copy } => self.copy_read(log, at, copy),
        }
    }
}
