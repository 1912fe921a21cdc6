//! Any one or two sites fail, on each map. People in the other sites must not notice more than a wait.

use std::time::Duration;

use hushvault_box::policy::admission::Shares;
use hushvault_check::history::Got;
use hushvault_link::Room;
use hushvault_map::Map;
use rayon::prelude::*;

use super::Options;
use super::agenda::{millis, seconds};
use super::ailments::Ailment;
use super::clients::{Guess, Manner, Op};
use super::process::Input;
use super::tests::FIVE;
use super::world::{Checked, World};

const SITES: usize = 5;
const ACCOUNTS: usize = 10;
/// A client's usual deadline.
const DEADLINE: Duration = seconds(10);

#[derive(Clone, Copy, Debug)]
enum Fate {
    Killed,
    Paused,
    CutOff,
}

#[derive(Clone, Copy, Debug)]
struct Outage {
    seed: u64,
    per_site: usize,
    /// They may be the same.
    sites: [usize; 2],
    fate: Fate,
}

/// A fleet on that map, in which each log has reached its home site.
fn settled(map: &'static Map, seed: u64, per_site: usize) -> Checked<World> {
    let options = Options {
        boxes: SITES * per_site,
        map: Some(map),
        ..FIVE
    };
    let mut world = World::with_plan(seed, options, |plan| {
        (plan.tuning, plan.disk_latency) = (Default::default(), millis(4));
        (plan.hostility, plan.faults_before_opening) = (0.0, false);
    });
    world.open_first()?;
    world.run_for(seconds(5))?;
    match world.run_until(seconds(5), logs_are_at_home)? {
        true => Ok(world),
        false => Err("a log did not reach its home".to_owned()),
    }
}

fn logs_are_at_home(world: &World) -> bool {
    let mut logs = world.status(0).unwrap().logs.into_iter().enumerate();
    let site = |seat| world.charter.site_of(seat);
    logs.all(|(log, it)| it.leader.and_then(site) == Some(world.charter.preferred_site(log)))
}

/// Calls these boxes for a time. Returns each call with the result that it is owed.
fn call(world: &mut World, boxes: &[usize], span: Duration) -> Checked<Vec<(usize, Got)>> {
    let (end, mut calls) = (world.now() + span, Vec::new());
    while world.now() < end {
        let (op, owed) = match calls.len() % 21 {
            0 => (Op::Try(Guess::Wrong), Got::Wrong),
            _ => (Op::Try(Guess::Right), Got::Key),
        };
        let manner = Manner::only_at(world.dice.pick(boxes));
        let call = world.call(calls.len() % ACCOUNTS, op, manner, DEADLINE);
        calls.push((call, owed));
        world.run_for(millis(25))?;
    }
    Ok(calls)
}

impl Outage {
    fn all(per_site: usize) -> Vec<Self> {
        let pairs = (0..SITES).flat_map(|one| (one..SITES).map(move |other| [one, other]));
        let fates = [Fate::Killed, Fate::Paused, Fate::CutOff];
        let cases = pairs.flat_map(|sites| fates.map(|fate| (sites, fate)));
        let outage = |((sites, fate), seed)| Self {
            seed,
            per_site,
            sites,
            fate,
        };
        cases.zip(0..).map(outage).collect()
    }

    fn try_out(self, map: &'static Map) -> Checked {
        let mut world = settled(map, self.seed, self.per_site)?;
        let all = Vec::from_iter(0..world.plan.boxes);
        let (down, up): (Vec<_>, Vec<_>) =
            (all.iter()).partition(|it| self.sites.contains(&(*it / self.per_site)));
        let enrollments = (0..ACCOUNTS).map(|account| (account, Op::Enroll, 0));
        world.call_each_within(DEADLINE, enrollments.collect(), true)?;
        // So the survivors' logs differ in length.
        call(&mut world, &down, millis(300))?;

        match self.fate {
            Fate::Killed => down.iter().for_each(|it| world.kill(*it)),
            Fate::Paused => (down.iter()).try_for_each(|it| world.afflict(*it, Ailment::Paused))?,
            Fate::CutOff => world.network.cut(&world.ways_around(&down)),
        }
        let calls = call(&mut world, &up, seconds(4))?;
        world.run_until(DEADLINE, |world| {
            (calls.iter()).all(|(call, _)| world.clients.calls[*call].result.is_some())
        })?;
        let fails = |(call, owed): &&(usize, Got)| world.clients.calls[*call].result != Some(*owed);
        let failed = calls.iter().filter(fails).count();
        let refused = calls
            .iter()
            .filter(|it| world.watch.refused.contains(&it.0))
            .count();
        match (failed, refused) {
            (0, 0) => Ok(()),
            _ => Err(format!(
                "{failed} calls failed, {refused} heard no_majority"
            )),
        }
    }
}

