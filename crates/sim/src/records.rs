//! A box that votes holds every record in force, or says that it does not. This is the check, and the orders of
//! events that test it, which a storm seldom makes by chance.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use hushvault_box::policy::{LogMessage, Message, Want};
use hushvault_check::history::Got;
use hushvault_kernel::amendment::Provision;
use hushvault_kernel::hardware::Disk;
use hushvault_kernel::segments::{Name, PAGE, Partition};
use hushvault_kernel::{Event, LOGS, Seat, Status, Tuning, Wholeness, Wire};
use hushvault_ops::ceremony::{Custodian, sign};

use super::agenda::{millis, seconds};
use super::clients::{Guess, Manner, Op, account_id};
use super::hardware::{Image, is_of_log};
use super::machine::Tampered;
use super::watch::broken;
use super::world::{Checked, World};

#[cfg(test)]
mod tests;

/// Longer than a file waits to be written.
const BETWEEN_CHECKS: Duration = millis(500);
/// No other client comes to these.
const ACCOUNTS: Range<usize> = 80..88;

/// What the last check saw of one incarnation.
#[derive(Default)]
pub struct Holes {
    /// Its disk was changed behind its back, and the scrub takes its time.
    pub are_excused: bool,
    checked: Duration,
    lacking: BTreeSet<Lack>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Lack {
    /// The box stands on it, and it does not open.
    File(Name),
    Gap(usize, Partition),
    /// It says that records of this log are on no box, and that one has them all.
    NotLost(usize, usize),
}

/// What keeps a box from opening its own copy.
#[derive(Clone, Copy, PartialEq)]
enum Delay {
    Journals,
    Disks,
    Stores,
}

impl Delay {
    const ALL: [Self; 3] = [Self::Journals, Self::Disks, Self::Stores];
}

impl World {
    /// A hole counts at the second check in a row, since the write that fills it may have been waiting at the first.
    pub fn check_records(&mut self, index: usize, status: &Status) -> Checked {
        let (now, load) = (self.now(), self.plan.load);
        let Some(process) = &self.machines[index].process else {
            return Ok(());
        };
        let is_excused = process.holes.are_excused || process.has_lied || process.doomed;
        let is_writing = process.backlog.is_some() || !process.store_jobs.is_empty();
        let is_due = now >= process.holes.checked.max(process.resumed_at) + BETWEEN_CHECKS;
        if load || is_excused || is_writing || !is_due {
            return Ok(());
        }
        let vault = &mut self.process(index).engine.vault;
        if status.whole && (0..LOGS).any(|log| !vault.with_files(log).2.checks().is_empty()) {
            let lie = format!("box {index} says that it is whole, and has not read its disk");
            return Err(broken(5, lie));
        }
        let mut seen = Holes {
            checked: now,
            ..Holes::default()
        };
        for (log, says) in status.logs.iter().enumerate() {
            match says.wholeness.filter(|_| says.seated && status.whole) {
                Some(Wholeness::Whole) => seen.lacking.extend(self.lacking(index, log)),
                Some(_) => seen
                    .lacking
                    .extend(self.holder_of(log).map(|it| Lack::NotLost(log, it))),
                None => {}
            }
        }
        let holes = &mut self.process(index).holes;
        let before = std::mem::replace(holes, seen);
        let Some(what) = holes.lacking.intersection(&before.lacking).next() else {
            return Ok(());
        };
        let lie = format!("box {index} votes and says that it is whole, but lacks {what:?}");
        Err(broken(5, lie))
    }

    /// A box that serves, and whose disk really has all of this log.
    fn holder_of(&mut self, log: usize) -> Option<usize> {
        let mut all = self.running().into_iter().map(|it| it.machine);
        all.find(|at| {
            self.status(*at).is_some_and(|it| it.ready) && self.lacking(*at, log).is_empty()
        })
    }

    /// The box goes on running, and does not know.
    #[cfg(test)]
    pub fn lose_segments(&mut self, index: usize) {
        self.process(index).holes.are_excused = true;
        match self.dice.chance(0.5) {
            true => self.edit_disk(index, spoil_old_segments),
            false => self.edit_disk(index, |it| {
                it.retain(|name, _| !name.starts_with("segment"))
            }),
        }
    }

