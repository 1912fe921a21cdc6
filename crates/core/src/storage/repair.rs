//! Repairs single records that the ledger names and this disk may lack. Each is sought on this disk, then at one peer
//! after another, and at last at all of them.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{Source, Task};
use crate::base::RequestId;
use crate::base::tuning::{
    ASK_ALL_ROUND, ASK_ALL_TICKS, MAX_REPAIR_REQUESTS, REPAIR_PATIENCE_TICKS, REPAIR_ROUNDS,
    REPLY_TICKS,
};
use crate::context::{Context, Outcome};
use crate::frames::{Frame, LogFrame, Records};
use crate::ledger::record::{Locator, Sealed, Slot};
use crate::ledger::{Ledger, Put, SlotChange};
use crate::operator::Notice;

struct Missing {
    locator: Locator,
    round: u8,
    /// Its fact came from a peer, so no block with that fact is on this disk yet.
    new: bool,
}

struct Request {
    round: u8,
    wanted: Vec<Locator>,
    replies: usize,
    expected: usize,
    deadline: Duration,
}

pub(super) struct Repair {
    log: usize,
    missing: BTreeMap<Slot, Missing>,
    new: usize,
    clients: BTreeMap<(Slot, RequestId), Duration>,
    requests: u64,
    request: Option<Request>,
}

impl Repair {
    pub fn new(log: usize) -> Self {
        Self {
            log,
            missing: BTreeMap::new(),
            new: 0,
            clients: BTreeMap::new(),
            requests: 0,
            request: None,
        }
    }

    pub fn len(&self) -> usize {
        self.missing.len()
    }

    pub fn holds_up_blocks(&self) -> bool {
        self.new > 0
    }

    /// A freed slot is left to the scrub. Erasing it now could destroy a later record that is already there.
    pub fn absorbed(&mut self, change: SlotChange) {
        match change {
            SlotChange::Filled(locator) => {
                self.remove(locator.slot);
                self.missing.insert(
                    locator.slot,
                    Missing {
                        locator,
                        round: 0,
                        new: true,
                    },
                );
                self.new += 1;
            }
            SlotChange::Freed(slot) => self.remove(slot),
        }
    }

    /// The records that a range fetch did not get.
    pub fn take_over(&mut self, ledger: &Ledger, left_over: Vec<Locator>) {
        for locator in left_over
            .into_iter()
            .filter(|locator| ledger.holds(locator))
        {
            self.absorbed(SlotChange::Filled(locator));
        }
    }

    pub fn damaged(&mut self, locator: Locator) {
        self.missing.entry(locator.slot).or_insert(Missing {
            locator,
            round: 1,
            new: false,
        });
    }

    /// The disk is asked first, since the record may have been on its way there.
    pub fn for_client(
        &mut self,
        cx: &mut Context,
        ledger: &Ledger,
        request_id: RequestId,
        locator: Locator,
    ) {
        if !ledger.holds(&locator) || self.clients.len() >= MAX_REPAIR_REQUESTS {
            return cx.answer(request_id, Outcome::Fetched(None));
        }
        self.missing.entry(locator.slot).or_insert(Missing {
            locator,
            round: 0,
            new: false,
        });
        self.clients.insert((locator.slot, request_id), cx.now);
    }

    fn remove(&mut self, slot: Slot) {
        self.new -= usize::from(self.missing.remove(&slot).is_some_and(|one| one.new));
    }

    fn settle(&mut self, cx: &mut Context, slot: Slot, sealed: Option<Sealed>) {
        self.remove(slot);
        for ((_, request_id), _) in self
            .clients
            .extract_if((slot, 0)..=(slot, RequestId::MAX), |_, _| true)
        {
            cx.answer(request_id, Outcome::Fetched(sealed.map(Box::new)));
        }
    }

    fn is_wanted(&self, locator: &Locator) -> bool {
        self.missing
            .get(&locator.slot)
            .is_some_and(|one| one.locator == *locator)
    }

    pub fn give_up(&mut self, cx: &mut Context, serving: bool) {
        let late = |_: &_, since: &mut Duration| {
            !serving || cx.is_out_of_patience(REPAIR_PATIENCE_TICKS, *since)
        };
        for ((_, request_id), _) in self.clients.extract_if(.., late).collect::<Vec<_>>() {
            cx.answer(request_id, Outcome::Fetched(None));
        }
    }

