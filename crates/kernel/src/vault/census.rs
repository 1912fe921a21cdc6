//! Which boxes hold every record. **This alone decides a box's [`Wholeness`].**
//!
//! Each kernel takes stock of the pages that it has itself opened, and tells every peer. A box with no hole is whole on
//! its own evidence. One with holes is excused only by peers that have read their disks and have *the same* holes.
//! Silence, an error, a busy lender or a file that has just gone is no such word.
//!
//! A box that is only *present* votes, but tells its peers nothing: no stock and no service. Nothing is given up for it.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use super::Vault;
use crate::base::tuning::{ANNOUNCE_TICKS, CALM_INVENTORY_TICKS, INVENTORY_TICKS, UNFILLED_TICKS};
use crate::base::{LOGS, Seat};
use crate::consensus::context::host::Host;
use crate::consensus::frames::{Frame, Inventory, Moment, Service};
use crate::governance::amendment::Provision;
use crate::governance::operator::{Stall, Wholeness};
use crate::governance::order::Incarnation;
use crate::store::{Cause, Holes, Stock};

#[derive(Default)]
pub(super) struct Census {
    inventories: BTreeMap<Seat, Inventory>,
    lasting: [Option<Lasting>; LOGS],
    /// The last amendment from before this box began to serve with holes that an absent one may fill.
    lacks_since_serial: Option<u32>,
    last_told: Option<([Stock; LOGS], Service)>,
    /// Both in ticks, as hosts count them for their reports. A calm round then shares its packets with those.
    clock: u64,
    next_round: u64,
}

/// Holes that this box has been unable to fill, while a majority has had holes too.
#[derive(Clone, Copy)]
struct Lasting {
    holes: Holes,
    since: Duration,
    /// Every box had them at one time. That stays true when some of them fall silent.
    are_lost: bool,
}

/// Of the other seats, with regard to some holes.
struct Witnesses {
    /// With this box, those that have any holes make a majority. The rest is about those that have the same.
    most_have_holes: bool,
    make_a_majority: bool,
    are_all: bool,
    /// And none of them may get its file back.
    prove_a_loss: bool,
    /// Some box has other holes, or none.
    are_contradicted: bool,
}

impl<H: Host> Vault<H> {
    pub(super) fn wholeness(&self, log: usize) -> Wholeness {
        self.judge_stock(log, self.logs[log].stock())
    }

    fn judge_stock(&self, log: usize, stock: Stock) -> Wholeness {
        let of_segments = match stock {
            Stock::Full => Wholeness::Whole,
            Stock::Lacks(holes) => self.judge_holes(log, holes),
            Stock::Unreadable if self.has_waited(log, stock) && !self.is_offered_more(log) => {
                Wholeness::Level
            }
            Stock::Unreadable => Wholeness::Unreadable,
            Stock::Unchecked => Wholeness::Unchecked,
            Stock::Behind => Wholeness::Behind,
        };
        match self.logs[log].is_rewriting() {
            true => of_segments.max(Wholeness::Rewriting),
            false => of_segments,
        }
    }

    fn judge_holes(&self, log: usize, holes: Holes) -> Wholeness {
        let witnesses = self.witnesses(log, holes);
        let lasting = self.census.lasting[log].filter(|it| it.holes == holes);
        let were_lost = lasting.is_some_and(|it| it.are_lost) && !witnesses.are_contradicted;
        // Any two empty disks lack the same files, so that proves little, unless a box serves with just these holes.
        let serves_so = |it: &Inventory| {
            it.service > Service::None
                && matches!(it.stocks[log], Stock::Lacks(its) if its.digest == holes.digest)
        };
        let is_telling =
            holes.cause < Cause::Short || witnesses.are_all || self.inventories().any(serves_so);
        let has_waited = self.has_waited(log, Stock::Lacks(holes));
        if self.is_offered_more(log) {
            Wholeness::Lacking
        } else if witnesses.prove_a_loss || were_lost {
            Wholeness::WholeButForTheLost
        } else if (witnesses.make_a_majority && is_telling) || has_waited {
            Wholeness::Level
        } else {
            Wholeness::Lacking
        }
    }

    /// Holes that nobody fills must not keep every other account waiting for ever.
    fn has_waited(&self, log: usize, stock: Stock) -> bool {
        let lasting = self.census.lasting[log].filter(|it| Some(it.holes) == stock.holes());
        lasting.is_some_and(|it| !self.cx.within(UNFILLED_TICKS, it.since))
    }

