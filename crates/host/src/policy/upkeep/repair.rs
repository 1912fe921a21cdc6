//! Gets the records that the ledger names and this disk may lack: those of fetched blocks, damaged ones, and those that
//! a client waits for. Each batch is sought on this disk, then at one peer after another, and at last at all of them.
//!
//! A record is wanted until it is on the disk, or until this box's own ledger no longer names it. What a peer says can
//! only change when it is asked for.
//!
//! The store opens and writes what is offered, so a rebuild's cryptography is spread over five threads.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hushvault_protocol::wire::Hint;

use super::{Awaited, Source, Task, Throttle, Unavailable};
use crate::kernel::{Ledger, Locator, Put, RequestId, Sealed, Seat, Situation, Slot};
use crate::policy::context::{Context, Effect};
use crate::policy::messages::{LogMessage, Records};
use crate::policy::tuning::{
    ASK_ALL_ROUND, ASK_ALL_TICKS, BATCHES_IN_FLIGHT, MAX_REPAIR_REQUESTS, REPAIR_PATIENCE_TICKS,
    REPAIR_ROUNDS, REPLY_TICKS,
};

/// Why records are wanted, the most urgent first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Reason {
    Client,
    /// Their facts came from a peer, so no block with those facts is on this disk yet.
    New,
    /// They were new, and a peer called them superseded, but the ledger has reached its goal and still names them.
    PutOff,
    Damaged,
    /// They are [`Unavailable`], and it is their turn.
    Again,
}

impl Reason {
    /// Their blocks wait for them, and so does this box's acknowledgement of a snapshot.
    fn holds_up_blocks(self) -> bool {
        matches!(self, Self::New | Self::PutOff)
    }
}

struct Batch {
    reason: Reason,
    wanted: Vec<Locator>,
    round: u8,
    /// When this round ends, once it has begun, unless a reply may still be on its way.
    deadline: Option<Duration>,
    awaited: Awaited,
    /// The peers that have answered in this round.
    replies: BTreeSet<Seat>,
    /// Those that have called all of it superseded.
    superseded_by: BTreeSet<Seat>,
    store_jobs: usize,
}

impl Batch {
    fn begin_round(&mut self, cx: &Situation) {
        self.replies.clear();
        self.deadline = Some(cx.now + cx.ticks(REPLY_TICKS));
    }
}

#[derive(Default)]
pub(super) struct Repair {
    log: usize,
    /// By the number that their requests and replies carry.
    batches: BTreeMap<u64, Batch>,
    last_number: u64,
    /// The peer that is asked first: the last that had anything.
    pub helper: Option<Seat>,
    clients: BTreeMap<(Slot, RequestId), Duration>,
    /// New records that a peer has called superseded. If that is true, the blocks to come will say so.
    put_off: BTreeSet<Slot>,
    pub unavailable: Unavailable,
}

impl Repair {
    pub fn new(log: usize) -> Self {
        Self {
            log,
            ..Self::default()
        }
    }

    /// Those that it is fetching, less the unavailable.
    pub fn len(&self) -> usize {
        self.fetching().map(|batch| batch.wanted.len()).sum()
    }

    fn fetching(&self) -> impl Iterator<Item = &Batch> {
        (self.batches.values()).filter(|it| it.reason != Reason::Again)
    }

    pub fn is_idle(&self) -> bool {
        self.fetching().next().is_none()
    }

    /// A client's record may only be on its way to the disk, so it does not count until the disk has been asked.
    pub fn knows_of_holes(&self) -> bool {
        let is_hole = |it: &Batch| (it.reason, it.round) != (Reason::Client, 0);
        self.fetching().any(is_hole) || !self.put_off.is_empty()
    }

    pub fn needs_ledger(&self) -> bool {
        !self.batches.is_empty()
    }

    pub fn holds_up_blocks(&self) -> bool {
        self.batches.values().any(|it| it.reason.holds_up_blocks())
    }

