//! Makes files on this disk whole, from peers' files of the same names. A missing file, a short one and one with a
//! rotten page are all the same to it: the kernel says which pages do not open, and it fetches those.
//!
//! It writes a peer's bytes unread, but only over pages that were of no use.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;

use super::{Awaited, Source, Task, Throttle};
use crate::kernel::segments::{Name, PAGE};
use crate::kernel::{Seat, Survey};
use crate::policy::context::Context;
use crate::policy::messages::{LogMessage, Pages};
use crate::policy::tuning::{REPLY_TICKS, REQUESTS_PER_PEER};

#[derive(Default)]
pub(super) struct Transfers {
    all: BTreeMap<Name, Transfer>,
    /// All that is fetched is charged to it, and waits for it.
    throttle: Throttle,
    pub ended: Vec<Ended>,
}

struct Transfer {
    /// Without one, it only looks at this disk.
    peer: Option<Seat>,
    /// No other peer has been asked.
    has_one_peer: bool,
    /// At the last survey.
    damaged: Vec<u64>,
    wanted: VecDeque<Range<u64>>,
    state: State,
}

enum State {
    Surveying,
    Due(Duration),
    Asked(Duration, Awaited),
}

pub(super) struct Ended {
    pub name: Name,
    /// `None` if the peer fell silent.
    pub survey: Option<Survey>,
    /// This peer has shown that it lacks the pages that are still damaged.
    pub denied_by: Option<Seat>,
}

impl Transfers {
    pub fn start(&mut self, cx: &mut Context, name: Name, peer: Option<Seat>) {
        self.all.entry(name).or_insert_with(|| {
            cx.store(name.log.into(), Task::Finish(name));
            Transfer {
                peer,
                has_one_peer: true,
                damaged: Vec::new(),
                wanted: VecDeque::new(),
                state: State::Surveying,
            }
        });
    }

    pub fn surveyed(&mut self, cx: &Context, survey: Survey) {
        let (name, damaged) = (survey.name(), survey.damaged_pages());
        let Some(transfer) = self.all.get_mut(&name) else {
            return;
        };
        let was_known = |page: &u64| transfer.damaged.binary_search(page).is_ok();
        let is_stuck = damaged.iter().all(was_known);
        if is_stuck || transfer.peer.is_none() {
            let denied_by = transfer
                .peer
                .filter(|_| transfer.has_one_peer && !damaged.is_empty());
            self.all.remove(&name);
            let survey = Some(survey);
            return self.ended.push(Ended {
                name,
                survey,
                denied_by,
            });
        }
        let runs = damaged.chunk_by(|a, b| a + 1 == *b);
        let chunks = runs.flat_map(|run| run.chunks(cx.tuning.chunk_pages as usize));
        transfer.wanted = chunks.map(|it| it[0]..it[0] + it.len() as u64).collect();
        // A page is asked for once, however the damage moves.
        transfer.damaged.extend(damaged);
        transfer.damaged.sort_unstable();
        transfer.state = State::Due(cx.now);
    }

    pub fn poll(&mut self, cx: &mut Context, source: &mut Source) {
        let is_lost = |_: &Name, it: &mut Transfer| match &it.state {
            State::Asked(end, awaited) => cx.now >= *end && !awaited.may_be_on_its_way(cx),
            _ => false,
        };
        for (name, silent) in self.all.extract_if(.., is_lost) {
            silent.peer.into_iter().for_each(|it| source.put_last(it));
            self.ended.push(Ended {
                name,
                survey: None,
                denied_by: None,
            });
        }
        let asked = self
            .all
            .values()
            .filter(|it| matches!(it.state, State::Asked(..)));
        cx.shared.lenders[source.log] = asked.filter_map(|it| it.peer).collect();
        for (name, transfer) in &mut self.all {
            if let (State::Due(at), Some(peer)) = (&transfer.state, transfer.peer)
                && let Some(Range { start, end }) = transfer.wanted.front().cloned()
                && *at <= cx.now
                && self.throttle.is_open(cx)
                && !cx.store_is_busy()
                && (cx.shared.lenders.iter().flatten())
                    .filter(|it| **it == peer)
                    .count()
                    < REQUESTS_PER_PEER
            {
                cx.shared.lenders[source.log].push(peer);
                let (file, first, count) = (name.to_string(), start, end - start);
                let awaited = Awaited::new(cx, peer, count * PAGE as u64);
                transfer.state = State::Asked(cx.now + cx.ticks(REPLY_TICKS), awaited);
                cx.say(
                    peer,
                    source.log,
                    LogMessage::Get(Pages { file, first, count }),
                );
            }
        }
    }

    /// The transfer that waits for this reply.
    fn asker(&mut self, from: Seat, pages: &Pages) -> Option<(Name, &mut Transfer)> {
        let name = Name::parse(&pages.file)?;
        let transfer = self.all.get_mut(&name)?;
        let is_asked = matches!(transfer.state, State::Asked(..)) && transfer.peer == Some(from);
        (is_asked && transfer.wanted.front()?.start == pages.first).then_some((name, transfer))
    }

    pub fn got(&mut self, cx: &mut Context, from: Seat, pages: &Pages, mut bytes: Bytes) {
        let Some((name, transfer)) = self.asker(from, pages) else {
            return;
        };
        let asked = transfer.wanted.pop_front().unwrap_or_default();
        bytes.truncate((asked.end - asked.start) as usize * PAGE);
        let (log, len) = (name.log.into(), bytes.len());
        match len {
            0 => transfer.wanted.clear(),
            _ => cx.store(log, Task::Write(name, asked.start, bytes)),
        }
        transfer.state = State::Due(cx.now);
        if transfer.wanted.is_empty() {
            transfer.state = State::Surveying;
            cx.store(log, Task::Finish(name));
        }
        self.throttle.fetched(cx, len);
    }

    /// Boxes write the same files, so another that is as near can go on.
    pub fn busy(&mut self, cx: &Context, source: &mut Source, from: Seat, pages: &Pages) {
        if let Some((_, transfer)) = self.asker(from, pages) {
            let next = source.after_busy(cx, from);
            transfer.has_one_peer &= next == from;
            (transfer.peer, transfer.state) = (Some(next), State::Due(cx.now + cx.tuning.tick / 4));
        }
    }
}
