//! Custodians change the seats again and again, often in mid-change, while boxes restart, fall behind and lose power.
//! Chips that have lost their seats are kept. In the end they try to open a disk of their own time.

use std::collections::BTreeMap;

use hushvault_kernel::amendment::{Amendment, InForce, Provision};
use hushvault_kernel::governance::{PublicKey, SeatHolder};
use hushvault_kernel::hardware::{Chip, Position, Recall};
use hushvault_kernel::seating::Target;
use hushvault_kernel::{LOGS, Seat, Status};
use hushvault_ops::ceremony::{self, Progress};

use super::agenda::{millis, seconds};
use super::clients::{Guess, Op};
use super::hardware::{Hardware, Image};
use super::machine::{Machine, Tampered};
use super::plan::{Plan, Plot};
use super::watch::broken;
use super::world::{Checked, World};

pub const MOST_SEATS: usize = 9;
/// Enough for three orders that replace every chip.
pub const MOST_MACHINES: usize = 4 * MOST_SEATS;

#[derive(Default)]
struct Works {
    /// Chips that an order names, until their seats are handed over.
    blank: Vec<Hardware>,
    /// For each revision of log 0, the last entry that was seen to have it.
    past: BTreeMap<u32, (Position, InForce)>,
    /// Every machine's disk at one moment.
    backups: Vec<(InForce, Vec<Image>)>,
}

pub fn plan(plan: &mut Plan) {
    *plan = Plan {
        resizes: true,
        plot: Plot::AnythingGoes,
        faults: Vec::new(),
        faults_before_opening: false,
        probe_at: None,
        ..*plan
    };
}

impl World {
    pub fn resize_again_and_again(&mut self) -> Checked {
        self.open_first()?;
        let works = &mut Works::default();
        for _ in 0..3 {
            self.hold_checks_in_some_seeds(seconds(6));
            self.order_seats(works)?;
            self.schedule_calls(self.plan.calls / 3, seconds(6));
            for _ in 0..self.dice.within(1..=6) {
                self.disturb(works)?;
            }
            if self.dice.chance(0.6) {
                self.demand_arrival(works)?;
            }
        }
        self.demand_arrival(works)?;
        let seated = self.seated();
        let calls = (0..self.plan.accounts).flat_map(|account| {
            let everywhere = seated.iter().map(move |at| (account, *at));
            everywhere.map(|(account, at)| (account, Op::Try(Guess::Right), at))
        });
        self.call_each(calls.collect(), true)?;
        self.check_history()?;
        self.bring_back_an_old_fleet(works)
    }

    /// Each seat always has the same site.
    pub fn site_of_seat(&self, seat: Seat) -> u8 {
        let founders = &self.keys.founding().charter;
        (founders.site_of(seat)).unwrap_or(seat % founders.sites() as u8)
    }

    fn order_seats(&mut self, works: &mut Works) -> Checked {
        let change = loop {
            let size = self.dice.pick(&[3, 3, 4, 5, 7, MOST_SEATS]);
            let mut seats = vec![None; MOST_SEATS];
            for seat in self.dice.sample(0..MOST_SEATS as Seat, size) {
                let (now, site) = (&self.charter, self.site_of_seat(seat));
                let chip = match now.site_of(seat).is_some() && self.dice.chance(0.8) {
                    true => now.seats[usize::from(seat)].chip,
                    false => (works.blank.push_mut(Hardware::new(&mut self.dice))).public_key(),
                };
                seats[usize::from(seat)] = Some(SeatHolder { site, chip });
            }
            let change = Provision::Seats(Target(seats));
            let order = self.next_amendment(change.clone());
            if self.amendments.latest.preview(&order).is_ok() {
                break change;
            }
        };
        if Progress::of(&self.amendments.latest).is_some() {
            self.note("an order replaced another in mid-change");
        }
        let signed = self.sign_amendment(change);
        let Amendment { serial, .. } = signed.order;
        // A seat may be handed over meanwhile, and the boxes then refuse an order that names its old chip.
        for _ in 0..10 {
            self.follow_for(works, millis(200))?;
            if self.amendments.latest.serial() == serial {
                break;
            }
            self.submit_amendment(&signed);
        }
        Ok(())
    }

