//! How a box follows a change of seats, and when it lets one go ahead. No count rests on this, only the service.

use std::collections::BTreeSet;

use super::Vault;
use crate::base::{LOGS, Seat};
use crate::charter::amendment::{InForce, Tenure};
use crate::charter::order::OrderError;
use crate::context::host::Host;
use crate::frames::{Frame, Seating};
use crate::operator::{Notice, are_connected};
use crate::replica::Replica;

impl<H: Host> Vault<H> {
    fn in_each_log(&self) -> impl Iterator<Item = &InForce> {
        self.logs.iter().map(|log| log.ledger.in_force())
    }

    fn own_seating(&self) -> Seating {
        Seating {
            as_of: self.logs[0].ledger.tip().through,
            seats: self.in_force().charter.seats.clone(),
            coming: self.in_force().coming().collect(),
        }
    }

    pub(super) fn follow_own_seating(&mut self) {
        self.follow_seating(self.own_seating());
    }

    pub(super) fn follow_seating(&mut self, new: Seating) {
        if new.as_of < self.seating_as_of {
            return;
        }
        self.seating_as_of = new.as_of;
        if (&new.seats, &new.coming) != (&self.cx.charter.seats, &self.cx.coming) {
            (self.cx.charter.seats, self.cx.coming) = (new.seats, new.coming);
            let (seats, coming) = (self.cx.charter.size(), self.cx.coming.len());
            self.cx.notice(Notice::Seats { seats, coming });
        }
    }

    /// A box with an old or empty disk would not know its neighbours, or even its own site.
    pub(super) fn tell_seating(&mut self, to: Seat) {
        if self.in_force().target != self.cx.keys.founding().target {
            self.cx.send(to, &Frame::Seating(self.own_seating()));
        }
    }

    /// Which logs may begin their next step. Links end by log 0, so it goes last, and the others wait for it.
    pub(super) fn may_step(&self) -> [bool; LOGS] {
        let first = self.in_force();
        let left = first.steps_left();
        std::array::from_fn(|log| {
            let mut others = self.in_each_log().skip(1);
            match (log, self.logs[log].ledger.in_force()) {
                (0, _) => others.all(|it| it.target == first.target && it.steps_left() < left),
                (_, own) => own.target == first.target && own.steps_left() >= left,
            }
        })
    }

    /// Its seat has been removed, or is the next to be and can be spared.
    pub(super) fn is_going(&self, may_step: [bool; LOGS]) -> bool {
        let me = self.cx.me.seat();
        let is_due = |it: &InForce| {
            let others = it.counted().filter(|it| it.seat != me && self.votes(it.seat));
            it.next_step() == Some(me) && 2 * others.count() >= it.charter.size()
        };
        (self.in_each_log().zip(may_step)).any(|(it, may_step)| {
            let has_gone = it.charter.site_of(me).is_none();
            it.target.get(me).is_none() && (has_gone || may_step && is_due(it))
        })
    }

    /// Whether the vault would serve, and could be reopened, with the chips that `next` keeps.
    pub(super) fn could_serve(&self, next: &InForce) -> Result<(), OrderError> {
        // Seats that are changing hands have no say in a reopening, so a majority must stay as it is.
        let steady = |it: &_| self.in_each_log().all(|log| log.counts(*it));
        let staying = next.counted().filter(steady).map(|it| it.seat);
        // The boxes that are down may be gone for good, and a mistyped seat must not cost the last majority.
        let staying = BTreeSet::from_iter(staying.filter(|seat| self.is_up(*seat)));
        if staying.len() < next.charter.majority() {
            return Err(OrderError::TooManyNewChips);
        }
        // A retired chip loses its vote and its links at once.
        let voting = staying.into_iter().filter(|seat| self.seems_to_vote(*seat));
        let links = voting.map(|seat| (seat, self.cx.host.reached_by(&self.cx, seat)));
        let now = self.in_force();
        let retires = next.retired.len() > now.retired.len();
        if retires && !are_connected(next.charter.majority(), &links.collect()) {
            return Err(OrderError::TooFewVotes);
        }
        // So does one whose seat is withdrawn. Another log may be a step ahead, and count on it.
        let stays = |it: &Tenure| !next.is_retired(*it) && next.is_wanted(it.seat);
        let goes_on = |log: &Replica| {
            let (staying, going): (Vec<_>, Vec<_>) = log.consensus.voters().partition(stays);
            let voting = staying.iter().filter(|it| self.votes(it.seat));
            going.is_empty() || voting.count() > log.consensus.size() / 2
        };
        let is_harmless = !retires && next.target == now.target;
        (is_harmless || self.logs.iter().all(goes_on))
            .then_some(())
            .ok_or(OrderError::TooFewVotes)
    }

    /// A seat whose box has no vote costs nothing. One that has goes only while nothing else is changing.
    pub(super) fn could_spare(&self, seat: Seat, next: &InForce) -> bool {
        let is_still =
            |it: &InForce| it.steps_left() == 0 && it.counted().count() == it.charter.size();
        self.could_serve(next).is_ok() && (!self.votes(seat) || self.in_each_log().all(is_still))
    }

    fn votes(&self, seat: Seat) -> bool {
        self.is_up(seat) && self.seems_to_vote(seat)
    }

    fn is_up(&self, seat: Seat) -> bool {
        seat == self.cx.me.seat() || self.cx.linked.contains(&seat)
    }
}
