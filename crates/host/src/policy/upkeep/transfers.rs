//! Makes files on this disk whole, from peers' files of the same names. A missing file, a short one and one with a
//! rotten page are all the same to it: the kernel says which pages do not open, and it fetches those.
//!
//! It writes a peer's bytes unread, but only over pages that were of no use.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;

use super::{Awaited, Source, Task, Throttle};
use crate::kernel::segments::{Name, PAGE};
use crate::kernel::{Seat, Survey};
use crate::policy::context::Context;
use crate::policy::messages::{LogMessage, Pages};
use crate::policy::tuning::{
    CHUNKS_PER_LINK, LOAN_TICKS, QUEUED_REPLY_TICKS, REPLY_TICKS, REQUESTS_PER_LOG,
    REQUESTS_PER_PEER,
};

#[derive(Default)]
pub(super) struct Transfers {
    /// The oldest comes first and is served first. Neighbours can copy only whole files, and a young segment is soon
    /// replaced: if many shared a slow link evenly, each would be gone before it had come.
    all: Vec<Transfer>,
    /// They wait for the group that is with the store, and then share a sync.
    unfinished: Vec<Name>,
    is_finishing: bool,
    /// All that is fetched is charged to it, and waits for it.
    throttle: Throttle,
    /// Each has answered a request that this box had given up, so its loans queue. To ask again would lengthen the queue.
    tardy: BTreeSet<Seat>,
    pub ended: Vec<Ended>,
}

/// While it wants nothing and awaits nothing, the store is surveying it.
struct Transfer {
    name: Name,
    /// Without one, it only looks at this disk.
    peer: Option<Seat>,
    /// The one that has offered the file.
    owner: Option<Seat>,
    /// Another may have the same file, and so go on while the owner is busy.
    may_be_common: bool,
    /// No other peer has been asked.
    has_one_peer: bool,
    /// At the last survey.
    damaged: Vec<u64>,
    wanted: VecDeque<Range<u64>>,
    asked: Vec<Request>,
    /// It asks for nothing before this.
    due: Duration,
    /// Since when it has asked, and its peer has sent no page for any transfer.
    in_vain_since: Option<Duration>,
}

struct Request {
    peer: Seat,
    pages: Range<u64>,
    late_at: Duration,
    awaited: Awaited,
}

pub(super) struct Ended {
    pub name: Name,
    /// `None` if the peer fell silent.
    pub survey: Option<Survey>,
    /// This peer has not supplied the pages that are still damaged.
    pub denied_by: Option<Seat>,
}

impl Transfers {
    pub fn start(&mut self, cx: &Context, name: Name, peer: Option<Seat>) {
        if self.all.iter().all(|it| it.name != name) {
            self.unfinished.push(name);
            self.all.push(Transfer {
                name,
                peer,
                owner: peer,
                may_be_common: !name.lacks_records,
                has_one_peer: true,
                damaged: Vec::new(),
                wanted: VecDeque::new(),
                asked: Vec::new(),
                due: cx.now,
                in_vain_since: None,
            });
        }
    }

    pub fn finished(&mut self, cx: &Context, surveys: Vec<Survey>) {
        self.is_finishing = false;
        surveys.into_iter().for_each(|it| self.surveyed(cx, it));
    }

