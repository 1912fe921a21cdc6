//! How a box follows a change of seats, and when it lets one go ahead. No count rests on this, but the last copy
//! of a record may: **no seat or chip is given up unless a majority of what remains is whole.**

use std::collections::BTreeSet;
use std::time::Duration;

use super::Vault;
use crate::base::Seat;
use crate::base::tuning::INVENTORY_TICKS;
use crate::consensus::context::host::Host;
use crate::consensus::frames::{Frame, Seating, Service};
use crate::governance::amendment::{CharterCommand, InForce};
use crate::governance::operator::{Notice, are_connected};
use crate::governance::order::OrderError;

impl<H: Host> Vault<H> {
    pub(super) fn in_each_log(&self) -> impl Iterator<Item = &InForce> {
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

    /// Whether the other logs have taken every step that log 0 has begun.
    pub(super) fn others_have_stepped(&self) -> bool {
        let first = self.in_force();
        let begun = first.stepping.map_or(first.decisions, |it| it.number);
        (self.in_each_log().skip(1)).all(|it| it.decisions >= begun && it.stepping.is_none())
    }

    /// A chip or a seat goes for good, and a box that died a moment ago still seems to vote.
    pub(super) fn poll_the_rest(&mut self, command: CharterCommand) {
        let is_same = |(held, _): &(CharterCommand, _)| match (held, &command) {
            (CharterCommand::Amend(held), CharterCommand::Amend(new)) => held.order == new.order,
            _ => *held == command,
        };
        if !self.polls.iter().any(is_same) && self.could_do_without(&command, Duration::ZERO) {
            self.polls.push((command, self.now()));
        }
    }

    /// Proposes what enough boxes have answered for. A removal is returned instead, since only a leader may begin it.
    pub(super) fn end_polls(&mut self) -> Option<CharterCommand> {
        let mut removal = None;
        for (command, since) in std::mem::take(&mut self.polls) {
            match (self.could_do_without(&command, since), &command) {
                (true, CharterCommand::StepBegun { .. }) => removal = Some(command),
                (true, _) => self.propose(command),
                _ if self.cx.within(INVENTORY_TICKS, since) => self.polls.push((command, since)),
                _ => {}
            }
        }
        removal
    }

    /// Whether the fleet can spare what the command gives up, by what its boxes have said since that time.
    fn could_do_without(&self, command: &CharterCommand, since: Duration) -> bool {
        let now = self.in_force();
        let next = match *command {
            CharterCommand::StepBegun { seat, .. } => return self.could_remove(now, seat, since),
            CharterCommand::Amend(ref signed) => now.accept(signed).ok(),
            CharterCommand::HandedOver { seat, .. }
                if now.allows(command) && self.may_hand_over(seat) =>
            {
                let mut next = now.clone();
                next.apply(command);
                Some(next)
            }
            _ => None,
        };
        next.is_some_and(|it| {
            self.serves()
                && self
                    .could_serve(&it)
                    .and(self.keeps_enough_copies(&it, since))
                    .is_ok()
        })
    }

    /// What the leader of log 0 decides by itself. A removal must first have passed a poll of the boxes that stay.
    pub(super) fn decide(&mut self, polled: Option<CharterCommand>) -> Option<CharterCommand> {
        let (now, after) = (self.in_force(), self.in_force().decisions);
        // A seat that has no vote has nothing to lose.
        let is_vacant = |seat: &Seat| now.charter.site_of(*seat).is_none();
        let is_idle = |seat: &Seat| now.stepping.is_none_or(|it| it.seat != *seat);
        if let Some(seat) = now.awaited().filter(is_vacant).find(is_idle) {
            return Some(CharterCommand::HandedOver { after, seat });
        }
        if now.stepping.is_some() || !self.others_have_stepped() {
            return None;
        }
        let seat = now.next_step()?;
        let step = CharterCommand::StepBegun { after, seat };
        if is_vacant(&seat) {
            let is_fit = self.joiners.is_fit(&self.cx, now.tenure(seat));
            is_fit.then_some(step)
        } else if polled.as_ref() == Some(&step) {
            polled
        } else {
            self.poll_the_rest(step);
            None
        }
    }

    fn could_remove(&self, now: &InForce, seat: Seat, since: Duration) -> bool {
        let others = now.counted().map(|it| it.seat);
        let others = others.filter(|it| *it != seat && self.votes(*it));
        2 * self.count(others, Service::VotesAsACopy, since) >= now.charter.size()
    }

    /// A removal may have begun long ago, before a pause or a power cut.
    pub(super) fn may_go_on_stepping(&self) -> bool {
        self.in_each_log().all(|now| {
            let removal = now.stepping.filter(|it| it.site.is_none());
            removal.is_none_or(|it| self.could_remove(now, it.seat, Duration::ZERO))
        })
    }

    /// How many of these boxes are linked, and have said since that time that they give such service.
    fn count(&self, seats: impl Iterator<Item = Seat>, least: Service, since: Duration) -> usize {
        let gives_it = |seat: &Seat| self.is_up(*seat) && self.service_of(*seat, since) >= least;
        seats.filter(gives_it).count()
    }

    /// Whether the chips that `next` keeps have a majority of copies, by what their boxes have said since that time.
    fn keeps_enough_copies(&self, next: &InForce, since: Duration) -> Result<(), OrderError> {
        let (now, seats) = (self.in_force(), || next.counted().map(|it| it.seat));
        let most_give = |least| self.count(seats(), least, since) >= next.charter.majority();
        // A dead box might have had a page that all others lack. It would keep them from ever being whole, and so from
        // replacing it. So it may go, and its disk's epoch is spared: see `Ledger::spares_a_retired_disk`.
        let retired = next.retired.iter().skip(now.retired.len());
        let are_down = retired.map(|(seat, _)| !self.is_up(*seat)).min() == Some(true);
        // But if it has missed a rotation, only its own chip has that key.
        let may_have_missed_one = now.epochs.gone < now.epochs.dropped;
        if most_give(Service::VotesAsACopy) {
            Ok(())
        } else if !are_down || !most_give(Service::Votes) {
            Err(OrderError::TooFewCopies)
        } else if may_have_missed_one && !self.are_holes_given_up() {
            Err(OrderError::MayHaveTheLastCopy)
        } else {
            Ok(())
        }
    }

    /// Its seat is being removed.
    pub(super) fn is_going(&self) -> bool {
        let (me, now) = (self.cx.me.seat(), self.in_force());
        (now.stepping).is_some_and(|it| it.seat == me && it.site.is_none())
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
        let now = self.in_force();
        let copies = self.keeps_enough_copies(next, Duration::ZERO);
        if next.retired.len() == now.retired.len() {
            // An order that only adds seats, or calls a change off, gives nothing up.
            let gives_up = next
                .going()
                .chain(next.awaited())
                .any(|it| now.charter.site_of(it).is_some());
            return if gives_up && next.target != now.target {
                copies
            } else {
                Ok(())
            };
        }
        // A retired chip loses its vote and its links at once. Other logs may be a step ahead, and need more votes.
        let voting = staying.into_iter().filter(|seat| self.seems_to_vote(*seat));
        let links = voting.map(|seat| (seat, self.cx.host.reached_by(&self.cx, seat)));
        let is_adding = next.stepping.is_some_and(|it| it.site.is_some());
        let needed = (next.charter.size() + usize::from(is_adding)) / 2 + 1;
        let serves = are_connected(needed, &links.collect());
        serves
            .then_some(())
            .ok_or(OrderError::TooFewVotes)
            .and(copies)
    }

    /// A seat whose box has no vote costs nothing. One that has goes only while nothing else is changing.
    fn may_hand_over(&self, seat: Seat) -> bool {
        let is_still =
            |it: &InForce| it.next_step().is_none() && it.counted().count() == it.charter.size();
        !self.votes(seat) || self.in_each_log().all(is_still)
    }

    pub(super) fn votes(&self, seat: Seat) -> bool {
        self.is_up(seat) && self.seems_to_vote(seat)
    }

    fn is_up(&self, seat: Seat) -> bool {
        seat == self.cx.me.seat() || self.cx.linked.contains(&seat)
    }
}
