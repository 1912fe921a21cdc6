//! Answers peers that ask for files, straight from the disk. The asker verifies what it gets.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;

use super::throttle::Throttle;
use super::{Task, Tidy};
use crate::kernel::segments::{Name, Partition};
use crate::kernel::{Files, Gap, Seat, Situation};
use crate::policy::context::Context;
use crate::policy::messages::{LogMessage, Pages, Want};
use crate::policy::tuning::{MAX_LENT_PAGES, OFFERED_BLOCKS, REMEMBERED_LOANS, STANDSTILL_TICKS};

pub(super) struct Lender {
    log: usize,
    throttle: Throttle,
    /// The ledger's last entry while the log waits for a commit, and since when it has been that one.
    waits_at: Option<(u64, Duration)>,
    /// The latest, by the asker, the file and the first page.
    loans: VecDeque<(Seat, Name, u64)>,
    /// Files whose pages a peer has asked for twice. They may have rotted here, a day before the scrub would find it.
    pub lent_in_vain: Vec<Name>,
}

impl Lender {
    pub fn new(log: usize) -> Self {
        Self {
            log,
            throttle: Throttle::default(),
            waits_at: None,
            loans: VecDeque::new(),
            lent_in_vain: Vec::new(),
        }
    }

    /// A log that cannot commit has no clients to make room for, and may be waiting for the very boxes that borrow.
    pub fn tick(&mut self, cx: &Situation, files: &Files) {
        let through = files.awaits_a_commit().then(|| files.through().index);
        if self.waits_at.map(|(at, _)| at) != through {
            self.waits_at = through.map(|at| (at, cx.now));
        }
        if self.has_waited(cx, STANDSTILL_TICKS) {
            self.throttle = Throttle::default();
        }
    }

    /// Whether the log has had entries to commit for longer than this, and has committed none.
    pub fn has_waited(&self, cx: &Situation, ticks: u32) -> bool {
        (self.waits_at).is_some_and(|(_, since)| !cx.within(ticks, since))
    }

    pub fn offer(
        &mut self,
        cx: &mut Context,
        (mut files, tidy): (Files, &mut Tidy),
        asker: Seat,
        want: Want,
    ) {
        let (names, is_early) = match want {
            Want::Blocks { after, goal } => {
                tidy.absences.asked(cx, asker, after);
                blocks(&mut files, after, goal)
            }
            Want::Segments {
                bits,
                number,
                through,
            } => {
                let Some(partition) = Partition::new(bits, number) else {
                    return;
                };
                let reaches = files.cut_through(Gap { partition, through });
                let is_of_it = |it: &Name| it.partition.is_some_and(|it| it.contains(partition));
                // The asker begins with the last.
                let mut names = Vec::from_iter(tidy.remnants().filter(is_of_it));
                names.extend(files.segments(partition).iter().map(|it| it.name()));
                (names, !reaches)
            }
        };
        let files = names.iter().map(Name::to_string).collect();
        cx.say(
            asker,
            self.log,
            LogMessage::Offer {
                want,
                files,
                is_early,
            },
        );
    }

    /// If it is busy, the asker goes on to the next peer.
    pub fn lend(&self, cx: &mut Context, asker: Seat, pages: Pages) {
        let is_sane = pages.count <= MAX_LENT_PAGES && pages.first <= u32::MAX.into();
        if !is_sane || Name::parse(&pages.file).is_none() || cx.store_is_busy(self.log) {
            return;
        }
        match self.throttle.is_open(cx, 0) {
            true => cx.store(self.log, Task::Read(asker, pages)),
            false => cx.say(asker, self.log, LogMessage::Busy(pages)),
        }
    }

    /// Sends what the store has read.
    pub fn reply(&mut self, cx: &mut Context, asker: Seat, pages: Pages, bytes: Bytes) {
        self.throttle.lent(cx, bytes.len());
        if let Some(name) = Name::parse(&pages.file) {
            let loan = (asker, name, pages.first);
            if self.loans.contains(&loan) && !self.lent_in_vain.contains(&name) {
                self.lent_in_vain.push(name);
                self.lent_in_vain.truncate(REMEMBERED_LOANS);
            }
            self.loans.push_front(loan);
            self.loans.truncate(REMEMBERED_LOANS);
        }
        cx.say(asker, self.log, LogMessage::Got(pages, bytes));
    }
}

/// Those that go on from that index, or else all that a restart would need. It says too if a flush is about to add more.
fn blocks(files: &mut Files, after: u64, goal: u64) -> (Vec<Name>, bool) {
    files.flush_through(goal);
    let end = files.blocks().last().map_or(0, |it| it.cut.index);
    let is_early = end < goal.min(files.through().index);
    let mut later = files.blocks().filter(|it| it.cut.index > after).peekable();
    match later.peek() {
        Some(next) if next.after.index <= after => (later.take(OFFERED_BLOCKS).collect(), false),
        None => (Vec::new(), files.through().index > after),
        Some(_) => {
            let kept = files.keeps_chain_after();
            (later.filter(|it| it.cut.index >= kept).collect(), is_early)
        }
    }
}