fn assert_all_serve(map: Map, per_site: usize) {
    let map = &*Box::leak(Box::new(map));
    let run = |it: Outage| Some(format!("{it:?} FAILED: {}\n", it.try_out(map).err()?));
    let outages = Outage::all(per_site).into_par_iter();
    let failures: String = outages.filter_map(run).collect();
    assert!(failures.is_empty(), "{map:?}\n{failures}");
}

/// Box 0's thread gets no core for so long. Like a real one, it then polls before it has read its links.
fn be_late(world: &mut World, span: Duration) -> Checked {
    world.process(0).backlog = Some(vec![Input::Poll]);
    world.run_for(span)?;
    world.resume(0);
    world.run_for(millis(2))
}

fn even_fleet() -> Checked<World> {
    settled(Box::leak(Box::new(Map::even(SITES, 80))), 0, 1)
}

#[test]
fn a_box_whose_own_thread_was_late_does_not_say_that_there_is_no_majority() -> Checked {
    let mut world = even_fleet()?;
    world.call_each_within(DEADLINE, vec![(0, Op::Enroll, 0)], true)?;
    for late in [450, 1500].map(millis) {
        let call = world.call(0, Op::Try(Guess::Right), Manner::only_at(0), DEADLINE);
        world.run_for(millis(40))?;
        be_late(&mut world, late)?;
        world.run_for(seconds(3))?;
        assert_eq!(world.clients.calls[call].result, Some(Got::Key));
        assert!(!world.watch.refused.contains(&call), "after {late:?}");
    }
    Ok(())
}

#[test]
fn a_box_that_is_cut_off_refuses_within_half_a_second_even_if_it_misses_every_other_tick() -> Checked
{
    let mut world = even_fleet()?;
    world.network.cut(&world.ways_around(&[0]));
    let end = world.now() + millis(500);
    while world.now() < end {
        be_late(&mut world, millis(40))?;
    }
    assert!(!world.process(0).engine.vault.takes_requests());
    Ok(())
}

#[test]
fn a_box_that_returns_tells_of_the_majority_before_it_serves_and_no_longer_once_cut_off() -> Checked
{
    let mut world = even_fleet()?;
    world.kill(0);
    world.run_for(seconds(2))?;
    world.start(0)?;
    let (mut queue, mut rooms) = (Shares::<()>::default(), Vec::new());
    for step in 0..550 {
        if step == 500 {
            world.network.cut(&world.ways_around(&[0]));
        }
        queue.pressure = world.process(0).engine.pressure();
        rooms.push(queue.room(Duration::ZERO, 0));
        world.run_for(millis(10))?;
    }
    rooms.dedup();
    use Room::*;
    assert_eq!(rooms, [NoMajority, Unready, Everyone, NoMajority]);
    Ok(())
}

#[test]
#[ignore = "slow"]
fn a_worldwide_fleet_refuses_nobody_when_any_two_sites_fail() {
    assert_all_serve(Map::world(), 1);
}

#[test]
#[ignore = "slow"]
fn fifteen_boxes_refuse_nobody_when_any_two_sites_fail_on_any_named_map() {
    for map in [Map::world(), Map::atlantic(), Map::even(SITES, 80)] {
        assert_all_serve(map, 3);
    }
}

#[test]
#[ignore = "slow"]
fn sites_that_are_all_350_ms_apart_refuse_nobody_when_any_two_fail() {
    assert_all_serve(Map::even(SITES, 350), 1);
    assert_all_serve(Map::even(SITES, 350), 3);
}

#[test]
#[ignore = "takes minutes"]
fn forty_five_boxes_refuse_nobody_when_any_two_sites_of_the_world_fail() {
    assert_all_serve(Map::world(), 9);
}