    /// No more blocks are to come, so whatever was put off and is still in force is wanted after all.
    pub fn take_up(&mut self, cx: &Situation, ledger: &Ledger) {
        if !self.holds_up_blocks() {
            let slots = std::iter::from_fn(|| self.put_off.pop_first());
            let in_force = slots.filter_map(|slot| ledger.record_in(slot));
            let some = Vec::from_iter(in_force.take(BATCHES_IN_FLIGHT * cx.tuning.chunk_records));
            self.want(cx, Reason::PutOff, &some);
        }
    }

    /// The ledger must be current, or it may name records that every peer has rightly replaced.
    pub fn ask_again(&mut self, cx: &mut Context, ledger: &Ledger) {
        if self.batches.values().all(|it| it.reason != Reason::Again) {
            let some = self.unavailable.next(cx, ledger);
            self.want(cx, Reason::Again, &some);
        }
    }

    pub fn want(&mut self, cx: &Situation, reason: Reason, records: &[Locator]) {
        for wanted in records.chunks(cx.tuning.chunk_records) {
            self.last_number += 1;
            let batch = Batch {
                reason,
                wanted: wanted.to_vec(),
                round: 0,
                deadline: None,
                awaited: Awaited::default(),
                replies: BTreeSet::new(),
                superseded_by: BTreeSet::new(),
                store_jobs: 0,
            };
            self.batches.insert(self.last_number, batch);
        }
    }

    /// The disk is asked first even so, since the record may have been on its way there.
    pub fn for_client(
        &mut self,
        cx: &mut Context,
        ledger: &Ledger,
        request_id: RequestId,
        locator: Locator,
    ) {
        if !ledger.holds(&locator) || self.len() >= MAX_REPAIR_REQUESTS {
            return cx.push(Effect::Fetched(request_id, Err(Hint::GaveUp)));
        }
        self.clients.insert((locator.slot, request_id), cx.now);
        match self.batches.values_mut().next_back() {
            Some(last) if (last.reason, last.round, last.deadline) == (Reason::Client, 0, None) => {
                last.wanted.push(locator)
            }
            _ => self.want(cx, Reason::Client, &[locator]),
        }
    }

    pub fn give_up(&mut self, cx: &mut Context, serving: bool) {
        let late = |_: &_, since: &mut Duration| {
            !serving || cx.is_out_of_patience(REPAIR_PATIENCE_TICKS, *since)
        };
        for ((_, request_id), _) in self.clients.extract_if(.., late).collect::<Vec<_>>() {
            cx.push(Effect::Fetched(request_id, Err(Hint::GaveUp)));
        }
    }

    /// Ends the rounds that are over. New records are not given up until the `leader` has answered: the other peers may
    /// all be rebuilding too.
    pub fn review(&mut self, cx: &Context, leader: Option<Seat>) {
        // Hosts' own messages take no detour. But any majority has a box that reaches the leader, and answers for it.
        let is_distant = leader.is_some_and(|it| cx.shared.links.detour(cx, it).is_some());
        for batch in self.batches.values_mut() {
            // A box that has no seat yet may well have nothing.
            let seated = cx
                .charter
                .all_seats()
                .filter(|it| batch.replies.contains(it));
            let (replies, asks_all) = (seated.count(), batch.round >= ASK_ALL_ROUND);
            let all_have_answered = asks_all && replies >= cx.peers().count();
            let is_answered = batch.round == 0 || (!asks_all && replies > 0) || all_have_answered;
            // A client cannot wait for a slow link.
            let is_late = || batch.reason != Reason::Client && batch.awaited.may_be_on_its_way(cx);
            let is_over = |at: &mut Duration| is_answered || (cx.now >= *at && !is_late());
            if batch.wanted.is_empty()
                || batch.store_jobs > 0
                || batch.deadline.take_if(is_over).is_none()
            {
                continue;
            }
            self.helper.take_if(|_| batch.round == 1);
            // Silence proves nothing: a box that is cut off keeps asking.
            let awaited = leader.filter(|_| batch.reason.holds_up_blocks());
            // But one that has its leaders through a few neighbours can ask no majority, and a log may need its vote.
            let heard = (replies + 1 >= cx.charter.majority()
                || cx.shared.links.are_all_within_reach(cx, &batch.replies))
                && awaited
                    .is_none_or(|it| batch.replies.contains(&it) || (is_distant && replies > 0));
            batch.round = match batch.reason {
                _ if all_have_answered => REPAIR_ROUNDS,
                Reason::Again if !asks_all => REPAIR_ROUNDS - 1,
                _ => batch.round + u8::from(!asks_all || heard),
            };
            // One record that is lost everywhere must not keep a log from committing.
            if batch.round == REPAIR_ROUNDS {
                (batch.wanted.drain(..)).for_each(|at| self.unavailable.insert(at.slot));
                if batch.reason == Reason::Again {
                    // A box that is catching up has yet to apply what replaced them. A busy leader does not say so.
                    let are_superseded = match leader.filter(|it| batch.replies.contains(it)) {
                        Some(leader) => batch.superseded_by.contains(&leader),
                        None => !batch.superseded_by.is_empty(),
                    };
                    self.unavailable.denied(replies, are_superseded);
                }
            }
        }
        self.batches.retain(|_, batch| !batch.wanted.is_empty());
    }

