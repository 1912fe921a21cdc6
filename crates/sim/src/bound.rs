//! On TPMs: what an order that gives up exactness could undo at this moment, if the operator had kept every copy of every disk and of all marks.
//!
//! No seed on TPMs carries the rollback out, since all other checks hold the fleet to promises that it would break.

use std::time::Duration;

use hushvault_kernel::LOGS;
use hushvault_kernel::hardware::Position;
use hushvault_kernel::tuning::{LONGEST_ROLLBACK, MAX_SECONDS_ABOVE};

use super::agenda::millis;
use super::resizing::MOST_SEATS;
use super::watch::broken;
use super::world::{Checked, World};

/// A leader that is idle wakes this late for an empty entry. Against a second that is made up for, but here it adds up.
const LATE: Duration = millis(30);

#[derive(Default)]
pub struct Bound {
    /// For how long a majority has been ready, in all.
    service: Duration,
    /// For each log and seat, the highest that it has had. Some seeds copy old chips, which no TPM allows.
    floors: [Vec<Position>; LOGS],
    /// For each log, every commit: its index, the service before it, and the amendments as of it.
    commits: [Vec<(u64, Duration, u32)>; LOGS],
}

impl Bound {
    pub fn note_commit(&mut self, log: usize, index: u64, amendments: u32) {
        self.commits[log].push((index, self.service, amendments));
    }
}

impl World {
    /// Call it once in every `period`.
    pub fn check_bound(&mut self, period: Duration) -> Checked {
        if self.charter.tpm.is_none() {
            return Ok(());
        }
        let ready = self.statuses().iter().filter(|it| it.ready).count();
        if ready >= self.charter.majority() {
            self.bound.service += period;
        }
        (0..LOGS).try_for_each(|log| self.check_bound_of(log))
    }

    fn check_bound_of(&mut self, log: usize) -> Checked {
        let lowest = self.lowest_copy(log);
        let kept = self
            .wiretap
            .replay
            .kept_above(log, hushvault_twin::inside::twin(&lowest));
        let commits = &self.bound.commits[log];
        let (kept, undone) = commits.split_at(commits.partition_point(|it| it.0 <= kept));
        let (Some((_, since, _)), Some((.., amendments))) = (undone.first(), undone.last()) else {
            return Ok(());
        };
        if *amendments > kept.last().map_or(0, |(.., amendments)| *amendments) {
            let what = format!("a rollback could undo an amendment in log {log}");
            return Err(broken(5, what));
        }
        let service = self.bound.service - *since;
        let rollback = self.plan.tuning.rollback;
        let entries = MAX_SECONDS_ABOVE / self.plan.tuning.empty_entry_seconds();
        if service > LONGEST_ROLLBACK.min(rollback + LATE * entries as u32) {
            let what = format!("a rollback could undo more of log {log} than the bound");
            return Err(broken(5, what));
        }
        if service > rollback * 9 / 10 {
            self.note("a rollback could have come close to its bound");
        }
        Ok(())
    }

    /// The lowest that the chips of a majority of the seats would accept, with their marks put back.
    fn lowest_copy(&mut self, log: usize) -> Position {
        let floors = &mut self.bound.floors[log];
        floors.resize(self.plan.boxes.max(MOST_SEATS), Position::GENESIS);
        for machine in &self.machines {
            let floor = &mut floors[usize::from(machine.seat)];
            *floor = machine.hardware.floor()[log].max(*floor);
        }
        let mut floors = Vec::from_iter(self.charter.all_seats().map(|it| floors[usize::from(it)]));
        floors.sort_unstable();
        floors[self.charter.majority() - 1]
    }
}

#[cfg(test)]
mod tests {
    use hushvault_kernel::Tuning;
    use hushvault_kernel::tuning::SPARE_ADVANCES;

    use super::*;
    use crate::Options;
    use crate::agenda::seconds;
    use crate::tests::FIVE;

    /// The logs' clocks run ten times too fast here.
    const MINUTE: Duration = seconds(6);
    const RECOVERY: Duration = seconds(3);

    /// A fleet on TPMs, whose leaders keep so little that a short cut takes a snapshot.
    fn forgetful() -> World {
        on_tpms(Tuning {
            segment_bytes: 300,
            memory_log_bytes: 100,
            rollback: 25 * MINUTE,
            ..Tuning::default()
        })
    }