    /// As if those pages had been bad at its start, and lay where opening a segment does not look.
    pub fn rot_unread(&mut self, index: usize) {
        let vault = &mut self.process(index).engine.vault;
        let unread = (0..LOGS).flat_map(|log| vault.with_files(log).2.checks());
        let unread = BTreeSet::from_iter(unread.map(|it| it.name().to_string()));
        self.edit_disk(index, |image| {
            let mut files = Image::from_iter(image.extract_if(.., |it, _| unread.contains(it)));
            spoil_old_segments(&mut files);
            image.append(&mut files);
        });
    }

    pub fn holds_every_record(&mut self, index: usize) -> bool {
        self.status(index).is_some() && (0..LOGS).all(|log| self.lacking(index, log).is_empty())
    }

    fn lacking(&mut self, index: usize, log: usize) -> Vec<Lack> {
        let disk = self.machines[index].hardware.past_the_cache();
        let files = self.process(index).engine.vault.with_files(log).2;
        let segments = files.segments(Partition::ALL);
        let flushed = files
            .blocks()
            .filter(|it| it.cut.index <= files.flushed_through());
        let names = segments.iter().map(|it| it.name()).chain(flushed).collect();
        let gaps = files
            .gaps()
            .into_iter()
            .map(|it| Lack::Gap(log, it.partition));
        let damaged = self.damaged_files(&disk, names).into_iter();
        damaged.map(Lack::File).chain(gaps).collect()
    }

    /// Any box that starts meanwhile is present at best.
    pub fn hold_checks_in_some_seeds(&mut self, span: Duration) {
        if self.seed % 5 < 2 {
            self.hold_checks(0..self.machines.len(), span);
        }
    }

    pub fn hold_checks(&mut self, machines: impl IntoIterator<Item = usize>, span: Duration) {
        for index in machines {
            self.machines[index].holds_checks_until = self.now() + span;
        }
    }

    /// The fleet must be calm, with sound disks.
    pub fn endanger_records(&mut self) -> Checked {
        match self.dice.below(9) {
            0 => self.silence_the_holders(),
            1 => self.deny_everything(),
            2 => self.damage_the_oldest_records(),
            3 => self.restart_after_a_failed_sync(),
            4 | 5 => {
                let delay = self.dice.pick(&Delay::ALL);
                self.offer_a_snapshot_before_the_copy_opens(delay)
            }
            6 => self.stall_the_holders(),
            7 if self.plan.block_facts <= 16 => self.call_a_box_that_lacks_segments(),
            8 if self.plan.block_facts <= 16 => self.rot_what_no_box_has_read(),
            _ => Ok(()),
        }
    }

    /// Its accounts are then in old segments, and not in memory.
    pub fn enroll_and_age(&mut self) -> Checked<Vec<usize>> {
        let accounts = self.enroll_some()?;
        for sweep in [seconds(1), Tuning::default().sweep] {
            self.plan.tuning.sweep = sweep;
            (self.all_boxes().into_iter()).try_for_each(|index| self.restart(index))?;
            // The files that the last sweep has replaced go too.
            self.run_for(seconds(15))?;
        }
        Ok(accounts)
    }

    /// One at a time, and none reads its disk until [`Self::release_checks`].
    pub fn restart_as_present(&mut self, boxes: &[usize]) -> Checked {
        for &index in boxes {
            self.hold_checks([index], seconds(3600));
            self.kill(index);
            self.start(index)?;
            let all_serve = |world: &Self| world.statuses().iter().all(|it| it.ready);
            self.demand("a box waits for the check of its disk", all_serve)?;
        }
        Ok(())
    }

    pub fn release_checks(&mut self) {
        self.hold_checks(0..self.machines.len(), Duration::ZERO);
    }