    fn disturb(&mut self, works: &mut Works) -> Checked {
        let (span, seated) = (self.dice.up_to(seconds(2)), self.seated());
        match self.dice.below(6) {
            0 => {
                let disks = self.machines.iter().map(|it| it.hardware.image());
                (works.backups).push((self.amendments.latest.clone(), disks.collect()));
            }
            1 => {
                let one = self.dice.pick(&seated);
                self.kill(one);
                self.follow_for(works, span)?;
                self.start(one)?;
                // The fleet may have had no box to spare.
                if !self.follow_until(works, seconds(10), Self::serves_everywhere)? {
                    self.reopen_for_the_seated(works)?;
                }
            }
            2 => {
                if Progress::of(&self.amendments.latest).is_some() {
                    self.note("the power failed in mid-change");
                }
                let all = 0..self.machines.len();
                for index in all.clone() {
                    self.kill(index);
                    self.cut_power(index);
                }
                all.into_iter().try_for_each(|index| self.start(index))?;
                self.reopen_for_the_seated(works)?;
            }
            _ => {
                let count = self.dice.within(1..=self.machines.len() / 2);
                let side = self.dice.sample(0..self.machines.len(), count);
                let ways = self.ways_around(&side);
                self.network.cut(&ways);
                self.follow_for(works, 3 * span)?;
                self.heal(&ways);
                if !self.follow_until(works, seconds(30), Self::serves_everywhere)? {
                    let what = broken(5, "the boxes are up and connected again, and do not serve");
                    return Err(format!("{what}\n{}", self.describe_fleet()));
                }
            }
        }
        self.follow_for(works, span / 4)
    }

    fn reopen_for_the_seated(&mut self, works: &mut Works) -> Checked {
        self.follow_for(works, millis(300))?;
        self.reopen();
        // Only a copy shows which chips count, and so whether enough of them are exact.
        if self.charter.tpm.is_some()
            && !self.follow_until(works, seconds(10), Self::serves_everywhere)?
            && !self.custodians.unspent().any(|it| it.order.inexact)
            && self.draft_honestly().is_ok_and(|it| it.inexact)
        {
            self.note("an exact order was not enough");
            self.reopen();
        }
        match self.follow_until(works, seconds(60), Self::serves_everywhere)? {
            true => Ok(()),
            false => Err(format!(
                "one honest order did not reopen\n{}",
                self.describe_fleet()
            )),
        }
    }

    /// The machines whose chips have votes, and keep them.
    fn seated(&self) -> Vec<usize> {
        let latest = &self.amendments.latest;
        let has_vote = |it: &Machine| {
            let holder = latest.charter.seat_of(&it.hardware.public_key());
            holder.is_some_and(|seat| latest.charter.site_of(seat).is_some())
        };
        Vec::from_iter((0..self.machines.len()).filter(|at| has_vote(&self.machines[*at])))
    }

    /// A box whose seat is about to go is not ready.
    fn serves_everywhere(&self) -> bool {
        let stays = |at: &usize| {
            self.amendments
                .latest
                .target
                .get(self.machines[*at].seat)
                .is_some()
        };
        let is_ready = |at| self.status(at).is_some_and(|it| it.ready && it.whole);
        let ready = self.seated().into_iter().filter(|at| is_ready(*at)).count();
        ready >= self.charter.majority() && self.seated().into_iter().filter(stays).all(is_ready)
    }

    fn demand_arrival(&mut self, works: &mut Works) -> Checked {
        let has_arrived =
            |it: &Self| Progress::of(&it.amendments.latest).is_none() && it.serves_everywhere();
        if !self.follow_until(works, seconds(60), has_arrived)? {
            let left = Progress::of(&self.amendments.latest);
            return Err(format!(
                "the seats are stuck: {left:?}\n{}",
                self.describe_fleet()
            ));
        }
        self.note("the fleet reached its target");
        Ok(())
    }

    fn follow_for(&mut self, works: &mut Works, span: std::time::Duration) -> Checked {
        self.follow_until(works, span, |_| false).map(drop)
    }