    /// The batch to ask for next, if there is room for one: of the most urgent, the one that has been sought least.
    pub fn due(&self, cx: &Situation, throttle: &Throttle) -> Option<u64> {
        let asked = self.batches.values().filter(|it| it.deadline.is_some());
        let waiting = self.batches.iter().filter(|(_, it)| it.deadline.is_none());
        let (number, next) = waiting.min_by_key(|(_, it)| (it.reason, it.round))?;
        let is_paced = next.reason.holds_up_blocks() && next.round > 0;
        (asked.count() < BATCHES_IN_FLIGHT && (!is_paced || throttle.is_open(cx)))
            .then_some(*number)
    }

    /// Begins the batch's next round, and returns how many bytes that asks a peer for.
    pub fn ask(
        &mut self,
        cx: &mut Context,
        ledger: &Ledger,
        source: &mut Source,
        request: u64,
    ) -> usize {
        let batch = self.batches.get_mut(&request).expect("it is due");
        if batch.round > 0 {
            return self.ask_peers(cx, ledger.through(), source, request);
        }
        batch.begin_round(cx);
        self.offer(cx, ledger, request, None);
        0
    }

    fn ask_peers(
        &mut self,
        cx: &mut Context,
        through: u64,
        source: &mut Source,
        request: u64,
    ) -> usize {
        let batch = self.batches.get_mut(&request).expect("it is due");
        batch.begin_round(cx);
        let message = LogMessage::GetRecords {
            request,
            through,
            wanted: batch.wanted.clone(),
        };
        let peers = match self
            .helper
            .filter(|_| batch.round == 1)
            .or(source.current(cx))
        {
            Some(peer) if batch.round < ASK_ALL_ROUND => {
                if self.helper != Some(peer) || batch.round > 1 {
                    source.pass_over(peer);
                }
                cx.say(peer, self.log, message);
                BTreeSet::from([peer])
            }
            _ => {
                let ticks = ASK_ALL_TICKS << batch.round.saturating_sub(ASK_ALL_ROUND + 1);
                batch.deadline = Some(cx.now + cx.ticks(ticks));
                cx.say_to_all(self.log, message);
                cx.linked.clone()
            }
        };
        let bytes = batch.wanted.len() * Locator::LEN;
        batch.awaited = Awaited::new(cx, peers, bytes as u64);
        bytes
    }

