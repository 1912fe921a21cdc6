//! The timed part of a run: honest people, attackers, faults and meters, each on threads of their own.

use std::sync::Arc;

use anyhow::{Result, ensure};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use super::driver::{Driver, progress_bar, runtime};
use super::faults::{Aftermath, Conductor, Script};
use super::floor;
use super::honest::{self, Honest};
use super::hostile::Hostile;
use super::lean::Lean;
use super::recorder::now_us;
use super::schedule::{Clock, PREPARE_S, WARM_UP_S};
use super::sockets::MOST_PORTS;
use super::timing::{Conditions, FaultMark, Timing};
use super::usage::Meter;
use super::workload::Fault;
use crate::folder::Place;
use crate::local::LocalFleet;
use crate::machine;

/// Attackers yield the CPU to honest people and to local boxes, so a short generator shows as a weaker attack.
const HOSTILE_NICENESS: i32 = 10;

/// On loopback they need no sockets of their own, so only memory bounds them.
const MOST_LEAN_PHONES: usize = 500_000;

pub struct Load<'a> {
    pub driver: &'a Arc<Driver>,
    /// `None` if the fleet runs elsewhere.
    pub fleet: Option<&'a LocalFleet>,
    pub runtime: &'a Handle,
    pub first_account: u64,
    /// `None` is as soon as possible.
    pub start_unix_ms: Option<u64>,
}