    /// Every box is present, and a majority has pages that would not open. No chip may go on the strength of those.
    fn rot_what_no_box_has_read(&mut self) -> Checked {
        let (accounts, all) = (self.enroll_and_age()?, self.all_boxes());
        self.note("in the end, present boxes had pages that would not open");
        self.restart_as_present(&all)?;
        let (rotten, sound) = all.split_at(self.plan.majority());
        rotten.iter().for_each(|it| self.rot_unread(*it));
        self.run_for(3 * BETWEEN_CHECKS)?;
        if rotten.iter().all(|it| !self.holds_every_record(*it)) {
            let (seat, chip) = (
                self.machines[sound[0]].seat,
                Custodian::generate().public_key(),
            );
            let order = self.next_amendment(Provision::NewChip { seat, chip });
            let signed = sign(order, &self.custodians.keys);
            if self.process(rotten[0]).engine.vault.amend(signed).is_ok() {
                return Err(broken(5, "a chip is to go on the strength of unread disks"));
            }
        }
        self.release_checks();
        self.demand_keys(&accounts)
    }

    /// A reopening seats it at once, and no peer lends it anything. It must not take its accounts for absent.
    fn call_a_box_that_lacks_segments(&mut self) -> Checked {
        let (accounts, all) = (self.enroll_and_age()?, self.all_boxes());
        self.note("in the end, a box without its segments was called");
        self.cut_all_power();
        self.edit_disk(all[0], |it| {
            it.retain(|name, _| !name.starts_with("segment"))
        });
        let usual = std::mem::replace(&mut self.plan.tuning.rebuild_bytes_per_s, 100);
        self.start_and_order()?;
        self.run_for(seconds(5))?;
        for account in accounts.iter().cycle().take(20) {
            self.call_alone(*account, Op::Status, Manner::only_at(all[0]))?;
        }
        self.plan.tuning.rebuild_bytes_per_s = usual;
        self.cut_all_power();
        self.start_and_order()?;
        self.demand_keys(&accounts)
    }

    /// One box misses some enrollments, and a power cut takes a minority's disks. So a majority lacks the records,
    /// and as it begins to fetch them in the reopening, the boxes that have them fall silent.
    fn silence_the_holders(&mut self) -> Checked {
        let all = self.all_boxes();
        let (lacking, holders) = all.split_at(self.plan.majority());
        if self.plan.minority() < 2 {
            return Ok(());
        }
        self.kill(lacking[0]);
        let accounts = self.enroll_some()?;
        holders.iter().try_for_each(|it| self.restart(*it))?;
        self.cut_all_power();
        lacking[1..].iter().for_each(|it| self.empty_disk(*it));
        self.start_and_order()?;
        let fetches = |world: &Self| {
            let status = world.status(lacking[1]);
            status.is_some_and(|it| it.total(|log| log.missing_ledger_bytes) > 0)
        };
        let limit = self.now() + seconds(10);
        while !fetches(self) && self.now() < limit {
            self.run_for(millis(1))?;
        }
        self.note("in the end, the holders of records fell silent in a reopening");
        let ways = self.ways_out_of(holders);
        self.network.cut(&ways);
        self.run_for(seconds(8))?;
        for &index in &lacking[1..] {
            (0..LOGS).try_for_each(|log| self.demand_all_it_acknowledges(index, log))?;
        }
        self.heal(&ways);
        self.demand_keys(&accounts)
    }

    /// A box rebuilds, and enough peers to make a majority with it have lost their records. The others, and among them
    /// a log's leader, go on leading and voting, but their stores do not answer.
    fn stall_the_holders(&mut self) -> Checked {
        let accounts = self.enroll_some()?;
        // Each log goes home first.
        self.run_for(seconds(5))?;
        let mut all = self.all_boxes();
        let Some(log) = accounts
            .first()
            .map(|it| self.keys.hash(&account_id(*it)).home())
        else {
            return Ok(());
        };
        let leader = self.status(all[0]).and_then(|it| it.logs[log].leader);
        all.sort_by_key(|it| Some(self.machines[*it].seat) == leader);
        let (lacking, holders) = all.split_at(self.plan.majority());
        let newcomer = lacking[0];
        self.note("in the end, a leader was slow to lend its records");
        (holders.iter()).for_each(|it| self.process(*it).store_stalls = true);
        for &one in &lacking[1..] {
            self.process(one).holes.are_excused = true;
            self.edit_disk(one, |image| image.retain(|name, _| !is_of_log(name, log)));
        }
        self.kill(newcomer);
        self.empty_disk(newcomer);
        self.start(newcomer)?;
        self.run_for(seconds(8))?;
        self.demand_all_it_acknowledges(newcomer, log)?;
        (holders.iter()).for_each(|it| self.process(*it).store_stalls = false);
        self.demand_keys(&accounts)
    }

