//! Faults that never end. A majority that is up and connected must serve everyone, whatever ails the rest.

use std::ops::Range;
use std::time::Duration;

use hushvault_kernel::Event;

use super::agenda::{millis, seconds};
use super::clients::{Guess, Manner, Op};
use super::world::{Checked, World};

/// No other client comes to these.
const ACCOUNTS: Range<usize> = 50..60;
/// How long a fleet has to get used to a fault.
const SETTLING: Duration = seconds(8);
/// How long a call may then take, with its retries. Less than a failing leader's whole round of being chosen and dropped.
const PATIENCE: Duration = seconds(4);
/// A delay grows by this much at a time, so that it is never a silence.
const CREEP: Duration = millis(50);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Ailment {
    /// All that it sends is this late.
    Lagging(Duration),
    Deaf,
    Mute,
    PartlyCut,
    /// Its links stay up.
    Halted,
    Paused,
    SlowDisk,
    HungDisk,
    Dead,
}

impl World {
    /// Whether every box is as good as new, so that any minority can be spared.
    pub fn is_in_good_health(&self) -> bool {
        self.steady_seats() == self.plan.boxes && self.tampered_disks() == 0 && self.all_ready()
    }

    /// A minority falls ill, one box after another, while the logs move on and a sound box is away for a time.
    pub fn ail_a_minority(&mut self) -> Checked {
        use Ailment::*;
        self.note("in the end, a minority stayed faulty");
        let mut sound = Vec::from_iter(self.running().iter().map(|one| one.machine));
        let sick = self.dice.sample(sound.clone(), self.plan.minority());
        sound.retain(|one| !sick.contains(one));
        let lag = millis(self.dice.pick(&[200, 350, 450, 700, 1200, 3000]));
        #[rustfmt::skip]
        let all = [Lagging(lag), Lagging(lag), Deaf, Mute, PartlyCut, PartlyCut, Halted, Paused, SlowDisk, HungDisk, Dead];
        let kinds = self.dice.within(1..=3);
        let ailments = self.dice.sample(all, kinds);

        // The first to fall ill may be the relay of the one that is away.
        let site = |one: usize| self.charter.site_of(self.machines[one].seat);
        let neighbour = sound.iter().find(|one| site(**one) == site(sick[0]));
        let away = self.ways_around(&[*neighbour.unwrap_or(&sound[0])]);
        self.keep_busy(&sound, seconds(1))?;
        self.network.cut(&away);
        for (turn, &machine) in sick.iter().enumerate() {
            let ailment = self.dice.pick(&ailments);
            self.afflict(machine, ailment)?;
            if turn == 0 {
                self.keep_busy(&sound, seconds(2))?;
                self.heal(&away);
            }
        }
        self.demand_lasting_service(&sound)
    }

    pub fn afflict(&mut self, machine: usize, ailment: Ailment) -> Checked {
        self.trace(format_args!("AILMENT {ailment:?} on {machine}"));
        let mut ways = self.ways_around(&[machine]);
        match ailment {
            Ailment::Lagging(lag) => self.slow_down(&[machine], lag)?,
            Ailment::Deaf | Ailment::Mute | Ailment::PartlyCut => {
                ways.retain(|&(from, to)| match ailment {
                    Ailment::Deaf => to == machine,
                    Ailment::Mute => from == machine,
                    _ => self.dice.chance(0.25),
                });
                self.network.cut(&ways);
                if self.dice.chance(0.5) {
                    self.relink_within(seconds(1));
                }
            }
            Ailment::Halted => {
                self.process(machine).doomed = true;
                self.hand(machine, Event::Failed(std::io::Error::other("it ails")));
            }
            Ailment::Paused => self.process(machine).backlog = Some(Vec::new()),
            Ailment::SlowDisk => self.machines[machine].slow_disk = true,
            Ailment::HungDisk => self.machines[machine].sync_time = seconds(3600),
            Ailment::Dead => self.kill(machine),
        }
        Ok(())
    }

    fn slow_down(&mut self, machines: &[usize], lag: Duration) -> Checked {
        while self.network.lags[machines[0]] < lag {
            (machines.iter()).for_each(|it| self.network.lags[*it] += CREEP);
            self.run_for(3 * CREEP)?;
        }
        Ok(())
    }

    /// These boxes enroll, count wrong guesses and give keys back, each of them and with little delay.
    pub fn demand_lasting_service(&mut self, boxes: &[usize]) -> Checked {
        self.demand_service_within(PATIENCE, boxes)
    }

