//! The *target*: the seats, sites and chips that the custodians last ordered, and how a log gets there.
//!
//! Log 0 decides when a seat is *handed over* to its new chip, and when a *step* begins, which adds or removes one seat.
//! The other logs copy that as they do an amendment. In each log Raft then changes its voters, and the step is recorded
//! afterwards. The seats in force in any copy are thus within one of the voters, and a majority of the one overlaps every
//! majority of the other. `docs/proofs.md` has the argument.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::amendment::{InForce, Tenure};
use super::formats::AFTER_0_2_0;
use super::{Charter, SeatHolder, distinct};
use crate::base::{PublicKey, Seat};

/// By seat. A seat that it leaves out has no vote.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Target(pub Vec<Option<SeatHolder>>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Step {
    /// Of the decision that began it.
    pub number: u32,
    pub seat: Seat,
    /// None if the seat is removed.
    pub site: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadTarget {
    #[error("a fleet needs 1 to 255 seats, numbered below 255")]
    Size,
    #[error("the sites must be numbered from 0, with no gap")]
    Sites,
    #[error("site {0} would have half the seats or more, so its loss would lose every key")]
    Half(u8),
    #[error("a chip can hold only one seat")]
    ChipTwice,
    #[error(
        "the chip for seat {0} holds or has held another place, or that seat has had 255 chips"
    )]
    UsedChip(Seat),
    #[error("the chip for seat {0} is retired, and can never return; that seat needs a new one")]
    RetiredChip(Seat),
}

impl Target {
    /// The seats as they are.
    pub fn of(charter: &Charter) -> Self {
        let seats = charter.seats.iter();
        Self(seats.map(|it| (!it.is_vacant()).then_some(*it)).collect())
    }

    pub fn get(&self, seat: Seat) -> Option<SeatHolder> {
        *self.0.get(usize::from(seat))?
    }

    pub fn iter(&self) -> impl Iterator<Item = (Seat, SeatHolder)> {
        let numbered = (0..Seat::MAX).zip(&self.0);
        numbered.filter_map(|(seat, holder)| Some((seat, (*holder)?)))
    }

    /// How many seats each site has.
    pub fn sites(&self) -> BTreeMap<u8, usize> {
        let mut sites = BTreeMap::new();
        for (_, holder) in self.iter() {
            *sites.entry(holder.site).or_default() += 1;
        }
        sites
    }

    /// This must not depend on whether a log has finished its step, since every log has to decide alike.
    pub(super) fn may_follow(&self, in_force: &InForce) -> Result<(), BadTarget> {
        let (size, sites) = (self.iter().count(), self.sites());
        if size == 0 || self.0.len() > Seat::MAX.into() {
            return Err(BadTarget::Size);
        }
        if !sites.keys().copied().eq(0..sites.len() as u8) {
            return Err(BadTarget::Sites);
        }
        // A fleet that was founded so may still have its chips replaced.
        if sites != in_force.target.sites()
            && let Some((site, _)) = sites.iter().find(|(_, seats)| 2 * **seats >= size)
        {
            return Err(BadTarget::Half(*site));
        }
        if !distinct(self.0.iter().flatten().map(|holder| &holder.chip)) {
            return Err(BadTarget::ChipTwice);
        }
        let is_used = |(seat, SeatHolder { chip, .. }): &(Seat, SeatHolder)| {
            let is_known = in_force.is_held_by(*seat, chip) || in_force.may_take(*seat, chip);
            !is_known || *chip == SeatHolder::NOBODY.chip
        };
        if in_force.format >= AFTER_0_2_0 {
            self.check_returns(in_force)?;
        }
        let used = self.iter().find(is_used);
        used.map_or(Ok(()), |(seat, _)| Err(BadTarget::UsedChip(seat)))
    }

    /// A chip that has left keeps its place in the charter, and must not be named again. It has left once the step that
    /// removes it has begun. Logs in format 5 do not ask this, but boxes and tools do as they take an order.
    pub fn check_returns(&self, in_force: &InForce) -> Result<(), BadTarget> {
        let then = in_force.after_its_step();
        let mut named = self.iter();
        let back =
            named.find(|(seat, it)| then.is_held_by(*seat, &it.chip) && !then.is_wanted(*seat));
        back.map_or(Ok(()), |(seat, _)| Err(BadTarget::RetiredChip(seat)))
    }
}

impl InForce {
    pub(super) fn is_held_by(&self, seat: Seat, chip: &PublicKey) -> bool {
        (self.charter.seats.get(usize::from(seat))).is_some_and(|it| it.chip == *chip)
    }

    /// No chip ever has a second tenure.
    pub(super) fn may_take(&self, seat: Seat, chip: &PublicKey) -> bool {
        self.tenure(seat).generation < u8::MAX && !self.has_seated(chip)
    }

    /// Whether the seat's chip belongs in the fleet: it has a vote, or is to get one.
    pub fn is_wanted(&self, seat: Seat) -> bool {
        let is_named = |it: SeatHolder| self.is_held_by(seat, &it.chip);
        self.charter.site_of(seat).is_some()
            || self.stepping.is_some_and(|it| it.seat == seat)
            || self.target.get(seat).is_some_and(is_named)
    }