    fn follow_until(
        &mut self,
        works: &mut Works,
        patience: std::time::Duration,
        done: impl Fn(&Self) -> bool,
    ) -> Checked<bool> {
        let end = self.now() + patience;
        while self.now() < end {
            self.run_for(millis(20))?;
            self.follow_seats(works)?;
            if done(self) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn follow_seats(&mut self, works: &mut Works) -> Checked {
        let statuses = self.statuses();
        for Status { in_force, logs, .. } in statuses.iter().filter(|it| it.ready) {
            let known = works.past.entry(in_force.revision);
            let (end, _) = known.or_insert_with(|| (Position::GENESIS, in_force.clone()));
            *end = logs[0].last_commit.max(*end);
        }
        let newest = ceremony::latest_in_force(&statuses).cloned();
        if let Some(new) = newest.filter(|it| it.revision > self.amendments.latest.revision) {
            self.check_newcomers(works, &new)?;
            self.charter.seats = new.charter.seats.clone();
            self.amendments.latest = new;
        }
        self.relink_within(millis(50));
        self.check_no_old_majority(works)?;
        self.welcome(works)
    }

    /// Blank chips ask around, and start once their seats are handed over.
    fn welcome(&mut self, works: &mut Works) -> Checked {
        let latest = self.amendments.latest.clone();
        works.blank.retain(|it| {
            let chip = it.public_key();
            latest.tenure_of(&chip).is_some() || self.is_in_an_undecided_order(&chip)
        });
        for hardware in std::mem::take(&mut works.blank) {
            let tenure = latest.tenure_of(&hardware.public_key());
            if let Some(tenure) = tenure.filter(|it| *it == latest.tenure(it.seat)) {
                self.note("a seat was handed over");
                if self.charter.tpm.is_none() {
                    hardware.join_late();
                }
                self.machines.push(Machine {
                    generation: tenure.generation,
                    ..Machine::new(tenure.seat, hardware)
                });
                self.start(self.machines.len() - 1)?;
                continue;
            }
            let (asked, claim) = (self.dice.pick(&self.seated()), hardware.public_key());
            let theirs = self
                .status(asked)
                .and_then(|it| it.in_force.tenure_of(&claim));
            if let Some(tenure) = theirs.filter(|_| self.dice.chance(0.3)) {
                self.drive(asked, |it| it.vault.admit(tenure, claim));
            }
            works.blank.push(hardware);
        }
        Ok(())
    }

    fn is_in_an_undecided_order(&self, chip: &PublicKey) -> bool {
        let mut orders = self.amendments.genuine.iter().map(|it| &it.order);
        orders.any(|order| match &order.change {
            Provision::Seats(target) if order.serial > self.amendments.latest.serial() => {
                target.iter().any(|(_, it)| it.chip == *chip)
            }
            _ => false,
        })
    }

    fn machine_of(&self, in_force: &InForce, seat: Seat) -> Option<&Machine> {
        let chip = in_force.charter.seats[usize::from(seat)].chip;
        (self.machines.iter()).find(|it| it.hardware.public_key() == chip)
    }

    /// A seat that is added must have had a box whose marks cover all that was committed before its order.
    fn check_newcomers(&self, works: &Works, new: &InForce) -> Checked {
        let is_old = |(_, it): &&(Position, InForce)| it.serial() == 0;
        let founded = works
            .past
            .values()
            .filter(is_old)
            .map(|(end, _)| *end)
            .max();
        let mut added = new.charter.all_seats();
        let is_empty = |seat: &Seat| {
            let boxes = self.machines.iter().filter(|it| it.seat == *seat);
            let with_marks = boxes.filter(|it| it.hardware.recall() != Recall::Lost);
            let mark = with_marks.map(|it| it.hardware.marks().logs[0]).max();
            self.charter.site_of(*seat).is_none() && mark < founded
        };
        match added.find(is_empty) {
            Some(seat) => Err(broken(
                6,
                format!("seat {seat} counts, and its box is not whole"),
            )),
            None => Ok(()),
        }
    }

    /// For every copy of log 0 that lacks a commit, most of its own seats' chips must know better. On TPMs they must
    /// even with their marks put back, if the copy lacks an amendment, a handover or either end of a step.
    fn check_no_old_majority(&self, works: &Works) -> Checked {
        let Some((last, now)) = works.past.values().max_by_key(|(end, _)| *end) else {
            return Ok(());
        };
        let binding = |it: &InForce| (it.serial(), it.stepping, it.charter.seats.clone());
        for (end, then) in works.past.values().filter(|(end, _)| end < last) {
            let mark = |it: &Hardware| match self.charter.tpm {
                Some(_) if binding(then) != binding(now) => it.floor()[0],
                Some(_) => Position::UNKNOWN,
                None => it.marks().logs[0],
            };
            let machines = then
                .counted()
                .filter_map(|it| self.machine_of(then, it.seat));
            if machines.filter(|it| mark(&it.hardware) <= *end).count() >= then.charter.majority() {
                let what = "the chips of an earlier seating would open a copy that lacks a commit";
                return Err(broken(1, what));
            }
        }
        Ok(())
    }

    /// Those of its chips that know least get their old disks back, and careless custodians sign for them.
    fn bring_back_an_old_fleet(&mut self, works: &mut Works) -> Checked {
        let Some((then, disks)) = self.dice.sample(&works.backups, 1).pop() else {
            return Ok(());
        };
        let statuses = self.statuses();
        let last = |log: usize| statuses.iter().map(|it| it.logs[log].last_commit).max();
        let is_then = |at: &usize| {
            let holder = then
                .charter
                .seat_of(&self.machines[*at].hardware.public_key());
            holder.is_some_and(|seat| then.charter.site_of(seat).is_some())
        };
        let mut side = Vec::from_iter((0..disks.len()).filter(is_then));
        side.sort_by_key(|at| self.machines[*at].hardware.marks().logs[0]);
        side.truncate(self.dice.within(2..=then.charter.size()));
        (0..self.machines.len()).for_each(|index| self.kill(index));
        self.watch.is_off = true;
        for &index in &side {
            self.machines[index].hardware.restore(disks[index].clone());
            self.machines[index].tampered = Some(Tampered::SetBack);
            self.start(index)?;
        }
        self.run_for(millis(300))?;
        // They claim that the fleet has just these boxes.
        let is_there = |seat| side.iter().any(|at| self.machines[*at].seat == seat);
        let seats = (0..).zip(&then.charter.seats);
        let holder = |(seat, it): (Seat, &SeatHolder)| {
            if is_there(seat) {
                *it
            } else {
                SeatHolder::NOBODY
            }
        };
        self.charter.seats = seats.map(holder).collect();
        let Some(order) = self.draft_blindly(&self.statuses()) else {
            return Ok(());
        };
        self.note("in the end, an old fleet was ordered to reopen");
        let (copies, era) = (order.copies, order.era);
        self.sign_and_submit(order, self.running());
        self.run_for(seconds(10))?;
        let has_opened = |log: usize| {
            let is_led = |it: &Status| it.logs[log].leader.is_some() && it.era >= era;
            Some(copies[log]) < last(log) && self.statuses().iter().any(is_led)
        };
        match (0..LOGS).find(|log| has_opened(*log)) {
            Some(log) => Err(broken(
                1,
                format!("an old fleet opened log {log} without its last commits"),
            )),
            None => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use hushvault_kernel::order::OrderError;
    use hushvault_ops::ceremony::Custodian;
    use rayon::prelude::*;

    use super::*;
    use crate::ailments::tests::{calm, calm_with};
    use crate::tests::FIVE;
    use crate::{Options, resizings};

    fn assert_passes(seeds: std::ops::Range<u64>, options: Options, situations: &[&str]) {
        let totals = resizings(seeds, options);
        assert!(totals.failures.is_empty(), "{totals}");
        for situation in situations {
            assert!(totals.situations.contains_key(situation), "{situation}");
        }
    }

    #[test]
    fn a_few_fleets_change_their_seats_and_keep_the_promises() {
        assert_passes(0..3, FIVE, &["the fleet reached its target"]);
    }

    /// See `journal/bugs/no-leader-after-a-step-down-to-three.md`.
    #[test]
    fn no_chip_is_retired_on_the_vote_of_a_box_that_has_only_just_started() {
        let mut world = calm(0, 5);
        [3, 4].into_iter().for_each(|it| world.kill(it));
        world.run_for(seconds(5)).unwrap();
        let (seat, chip) = (1, Custodian::generate().public_key());
        let signed = world.sign_amendment(Provision::NewChip { seat, chip });
        world.start(3).unwrap();
        world.relink();
        for _ in 0..20 {
            world.run_for(millis(10)).unwrap();
            let taken = world.process(0).engine.vault.amend(signed.clone());
            assert_eq!(taken, Err(OrderError::TooFewVotes));
        }
    }

    /// See `journal/bugs/handover-beside-a-dying-box.md`.
    #[test]
    fn no_seat_is_handed_over_or_removed_on_the_vote_of_a_box_that_has_just_died() {
        let outcomes = [true, false].map(|is_replaced| {
            let mut world = calm_with(0, 5, |it| it.tuning = Default::default());
            world.kill(4);
            world.run_for(seconds(5)).unwrap();
            let leader = world.status(0).unwrap().logs[0].leader.unwrap();
            let [seat, dying] = [1, 2].map(|step| (leader + step) % 4);
            let mut seats = Vec::from_iter(world.charter.seats.iter().copied().map(Some));
            let (place, chip) = (
                &mut seats[usize::from(seat)],
                Custodian::generate().public_key(),
            );
            *place = place
                .filter(|_| is_replaced)
                .map(|it| SeatHolder { chip, ..it });
            (seats.iter_mut().flatten().zip(0..)).for_each(|(it, site)| it.site = site);
            let signed = world.sign_amendment(Provision::Seats(Target(seats)));
            let at = usize::from(leader);
            world.process(at).engine.vault.amend(signed).unwrap();
            world.process(dying.into()).backlog = Some(Vec::new());
            for _ in 0..50 {
                world.run_for(millis(100)).unwrap();
                if let Some(tenure) = world.status(at).unwrap().in_force.tenure_of(&chip) {
                    world.drive(at, |it| it.vault.admit(tenure, chip));
                }
            }
            let in_force = world.status(at).unwrap().in_force;
            (
                in_force.serial(),
                in_force.retired.is_empty() && in_force.stepping.is_none(),
            )
        });
        assert_eq!(outcomes, [(1, true); 2]);
    }

    /// See `journal/bugs/newcomers-block-a-reload.md`.
    #[test]
    fn a_box_that_is_far_behind_catches_up_while_new_boxes_wait_for_their_seats() {
        let mut world = calm_with(0, 3, |it| {
            plan(it);
            it.block_facts = 4;
        });
        let works = &mut Works::default();
        let mut seats = Vec::from_iter(world.charter.seats.iter().copied().map(Some));
        for site in 0..3 {
            let chip = (works.blank.push_mut(Hardware::new(&mut world.dice))).public_key();
            seats.push(Some(SeatHolder { site, chip }));
        }
        // The first never comes, so the others wait.
        works.blank.remove(0);
        let signed = world.sign_amendment(Provision::Seats(Target(seats)));
        world.process(0).engine.vault.amend(signed).unwrap();
        for account in 0..90 {
            if account == 10 {
                world.kill(2);
            }
            (world.call_each(vec![(account, Op::Enroll, 0)], true)).unwrap();
            world.follow_for(works, millis(500)).unwrap();
        }
        assert_eq!(world.machines.len(), 5);
        world.start(2).unwrap();
        let serves = world.follow_until(works, seconds(30), World::serves_everywhere);
        assert_eq!(serves, Ok(true));
    }

    /// See `journal/bugs/borrowers-swamp-a-lender.md`.
    #[test]
    #[ignore = "slow"]
    fn six_new_boxes_get_their_seats_though_their_lenders_answer_late() {
        (0..4).into_par_iter().for_each(|seed| {
            let mut world = calm_with(seed, 3, |it| {
                plan(it);
                (it.block_facts, it.latency, it.tuning) = (1, millis(40), Default::default());
            });
            let works = &mut Works::default();
            for account in 0..120 {
                (world.call_each(vec![(account, Op::Enroll, 0)], true)).unwrap();
            }
            world.plan.disk_latency = millis(60);
            let mut seats = Vec::from_iter(world.charter.seats.iter().copied().map(Some));
            for seat in 3..MOST_SEATS as Seat {
                let chip = (works.blank.push_mut(Hardware::new(&mut world.dice))).public_key();
                let site = world.site_of_seat(seat);
                seats.push(Some(SeatHolder { site, chip }));
            }
            let signed = world.sign_amendment(Provision::Seats(Target(seats)));
            world.process(0).engine.vault.amend(signed).unwrap();
            let all_serve = |it: &World| it.seated().len() == MOST_SEATS && it.serves_everywhere();
            let in_time = world.follow_until(works, seconds(60), all_serve);
            assert_eq!(in_time, Ok(true), "seed {seed}");
        });
    }

    /// See `journal/bugs/leaving-box-holds-the-named-copy.md`.
    #[test]
    #[ignore = "slow"]
    fn log_0_takes_each_step_after_all_the_others() {
        (0..12).for_each(shrink_to_three_with_log_0_last);
    }

    /// Only some steps begin just as the leader ticks.
    fn shrink_to_three_with_log_0_last(seed: u64) {
        let mut world = calm_with(seed, MOST_SEATS, plan);
        world.run_for(seconds(5)).unwrap();
        let seats = (0..).zip(&world.charter.seats);
        let three = seats.map(|(seat, it)| [0, 2, 4].contains(&seat).then_some(*it));
        let signed = world.sign_amendment(Provision::Seats(Target(three.collect())));
        world.process(0).engine.vault.amend(signed).unwrap();
        let (mut steps, mut before) = ([0; LOGS], [false; LOGS]);
        let (works, end) = (&mut Works::default(), world.now() + seconds(60));
        while steps[0] < MOST_SEATS - 3 {
            world.follow_for(works, millis(20)).unwrap();
            let now = world.status(0).unwrap().logs.map(|it| it.swapping);
            (0..LOGS).for_each(|log| steps[log] += usize::from(now[log] && !before[log]));
            let is_done = |log: usize| steps[log] == steps[0] && !now[log];
            assert!(!now[0] || (1..LOGS).all(is_done), "{steps:?} {now:?}");
            assert!(world.now() < end, "{steps:?}");
            before = now;
        }
    }

    #[test]
    #[ignore = "slow"]
    fn a_majority_holds_every_record_through_damage_rotations_and_changes_of_seats() {
        (0..16).into_par_iter().for_each(|seed| {
            let mut world = calm_with(seed, 7, |it| {
                plan(it);
                (it.block_facts, it.tuning) = (1, Default::default());
            });
            assert_eq!(damage_rotate_and_resize(&mut world), Ok(()), "seed {seed}");
        });
    }

    #[test]
    #[ignore = "slow"]
    fn present_boxes_give_up_no_seat_chip_or_epoch_through_damage_and_purges() {
        (0..16).into_par_iter().for_each(|seed| {
            let mut world = calm_with(seed, 7, |it| {
                plan(it);
                (it.block_facts, it.tuning) = (1, Default::default());
            });
            assert_eq!(change_all_while_unread(&mut world), Ok(()), "seed {seed}");
        });
    }

    /// The vault reopens with no disk read, and a minority's segments rot. An account is locked, and the key and the
    /// seats change. Each box reads its disk at a time of its own.
    fn change_all_while_unread(world: &mut World) -> Checked {
        let (works, mut accounts) = (&mut Works::default(), world.enroll_and_age()?);
        let mut locked = Vec::new();
        for _ in 0..2 {
            let seated = world.seated();
            for &index in &seated {
                let span = seconds(10) + world.dice.up_to(seconds(40));
                world.hold_checks([index], span);
                world.kill(index);
            }
            seated.iter().try_for_each(|it| world.start(*it))?;
            world.follow_for(works, millis(300))?;
            world.reopen();
            world.follow_for(works, seconds(4))?;
            assert!(seated.iter().all(|it| world.status(*it).unwrap().ready));
            for victim in world.dice.sample(seated.clone(), (seated.len() - 1) / 2) {
                world.rot_unread(victim);
            }
            locked.extend(accounts.pop());
            for _ in 0..10 {
                let account = locked[locked.len() - 1];
                world.call_alone(account, Op::Try(Guess::Wrong), Default::default())?;
            }
            world.sign_amendment(Provision::Rotate);
            world.follow_for(works, seconds(1))?;
            world.order_seats(works)?;
            let end = world.now() + seconds(300);
            while Progress::of(&world.amendments.latest).is_some() || !world.serves_everywhere() {
                let (before, dropped) = (world.seated(), world.amendments.latest.epochs.dropped);
                world.follow_for(works, millis(20))?;
                let mut left = world.seated();
                if before.iter().any(|it| !left.contains(it))
                    || dropped < world.amendments.latest.epochs.dropped
                {
                    left.retain(|it| world.holds_every_record(*it));
                    assert!(left.len() >= world.charter.majority(), "only {left:?}");
                }
                assert!(world.now() < end, "{}", world.describe_fleet());
            }
            world.follow_for(works, seconds(3))?;
        }
        for at in world.seated() {
            let tries = accounts.iter().chain(&locked);
            let tries = tries.map(|it| (*it, Op::Try(Guess::Right), at));
            world.call_each(tries.collect(), true)?;
        }
        world.check_history()
    }

    /// Its last incarnation has fetched everything, and this one has read none of that.
    #[test]
    #[ignore = "slow"]
    fn no_seat_is_added_for_a_box_that_is_only_present() {
        let mut world = calm_with(0, 5, |it| {
            plan(it);
            (it.block_facts, it.tuning) = (1, Default::default());
        });
        let works = &mut Works::default();
        world.enroll_and_age().unwrap();
        let mut seats = Vec::from_iter(world.charter.seats.iter().copied().map(Some));
        let chip = (works.blank.push_mut(Hardware::new(&mut world.dice))).public_key();
        let site = world.site_of_seat(5);
        seats.push(Some(SeatHolder { site, chip }));
        let signed = world.sign_amendment(Provision::Seats(Target(seats)));
        world.process(0).engine.vault.amend(signed).unwrap();
        let has_come = |it: &World| it.machines.len() == 6;
        while !has_come(&world) {
            world.follow_for(works, millis(1)).unwrap();
        }
        world.kill(5);
        let mut files = world.machines[0].hardware.image();
        files.retain(|name, _| name.starts_with("segment") || name.starts_with("block"));
        world.machines[5].hardware.restore(files);
        world.hold_checks([5], seconds(3600));
        world.start(5).unwrap();
        world.follow_for(works, seconds(20)).unwrap();
        let status = world.status(5).unwrap();
        assert_eq!(
            status.wholeness(),
            Some(hushvault_kernel::Wholeness::Unchecked)
        );
        assert_eq!(status.total(|log| log.missing_records), 0);
        assert!(world.seated().len() == 5 && status.in_force.stepping.is_none());
        world.release_checks();
        world.demand_arrival(works).unwrap();
    }

    /// A power cut takes a minority's segments. While they rebuild, slowly, the key and the seats change.
    fn damage_rotate_and_resize(world: &mut World) -> Checked {
        let (works, accounts) = (&mut Works::default(), world.enroll_and_age()?);
        for _ in 0..2 {
            let seated = world.seated();
            let victims = world.dice.sample(seated.clone(), (seated.len() - 1) / 2);
            victims.iter().for_each(|it| world.lose_segments(*it));
            seated.iter().for_each(|it| world.kill(*it));
            for index in seated {
                let usual = world.plan.tuning;
                if victims.contains(&index) {
                    world.plan.tuning.rebuild_bytes_per_s = 10_000;
                }
                world.start(index)?;
                world.plan.tuning = usual;
            }
            world.follow_for(works, millis(300))?;
            world.reopen();
            world.follow_for(works, seconds(4))?;
            world.sign_amendment(Provision::Rotate);
            world.follow_for(works, seconds(1))?;
            world.order_seats(works)?;
            let end = world.now() + seconds(300);
            while Progress::of(&world.amendments.latest).is_some() || !world.serves_everywhere() {
                let before = world.seated();
                world.follow_for(works, millis(20))?;
                let mut left = world.seated();
                if before.iter().any(|it| !left.contains(it)) {
                    left.retain(|it| world.holds_every_record(*it));
                    assert!(
                        left.len() >= world.charter.majority(),
                        "only {left:?} are whole"
                    );
                }
                assert!(world.now() < end, "{}", world.describe_fleet());
            }
            world.follow_for(works, seconds(3))?;
        }
        for at in world.seated() {
            let tries = accounts.iter().map(|it| (*it, Op::Try(Guess::Right), at));
            world.call_each(tries.collect(), true)?;
        }
        Ok(())
    }

    #[test]
    #[ignore = "slow"]
    fn fleets_change_their_seats_under_faults_and_no_old_fleet_reopens() {
        let situations = [
            "an order replaced another in mid-change",
            "the power failed in mid-change",
            "a seat was handed over",
            "in the end, an old fleet was ordered to reopen",
        ];
        assert_passes(0..100, Options { boxes: 3, ..FIVE }, &situations);
        assert_passes(0..40, Options { tpm: true, ..FIVE }, &situations);
        assert_passes(0..100, FIVE, &situations);
    }
}