    fn demand_service_within(&mut self, patience: Duration, boxes: &[usize]) -> Checked {
        self.keep_busy(boxes, SETTLING)?;
        for op in [Op::Enroll, Op::Try(Guess::Wrong), Op::Try(Guess::Right)] {
            let at = boxes.iter().cycle();
            let calls = ACCOUNTS.zip(at).map(|(account, at)| (account, op, *at));
            self.call_each_within(patience, calls.collect(), true)?;
        }
        Ok(())
    }

    /// Each call makes an entry, and nobody is owed its answer.
    fn keep_busy(&mut self, boxes: &[usize], span: Duration) -> Checked {
        let (end, gap) = (self.now() + span, millis(100));
        while self.now() < end {
            let (account, at) = (self.dice.within(60..=90), self.dice.pick(boxes));
            self.call(account, Op::Status, Manner::only_at(at), 2 * gap);
            self.run_for(gap)?;
        }
        Ok(())
    }
}

#[cfg(test)]
pub mod tests {
    use hushvault_kernel::Stall;
    use std::collections::BTreeSet;
    use std::sync::OnceLock;

    use hushvault_kernel::LOGS;
    use hushvault_kernel::amendment::Provision;
    use hushvault_ops::ceremony::Custodian;
    use rayon::prelude::*;

    use super::*;
    use crate::Options;

    /// Five sites 80 ms apart, with each log at home, and nothing wrong yet.
    pub fn calm(seed: u64, boxes: usize) -> World {
        calm_with(seed, boxes, |_| {})
    }

    pub fn calm_with(seed: u64, boxes: usize, change: fn(&mut crate::plan::Plan)) -> World {
        let options = Options {
            boxes,
            ..crate::tests::FIVE
        };
        let mut world = World::with_plan(seed, options, change);
        (world.plan.latency, world.plan.hostility) = (millis(40), 0.0);
        world.plan.faults_before_opening = false;
        world.open_first().unwrap();
        world
    }

    fn leaders(world: &World) -> Vec<(Option<u8>, u64)> {
        let logs = world.status(0).unwrap().logs;
        logs.iter().map(|log| (log.leader, log.term)).collect()
    }

    /// For each number of boxes, these seeds.
    fn assert_all_serve(runs: impl IntoIterator<Item = (usize, Range<u64>)>) {
        let runs =
            (runs.into_iter()).flat_map(|(boxes, seeds)| seeds.map(move |seed| (boxes, seed)));
        let run = |(boxes, seed)| {
            let failure = calm(seed, boxes).ail_a_minority().err()?;
            Some(format!("{boxes} boxes, seed {seed} FAILED: {failure}\n"))
        };
        let runs = Vec::from_iter(runs);
        let failures: String = runs.into_par_iter().filter_map(run).collect();
        assert!(failures.is_empty(), "{failures}");
    }

    #[test]
    #[ignore = "slow"]
    fn a_majority_serves_while_a_minority_stays_faulty() {
        assert_all_serve([(5, 0..60), (10, 0..60), (15, 0..30)]);
    }

    #[test]
    #[ignore = "takes minutes"]
    fn a_majority_serves_while_a_minority_stays_faulty_in_many_more_seeds() {
        assert_all_serve([(10, 60..760), (15, 30..430), (45, 0..20)]);
    }

    #[test]
    #[ignore = "slow"]
    fn a_box_that_lags_is_not_left_as_its_sites_relay() {
        let at_ten = [3, 292, 493, 670, 718].map(|seed| (10, seed));
        let once_failed = at_ten.into_iter().chain([(15, 82), (15, 411), (45, 7)]);
        assert_all_serve(once_failed.map(|(boxes, seed)| (boxes, seed..seed + 1)));
    }

    /// See `journal/bugs/slow-neighbour-holds-up-a-fetch.md`.
    #[test]
    fn a_box_that_catches_up_waits_for_no_neighbour_with_a_slow_disk() {
        assert_all_serve([(10, 664..665)]);
    }

    #[test]
    fn no_box_takes_a_new_chip_for_the_one_box_that_connects_the_majority() {
        assert_box_1_stays(&[(0, 2), (0, 3)]);
    }

    #[test]
    fn the_hub_of_a_star_takes_no_new_chip_for_itself() {
        assert_box_1_stays(&[(0, 2), (0, 3), (2, 3)]);
    }