    /// Its disk has the chain through its snapshot. If it lacks older segments, it says so.
    fn demand_all_it_acknowledges(&mut self, index: usize, log: usize) -> Checked {
        let status = self.status(index).expect("it runs");
        let (says, disk) = (
            &status.logs[log],
            self.machines[index].hardware.past_the_cache(),
        );
        let (through, gaps) = self.after_a_restart(&disk, &self.journal_of(&disk), log);
        let flushed = self
            .process(index)
            .engine
            .vault
            .with_files(log)
            .2
            .flushed_through();
        let hides_gaps = gaps > 0 && says.missing_records + says.missing_ledger_bytes == 0;
        if through < flushed || says.ledger_digest.0 < says.applied || hides_gaps {
            let what = format!("box {index} acknowledged a snapshot without its records");
            return Err(broken(5, what));
        }
        Ok(())
    }

    /// While a box rebuilds, another's host tells it, unasked, that it has no file.
    fn deny_everything(&mut self) -> Checked {
        let all = self.all_boxes();
        let (victim, liar) = (all[0], all[1]);
        let accounts = self.enroll_some()?;
        self.note("in the end, a host denied every file");
        self.kill(victim);
        self.empty_disk(victim);
        self.start(victim)?;
        let (from, limit) = (self.machines[liar].seat, self.now() + seconds(3));
        while self.now() < limit {
            self.deny_unasked(victim, from);
            self.run_for(millis(2))?;
        }
        self.demand_keys(&accounts)
    }

    fn deny_unasked(&mut self, to: usize, from: Seat) {
        for log in 0..LOGS {
            let files = self.process(to).engine.vault.with_files(log).2;
            let blocks = files.goal().map(|goal| Want::Blocks { after: 0, goal });
            let segments = files.gaps().into_iter().map(|it| Want::Segments {
                bits: it.partition.bits(),
                number: it.partition.number(),
                through: it.through,
            });
            for want in segments.chain(blocks) {
                let (files, is_early) = (Vec::new(), false);
                let offer = LogMessage::Offer {
                    want,
                    files,
                    is_early,
                };
                self.hand(
                    to,
                    Event::Frame(from, Wire::of_host(&Message::Log(log as u8, offer))),
                );
            }
        }
    }

    /// After a power cut, new records are in the journals alone, but for one box that has taken a snapshot, and that
    /// box's files are ruined. It opens first, since the others are delayed.
    fn offer_a_snapshot_before_the_copy_opens(&mut self, delay: Delay) -> Checked {
        let all = self.all_boxes();
        let (first, others) = (all[0], &all[1..]);
        (others.iter()).for_each(|it| self.process(*it).store_stalls = true);
        let accounts = self.enroll_some()?;
        self.run_for(seconds(1))?;
        self.kill(first);
        self.start(first)?;
        self.run_until(seconds(5), Self::all_ready)?;
        self.cut_all_power();
        self.note("in the end, a snapshot came before a box's own copy");
        // Without its records it could not open while no store answers, so then they go later.
        if delay != Delay::Stores {
            self.remove_records(first);
        }
        self.start_and_order()?;
        let era = self.custodians.highest_era();
        for &one in others {
            match delay {
                Delay::Journals => self.process(one).journal_stalls_in = Some(era),
                Delay::Disks => self.machines[one].slow_disk = true,
                Delay::Stores => self.process(one).store_stalls = true,
            }
        }
        self.run_for(seconds(10))?;
        if delay == Delay::Stores {
            self.remove_records(first);
            self.process(first).holes.are_excused = true;
        }
        for &one in others {
            self.machines[one].slow_disk = false;
            let process = self.process(one);
            (process.store_stalls, process.journal_stalls_in) = (false, None);
        }
        self.demand_keys(&accounts)
    }

    /// That is how a repair leaves a disk when it is cut short.
    fn damage_the_oldest_records(&mut self) -> Checked {
        let victim = self.enroll_and_kill_one()?;
        self.edit_disk(victim, spoil_old_segments);
        self.demand_records_by_its_seat(victim)
    }