    fn on_tpms(tuning: Tuning) -> World {
        let mut world = World::with_plan(0, Options { tpm: true, ..FIVE }, |plan| {
            plan.tuning = tuning;
            (plan.latency, plan.disk_latency) = (millis(10), millis(4));
            (plan.faults_before_opening, plan.probe_at) = (false, None);
        });
        world.open_first().unwrap();
        world.run_for(RECOVERY).unwrap();
        world
    }

    /// Cuts these boxes off, one in each `period`. Returns the advances that box 0 would make in ten years of that.
    fn cut_off(world: &mut World, boxes: &[usize], period: Duration) -> u128 {
        let snapshots = |world: &World| {
            world
                .totals
                .notices
                .get("snapshot")
                .map_or(0, |it| it.times)
        };
        let (before, mut floors) = (snapshots(world), vec![world.machines[0].hardware.floor()]);
        for one in boxes {
            let ways = world.ways_around(&[*one]);
            world.network.cut(&ways);
            world.run_for(period - RECOVERY).unwrap();
            world.heal(&ways);
            for _ in 0..RECOVERY.as_millis() {
                world.run_for(millis(1)).unwrap();
                floors.push(world.machines[0].hardware.floor());
            }
        }
        assert!(snapshots(world) - before >= boxes.len() as u64);
        in_ten_years(floors, period * boxes.len() as u32)
    }

    fn in_ten_years(mut floors: Vec<[Position; LOGS]>, lasted: Duration) -> u128 {
        floors.dedup();
        (floors.len() as u128 - 1) * (3653 * 24 * 60 * MINUTE).as_millis() / lasted.as_millis()
    }

    #[test]
    #[ignore = "slow"]
    fn a_box_that_is_cut_off_every_minute_has_a_tpm_for_ten_years() {
        let writes = cut_off(&mut forgetful(), &[0; 50], MINUTE);
        assert!(writes < 500_000, "{writes} writes");
    }

    /// Each box skips some of the entries, and the world checks the bound all along.
    #[test]
    fn the_bound_holds_though_every_box_takes_snapshots_in_its_turn() {
        let mut world = forgetful();
        cut_off(&mut world, &[0, 1, 2, 3, 4].repeat(2), 4 * MINUTE);
        let close = "a rollback could have come close to its bound";
        assert!(world.totals.situations.contains_key(close));
    }

    /// See `journal/bugs/long-cuts-wear-a-tpm.md`.
    #[test]
    #[ignore = "slow"]
    fn a_box_that_is_cut_off_for_25_minutes_at_a_time_has_a_tpm_for_ten_years() {
        let writes = cut_off(&mut forgetful(), &[0; 2], 26 * MINUTE);
        assert!(writes < 500_000, "{writes} writes");
    }

    /// Box 0 is cut off for 25 minutes, and then hears its logs' leaders one after another.
    fn come_back_log_by_log(world: &mut World, floors: &mut Vec<[Position; LOGS]>) {
        world.network.cut(&world.ways_around(&[0]));
        world.run_for(25 * MINUTE).unwrap();
        world.heal(&world.ways_around(&[0]));
        for log in 0..=LOGS {
            world.process(0).hears_logs_below = Some(log + 1).filter(|it| *it < LOGS);
            for _ in 0..200 {
                world.run_for(millis(10)).unwrap();
                floors.push(world.machines[0].hardware.floor());
            }
        }
        floors.dedup();
    }

    #[test]
    #[ignore = "slow"]
    fn a_box_whose_logs_are_kept_apart_rations_its_advances_and_yet_votes_when_it_is_needed() {
        let (mut world, mut floors) = (forgetful(), Vec::new());
        (0..24).for_each(|_| come_back_log_by_log(&mut world, &mut floors));
        assert!(
            floors.len() > SPARE_ADVANCES as usize,
            "{} advances",
            floors.len()
        );
        let (began, mut floors) = (world.now(), Vec::new());
        (0..12).for_each(|_| come_back_log_by_log(&mut world, &mut floors));
        let writes = in_ten_years(floors, world.now() - began);
        assert!(writes < 500_000, "{writes} writes");

        assert!(!world.status(0).unwrap().ready);
        (3..5).for_each(|index| world.kill(index));
        let serve = |world: &World| (0..3).all(|it| world.status(it).unwrap().ready);
        assert!(world.run_until(seconds(5), serve).unwrap());
    }