    fn assert_box_1_stays(cuts: &[(usize, usize)]) {
        let mut world = calm(0, 5);
        world.kill(4);
        (cuts.iter()).for_each(|&(one, other)| world.network.cut(&[(one, other), (other, one)]));
        assert_eq!(world.demand_lasting_service(&[0, 1, 2, 3]), Ok(()));
        let (seat, chip) = (1, Custodian::generate().public_key());
        let signed = world.sign_amendment(Provision::NewChip { seat, chip });
        let is_taken = world.process(1).engine.vault.amend(signed).is_ok();
        assert!(!is_taken, "the three that stay are not connected");
    }

    /// Where all boxes are as bad, no other leader would do better.
    fn assert_no_election(
        mut world: World,
        patience: Duration,
        ail_all: impl Fn(&mut World, &[usize]),
    ) {
        let everyone = Vec::from_iter(0..world.plan.boxes);
        world.run_for(seconds(5)).unwrap();
        let before = leaders(&world);
        ail_all(&mut world, &everyone);
        assert_eq!(world.demand_service_within(patience, &everyone), Ok(()));
        assert_eq!(leaders(&world), before);
    }

    fn assert_no_election_with_syncs_of(time: Duration, change: fn(&mut crate::plan::Plan)) {
        for boxes in [5, 15] {
            assert_no_election(calm_with(0, boxes, change), PATIENCE, |world, _| {
                (world.machines.iter_mut()).for_each(|it| it.sync_time = time);
            });
        }
    }

    #[test]
    fn slow_syncs_on_every_box_cause_no_election() {
        assert_no_election_with_syncs_of(millis(400), |_| {});
    }

    /// An entry may wait for the sync before its own, and so for more than a second.
    #[test]
    fn a_leader_keeps_its_log_if_every_disk_is_as_slow_as_its_own() {
        // A tiny window is shorter than these commits, and would void every head. The usual one outlasts any request.
        assert_no_election_with_syncs_of(millis(600), |plan| plan.block_facts = 2048);
    }

    #[test]
    fn a_leader_hands_its_log_over_if_only_its_own_disk_is_slow() {
        let mut world = calm(0, 5);
        let leads = |world: &World| leaders(world)[2].0 == Some(2);
        assert_eq!(world.run_until(seconds(5), leads), Ok(true));
        world.machines[2].sync_time = seconds(1);
        world.keep_busy(&[0, 1, 2, 3, 4], seconds(5)).unwrap();
        assert!(!leads(&world));
    }

    /// See `journal/bugs/a-reset-among-rivals-timed-out.md`.
    #[test]
    fn slow_disks_everywhere_excuse_no_leader_whose_links_lag() {
        let mut world = calm_with(0, 5, |plan| plan.tuning = Default::default());
        (world.machines.iter_mut()).for_each(|it| it.sync_time = millis(400));
        world.keep_busy(&[0, 1, 3, 4], seconds(8)).unwrap();
        assert_eq!(leaders(&world)[2].0, Some(2));
        world.network.lags[2] = millis(400);
        world.keep_busy(&[0, 1, 3, 4], seconds(7)).unwrap();
        assert!(leaders(&world)[2].0.is_some_and(|heir| heir != 2));
    }

    /// Its journal still syncs, so only its host's word shows that it could not answer for its records.
    #[test]
    fn a_leader_hands_its_log_over_while_its_store_hangs() {
        let mut world = calm(0, 5);
        let leads = |world: &World| leaders(world)[2].0 == Some(2);
        assert_eq!(world.run_until(seconds(5), leads), Ok(true));
        world.process(2).store_stalls = true;
        world.hand(2, Event::Stalled(Some(Stall::Hung)));
        world.run_for(seconds(2)).unwrap();
        assert!(leaders(&world)[2].0.is_some_and(|heir| heir != 2));
        assert_eq!(world.run_until(seconds(10), leads), Ok(false));
    }

    /// See `journal/bugs/stops-while-it-leads.md`.
    #[test]
    fn a_box_that_waits_for_its_store_may_not_stop_while_it_leads() {
        let mut world = calm_with(0, 5, |plan| plan.tuning.backlog_bytes = 2_000);
        let leads = |world: &World| world.status(2).unwrap().logs[2].leader == Some(2);
        assert_eq!(world.run_until(seconds(5), leads), Ok(true));
        world.process(2).store_stalls = true;
        let is_behind = (0..99).any(|account| {
            world.call(account, Op::Enroll, Manner::only_at(0), PATIENCE);
            world.run_for(millis(20)).unwrap();
            world.status(2).unwrap().stall.is_some()
        });
        world.hand(2, Event::Leave);
        assert!(is_behind && leads(&world));
        assert!(!world.process(2).engine.vault.has_handed_over());
        world.run_for(seconds(1)).unwrap();
        assert!(!leads(&world) && world.process(2).engine.vault.has_handed_over());
    }