    fn witnesses(&self, log: usize, holes: Holes) -> Witnesses {
        let (mut alike, mut are_sure, mut unlike, mut unreadable) = (0, true, 0, 0);
        for seat in self.cx.charter.all_seats() {
            let stock = match seat == self.cx.me.seat() {
                true => Some(Stock::Lacks(holes)),
                false => self.inventory_of(seat).map(|(it, _)| it.stocks[log]),
            };
            let is_sure = match stock {
                Some(Stock::Lacks(its)) if its.digest == holes.digest => {
                    its.cause < Cause::Vanished
                }
                _ => {
                    unlike += usize::from(matches!(stock, Some(Stock::Lacks(_))));
                    unreadable += usize::from(stock == Some(Stock::Unreadable));
                    continue;
                }
            };
            (alike, are_sure) = (alike + 1, are_sure && is_sure);
        }
        let are_all = alike == self.cx.charter.size();
        Witnesses {
            most_have_holes: alike + unlike + unreadable >= self.cx.charter.majority(),
            make_a_majority: alike >= self.cx.charter.majority(),
            are_all,
            prove_a_loss: are_all && are_sure,
            are_contradicted: unlike > 0 || self.is_offered_more(log),
        }
    }

    /// An empty or an old disk has no holes either, until it learns how far the log has come.
    fn is_offered_more(&self, log: usize) -> bool {
        let ledger = &self.logs[log].ledger;
        let is_as_far = |it: &Inventory| {
            it.service > Service::None || it.through[log].index >= ledger.through()
        };
        (self.inventories()).any(|it| it.stocks[log] == Stock::Full && is_as_far(it))
    }

    fn inventories(&self) -> impl Iterator<Item = &Inventory> {
        let seats = self.census.inventories.keys();
        seats.filter_map(|seat| Some(self.inventory_of(*seat)?.0))
    }

    /// If it is recent, with a time after which it was made.
    fn inventory_of(&self, seat: Seat) -> Option<(&Inventory, Duration)> {
        let inventory = self.census.inventories.get(&seat)?;
        let Moment(asker, asked) = inventory.echo?;
        let is_recent = asker == self.cx.me && self.cx.within(INVENTORY_TICKS, asked);
        let is_retired = self.in_force().is_retired(inventory.sent.0.tenure());
        (is_recent && !is_retired).then_some((inventory, asked))
    }

    /// Whether that incarnation has lately said that its ledgers have no hole. They may be old.
    pub(super) fn has_full_stock(&self, one: Incarnation) -> bool {
        let said = self.inventory_of(one.seat());
        said.is_some_and(|(it, _)| it.sent.0 == one && it.stocks == [Stock::Full; LOGS])
    }

    /// What that seat's box has said of itself lately, and since this time.
    pub(super) fn service_of(&self, seat: Seat, since: Duration) -> Service {
        if seat == self.cx.me.seat() {
            return self.own_service(std::array::from_fn(|log| self.wholeness(log)));
        }
        match self.inventory_of(seat) {
            Some((inventory, asked)) if asked >= since => inventory.service,
            _ => Service::None,
        }
    }

    fn own_service(&self, wholeness: [Wholeness; LOGS]) -> Service {
        match wholeness
            .into_iter()
            .max()
            .filter(|_| self.state().is_ready())
        {
            Some(worst) if worst.is_a_copy() => Service::VotesAsACopy,
            Some(worst) if worst.has_caught_up() => Service::Votes,
            _ => Service::None,
        }
    }

    /// Whether custodians have ordered a rotation while this incarnation has served with holes.
    pub(super) fn are_holes_given_up(&self) -> bool {
        let mut since = (self.census.lacks_since_serial.iter()).flat_map(|it| self.amendments(*it));
        since.any(|it| it.order.change == Provision::Rotate)
    }

    pub(super) fn abstains(&self) -> bool {
        self.logs.iter().any(|log| log.consensus.abstains())
    }

    pub(super) fn tick_census(&mut self) {
        self.census.clock += 1;
        let is_due = self.census.clock >= self.census.next_round;
        let is_settled = (self.census.last_told)
            .is_some_and(|(stocks, it)| it > Service::None || stocks.contains(&Stock::Unchecked));
        if !is_due && is_settled && !self.abstains() {
            return;
        }
        let stocks = self.logs.each_ref().map(|log| log.stock());
        let wholeness = std::array::from_fn(|log| self.take_stock(log, stocks[log]));
        let service = self.own_service(wholeness);
        let (serial, since) = (self.in_force().serial(), self.census.lacks_since_serial);
        self.census.lacks_since_serial = match service {
            Service::None => since,
            Service::Votes => since.or(Some(serial)),
            Service::VotesAsACopy => None,
        };
        // A hung disk can lend nothing, and peers with holes would wait for it.
        let is_hung = self.stall == Some(Stall::Hung);
        let stocks = stocks.map(|it| match it {
            Stock::Full if is_hung => Stock::Unchecked,
            other => other,
        });
        let before = self.census.last_told.replace((stocks, service));
        if is_due || before.is_some_and(|(_, it)| it != service) {
            self.census.next_round = self.next_round(service);
            for seat in self.cx.audience() {
                self.tell_inventory(seat);
            }
        }
    }

