//! Applies a workload's faults to a local fleet, and asks for a reopening if they close the vault.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard, PoisonError};

use anyhow::Result;
use rand::seq::index::sample;
use tokio::runtime::Handle;

use super::driver::Driver;
use super::people::stream;
use super::recorder::now_us;
use super::schedule::Clock;
use super::timing::{FaultMark, Reopening};
use super::usage::Meter;
use super::workload::{Fault, FaultKind, Target, Workload};
use crate::admin;
use crate::ceremony::Opened;
use crate::history::Line;
use crate::local::{Image, LocalBox, LocalFleet};

/// A signal or a cut takes a moment to bite, so an outage is claimed only from this much later.
const MARGIN_US: u64 = 100_000;

/// The faults, with their boxes where those are known beforehand, and the disk images that they need.
pub struct Script {
    faults: Vec<(Fault, Option<Vec<usize>>)>,
    images: BTreeMap<usize, Image>,
}

/// What the faults came to.
#[derive(Default)]
pub struct Aftermath {
    pub faults: Vec<FaultMark>,
    pub reopenings: Vec<Reopening>,
    /// Boxes that died without being killed.
    pub crashes: Vec<String>,
}

/// Faults overlap, so a box returns only when the last one that holds it ends.
#[derive(Default)]
struct Holds {
    dead: u32,
    paused: u32,
}

/// Which boxes are certainly out of action.
struct Outage {
    faults: Vec<u32>,
    since_us: Option<u64>,
    /// A restart is all that can close the vault.
    restarted: bool,
}

pub struct Conductor<'a> {
    script: &'a Script,
    fleet: &'a LocalFleet,
    driver: &'a Driver,
    clock: &'a Clock,
    meter: &'a Meter<'a>,
    runtime: &'a Handle,
    holds: Vec<Mutex<Holds>>,
    outage: Mutex<Outage>,
    ceremony: Mutex<()>,
    aftermath: Mutex<Aftermath>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Script {
    pub fn prepare(workload: &Workload, fleet: &LocalFleet) -> Result<Self> {
        let (all, mut random) = (fleet.boxes(), stream(workload.seed, "faults"));
        let mut script = Self { faults: Vec::new(), images: BTreeMap::new() };
        for fault in workload.faults() {
            let boxes = match fault.target {
                Target::Site(site) => {
                    Some(all.iter().filter(|one| one.site == site).map(|one| one.number).collect())
                }
                Target::Box(number) => Some(vec![number]),
                Target::Random(count) => Some(sample(&mut random, all.len(), count).into_vec()),
                Target::Leaders(_) => None,
            };
            for one in all.iter().filter(|one| boxes.as_ref().is_none_or(|boxes| boxes.contains(&one.number)))
            {
                if fault.kind == FaultKind::Restore && !script.images.contains_key(&one.number) {
                    script.images.insert(one.number, one.image()?);
                }
            }
            script.faults.push((fault, boxes));
        }
        Ok(script)
    }
}

impl<'a> Conductor<'a> {
    pub fn new(
        script: &'a Script,
        fleet: &'a LocalFleet,
        driver: &'a Driver,
        clock: &'a Clock,
        meter: &'a Meter<'a>,
        runtime: &'a Handle,
    ) -> Self {
        let boxes = fleet.boxes().len();
        let holds = (0..boxes).map(|_| Mutex::default()).collect();
        let outage = Mutex::new(Outage { faults: vec![0; boxes], since_us: None, restarted: false });
        let (ceremony, aftermath) = Default::default();
        Self { script, fleet, driver, clock, meter, runtime, holds, outage, ceremony, aftermath }
    }