impl Load<'_> {
    pub fn run(&self) -> Result<Timing> {
        let (driver, workload) = (self.driver, &self.driver.workload);
        let crypto_floor_us = floor::measure()?;
        let script = self
            .fleet
            .map(|fleet| Script::prepare(workload, fleet))
            .transpose()?;
        let lean = driver
            .lean
            .then(|| Lean::prepare(driver, honest::expected(driver)));
        let (lean, _lean_runtimes) = lean.transpose()?.unzip();
        let conditions = self.conditions()?;
        let clock = Arc::new(Clock::new(conditions.start_unix_ms, workload.seconds()));
        let meter = Meter::new(&clock);
        let [honest_room, hostile_room] = self.rooms();
        let rooms =
            [honest_room, hostile_room].map(|places| Arc::new(Semaphore::new(places as usize)));
        let honest = Honest::new(
            driver.clone(),
            lean,
            clock.clone(),
            conditions.name(driver.part),
            rooms[0].clone(),
        );
        let hostile = Hostile::new(
            driver.clone(),
            clock.clone(),
            rooms[1].clone(),
            conditions.start_unix_ms,
        )?;
        let hostile_runtime = runtime(
            "hostile",
            machine::cores().div_ceil(if self.fleet.is_some() { 4 } else { 1 }),
            HOSTILE_NICENESS,
        )?;

        let aftermath = std::thread::scope(|scope| {
            scope.spawn(|| honest.play(self.runtime));
            scope.spawn(|| hostile.play(hostile_runtime.handle()));
            scope.spawn(|| self.watch(&clock, &meter, &honest));
            match self.fleet.zip(script.as_ref()) {
                Some((fleet, script)) => {
                    Conductor::new(script, fleet, driver, &clock, &meter, self.runtime).play()
                }
                None => Ok(Aftermath {
                    faults: workload.faults().map(left_to_operator).collect(),
                    ..Aftermath::default()
                }),
            }
        });
        // Every place is free again once the last attack has ended.
        drop(self.runtime.block_on(rooms[1].acquire_many(hostile_room))?);
        let Aftermath {
            faults,
            reopenings,
            crashes,
        } = aftermath?;
        let (workload, part, seconds) = (workload.clone(), driver.part, clock.figures());
        Ok(Timing {
            workload,
            conditions,
            part,
            crypto_floor_us,
            newcomers: honest.newcomers(),
            writes: honest.writes(),
            seconds,
            faults,
            reopenings,
            crashes,
        })
    }

    fn conditions(&self) -> Result<Conditions> {
        let prepared = self
            .driver
            .workload
            .phases
            .iter()
            .any(|phase| phase.prepared);
        let lead_s = WARM_UP_S + if prepared { PREPARE_S } else { 0.0 };
        let earliest = now_us() / 1000 + (lead_s * 1000.0) as u64 + 100;
        let start_unix_ms = self.start_unix_ms.unwrap_or(earliest);
        ensure!(
            start_unix_ms >= earliest,
            "the start time leaves no {lead_s} s to warm up; give a later --start-at"
        );
        Ok(Conditions {
            start_unix_ms,
            first_account: self.first_account,
            sites: self.driver.sites(),
            boxes: self.driver.layout.boxes.len(),
            gateways: self.driver.layout.gateways.len(),
            rtt_ms: self.fleet.map(|fleet| fleet.layout().map().longest_ms()),
            map: Some(self.driver.layout.map())
                .filter(|map| self.fleet.is_some() || map.longest_ms() > 0),
        })
    }

    /// How many honest and how many hostile calls may be under way. An honest one seldom holds more than two sockets.
    fn rooms(&self) -> [u32; 2] {
        let Driver {
            workload,
            part,
            most_sockets,
            layout,
            ..
        } = &**self.driver;
        let sites = self.driver.sites();
        let rates = workload.phases.iter().map(|phase| {
            phase.attacks.iter().map(|attack| attack.rate).sum::<f64>()
                * part.shares(&phase.shares(sites)).iter().sum::<f64>()
        });
        // Three seconds' worth, since an attacker waits for two. Most of its requests share a socket.
        let hostile = ((rates.fold(0.0, f64::max) * 3.0) as usize + 1000).min(*most_sockets);
        let honest = most_sockets.saturating_sub(hostile / 3).max(64) / 2;
        // A phone that found no port would turn to HTTPS, and the run would not show it. Loopback has ports to spare.
        let on_loopback = layout.gateways.iter().all(Place::is_local);
        [
            match on_loopback {
                true if self.driver.lean => MOST_LEAN_PHONES,
                true => honest,
                false => honest.min(MOST_PORTS),
            },
            hostile,
        ]
        .map(|places| places as u32)
    }

    /// Reads the meters at the end of each second, and moves the progress bar.
    fn watch(&self, clock: &Clock, meter: &Meter, honest: &Honest) {
        let Driver {
            workload,
            part,
            layout,
            ..
        } = &**self.driver;
        let mine = part.slice(layout.members().count() as u64, self.driver.sites());
        let members = &Vec::from_iter(layout.members())[mine.start as usize..mine.end as usize];
        let bar = progress_bar("seconds", workload.seconds() as u64);
        std::thread::scope(|scope| {
            for end in 0..=workload.seconds() {
                clock.sleep_until(end as f64);
                let time = end as f64 - 0.5;
                meter.read_generator(time);
                let [waits, datagrams, connections] = self.driver.sockets.take_counts();
                clock.note(time, |second| {
                    second.waited_for_sockets += waits;
                    second.present = honest.present();
                    second.datagrams += datagrams;
                    second.connections += connections;
                });
                // Only a box itself may count its open files.
                match self.fleet.filter(|_| !workload.soak) {
                    Some(fleet) => fleet
                        .servers()
                        .for_each(|one| meter.read_process(one, time)),
                    // A silent box must not hold up the next reading of the others.
                    None => drop(scope.spawn(move || {
                        self.runtime
                            .block_on(meter.read_remote(layout, members, time))
                    })),
                }
                bar.set_position(end as u64);
                clock.note(time, |second| {
                    bar.set_message(format!("{} served a second", second.served))
                });
            }
        });
    }
}

fn left_to_operator(
    Fault {
        at,
        kind,
        target,
        seconds,
        ..
    }: Fault,
) -> FaultMark {
    FaultMark {
        kind,
        target,
        members: None,
        start_s: at,
        end_s: at + seconds,
    }
}