    /// See `journal/bugs/lagging-leader-goes-late.md`. Release 0.1.0 took 7 s.
    #[test]
    fn leaders_that_fall_ever_further_behind_are_replaced_within_seven_seconds() {
        for (hang, stall) in [(Duration::ZERO, None), (seconds(5), Some(Stall::Full))] {
            let mut world = calm_with(0, 5, |plan| plan.tuning = Default::default());
            world.run_for(seconds(5)).unwrap();
            let usual = world.machines[0].sync_time;
            (world.machines.iter_mut()).for_each(|it| it.sync_time = hang);
            world.keep_busy(&[0, 3, 4], millis(200)).unwrap();
            (world.machines.iter_mut()).for_each(|it| it.sync_time = usual);
            (0..5).for_each(|it| world.hand(it, Event::Stalled(stall)));
            world.run_for(hang).unwrap();
            (0..5).for_each(|it| world.hand(it, Event::Stalled(None)));
            world.keep_busy(&[0, 3, 4], seconds(1)).unwrap();

            let began = world.now();
            // After the full disks, chance has chosen the leaders. A box that does not lag reports them.
            let leads = |it: &usize| leaders(&world).iter().any(|log| log.0 == Some(*it as u8));
            let lagging = Vec::from_iter((0..5).rev().filter(leads).take(2));
            let well = Vec::from_iter((0..5).filter(|it| !lagging.contains(it)));
            let is_well_led = |world: &World| {
                let logs = world.status(well[0]).unwrap().logs;
                (logs.iter()).all(|it| it.leader.is_some_and(|it| well.contains(&it.into())))
            };
            assert_eq!(lagging.len(), 2);
            while !is_well_led(&world) && world.now() < began + seconds(20) {
                let lag = (world.now() - began) * 15 / 100;
                lagging.iter().for_each(|it| world.network.lags[*it] = lag);
                world.keep_busy(&well, millis(100)).unwrap();
            }
            let took = world.now() - began;
            assert!(
                took <= seconds(7),
                "{took:?} after disks were full for {hang:?}"
            );
        }
    }

    /// `metrics_show_the_distances…` plays this round too, where a busy machine may move a leader. Here none may move.
    #[test]
    fn calm_leaders_stay_at_home_and_only_tries_in_other_lanes_count_as_distant() {
        for seed in 0..4 {
            let mut world = calm_with(seed, 5, |it| it.tuning = Default::default());
            world.plan.latency = millis(55);
            world.run_for(seconds(10)).unwrap();
            let before = leaders(&world);
            assert!((0..).zip(&before).all(|(log, it)| it.0 == Some(log)));
            world.call_each(vec![(0, Op::Enroll, 0)], true).unwrap();
            // The guesses at box 1 shut every lane but that box's, so the last must leave its site.
            for at in [0, 1, 1, 1, 1, 1, 1, 1, 1, 0] {
                let guess = vec![(0, Op::Try(Guess::Wrong), at)];
                world.call_each(guess, true).unwrap();
            }
            assert_eq!(leaders(&world), before);
            let sent = world.status(0).unwrap().logs.map(|it| it.proposals);
            let elsewhere: u64 = sent[1..].iter().map(|it| it.attempts).sum();
            assert!(sent[0].attempts > 0 && elsewhere > 0, "{sent:?}");
            assert_eq!(sent[0].distant_attempts, 0);
            assert!(
                sent[1..]
                    .iter()
                    .all(|it| it.distant_attempts == it.attempts)
            );
        }
    }

    /// Each round trip takes 580 ms, so calls get a client's usual deadline.
    #[test]
    fn a_fleet_whose_links_are_all_late_keeps_its_leaders_and_serves() {
        let slow_down = |world: &mut World, all: &[_]| world.slow_down(all, millis(250)).unwrap();
        assert_no_election(calm(0, 5), seconds(10), slow_down);
    }

    /// Round trips among three boxes take 260 ms, and from them to the other two 350.
    #[test]
    fn a_leader_keeps_its_log_if_others_links_are_hardly_better() {
        assert_no_election(calm(0, 5), seconds(10), |world, _| {
            world.network.lags[..3].fill(millis(90));
            world.network.lags[3..].fill(millis(180));
        });
    }

