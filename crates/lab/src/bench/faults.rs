//! Applies a workload's faults to a local fleet, and asks for a reopening if they close the vault.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use anyhow::Result;
use rand::{Rng, RngExt};
use tokio::runtime::Handle;

use super::driver::Driver;
use super::lock;
use super::people::stream;
use super::recorder::now_us;
use super::schedule::Clock;
use super::target::{Target, in_turn};
use super::timing::{FaultMark, Reopening};
use super::usage::Meter;
use super::workload::{Fault, FaultKind, Workload};
use crate::admin;
use crate::ceremony::Opened;
use crate::folder::Member;
use crate::history::Line;
use crate::local::{Cut, Harm, Image, LocalFleet, Server, Slowness};

/// A signal or a cut takes a moment to bite, so an outage is claimed only from this much later.
const MARGIN_US: u64 = 100_000;

/// The faults, with their targets where those are known beforehand, and the disk images that they need.
pub struct Script {
    faults: Vec<(Fault, Option<Vec<Member>>)>,
    images: BTreeMap<Member, Image>,
}

/// What the faults came to.
#[derive(Default, serde::Deserialize)]
pub struct Aftermath {
    pub faults: Vec<FaultMark>,
    pub reopenings: Vec<Reopening>,
    /// Boxes and gateways that died without being killed.
    pub crashes: Vec<String>,
}

/// Faults overlap, so a server returns only when the last one that holds it ends.
#[derive(Default)]
struct Holds {
    dead: u32,
    paused: u32,
    full_disks: u32,
    clock_ahead_s: i64,
    slowness: Slowness,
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
    holds: BTreeMap<Member, Mutex<Holds>>,
    outage: Mutex<Outage>,
    ceremony: Mutex<()>,
    aftermath: Mutex<Aftermath>,
}

impl Script {
    pub fn prepare(workload: &Workload, fleet: &LocalFleet) -> Result<Self> {
        let mut random = stream(workload.seed, "faults");
        let mut script = Self {
            faults: Vec::new(),
            images: BTreeMap::new(),
        };
        for fault in workload.faults() {
            let members = fault.target.members(fleet.layout(), &mut random);
            let may_be_hit = |one: &&Server| {
                members
                    .as_ref()
                    .is_none_or(|members| members.contains(&one.member))
            };
            for one in fleet.boxes().iter().filter(may_be_hit) {
                if fault.kind == FaultKind::Restore && !script.images.contains_key(&one.member) {
                    script.images.insert(one.member, one.image()?);
                }
            }
            script.faults.push((fault, members));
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
        let holds = fleet
            .layout()
            .members()
            .map(|member| (member, Mutex::default()))
            .collect();
        let outage = Mutex::new(Outage {
            faults: vec![0; boxes],
            since_us: None,
            restarted: false,
        });
        let (ceremony, aftermath) = Default::default();
        Self {
            script,
            fleet,
            driver,
            clock,
            meter,
            runtime,
            holds,
            outage,
            ceremony,
            aftermath,
        }
    }

    /// Returns once the run's time is up, every fault has ended and any reopening has its answer.
    pub fn play(self) -> Result<Aftermath> {
        std::thread::scope(|scope| {
            let spawn = |(fault, members): &'a (Fault, Option<Vec<Member>>)| {
                scope.spawn(|| self.play_one(fault, members.clone()))
            };
            let playing: Vec<_> = self.script.faults.iter().map(spawn).collect();
            playing
                .into_iter()
                .try_for_each(|fault| fault.join().expect("a fault does not panic"))
        })?;
        self.clock
            .sleep_until(self.driver.workload.seconds() as f64);
        self.fleet.servers().for_each(|one| self.notice_crash(one));
        let mut aftermath = std::mem::take(&mut *lock(&self.aftermath));
        if self.driver.workload.soak {
            let ready = self
                .runtime
                .block_on(self.fleet.wait_until_ready(Duration::from_secs(10)));
            aftermath
                .crashes
                .extend(ready.err().map(|why| format!("after the soak, {why}")));
        }
        aftermath
            .faults
            .sort_by(|one, other| one.start_s.total_cmp(&other.start_s));
        Ok(aftermath)
    }

