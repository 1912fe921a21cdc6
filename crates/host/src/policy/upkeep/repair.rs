//! Gets the records that the ledger names and this disk may lack: those of fetched blocks, damaged ones, and those that
//! a client waits for. Each batch is sought on this disk, then at one peer after another, and at last at all of them.
//!
//! The store opens and writes what is offered, so a rebuild's cryptography is spread over five threads.

use std::collections::BTreeMap;
use std::time::Duration;

use hushvault_protocol::wire::Hint;

use super::{Source, Task, Throttle};
use crate::kernel::{Ledger, Locator, Put, RequestId, Sealed, Seat, Situation, Slot};
use crate::policy::context::{Context, Effect};
use crate::policy::messages::{LogMessage, Records};
use crate::policy::tuning::{
    ASK_ALL_ROUND, ASK_ALL_TICKS, BATCHES_IN_FLIGHT, MAX_REPAIR_REQUESTS, REPAIR_PATIENCE_TICKS,
    REPAIR_ROUNDS, REPLY_TICKS,
};
use crate::policy::words::Notice;

/// Why records are wanted, the most urgent first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Reason {
    Client,
    /// Their facts came from a peer, so no block with those facts is on this disk yet.
    New,
    Damaged,
}

struct Batch {
    reason: Reason,
    wanted: Vec<Locator>,
    round: u8,
    /// When this round ends, once it has begun.
    deadline: Option<Duration>,
    replies: usize,
    store_jobs: usize,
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
}

impl Repair {
    pub fn new(log: usize) -> Self {
        Self {
            log,
            ..Self::default()
        }
    }

    pub fn len(&self) -> usize {
        self.batches.values().map(|batch| batch.wanted.len()).sum()
    }

    pub fn is_idle(&self) -> bool {
        self.batches.is_empty()
    }

    pub fn holds_up_blocks(&self) -> bool {
        self.batches.values().any(|it| it.reason == Reason::New)
    }

    pub fn want(&mut self, cx: &Situation, reason: Reason, records: &[Locator]) {
        for wanted in records.chunks(cx.tuning.chunk_records) {
            self.last_number += 1;
            let batch = Batch {
                reason,
                wanted: wanted.to_vec(),
                round: 0,
                deadline: None,
                replies: 0,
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

    /// Ends the rounds that are over.
    pub fn review(&mut self, cx: &mut Context) {
        for batch in self.batches.values_mut() {
            let is_answered = batch.round < ASK_ALL_ROUND && batch.replies > 0;
            let is_over = |at: &mut Duration| is_answered || cx.now >= *at;
            if batch.wanted.is_empty()
                || batch.store_jobs > 0
                || batch.deadline.take_if(is_over).is_none()
            {
                continue;
            }
            self.helper.take_if(|_| batch.round == 1);
            // Silence proves nothing: a box that is cut off keeps asking.
            let heard = batch.round < ASK_ALL_ROUND || batch.replies + 1 >= cx.charter.majority();
            batch.round += u8::from(heard);
            // One record that is lost everywhere must not keep every box from its seat.
            if batch.round == REPAIR_ROUNDS {
                cx.notice(Notice::RecordsUnavailable {
                    log: self.log,
                    count: std::mem::take(&mut batch.wanted).len(),
                });
            }
        }
        self.batches.retain(|_, batch| !batch.wanted.is_empty());
    }

    /// The batch to ask for next, if there is room for one: of the most urgent, the one that has been sought least.
    pub fn due(&self, cx: &Situation, throttle: &Throttle) -> Option<u64> {
        let asked = self.batches.values().filter(|it| it.deadline.is_some());
        let waiting = self.batches.iter().filter(|(_, it)| it.deadline.is_none());
        let (number, next) = waiting.min_by_key(|(_, it)| (it.reason, it.round))?;
        let is_paced = next.reason == Reason::New && next.round > 0;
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
        batch.replies = 0;
        batch.deadline = Some(cx.now + cx.ticks(REPLY_TICKS));
        if batch.round == 0 {
            self.offer(cx, ledger, request, None);
            return 0;
        }
        let message = LogMessage::GetRecords {
            request,
            through: ledger.through(),
            wanted: batch.wanted.clone(),
        };
        match self
            .helper
            .filter(|_| batch.round == 1)
            .or(source.current(cx))
        {
            Some(peer) if batch.round < ASK_ALL_ROUND => {
                if self.helper != Some(peer) || batch.round > 1 {
                    source.pass_over(peer);
                }
                cx.say(peer, self.log, message);
            }
            _ => {
                let ticks = ASK_ALL_TICKS << batch.round.saturating_sub(ASK_ALL_ROUND + 1);
                batch.deadline = Some(cx.now + cx.ticks(ticks));
                cx.say_to_all(self.log, message);
            }
        }
        batch.wanted.len() * Locator::LEN
    }

    /// Has the store look at a peer's reply, however late it is, or else at this disk.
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
        let mut superseded = Vec::from_iter(reply.iter().flat_map(|(_, it)| &it.superseded));
        superseded.sort_unstable();
        // A slot may have been erased or filled anew meanwhile, and must not get its old record back.
        let is_gone =
            |at: &mut Locator| !ledger.holds(at) || superseded.binary_search(&&*at).is_ok();
        for gone in batch.wanted.extract_if(.., is_gone) {
            answer(&mut self.clients, cx, gone.slot, None);
        }
        batch.store_jobs += 1;
        let task = Task::TakeRecords {
            request,
            wanted: batch.wanted.clone(),
            offered: reply.map(|(from, reply)| (from, reply.found)),
        };
        cx.store(self.log, task);
    }

    /// These records, by rising slot, have opened and are on the disk.
    pub fn taken(&mut self, cx: &mut Context, request: u64, from: Option<Seat>, sound: &[Put]) {
        let Some(batch) = self.batches.get_mut(&request) else {
            return;
        };
        batch.store_jobs -= 1;
        batch.replies += 1;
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