    fn surveyed(&mut self, cx: &Context, survey: Survey) {
        let (name, damaged) = (survey.name(), survey.damaged_pages());
        let Some(at) = self.all.iter().position(|it| it.name == name) else {
            return;
        };
        let transfer = &mut self.all[at];
        let was_known = |page: &u64| transfer.damaged.binary_search(page).is_ok();
        let is_stuck = damaged.iter().all(was_known);
        if is_stuck || transfer.peer.is_none() {
            let denied_by = transfer
                .peer
                .filter(|_| transfer.has_one_peer && !damaged.is_empty());
            self.all.remove(at);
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
    }

    pub fn poll(&mut self, cx: &mut Context, source: &mut Source) {
        if !self.unfinished.is_empty() && !std::mem::replace(&mut self.is_finishing, true) {
            cx.store(
                source.log,
                Task::Finish(std::mem::take(&mut self.unfinished)),
            );
        }
        self.all.retain(|transfer| {
            let may_be_queued = |it: &Request| {
                let is_there = cx.linked.contains(&it.peer) && cx.shared.links.answers(it.peer);
                is_there
                    && self.tardy.contains(&it.peer)
                    && cx.within(QUEUED_REPLY_TICKS, it.late_at)
            };
            let is_lost = |it: &&Request| {
                cx.now >= it.late_at && !it.awaited.may_be_on_its_way(cx) && !may_be_queued(it)
            };
            let is_held_up = (transfer.in_vain_since).is_some_and(|it| !cx.within(LOAN_TICKS, it));
            let lost = match transfer.asked.iter().find(is_lost) {
                Some(request) => request.peer,
                None if is_held_up && let Some(peer) = transfer.awaits() => {
                    source.shun(cx, peer);
                    peer
                }
                None => return true,
            };
            source.put_last(lost);
            self.tardy.remove(&lost);
            self.ended.push(Ended {
                name: transfer.name,
                survey: None,
                denied_by: None,
            });
            false
        });
        let (log, asked) = (source.log, self.all.iter().flat_map(|it| &it.asked));
        let mut coming = asked.clone().map(|it| bytes_in(&it.pages)).sum();
        cx.shared.lenders[log] = asked.clone().map(|it| it.peer).collect();
        let mut on_link = BTreeMap::<Seat, usize>::new();
        asked.for_each(|it| *on_link.entry(it.peer).or_default() += bytes_in(&it.pages));
        let full_link = bytes_in(&(0..CHUNKS_PER_LINK * cx.tuning.chunk_pages));
        for transfer in &mut self.all {
            // The rest of a segment is asked for a round trip after its first page, so that page waits for no room.
            while let Some(peer) = transfer.peer
                && transfer.due <= cx.now
                && let on_link = on_link.entry(peer).or_default()
                && (*on_link < full_link || transfer.wanted.front() == Some(&(0..1)))
                && self.throttle.is_open(cx, coming)
                && has_room(cx, log, peer)
                && let Some(pages) =
                    (transfer.wanted).pop_front_if(|_| cx.shared.room.may_fetch(transfer.name))
            {
                coming += bytes_in(&pages);
                *on_link += bytes_in(&pages);
                transfer.ask(cx, peer, pages);
            }
        }
    }

    /// A log that cannot commit has no clients to make room for, and may be waiting for this very box.
    pub fn hurry(&mut self) {
        self.throttle = Throttle::default();
    }

    /// Takes the request that this reply answers.
    fn answered(&mut self, from: Seat, pages: &Pages) -> Option<(&mut Transfer, Range<u64>)> {
        let name = Name::parse(&pages.file)?;
        let transfer = self.all.iter_mut().find(|it| it.name == name)?;
        let is_it = |it: &Request| it.peer == from && it.pages.start == pages.first;
        let at = transfer.asked.iter().position(is_it)?;
        let asked = transfer.asked.remove(at).pages;
        Some((transfer, asked))
    }

    pub fn got(&mut self, cx: &mut Context, from: Seat, pages: &Pages, mut bytes: Bytes) {
        // A slow lender is not a silent one. To give up on it would waste all that it has yet to send.
        let asked = self.all.iter_mut().flat_map(|it| &mut it.asked);
        for request in asked.filter(|it| it.peer == from) {
            request.late_at = cx.now + cx.ticks(REPLY_TICKS);
        }
        let Some((transfer, asked)) = self.answered(from, pages) else {
            self.tardy.insert(from);
            return;
        };
        // To end here would begin a block again from its first page, and meet the same busy owner.
        if bytes.is_empty() && Some(from) != transfer.owner {
            (transfer.peer, transfer.may_be_common) = (transfer.owner, false);
            return transfer.wanted.push_front(asked);
        }
        bytes.truncate(bytes_in(&asked));
        let (name, len) = (transfer.name, bytes.len());
        match len {
            0 => transfer.wanted.retain(|it| it.start < asked.start),
            _ => cx.store(name.log.into(), Task::Write(name, asked.start, bytes)),
        }
        if transfer.wanted.is_empty() && transfer.asked.is_empty() {
            self.unfinished.push(name);
        }
        self.throttle.fetched(cx, len);
        for transfer in &mut self.all {
            if transfer.name == name || len > 0 && transfer.awaits() == Some(from) {
                transfer.in_vain_since = (!transfer.asked.is_empty()).then_some(cx.now);
            }
        }
    }

    /// Boxes mostly write the same files, so another that is as near can go on.
    pub fn busy(&mut self, cx: &Context, source: &mut Source, from: Seat, pages: &Pages) {
        if let Some((transfer, asked)) = self.answered(from, pages) {
            transfer.wanted.push_front(asked);
            let next = match transfer.owner.filter(|_| !transfer.may_be_common) {
                Some(owner) => owner,
                None => source.after_busy(cx, from),
            };
            transfer.has_one_peer &= next == from;
            (transfer.peer, transfer.due) = (Some(next), cx.now + cx.tuning.tick / 4);
        }
    }
}

impl Transfer {
    /// The peer of its oldest request, or else the one that it asks next.
    fn awaits(&self) -> Option<Seat> {
        self.asked.first().map(|it| it.peer).or(self.peer)
    }