    /// Its round trips take 380 ms, and the others' 80.
    #[test]
    fn a_leader_whose_links_are_nearly_quick_gives_way_to_much_better_ones() {
        let mut world = calm(0, 5);
        let leads = |world: &World| leaders(world)[2].0 == Some(2);
        assert_eq!(world.run_until(seconds(5), leads), Ok(true));
        world.network.lags[2] = millis(300);
        world.run_for(SETTLING).unwrap();
        assert!(!leads(&world));
    }

    /// Box 4's round trips come to take 260 ms, and the others' among themselves 440.
    fn keeps_its_leaders_beside_box_4(mut world: World) -> bool {
        world.run_for(SETTLING).unwrap();
        let before = leaders(&world);
        world.slow_down(&[0, 1, 2, 3], millis(150)).unwrap();
        world.network.lags[..4].fill(millis(180));
        world.run_for(2 * SETTLING).unwrap();
        leaders(&world) == before
    }

    #[test]
    fn no_leader_gives_way_to_a_box_whose_disk_hangs() {
        let mut world = calm(0, 5);
        world.hand(4, Event::Stalled(Some(Stall::Hung)));
        assert!(keeps_its_leaders_beside_box_4(world));
    }

    /// See `journal/bugs/leaders-give-way-to-a-hung-box.md`. Its journal has yet to sync its first snapshot.
    #[test]
    fn no_leader_gives_way_to_a_box_that_has_no_seat() {
        let mut world = calm(0, 5);
        world.kill(4);
        world.start(4).unwrap();
        world.machines[4].sync_time = seconds(3600);
        assert!(keeps_its_leaders_beside_box_4(world));
    }

    fn elections_won_on_lossy_links() -> usize {
        static WON: OnceLock<usize> = OnceLock::new();
        *WON.get_or_init(|| (0..16).map(elections_won_in).sum())
    }

    /// Seven boxes of 15, the leaders among them, have links that stall by chance. Counts the elections that they win.
    fn elections_won_in(seed: u64) -> usize {
        let mut world = calm(seed, 15);
        world.run_for(seconds(5)).unwrap();
        let mut lossy = BTreeSet::from_iter(leaders(&world).iter().filter_map(|it| it.0));
        while lossy.len() < 7 {
            lossy.insert(world.dice.within(0..=14) as u8);
        }
        let ways = BTreeSet::from_iter(
            lossy
                .iter()
                .flat_map(|it| world.ways_around(&[usize::from(*it)])),
        );
        let terms = |world: &World| {
            let logs =
                (0..15).flat_map(|it| world.status(it).unwrap().logs.into_iter().enumerate());
            let led = logs.filter(|(_, it)| it.leader.is_some_and(|it| lossy.contains(&it)));
            Vec::from_iter(led.map(|(log, it)| (log, it.term)))
        };
        let mut won = BTreeSet::new();
        for _ in 0..40 {
            let stalled = Vec::from_iter(ways.iter().copied().filter(|_| world.dice.chance(0.4)));
            world.network.cut(&stalled);
            world.run_for(millis(500)).unwrap();
            world.heal(&stalled);
            won.extend(terms(&world));
        }
        won.len() - LOGS
    }

    #[test]
    #[ignore = "slow"]
    fn boxes_on_lossy_links_seldom_win_an_election() {
        let won = elections_won_on_lossy_links();
        assert!(won <= 2, "{won}");
    }

    /// See `journal/bugs/lossy-boxes-win-elections.md`.
    #[test]
    #[ignore = "slow"]
    fn boxes_on_lossy_links_win_no_election() {
        assert_eq!(elections_won_on_lossy_links(), 0);
    }

    #[test]
    #[ignore = "takes minutes"]
    #[should_panic(expected = "known issue")]
    fn boxes_on_lossy_links_win_no_election_in_many_more_seeds() {
        let won = (16..1000)
            .into_par_iter()
            .filter(|it| elections_won_in(*it) > 0);
        assert_eq!(won.collect::<Vec<u64>>(), Vec::<u64>::new(), "known issue");
    }

    /// No grade shows yet whose links are bad.
    #[test]
    #[ignore = "slow"]
    fn boxes_whose_links_have_just_begun_to_stall_win_no_election() {
        let once_failed = [216, 221, 306, 351, 360, 370, 498, 606, 626].into_par_iter();
        assert_eq!(once_failed.map(elections_won_in).sum::<usize>(), 0);
    }

