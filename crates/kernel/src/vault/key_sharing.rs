//! How a chip gets the epochs' keys: each box says which it has, and asks a peer for those that it lacks.
//!
//! It takes no log to ask, so a box with an empty disk can, and so can one in a closed vault. **A box gives only keys whose
//! beginning its ledger has, and only to a chip which that ledger seats.** So no old disk brings a retired chip a later key.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::Vault;
use crate::base::Seat;
use crate::base::keyring::{Epoch, Erased};
use crate::base::tuning::{HOLDING_TICKS, KEY_REQUEST_TICKS};
use crate::consensus::context::host::Host;
use crate::consensus::frames::{Frame, Holding, KeyFrame, KeyRequest};
use crate::consensus::journal::{KeyJob, KeysDone};
use crate::governance::operator::Notice;
use crate::governance::releases::{DatedApprovals, Lineage, SignedApprovals};

/// A file that has merely been replaced is gone before that.
const REVIEWS_BEFORE_NAMING: u64 = 30;

#[derive(Default)]
pub(super) struct KeySharing {
    /// What each box has last said, this one included.
    pub holdings: BTreeMap<Seat, Holding>,
    /// One frame for each peer, and one job a tick, so that no host's replays hold up the journal.
    inbox: VecDeque<(Seat, KeyFrame)>,
    pub job: Option<KeyJob>,
    /// The key that this box has made as leader, and has yet to store.
    pub made: Option<Epoch>,
    /// The latest whose signatures this box has checked.
    approvals: Option<(DatedApprovals, Lineage)>,
    /// Of its ledger's custodians, and the serial that appointed them.
    lineage: (Lineage, u32),
    swept_into: Epoch,
    requests: usize,
    next_request: Duration,
    next_review: Duration,
    /// The file that last stopped an erasure, and at how many reviews in a row.
    kept_for: Option<(String, u64)>,
}

impl<H: Host> Vault<H> {
    /// The releases that a TPM is to unseal for. A peer may know of later ones than this box's ledger does.
    pub fn approvals(&self) -> Option<(DatedApprovals, Lineage)> {
        self.sharing.approvals.clone()
    }

    /// For a TPM to remember, once it has those approvals.
    pub fn lineage(&self) -> Lineage {
        self.sharing.lineage.0.clone()
    }

    fn check_approvals(&mut self, signed: SignedApprovals) {
        let checked = signed.verify(self.cx.keys.founding());
        let both = checked.into_iter().chain(self.sharing.approvals.take());
        self.sharing.approvals = both.max_by_key(|(it, _)| it.serial);
    }

    pub(super) fn hear_key_frame(&mut self, from: Seat, frame: KeyFrame) {
        let inbox = &mut self.sharing.inbox;
        let kind = std::mem::discriminant::<KeyFrame>;
        if !(inbox.iter()).any(|(seat, it)| *seat == from && kind(it) == kind(&frame)) {
            inbox.push_back((from, frame));
        }
    }

    pub(super) fn tick_keys(&mut self) {
        let serial = |it: Option<DatedApprovals>| it.map_or(0, |it| it.serial);
        if serial(self.in_force().approvals()) > serial(self.approvals().map(|(it, _)| it))
            && let Some(signed) = SignedApprovals::among(self.logs[0].ledger.amendments(0))
        {
            self.check_approvals(signed);
        }
        let appointed = self.in_force().custodians_serial;
        if appointed > self.sharing.lineage.1 {
            let checked = Lineage::among(self.cx.keys.founding(), self.amendments(0));
            self.sharing.lineage = (checked.map(|(it, _)| it).unwrap_or_default(), appointed);
        }
        let is_free = self.sharing.job.is_none();
        let has_rotated = self.cx.keys.keyring().newest() > Epoch::FOUNDING;
        let reviews = has_rotated && is_free && self.cx.now >= self.sharing.next_review;
        if reviews {
            self.sharing.next_review = self.cx.now + self.cx.ticks(HOLDING_TICKS);
            let oldest = self.logs.iter().map(|log| log.swept_into()).min();
            self.sharing.swept_into = oldest.filter(|_| self.serves()).unwrap_or_default();
        }
        if has_rotated {
            self.announce_holding(reviews);
        }
        if is_free {
            self.sharing.job = (self.leaders_key_job())
                .or_else(|| self.erasure().filter(|_| reviews))
                .or_else(|| self.request())
                .or_else(|| self.answer());
        }
    }