    /// See `journal/bugs/rested-tpm-never-returns.md`.
    #[test]
    #[ignore = "slow"]
    fn a_box_that_has_overdrawn_its_ration_is_back_within_three_hours() {
        assert!(is_back_from_many_long_cuts(180 * MINUTE));
    }

    /// See `journal/bugs/long-cuts-wear-a-tpm.md`.
    #[test]
    #[ignore = "slow"]
    #[should_panic(expected = "known issue")]
    fn a_box_that_has_overdrawn_its_ration_is_back_within_minutes() {
        assert!(
            is_back_from_many_long_cuts(5 * MINUTE),
            "known issue: it rests its TPM"
        );
    }

    fn is_back_from_many_long_cuts(patience: Duration) -> bool {
        let (mut world, is_back) = (forgetful(), |it: &World| it.status(0).unwrap().ready);
        for _ in 0..SPARE_ADVANCES {
            come_back_log_by_log(&mut world, &mut Vec::new());
            if !is_back(&world) {
                break;
            }
        }
        world.run_until(patience, is_back).unwrap()
    }

    /// See `journal/bugs/long-cuts-wear-a-tpm.md`. Five advances in 125 minutes never overdraw the ration.
    #[test]
    #[ignore = "slow"]
    fn long_cuts_beside_endless_elections_leave_a_tpm_for_nine_years() {
        // One advance in the scene stands for 42,000 writes. At this pace one more or less decides the tenth year.
        let writes = writes_with_endless_elections(millis(100));
        assert!(writes / 10 * 9 < 500_000, "{writes} writes");
    }

    /// Both paces miss ten years. The slower is too near the line to be an expected failure by itself.
    #[test]
    #[ignore = "slow"]
    #[should_panic(expected = "known issue")]
    fn long_cuts_beside_endless_elections_leave_a_tpm_for_ten_years() {
        for pause in [10, 100] {
            let writes = writes_with_endless_elections(millis(pause));
            assert!(writes < 500_000, "known issue: {writes} at {pause} ms");
        }
    }

    /// In ten years, if each leader of log 0 is cut off this long after the last cut has healed.
    fn writes_with_endless_elections(pause: Duration) -> u128 {
        let mut world = forgetful();
        let (began, mut floors) = (world.now(), vec![world.machines[0].hardware.floor()]);
        come_back_log_by_log(&mut world, &mut floors);
        while world.now() < began + 125 * MINUTE {
            if let Some(leader) = world.status(1).unwrap().logs[0].leader {
                let ways = world.ways_around(&[leader.into()]);
                let witness = (usize::from(leader) + 1) % 5;
                let has_another = |world: &World| {
                    let now = world.status(witness).unwrap().logs[0].leader;
                    now.is_some_and(|it| it != leader)
                };
                world.network.cut(&ways);
                world.run_until(RECOVERY, has_another).unwrap();
                world.heal(&ways);
            }
            world.run_for(pause).unwrap();
            floors.push(world.machines[0].hardware.floor());
        }
        in_ten_years(floors, world.now() - began)
    }

    /// See `journal/bugs/long-cuts-wear-a-tpm.md`. Here the logs' clocks run true.
    #[test]
    #[ignore = "slow"]
    fn a_log_whose_every_leader_is_cut_off_leaves_a_tpm_for_ten_years() {
        let mut world = on_tpms(Tuning::default());
        let (began, mut floors) = (world.now(), vec![world.machines[0].hardware.floor()]);
        while world.now() < began + seconds(600) {
            if let Some(leader) = world.status(0).unwrap().logs[0].leader {
                let ways = world.ways_around(&[leader.into()]);
                world.network.cut(&ways);
                world.run_for(seconds(1)).unwrap();
                world.heal(&ways);
            }
            world.run_for(millis(300)).unwrap();
            floors.push(world.machines[0].hardware.floor());
        }
        let writes = in_ten_years(floors, (world.now() - began) / 10);
        assert!(writes < 500_000, "{writes} writes");
    }
}