    /// Has the store look at a peer's first reply in this round, however late it is, or else at this disk.
    pub fn offer(
        &mut self,
        cx: &mut Context,
        ledger: &Ledger,
        request: u64,
        reply: Option<(Seat, Records)>,
    ) {
        let Some(batch) = self.batches.get_mut(&request) else {
            return;
        };
        if (reply.iter()).any(|(from, _)| !batch.replies.insert(*from)) {
            return;
        }
        // A slot may have been erased or filled anew meanwhile, and must not get its old record back.
        for gone in batch.wanted.extract_if(.., |at| !ledger.holds(at)) {
            answer(&mut self.clients, cx, gone.slot, None);
        }
        if let Some((from, reply)) = &reply {
            batch.awaited.came_from(*from);
            let superseded = BTreeSet::from_iter(&reply.superseded);
            if batch.reason == Reason::New {
                let later = batch.wanted.extract_if(.., |at| superseded.contains(at));
                self.put_off.extend(later.map(|at| at.slot));
            } else if batch.wanted.iter().all(|at| superseded.contains(at)) {
                batch.superseded_by.insert(*from);
            }
        }
        batch.store_jobs += 1;
        let task = Task::TakeRecords {
            request,
            wanted: batch.wanted.clone(),
            offered: reply.map(|(from, reply)| (from, reply.found)),
        };
        cx.store(self.log, task);
    }

    /// Whether this is a batch for clients, with a record that the box was not known to lack.
    pub fn has_met_damage(&self, request: u64) -> bool {
        let is_news = |at: &Locator| !self.unavailable.contains(at.slot);
        let batch = self.batches.get(&request);
        batch.is_some_and(|it| it.reason == Reason::Client && it.wanted.iter().any(is_news))
    }

    /// These records, by rising slot, have opened and are on the disk.
    pub fn taken(&mut self, cx: &mut Context, request: u64, from: Option<Seat>, sound: &[Put]) {
        let Some(batch) = self.batches.get_mut(&request) else {
            return;
        };
        batch.store_jobs -= 1;
        for (slot, _) in sound {
            self.put_off.remove(slot);
            self.unavailable.remove(*slot);
        }
        self.helper = from.filter(|_| !sound.is_empty()).or(self.helper);
        batch.wanted.retain(|at| {
            let found = sound.binary_search_by_key(&at.slot, |(slot, _)| *slot);
            found
                .map(|found| answer(&mut self.clients, cx, at.slot, Some(&sound[found].1)))
                .is_err()
        });
    }
}

fn answer(
    clients: &mut BTreeMap<(Slot, RequestId), Duration>,
    cx: &mut Context,
    slot: Slot,
    sealed: Option<&Sealed>,
) {
    for ((_, request_id), _) in clients.extract_if((slot, 0)..=(slot, RequestId::MAX), |_, _| true)
    {
        let found = sealed.copied().map(Box::new).ok_or(Hint::GaveUp);
        cx.push(Effect::Fetched(request_id, found));
    }
}

#[cfg(test)]
mod tests {
    use super::super::tests::{Echoes, one_of_45, requests};
    use super::*;

    /// How many requests one full batch costs in so many seconds from this round on, if no reply comes.
    fn asked(reason: Reason, round: u8, echoes: Echoes, seconds: u64) -> usize {
        let (cx, mut repair) = (one_of_45(23), Repair::new(0));
        let locator: Locator = postcard::from_bytes(&[0; 64]).unwrap();
        repair.want(&cx, reason, &vec![locator; cx.tuning.chunk_records]);
        repair.batches.values_mut().for_each(|it| it.round = round);
        let mut source = Source::new(&cx, 0);
        requests(cx, echoes, seconds, |cx| {
            repair.review(cx, None);
            assert_eq!(repair.unavailable.len(), 0, "silence proves nothing");
            if let Some(batch) = repair.due(cx, &Throttle::default()) {
                repair.ask_peers(cx, 0, &mut source, batch);
            }
        })
    }

    #[test]
    fn records_that_may_be_queued_on_a_slow_link_are_not_asked_for_again() {
        assert_eq!(asked(Reason::New, 1, Echoes::Stop, 30), 1);
        assert_eq!(asked(Reason::Damaged, ASK_ALL_ROUND, Echoes::Stop, 30), 44);
    }

    #[test]
    fn records_are_asked_for_again_after_an_echo_or_a_long_silence_or_for_a_client() {
        assert_eq!(asked(Reason::New, 1, Echoes::Come, 1), 2);
        assert_eq!(asked(Reason::Client, 1, Echoes::Stop, 1), 2);
        assert!(asked(Reason::New, 1, Echoes::Stop, 42) > 44);
    }
}