    fn play_one(&self, fault: &Fault, members: Option<Vec<Member>>) -> Result<()> {
        let Fault {
            at, kind, target, ..
        } = *fault;
        self.clock.sleep_until(at);
        let mut members =
            members.unwrap_or_else(|| self.leaders(target).into_iter().map(Member::Box).collect());
        members.sort_unstable();
        let start_s = self.clock.now();
        let end_s = match kind {
            _ if let Target::Link(one, other) = target => self.harm_link(fault, one, other)?,
            FaultKind::Cut => self.cut(fault, &members, Cut::Island)?,
            FaultKind::Mute => self.cut(fault, &members, Cut::Outbound)?,
            FaultKind::Deafen => self.cut(fault, &members, Cut::Inbound)?,
            FaultKind::FullDisk
            | FaultKind::Damage
            | FaultKind::Skew
            | FaultKind::Slow
            | FaultKind::SlowDisk => self.hamper(fault, &members)?,
            FaultKind::Restart => self.restart_in_turn(fault, &members)?,
            FaultKind::Kill
            | FaultKind::Pause
            | FaultKind::Restore
            | FaultKind::Wipe
            | FaultKind::PowerCut => self.hold(fault, &members)?,
        };
        lock(&self.aftermath).faults.push(FaultMark {
            kind,
            target,
            members: Some(members),
            start_s,
            end_s,
        });
        self.reopen_if_closed();
        Ok(())
    }

    /// This and the next four return the time at which the fault ended.
    fn harm_link(&self, fault: &Fault, one: usize, other: usize) -> Result<f64> {
        let layout = self.fleet.layout();
        let towards = |from, to| Cut::Towards(layout.members_in(from), layout.members_in(to));
        let cuts = match fault.kind {
            FaultKind::Cut => vec![towards(one, other), towards(other, one)],
            FaultKind::Deafen => vec![towards(other, one)],
            _ => vec![towards(one, other)],
        };
        let delay = fault.delay_ms.map(|ms| Duration::from_millis(ms.into()));
        let harm = delay.map_or(Harm::Stop, Harm::Delay);
        cuts.iter()
            .try_for_each(|cut| self.fleet.begin_harm(cut.clone(), harm))?;
        self.clock.sleep_until(fault.at + fault.seconds);
        cuts.iter()
            .try_for_each(|cut| self.fleet.end_harm(cut, harm))?;
        Ok(self.clock.now())
    }

    fn cut(&self, fault: &Fault, members: &[Member], cut: fn(Vec<Member>) -> Cut) -> Result<f64> {
        let islands = fault.target.islands(members);
        islands
            .iter()
            .try_for_each(|island| self.fleet.begin_cut(cut(island.clone())))?;
        // An island that holds a majority is not silenced, and one that is cut in one direction is not certainly so.
        let is_minority =
            |island: &&Vec<Member>| boxes_of(island).count() <= self.fleet.boxes().len() / 2;
        let silenced = islands
            .iter()
            .filter(is_minority)
            .filter(|_| fault.kind == FaultKind::Cut);
        let silenced: Vec<_> = silenced.flatten().copied().collect();
        self.count_outage(&silenced, 1);
        self.clock.sleep_until(fault.at + fault.seconds);
        self.count_outage(&silenced, -1);
        let end_s = self.clock.now();
        islands
            .into_iter()
            .try_for_each(|island| self.fleet.end_cut(&cut(island)))
            .map(|()| end_s)
    }