    /// While this box and all that it has links to are copies, nobody is waiting for an inventory.
    fn next_round(&self, own: Service) -> u64 {
        let said = |seat| self.census.inventories.get(seat).map(|it| it.service);
        let mut services = self.cx.linked.iter().map(said).chain([Some(own)]);
        match services.all(|it| it == Some(Service::VotesAsACopy)) {
            true => (self.census.clock + 1).next_multiple_of(CALM_INVENTORY_TICKS.into()),
            false => self.census.clock + u64::from(ANNOUNCE_TICKS),
        }
    }

    /// A box can use no segment from beyond its ledger, and lend none from beyond it either. Nothing new may commit until
    /// the holes are filled, so borrowers and lenders all go as far as any of their ledgers has come.
    fn level_the_ledgers(&mut self, log: usize, stock: Stock) {
        let stocks = self.inventories().map(|it| it.stocks[log]);
        if stocks.chain([stock]).any(|it| it.holes().is_some()) {
            let mut ends = Vec::from_iter(self.inventories().map(|it| it.through[log]));
            let own = &mut self.logs[log];
            ends.extend([own.ledger.tip().through, own.files().last_opened_cut()]);
            ends.into_iter()
                .for_each(|at| own.consensus.follow_a_ledger(at));
        }
    }

    fn take_stock(&mut self, log: usize, stock: Stock) -> Wholeness {
        self.level_the_ledgers(log, stock);
        if let Some(holes) = stock.holes() {
            let witnesses = self.witnesses(log, holes);
            let before = self.census.lasting[log].filter(|it| it.holes == holes);
            let were_lost = before.is_some_and(|it| it.are_lost) && !witnesses.are_contradicted;
            self.census.lasting[log] = (witnesses.most_have_holes || were_lost).then(|| Lasting {
                holes,
                since: before.map_or(self.cx.now, |it| it.since),
                are_lost: were_lost || witnesses.prove_a_loss,
            });
            let differs = |it: &&Inventory| matches!(it.stocks[log], Stock::Lacks(its) if its.digest != holes.digest);
            let peers = self
                .inventories()
                .filter(differs)
                .map(|it| it.sent.0.seat())
                .collect();
            self.logs[log].spares_a_retired_disk = self.logs[0].ledger.spares_a_retired_disk();
            self.logs[log].seek_records(&mut self.cx, peers);
        }
        let (wholeness, offers_more) = (self.judge_stock(log, stock), self.is_offered_more(log));
        self.logs[log].vote_by(wholeness, offers_more);
        wholeness
    }

    fn tell_inventory(&mut self, to: Seat) {
        let Some((stocks, service)) = self.census.last_told else {
            return;
        };
        let inventory = Inventory {
            sent: Moment(self.cx.me, self.cx.now),
            echo: self.census.inventories.get(&to).map(|it| it.sent),
            stocks,
            through: self.logs.each_ref().map(|log| log.ledger.tip().through),
            service,
        };
        self.cx.send(to, &Frame::Inventory(inventory.into()));
    }

    /// The box at its other end may have started anew.
    pub(super) fn census_linked(&mut self, seat: Seat) {
        self.census.inventories.remove(&seat);
        let soon = self.census.clock + u64::from(ANNOUNCE_TICKS);
        self.census.next_round = self.census.next_round.min(soon);
    }

    pub(super) fn hear_inventory(&mut self, new: Inventory) {
        let Moment(sender, sent) = new.sent;
        let echo = |it: &Inventory| it.echo.filter(|it| it.0 == self.cx.me).map(|it| it.1);
        // A host can send an old one again.
        let is_older = |(held, _): (&Inventory, _)| match held.sent.0 == sender {
            true => sent <= held.sent.1,
            false => echo(&new) <= echo(held),
        };
        if !self.inventory_of(sender.seat()).is_some_and(is_older) {
            self.census.inventories.insert(sender.seat(), new);
        }
    }
}