    #[test]
    #[ignore = "slow"]
    fn no_box_whose_links_have_just_begun_to_stall_is_handed_a_log() {
        let once_failed = [40, 106, 124, 240, 403, 419, 464, 504, 829].into_par_iter();
        assert_eq!(once_failed.map(elections_won_in).sum::<usize>(), 0);
    }

    /// Such a box goes on reporting, and is late to say that it misses the leader.
    #[test]
    fn a_box_that_lags_delays_no_election() {
        for ailment in [Ailment::Dead, Ailment::Paused] {
            let mut world = calm_with(0, 5, |plan| plan.tuning = Default::default());
            world.afflict(4, Ailment::Lagging(seconds(3))).unwrap();
            world.run_for(SETTLING).unwrap();
            assert_eq!(leaders(&world)[2].0, Some(2));
            world.afflict(2, ailment).unwrap();
            let is_led = |world: &World| leaders(world)[2].0.is_some_and(|it| it != 2);
            assert_eq!(world.run_until(seconds(1), is_led), Ok(true), "{ailment:?}");
        }
    }

    /// Its queue may have drained only because it no longer leads.
    #[test]
    fn a_leader_that_lags_is_replaced_and_does_not_get_its_log_straight_back() {
        let mut world = calm(0, 5);
        let leads = |world: &World| leaders(world)[2].0 == Some(2);
        assert_eq!(world.run_until(seconds(5), leads), Ok(true));
        world.afflict(2, Ailment::Lagging(seconds(3))).unwrap();
        assert_eq!(world.demand_lasting_service(&[0, 1, 3, 4]), Ok(()));
        world.network.lags[2] = Duration::ZERO;
        assert_eq!(world.run_until(seconds(10), leads), Ok(false));
        assert_eq!(world.run_until(seconds(60), leads), Ok(true));
    }

    /// Box 2 leads a log, and is given `fit` again and again. None is enough for an election.
    fn assert_is_replaced_for(fit: impl Fn(&mut World)) {
        let mut world = calm(0, 5);
        let leads = |world: &World| leaders(world)[2].0 == Some(2);
        assert_eq!(world.run_until(seconds(5), leads), Ok(true));
        let settled = world.now() + SETTLING;
        while world.now() < settled + seconds(60) {
            fit(&mut world);
            assert!(world.now() < settled || !leads(&world));
        }
        assert_eq!(world.run_until(seconds(60), leads), Ok(true));
    }

    /// Its own clock has few ticks, so to itself every round trip seems short.
    #[test]
    fn a_leader_that_is_paused_again_and_again_is_replaced() {
        assert_is_replaced_for(|world| {
            world.afflict(2, Ailment::Paused).unwrap();
            world.run_for(millis(160)).unwrap();
            world.resume(2);
            world.run_for(millis(20)).unwrap();
        });
    }

    /// As they do when packets are lost. A majority hears it all the while.
    #[test]
    fn a_leader_whose_links_stall_again_and_again_is_replaced() {
        assert_is_replaced_for(|world| {
            for other in [0, 1, 3, 4] {
                world.network.cut(&[(2, other)]);
                world.run_for(millis(700)).unwrap();
                world.heal(&[(2, other)]);
            }
        });
    }

    #[test]
    fn a_leader_whose_links_close_again_and_again_is_replaced() {
        assert_is_replaced_for(|world| {
            for other in [0, 1, 3, 4] {
                world.network.cut(&[(2, other)]);
                world.relink();
                world.run_for(millis(100)).unwrap();
                world.network.heal(&[(2, other)]);
                world.relink();
                world.run_for(millis(200)).unwrap();
            }
        });
    }

    /// Its gateways are near, find it quick, and would send it every retry.
    #[test]
    fn a_box_that_lags_has_no_room_for_calls_while_that_lasts() {
        let mut world = calm(0, 5);
        let without_room = |world: &mut World| {
            world.run_for(seconds(4)).unwrap();
            Vec::from_iter((0..5).filter(|it| !world.process(*it).engine.pressure().serving))
        };
        world.afflict(2, Ailment::Lagging(seconds(3))).unwrap();
        assert_eq!(without_room(&mut world), [2]);
        world.network.lags[2] = Duration::ZERO;
        world.run_for(seconds(3)).unwrap();
        assert!(without_room(&mut world).is_empty());
    }
}