    fn hold(&self, fault: &Fault, members: &[Member]) -> Result<f64> {
        let servers: Vec<_> = members
            .iter()
            .map(|member| self.fleet.server(*member))
            .collect();
        // Killing takes time, so all are frozen first. They then fail at one moment.
        for one in &servers {
            let mut holds = lock(&self.holds[&one.member]);
            holds.paused += 1;
            one.pause();
        }
        self.count_outage(members, 1);
        for one in servers.iter().filter(|_| fault.kind != FaultKind::Pause) {
            let mut holds = lock(&self.holds[&one.member]);
            holds.paused -= 1;
            self.doom(one, &mut holds);
            one.kill();
        }
        servers
            .iter()
            .filter(|one| one.member.is_box())
            .try_for_each(|one| self.change_disk(fault, one))?;
        self.clock.sleep_until(fault.at + fault.seconds);
        self.count_outage(members, -1);
        servers
            .iter()
            .try_for_each(|one| self.end(fault.kind, one))
            .map(|()| self.clock.now())
    }

    /// The faults that leave a server running.
    fn hamper(&self, fault: &Fault, members: &[Member]) -> Result<f64> {
        let servers = || members.iter().map(|member| self.fleet.server(*member));
        let change = |one: &Server, step: i32| {
            let mut holds = lock(&self.holds[&one.member]);
            match fault.kind {
                FaultKind::Skew => {
                    holds.clock_ahead_s += i64::from(step) * fault.ahead_s.unwrap_or(0);
                    one.host()?.set_clock(holds.clock_ahead_s)
                }
                FaultKind::Slow | FaultKind::SlowDisk => {
                    let step = i64::from(step);
                    let slowness = &mut holds.slowness;
                    slowness.sync_ms += step * i64::from(fault.sync_ms.unwrap_or(0));
                    slowness.delay_ms += step * i64::from(fault.delay_ms.unwrap_or(0));
                    slowness.loss_ppm += step * (fault.loss_percent.unwrap_or(0.0) * 1e4) as i64;
                    one.host()?.set_slowness(*slowness)
                }
                FaultKind::FullDisk => {
                    if step < 0 {
                        self.doom(one, &mut holds);
                        one.kill();
                    }
                    holds.full_disks = holds.full_disks.saturating_add_signed(step);
                    one.host()?.set_disk_full(holds.full_disks > 0)
                }
                _ if step > 0 && one.member.is_box() => one.damage(&mut self.dice(fault, one)),
                _ => Ok(()),
            }
        };
        servers().try_for_each(|one| change(one, 1))?;
        self.clock.sleep_until(fault.at + fault.seconds);
        servers().try_for_each(|one| change(one, -1))?;
        servers()
            .filter(|_| fault.kind.restarts())
            .try_for_each(|one| self.end(fault.kind, one))?;
        Ok(self.clock.now())
    }

    fn dice(&self, fault: &Fault, one: &Server) -> impl Rng + use<> {
        stream(
            self.driver.workload.seed,
            &format!("{} {} {}", fault.kind, fault.at, one.member),
        )
    }

    /// The turns are spread evenly over the fault's time, whether or not the last server is back.
    fn restart_in_turn(&self, fault: &Fault, members: &[Member]) -> Result<f64> {
        let restart = |turn: usize, one: &Server| {
            self.clock
                .sleep_until(fault.at + fault.seconds * turn as f64 / members.len() as f64);
            self.doom(one, &mut lock(&self.holds[&one.member]));
            self.runtime.block_on(one.stop());
            self.end(FaultKind::Restart, one)
        };
        std::thread::scope(|scope| {
            let turns = in_turn(members, self.fleet.layout())
                .into_iter()
                .enumerate();
            let spawn =
                |(turn, member)| scope.spawn(move || restart(turn, self.fleet.server(member)));
            let restarting: Vec<_> = turns.map(spawn).collect();
            restarting
                .into_iter()
                .try_for_each(|one| one.join().expect("a restart does not panic"))
        })?;
        self.clock.sleep_until(fault.at + fault.seconds);
        Ok(self.clock.now())
    }