    /// A box has fetched all its records, and the disk failed as it synced them.
    fn restart_after_a_failed_sync(&mut self) -> Checked {
        let victim = self.enroll_and_kill_one()?;
        let mut disk = self.machines[victim].hardware.clone();
        let mut files = disk.image();
        files.retain(|name, _| Name::parse(name).is_some());
        self.remove_records(victim);
        for (name, bytes) in files {
            disk.mend();
            disk.break_after(1);
            let written = disk.write(&name, 0, &bytes);
            assert!(written.is_ok() && disk.sync(&name).is_err());
        }
        self.demand_records_by_its_seat(victim)
    }

    fn enroll_and_kill_one(&mut self) -> Checked<usize> {
        self.enroll_some()?;
        self.run_for(seconds(1))?;
        let victim = self.all_boxes()[0];
        self.kill(victim);
        Ok(victim)
    }

    fn demand_records_by_its_seat(&mut self, index: usize) -> Checked {
        self.start(index)?;
        let serves = |world: &Self| world.status(index).is_some_and(|it| it.ready);
        self.demand("a box did not get its seat back", serves)?;
        let lacking = |world: &mut Self| {
            BTreeSet::from_iter((0..LOGS).flat_map(|log| world.lacking(index, log)))
        };
        let at_first = lacking(self);
        self.run_for(BETWEEN_CHECKS)?;
        if !at_first.is_disjoint(&lacking(self)) {
            let what = format!("box {index} took its seat without a record that its peers have");
            return Err(broken(5, what));
        }
        Ok(())
    }

    /// In any order.
    fn all_boxes(&mut self) -> Vec<usize> {
        let all = self.running().into_iter().map(|it| it.machine);
        self.dice.sample(all, usize::MAX)
    }

    fn enroll_some(&mut self) -> Checked<Vec<usize>> {
        let mut enrolled = Vec::new();
        for account in ACCOUNTS {
            let got = self.call_alone(account, Op::Enroll, Manner::default())?;
            enrolled.extend((got == Some(Got::Enrolled)).then_some(account));
        }
        Ok(enrolled)
    }

    fn restart(&mut self, index: usize) -> Checked {
        self.kill(index);
        self.start(index)?;
        self.demand("a box did not get its seat back", Self::all_ready)
    }

    fn cut_all_power(&mut self) {
        for index in 0..self.machines.len() {
            self.kill(index);
            self.machines[index].hardware.cut_power(&mut self.dice);
        }
    }

    fn edit_disk(&mut self, index: usize, edit: impl FnOnce(&mut Image)) {
        let machine = &mut self.machines[index];
        let mut image = machine.hardware.image();
        edit(&mut image);
        machine.hardware.restore(image);
        machine.tampered = Some(Tampered::Damaged);
    }

    fn remove_records(&mut self, index: usize) {
        let is_other = |name: &String, _: &mut _| Name::parse(name).is_none();
        self.edit_disk(index, |image| image.retain(is_other));
    }

    fn empty_disk(&mut self, index: usize) {
        self.edit_disk(index, Image::clear);
    }

    fn start_and_order(&mut self) -> Checked {
        (0..self.machines.len()).try_for_each(|index| self.start(index))?;
        self.run_for(millis(200))?;
        self.reopen();
        Ok(())
    }

    /// From every box, once all are ready.
    fn demand_keys(&mut self, accounts: &[usize]) -> Checked {
        if !self.run_until(seconds(20), Self::all_ready)? {
            self.reopen_honestly(true)?;
        }
        self.run_for(3 * BETWEEN_CHECKS)?;
        let boxes = self.all_boxes();
        let at_each = |account: &usize| {
            Vec::from_iter((boxes.iter()).map(|at| (*account, Op::Try(Guess::Right), *at)))
        };
        self.call_each(accounts.iter().flat_map(at_each).collect(), true)
    }
}

/// In the first page of rows.
fn spoil_old_segments(image: &mut Image) {
    let is_old = |name: Name| name.partition.is_some() && name.is_old();
    for (_, file) in (image.iter_mut()).filter(|(name, _)| Name::parse(name).is_some_and(is_old)) {
        file.get_mut(PAGE).into_iter().for_each(|byte| *byte ^= 1);
    }
}