    pub(super) fn keys_done(&mut self, done: KeysDone) {
        match done {
            KeysDone::Made(epoch) => self.sharing.made = Some(epoch),
            KeysDone::Returned => self.logs.iter_mut().for_each(|log| log.must_reload = true),
            KeysDone::KeptFor(file) => {
                self.sharing.kept_for.take_if(|(last, _)| *last != file);
                let (file, reviews) = self.sharing.kept_for.get_or_insert((file, 0));
                *reviews += 1;
                if *reviews == REVIEWS_BEFORE_NAMING {
                    self.cx.notice(Notice::KeyKeptFor(file.clone()));
                }
            }
            KeysDone::Send(to, frame) => self.cx.send(to, &Frame::Keys(frame.into())),
        }
    }

    pub(super) fn tell_holding(&mut self, to: Seat) {
        if let Some(own) = self.sharing.holdings.get(&self.cx.me.seat()) {
            self.cx.send(to, &Frame::Holding(own.clone()));
        }
    }

    fn announce_holding(&mut self, even_if_known: bool) {
        let keyring = self.cx.keys.keyring();
        let own = Holding {
            tenure: self.cx.me.tenure(),
            era: self.era,
            epochs: keyring.keys.keys().copied().collect(),
            erased: keyring.erased,
            swept_into: self.sharing.swept_into,
        };
        let before = self.sharing.holdings.insert(own.tenure.seat, own.clone());
        if before.as_ref().is_none_or(|it| it.epochs != own.epochs) {
            let numbers = own.epochs.iter().map(|it| it.number());
            self.cx.notice(Notice::EpochKeys(numbers.collect()));
        }
        if even_if_known || before.as_ref() != Some(&own) {
            self.cx.broadcast(&Frame::Holding(own));
        }
    }

    /// On TPMs the drop is below the floor of any rollback, and so is the switch in all five logs.
    fn erasure(&self) -> Option<KeyJob> {
        let below = self.in_force().epochs.dropped;
        let (era, below) = (self.era, below.min(self.sharing.swept_into.number()));
        let erased = Erased { era, below };
        (below > 0 && erased > self.cx.keys.keyring().erased).then_some(KeyJob::Erase(erased))
    }

    /// To each in turn of those that have a key which this chip lacks.
    fn request(&mut self) -> Option<KeyJob> {
        let (own, keyring) = (&mut self.sharing, self.cx.keys.keyring());
        let has_more = |it: &&Holding| it.epochs.iter().any(|epoch| keyring.wants(*epoch, it.era));
        let peers = own.holdings.values().filter(has_more);
        let mut peers = Vec::from_iter(peers.map(|it| it.tenure.seat));
        if peers.is_empty() || self.cx.now < own.next_request {
            return None;
        }
        if peers.iter().any(|it| self.cx.linked.contains(it)) {
            peers.retain(|it| self.cx.linked.contains(it));
        }
        own.next_request = self.cx.now + self.cx.ticks(KEY_REQUEST_TICKS);
        own.requests += 1;
        let turn = own.requests + usize::from(self.cx.me.seat());
        Some(KeyJob::Ask(peers[turn % peers.len()]))
    }

    fn answer(&mut self) -> Option<KeyJob> {
        match self.sharing.inbox.pop_front()? {
            (from, KeyFrame::Request(request)) => self.give(from, request),
            (_, KeyFrame::Keys(wrapped)) => Some(KeyJob::Take(wrapped)),
            (_, KeyFrame::Approvals(theirs)) => {
                if theirs.could_follow(self.in_force()) {
                    self.check_approvals(theirs);
                }
                None
            }
        }
    }

    fn give(&mut self, to: Seat, request: KeyRequest) -> Option<KeyJob> {
        // Log 0 wins a tie. It removes a seat last, and until then may need that box's vote.
        let ledgers = self.logs.iter().rev().map(|log| &log.ledger);
        let ledger =
            ledgers.max_by_key(|it| (it.in_force().decisions, it.in_force().epochs.begun))?;
        let in_force = ledger.in_force();
        let (_, chip) = in_force.keyholders().find(|(seat, _)| *seat == to)?;
        let digest = KeyRequest::digest(&request.wrap_to, request.unseals_for);
        if !chip.signed(&digest, &request.signature) {
            return None;
        }
        if (in_force.approvals()).is_some_and(|it| it.serial > request.unseals_for) {
            let later = SignedApprovals::among(ledger.amendments(0))?;
            (self.cx).send(to, &Frame::Keys(KeyFrame::Approvals(later).into()));
            return None;
        }
        Some(KeyJob::Give {
            to,
            wrap_to: request.wrap_to,
            through: in_force.epochs.begun.number(),
            era: self.era,
        })
    }
}