    /// The leaders of the first logs, as the boxes that are in action see them. There may be fewer than asked.
    fn leaders(&self, target: Target) -> Vec<usize> {
        let Target::Leaders(count) = target else {
            return Vec::new();
        };
        let faults = lock(&self.outage).faults.clone();
        let in_action = self
            .fleet
            .boxes()
            .iter()
            .filter(|one| faults[one.number] == 0);
        let admins: Vec<_> = in_action.map(|one| one.admin.clone()).collect();
        let statuses: Vec<_> = self
            .runtime
            .block_on(admin::survey(&admins))
            .into_iter()
            .flatten()
            .collect();
        let mut leaders = Vec::new();
        for log in 0..hushvault_kernel::LOGS {
            let views = statuses
                .iter()
                .filter_map(|status| Some((status.logs[log].term, status.logs[log].leader?)));
            let leader = views.max().map(|(_, seat)| usize::from(seat));
            leaders.extend(leader.filter(|leader| !leaders.contains(leader)));
        }
        leaders.truncate(count);
        leaders
    }

    /// Call it before a server is killed or stopped.
    fn doom(&self, one: &Server, holds: &mut Holds) {
        // A box may refuse to start on a full disk.
        if holds.dead == 0 && holds.full_disks == 0 {
            self.notice_crash(one);
        }
        holds.dead += 1;
        if !self.driver.workload.soak {
            self.meter.read_process(one, self.clock.now());
        }
    }

    fn change_disk(&self, fault: &Fault, one: &Server) -> Result<()> {
        let _holds = lock(&self.holds[&one.member]);
        match fault.kind {
            FaultKind::PowerCut => one.host()?.cut_power(self.dice(fault, one).random()),
            FaultKind::Restore => one.restore(&self.script.images[&one.member]),
            FaultKind::Wipe => one.wipe(),
            _ => Ok(()),
        }
    }

    fn end(&self, kind: FaultKind, one: &Server) -> Result<()> {
        let mut holds = lock(&self.holds[&one.member]);
        if kind == FaultKind::Pause {
            holds.paused -= 1;
        } else {
            holds.dead -= 1;
            if holds.dead == 0 {
                one.restart()?;
                lock(&self.outage).restarted |= one.member.is_box();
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
    fn count_outage(&self, members: &[Member], change: i32) {
        let mut outage = lock(&self.outage);
        boxes_of(members).for_each(|number| {
            outage.faults[number] = outage.faults[number].saturating_add_signed(change)
        });
        let in_action = outage.faults.iter().filter(|faults| **faults == 0).count();
        if in_action <= outage.faults.len() / 2 {
            outage.since_us.get_or_insert(now_us() + MARGIN_US);
        } else if let Some(start_us) = outage
            .since_us
            .take()
            .filter(|start_us| *start_us < now_us())
        {
            self.driver.history.write(Line::NoMajority {
                start_us,
                end_us: now_us(),
            });
        }
    }

    /// The ceremony leaves alone a vault that serves or that comes back by itself.
    fn reopen_if_closed(&self) {
        let _one_at_a_time = lock(&self.ceremony);
        let mut outage = lock(&self.outage);
        if outage.faults.iter().any(|faults| *faults > 0) || !std::mem::take(&mut outage.restarted)
        {
            return;
        }
        drop(outage);
        let asked_s = self.clock.now();
        let reason = match self.runtime.block_on(self.fleet.reopen()) {
            Ok(Opened::WithoutOrder) => return,
            Ok(Opened::ByOrder { .. }) => None,
            Err(why) => Some(format!("{why:#}")),
        };
        let reopening = Reopening {
            asked_s,
            answered_s: self.clock.now(),
            granted: reason.is_none(),
            reason,
        };
        lock(&self.aftermath).reopenings.push(reopening);
    }

    fn notice_crash(&self, one: &Server) {
        if !one.is_alive() {
            lock(&self.aftermath)
                .crashes
                .push(format!("{} died unprovoked; see its log", one.member));
        }
    }
}

fn boxes_of(members: &[Member]) -> impl Iterator<Item = usize> {
    members
        .iter()
        .filter(|member| member.is_box())
        .map(|member| member.number())
}