    /// The seats that are yet to be handed over to the chips that the target names.
    pub fn awaited(&self) -> impl Iterator<Item = Seat> {
        let is_new = |(seat, it): &(Seat, SeatHolder)| !self.is_held_by(*seat, &it.chip);
        self.target.iter().filter(is_new).map(|(seat, _)| seat)
    }

    /// The tenure that this chip has, or will have once its seat is handed over.
    pub fn tenure_of(&self, chip: &PublicKey) -> Option<Tenure> {
        if let Some(seat) = self.charter.seat_of(chip) {
            return self.is_wanted(seat).then(|| self.tenure(seat));
        }
        let (seat, _) = self.target.iter().find(|(_, it)| it.chip == *chip)?;
        let generation = self.tenure(seat).generation.checked_add(1)?;
        Some(Tenure { seat, generation })
    }

    /// The seats that this log has yet to add, with their sites.
    pub fn coming(&self) -> impl Iterator<Item = (Seat, u8)> {
        let begun = self.stepping.and_then(|it| Some((it.seat, it.site?)));
        let withdrawn = begun.filter(|(seat, _)| self.target.get(*seat).is_none());
        let sites = self
            .target
            .iter()
            .map(|(seat, it)| (seat, it.site))
            .chain(withdrawn);
        sites.filter(|(seat, _)| self.charter.site_of(*seat).is_none())
    }

    /// Those that it has yet to remove.
    pub fn going(&self) -> impl Iterator<Item = Seat> {
        let is_left_out =
            |seat: &Seat| !self.target.0.is_empty() && self.target.get(*seat).is_none();
        self.charter.all_seats().filter(is_left_out)
    }

    /// The seat that this log adds or removes next. It removes one only while it has more than the target, and it keeps
    /// the sites level.
    pub fn next_step(&self) -> Option<Seat> {
        let seats = || self.charter.seats.iter();
        let size = |site: Option<u8>| seats().filter(|it| Some(it.site) == site).count();
        if let Some(step) = self.stepping {
            Some(step.seat)
        } else if self.going().count() > self.coming().count() {
            (self.going()).min_by_key(|seat| Reverse(size(self.charter.site_of(*seat))))
        } else {
            let smallest = self.coming().min_by_key(|(_, site)| size(Some(*site)));
            smallest.map(|(seat, _)| seat)
        }
    }

    /// Only a machine that is carried to another site moves at once.
    pub(super) fn aim_at(&mut self, target: &Target) {
        let seats = &mut self.charter.seats;
        seats.resize(seats.len().max(target.0.len()), SeatHolder::NOBODY);
        for (seat, new) in target.iter() {
            if self.is_held_by(seat, &new.chip) {
                self.relocate(seat, new.site);
            }
        }
        self.target = target.clone();
    }

    /// It comes to the same before and after a step.
    fn relocate(&mut self, seat: Seat, to: u8) {
        let holder = self.charter.seats.get_mut(usize::from(seat));
        holder
            .into_iter()
            .filter(|it| !it.is_vacant())
            .for_each(|it| it.site = to);
        let step = self.stepping.as_mut().filter(|it| it.seat == seat);
        step.into_iter()
            .for_each(|it| it.site = it.site.and(Some(to)));
    }

    /// Retires the seat's chip for the target's.
    pub(super) fn hand_over(&mut self, seat: Seat) {
        // A ledger's facts are believed without `allows`, and even a false one must not crash the box.
        let holder = self.charter.seats.get_mut(usize::from(seat));
        let Some((holder, new)) = holder.zip(self.target.get(seat)) else {
            return;
        };
        self.retired.push((seat, holder.chip));
        holder.chip = new.chip;
        self.relocate(seat, new.site);
        self.changing_hands.retain(|other| *other != seat);
        self.changing_hands.push(seat);
    }

    pub(super) fn begin_step(&mut self, seat: Seat) {
        let (number, site) = (self.decisions, self.target.get(seat).map(|it| it.site));
        self.stepping = Some(Step { number, seat, site });
    }

    pub(super) fn end_step(&mut self) {
        if let Some(Step { seat, site, .. }) = self.stepping.take()
            && let Some(holder) = self.charter.seats.get_mut(usize::from(seat))
        {
            holder.site = site.unwrap_or(SeatHolder::NOBODY.site);
        }
    }

    /// What will be in force once any step that has begun has ended.
    pub fn after_its_step(&self) -> Self {
        let mut then = self.clone();
        then.end_step();
        then
    }

    /// What would be in force after the next step.
    pub fn stepped(&self) -> Option<Self> {
        let mut next = self.clone();
        if self.stepping.is_none() {
            next.begin_step(self.next_step()?);
        }
        next.end_step();
        Some(next)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_removal_can_be_cancelled_only_until_its_step_begins() {
        let mut in_force = crate::fixtures::context(5).keys.founding().clone();
        for (site, holder) in (0..).zip(&mut in_force.charter.seats) {
            (holder.site, holder.chip) = (site, PublicKey([site + 1; 32]));
        }
        let all = Target::of(&in_force.charter);
        in_force.aim_at(&Target(all.0[..4].into()));
        assert_eq!(all.may_follow(&in_force), Ok(()));
        in_force.begin_step(4);
        for mut log in [in_force.after_its_step(), in_force] {
            assert_eq!(all.may_follow(&log), Err(BadTarget::RetiredChip(4)));
            log.format = 5;
            assert_eq!(all.may_follow(&log), Ok(()), "as release 0.2.0 rules");
        }
    }
}