    pub fn is_due(&self, cx: &Context) -> bool {
        !self.missing.is_empty()
            && self
                .request
                .as_ref()
                .is_none_or(|request| cx.now >= request.deadline)
    }

    /// Ends the last request and makes the next, for the records that have been sought least.
    pub fn ask(&mut self, cx: &mut Context, ledger: &Ledger, source: &mut Source) {
        if let Some(request) = self.request.take() {
            self.end(cx, ledger, request);
        }
        let Some(round) = self.missing.values().map(|one| one.round).min() else {
            return;
        };
        let due = self
            .missing
            .values()
            .filter(|one| one.round == round)
            .map(|one| one.locator);
        let wanted: Vec<_> = due.take(cx.tuning.chunk_records).collect();
        self.requests += 1;
        let (request, through) = (self.requests, ledger.through());
        let frame = || {
            Frame::Log(
                self.log as u8,
                LogFrame::GetRecords {
                    request,
                    through,
                    wanted: wanted.clone(),
                },
            )
        };
        let (expected, ticks) = match source.current(cx) {
            _ if round == 0 => {
                let reply = Records {
                    request,
                    found: Vec::new(),
                    superseded: Vec::new(),
                };
                cx.store(
                    self.log,
                    Task::ReadRecords {
                        asker: cx.me.seat(),
                        wanted: wanted.clone(),
                        reply,
                    },
                );
                (1, REPLY_TICKS)
            }
            Some(peer) if round < ASK_ALL_ROUND => {
                source.pass_over(peer);
                cx.send(peer, &frame());
                (1, REPLY_TICKS)
            }
            _ => {
                cx.broadcast(&frame());
                (
                    usize::MAX,
                    ASK_ALL_TICKS << round.saturating_sub(ASK_ALL_ROUND + 1),
                )
            }
        };
        self.request = Some(Request {
            round,
            wanted,
            replies: 0,
            expected,
            deadline: cx.now + cx.ticks(ticks),
        });
    }

    fn end(&mut self, cx: &mut Context, ledger: &Ledger, request: Request) {
        // Silence proves nothing: a box that is cut off keeps asking.
        let heard = request.round < ASK_ALL_ROUND || request.replies + 1 >= cx.charter.majority();
        let mut count = 0;
        for locator in request.wanted {
            let Some(one) = self
                .missing
                .get_mut(&locator.slot)
                .filter(|one| one.locator == locator)
            else {
                continue;
            };
            one.round += u8::from(heard);
            // One record that is lost everywhere must not keep every box from its seat.
            let lost = one.round >= REPAIR_ROUNDS;
            if lost || !ledger.holds(&locator) {
                count += usize::from(lost);
                self.settle(cx, locator.slot, None);
            }
        }
        if count > 0 {
            cx.notice(Notice::RecordsUnavailable {
                log: self.log,
                count,
            });
        }
    }

    /// Takes what opens of a reply, however late it is, and says whether any of it was of use.
    pub fn take(
        &mut self,
        cx: &mut Context,
        ledger: &Ledger,
        reply: Records,
        puts: &mut Vec<Put>,
    ) -> bool {
        let before = self.len();
        for (slot, sealed) in reply.found {
            let locator = self.missing.get(&slot).map(|one| one.locator);
            if locator.is_some_and(|at| ledger.holds(&at) && at.open(&cx.keys, &sealed).is_some()) {
                puts.push((slot, sealed));
                self.settle(cx, slot, Some(sealed));
            }
        }
        let superseded: Vec<_> = reply
            .superseded
            .into_iter()
            .filter(|at| self.is_wanted(at))
            .collect();
        if !superseded.is_empty() {
            cx.notice(Notice::RecordsSuperseded {
                log: self.log,
                count: superseded.len(),
            });
            superseded
                .iter()
                .for_each(|locator| self.settle(cx, locator.slot, None));
        }
        if let Some(mut request) = self.request.take_if(|_| reply.request == self.requests) {
            request.replies += 1;
            if request.replies >= request.expected
                || !request.wanted.iter().any(|at| self.is_wanted(at))
            {
                self.end(cx, ledger, request);
            } else {
                self.request = Some(request);
            }
        }
        self.len() < before
    }
}