    /// Returns once the run's time is up, every fault has ended and any reopening has its answer.
    pub fn play(self) -> Result<Aftermath> {
        std::thread::scope(|scope| {
            let spawn = |(fault, boxes): &'a (Fault, Option<Vec<usize>>)| {
                scope.spawn(|| self.play_one(fault, boxes.clone()))
            };
            let playing: Vec<_> = self.script.faults.iter().map(spawn).collect();
            playing.into_iter().try_for_each(|fault| fault.join().expect("a fault does not panic"))
        })?;
        self.clock.sleep_until(self.driver.workload.seconds() as f64);
        self.fleet.boxes().iter().for_each(|one| self.notice_crash(one));
        let mut aftermath = std::mem::take(&mut *lock(&self.aftermath));
        aftermath.faults.sort_by(|one, other| one.start_s.total_cmp(&other.start_s));
        Ok(aftermath)
    }

    fn play_one(&self, fault: &Fault, boxes: Option<Vec<usize>>) -> Result<()> {
        let Fault { at, kind, target, seconds } = *fault;
        self.clock.sleep_until(at);
        let mut numbers = boxes.unwrap_or_else(|| self.leaders(target));
        numbers.sort_unstable();
        let boxes: Vec<_> = numbers.iter().map(|number| &self.fleet.boxes()[*number]).collect();

        let start_s = self.clock.now();
        self.begin(kind, &boxes)?;
        // A fleet of one box is its own majority, even when cut off.
        let silenced = if kind == FaultKind::Cut && self.holds.len() == 1 { &[] } else { &numbers[..] };
        self.count_outage(silenced, 1);
        boxes.iter().try_for_each(|one| self.change_disk(kind, one))?;

        self.clock.sleep_until(at + seconds);
        self.count_outage(silenced, -1);
        let end_s = self.clock.now();
        boxes.iter().try_for_each(|one| self.end(kind, one))?;
        lock(&self.aftermath).faults.push(FaultMark { kind, target, boxes: Some(numbers), start_s, end_s });
        self.reopen_if_closed();
        Ok(())
    }

    /// The leaders of the first logs, as the boxes that are in action see them. There may be fewer than asked.
    fn leaders(&self, target: Target) -> Vec<usize> {
        let Target::Leaders(count) = target else { return Vec::new() };
        let faults = lock(&self.outage).faults.clone();
        let in_action = self.fleet.boxes().iter().filter(|one| faults[one.number] == 0);
        let admins: Vec<_> = in_action.map(|one| one.admin.clone()).collect();
        let statuses: Vec<_> = self.runtime.block_on(admin::survey(&admins)).into_iter().flatten().collect();
        let mut leaders = Vec::new();
        for log in 0..hushvault_core::LOGS {
            let views =
                statuses.iter().filter_map(|status| Some((status.logs[log].term, status.logs[log].leader?)));
            let leader = views.max().map(|(_, seat)| usize::from(seat));
            leaders.extend(leader.filter(|leader| !leaders.contains(leader)));
        }
        leaders.truncate(count);
        leaders
    }

    fn begin(&self, kind: FaultKind, boxes: &[&LocalBox]) -> Result<()> {
        if kind == FaultKind::Cut {
            return boxes.iter().try_for_each(|one| self.fleet.cut(one.number));
        }
        // Killing takes time, so all are frozen first. They then fail at one moment.
        for one in boxes {
            let mut holds = lock(&self.holds[one.number]);
            holds.paused += 1;
            one.pause();
        }
        for one in boxes.iter().filter(|_| kind != FaultKind::Pause) {
            let mut holds = lock(&self.holds[one.number]);
            if holds.dead == 0 {
                self.notice_crash(one);
            }
            (holds.paused, holds.dead) = (holds.paused - 1, holds.dead + 1);
            self.meter.read_process(one.pid(), self.clock.now());
            one.kill();
        }
        Ok(())
    }

    fn change_disk(&self, kind: FaultKind, one: &LocalBox) -> Result<()> {
        let _holds = lock(&self.holds[one.number]);
        match kind {
            FaultKind::Restore => one.restore(&self.script.images[&one.number]),
            FaultKind::Wipe => one.wipe(),
            FaultKind::Kill | FaultKind::Pause | FaultKind::Cut => Ok(()),
        }
    }

    fn end(&self, kind: FaultKind, one: &LocalBox) -> Result<()> {
        let mut holds = lock(&self.holds[one.number]);
        match kind {
            FaultKind::Cut => return self.fleet.heal(one.number),
            FaultKind::Pause => holds.paused -= 1,
            FaultKind::Kill | FaultKind::Restore | FaultKind::Wipe => {
                holds.dead -= 1;
                if holds.dead == 0 {
                    one.restart()?;
                    lock(&self.outage).restarted = true;
                }
            }
        }
        if holds.paused > 0 {
            one.pause()
        } else {
            one.resume()
        }
        Ok(())
    }

    /// Call it after a fault has begun and before it ends, so that the spans in the history are certain.
    fn count_outage(&self, boxes: &[usize], change: i32) {
        let mut outage = lock(&self.outage);
        boxes
            .iter()
            .for_each(|number| outage.faults[*number] = outage.faults[*number].saturating_add_signed(change));
        let in_action = outage.faults.iter().filter(|faults| **faults == 0).count();
        if in_action <= outage.faults.len() / 2 {
            outage.since_us.get_or_insert(now_us() + MARGIN_US);
        } else if let Some(start_us) = outage.since_us.take().filter(|start_us| *start_us < now_us()) {
            self.driver.history.write(Line::NoMajority { start_us, end_us: now_us() });
        }
    }

    /// The ceremony leaves alone a vault that serves or that comes back by itself.
    fn reopen_if_closed(&self) {
        let _one_at_a_time = lock(&self.ceremony);
        let mut outage = lock(&self.outage);
        if outage.faults.iter().any(|faults| *faults > 0) || !std::mem::take(&mut outage.restarted) {
            return;
        }
        drop(outage);
        let asked_s = self.clock.now();
        let reason = match self.runtime.block_on(self.fleet.reopen()) {
            Ok(Opened::WithoutOrder) => return,
            Ok(Opened::ByOrder { .. }) => None,
            Err(why) => Some(format!("{why:#}")),
        };
        let reopening =
            Reopening { asked_s, answered_s: self.clock.now(), granted: reason.is_none(), reason };
        lock(&self.aftermath).reopenings.push(reopening);
    }

    fn notice_crash(&self, one: &LocalBox) {
        if !one.is_alive() {
            lock(&self.aftermath).crashes.push(format!("box {} died unprovoked; see its log", one.number));
        }
    }
}