    fn ask(&mut self, cx: &mut Context, peer: Seat, pages: Range<u64>) {
        let (log, file) = (self.name.log.into(), self.name.to_string());
        let (first, count) = (pages.start, pages.end - pages.start);
        cx.say(peer, log, LogMessage::Get(Pages { file, first, count }));
        cx.shared.lenders[log].push(peer);
        self.in_vain_since.get_or_insert(cx.now);
        self.asked.push(Request {
            peer,
            late_at: cx.now + cx.ticks(REPLY_TICKS),
            awaited: Awaited::new(cx, peer, bytes_in(&pages) as u64),
            pages,
        });
    }
}

fn bytes_in(pages: &Range<u64>) -> usize {
    (pages.end - pages.start) as usize * PAGE
}

/// For one more request.
fn has_room(cx: &Context, log: usize, peer: Seat) -> bool {
    let lenders = &cx.shared.lenders;
    lenders[log].len() + cx.shared.store_backlog[log] < REQUESTS_PER_LOG
        && lenders.iter().flatten().filter(|it| **it == peer).count() < REQUESTS_PER_PEER
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::policy::context::{Effect, Shared};
    use crate::policy::upkeep::tests::one_of_45;
    use crate::policy::{Job, Message};

    /// Ten segments of 20 chunks are wanted from one peer, which sends a chunk every so many ticks.
    fn fetch_from_a_lender_that_takes(ticks: u32) -> (Transfers, Vec<String>, usize) {
        let (mut at, mut shared) = (one_of_45(18), Shared::default());
        let (mut source, mut transfers) = (Source::new(&at, 0), Transfers::default());
        for number in 0..10 {
            let name = Name::parse(&format!("segment-0-4-{number}-1-1-1-9-0-100")).unwrap();
            transfers.start(&shared.at(&at), name, Some(23));
            transfers.all[number].wanted =
                (0..20).map(|it| 1 + it * 128..1 + (it + 1) * 128).collect();
        }
        let (mut queued, mut sent, mut groups) = (VecDeque::new(), Vec::new(), 0);
        for _ in 0..200 {
            transfers.poll(&mut shared.at(&at), &mut source);
            for effect in std::mem::take(&mut shared.effects) {
                match effect {
                    Effect::Send(_, frame) => match postcard::from_bytes(frame.for_host().unwrap())
                    {
                        Ok(Message::Log(_, LogMessage::Get(pages))) => queued.push_back(pages),
                        _ => panic!("it has only to ask"),
                    },
                    Effect::Store(Job::Upkeep(_, Task::Finish(_))) => groups += 1,
                    _ => {}
                }
            }
            at.now += at.ticks(ticks);
            shared.store_backlog[0] = 0;
            transfers.poll(&mut shared.at(&at), &mut source);
            if let Some(pages) = queued.pop_front() {
                transfers.got(&mut shared.at(&at), 23, &pages, vec![0; PAGE].into());
                sent.push(pages.file);
            }
        }
        (transfers, sent, groups)
    }

    /// See `journal/bugs/slow-lender-stalls-a-rebuild.md`.
    #[test]
    fn a_slow_lender_is_waited_for_and_sends_one_file_after_another_but_a_silent_one_is_given_up() {
        let (transfers, sent, _) = fetch_from_a_lender_that_takes(REPLY_TICKS / 2);
        assert!(transfers.ended.is_empty() && sent.len() == 200 && sent.is_sorted());
        // It is silent until its first answer, which shows that it is only late.
        let (transfers, ..) = fetch_from_a_lender_that_takes(REPLY_TICKS);
        assert_eq!(transfers.ended.len(), 1);
        let (transfers, ..) = fetch_from_a_lender_that_takes(REPLY_TICKS + QUEUED_REPLY_TICKS + 1);
        assert_eq!(transfers.ended.len(), 10);
    }

    /// See `journal/bugs/borrowers-swamp-a-lender.md`.
    #[test]
    fn a_lender_that_only_sends_junk_or_says_that_it_is_busy_is_given_up_and_then_asked_last() {
        for is_busy in [false, true] {
            let (mut at, mut shared) = (one_of_45(18), Shared::default());
            let (mut source, mut transfers) = (Source::new(&at, 0), Transfers::default());
            let (file, lender) = ("block-0-1-1-1-2-0-16384", source.linked(&shared.at(&at))[0]);
            transfers.start(&shared.at(&at), Name::parse(file).unwrap(), Some(lender));
            transfers.all[0].wanted.push_back(0..1);
            transfers.all[0].may_be_common = false;
            for _ in 0..LOAN_TICKS + 2 {
                assert!(transfers.ended.is_empty() || at.now > at.ticks(LOAN_TICKS));
                at.now += at.tuning.tick;
                let cx = &mut shared.at(&at);
                transfers.poll(cx, &mut source);
                let (file, first, count) = (file.into(), u64::from(!is_busy), 1);
                let pages = Pages { file, first, count };
                match is_busy {
                    true => transfers.busy(cx, &mut source, lender, &pages),
                    false => transfers.got(cx, lender, &pages, vec![0; PAGE].into()),
                }
            }
            assert_eq!(transfers.ended.len(), 1);
            source.look_nearer(&at);
            assert_eq!(source.linked(&shared.at(&at)).last(), Some(&lender));
        }
    }

    #[test]
    fn files_that_come_while_a_sync_is_under_way_share_the_next() {
        let (transfers, _, groups) = fetch_from_a_lender_that_takes(1);
        assert_eq!((groups, transfers.unfinished.len()), (1, 10));
    }

    #[test]
    fn a_file_that_only_a_busy_peer_has_is_fetched_from_where_it_stopped() {
        let (mut at, mut shared) = (one_of_45(18), Shared::default());
        let (mut source, mut transfers) = (Source::new(&at, 0), Transfers::default());
        let (file, owner) = ("block-0-1-1-1-2-0-16384", 23);
        transfers.start(&shared.at(&at), Name::parse(file).unwrap(), Some(owner));
        transfers.all[0].wanted = (0..4).map(|page| page..page + 1).collect();
        let mut fetched = Vec::new();
        for round in 0..40 {
            at.now += at.tuning.tick;
            let cx = &mut shared.at(&at);
            transfers.poll(cx, &mut source);
            let Some(request) = transfers.all[0].asked.first() else {
                break;
            };
            let (peer, first, file) = (request.peer, request.pages.start, file.into());
            let pages = Pages {
                file,
                first,
                count: 1,
            };
            if peer != owner {
                transfers.got(cx, peer, &pages, Bytes::new());
            } else if round % 2 == 1 {
                transfers.busy(cx, &mut source, peer, &pages);
            } else {
                transfers.got(cx, peer, &pages, vec![0; PAGE].into());
                fetched.push(first);
            }
        }
        fetched.sort_unstable();
        assert_eq!(fetched, [0, 1, 2, 3]);
    }
}
