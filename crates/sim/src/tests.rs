use strum::IntoEnumIterator;

use super::*;

pub const FIVE: Options = Options {
    boxes: 5,
    amendments: false,
    tpm: false,
    hostile: false,
    load: false,
    map: None,
    trace: false,
};
const FORTY_FIVE: Options = Options { boxes: 45, ..FIVE };

/// Every seed that ever failed, with its number of boxes.
const ONCE_FAILED: &str = include_str!("once-failed.txt");

fn assert_passes(totals: &Totals) {
    assert!(totals.seeds > 0 && totals.failures.is_empty(), "{totals}");
}

/// The slow tests below run a hundred times as many, and demand that each rare situation came about.
#[test]
fn a_few_seeds_of_each_kind_keep_the_promises_and_replay_exactly() {
    for (count, amendments, tpm, hostile) in [
        (12, false, false, false),
        (4, true, false, false),
        (2, true, true, false),
        (2, true, false, true),
    ] {
        let options = Options {
            amendments,
            tpm,
            hostile,
            ..FIVE
        };
        assert_passes(&seeds(0..count, options));
    }
    assert_eq!(seeds(0..1, FIVE), seeds(0..1, FIVE));
}

#[test]
#[ignore = "slow"]
fn five_boxes_keep_the_promises_under_every_fault() {
    let left_whole = |seed, options| {
        let mut world = World::with_plan(seed, options, |it| it.skips_first_attacks = true);
        let outcome = world.run();
        world.into_totals(outcome)
    };
    let more = (1000..1200).into_par_iter();
    let more = more.map(|number| tally(number, FIVE, left_whole));
    let totals = seeds(0..1000, FIVE).merge(more.reduce(Totals::default, Totals::merge));
    assert_passes(&totals);
    assert_eq!(totals.faults.len(), faults::Fault::ALL.len(), "{totals}");
    for situation in [
        "lanes compared a tenth wrong password",
        "a password was reset",
        "in the end, a reset counted as just before another",
        "an account was deleted",
        "a typo was refunded",
        "a command was void",
        "a lane forgot a row",
        "boxes restarted in mid-reopening",
        "a copy was refunded",
        "a twin run changed one password",
        "a crowd loaded the fleet",
        "a gateway spliced two calls",
        "a person typed the same again after `unknown`",
        "in the end, a box missed a wrong guess",
        "in the end, the holders of records fell silent in a reopening",
        "in the end, a host denied every file",
        "in the end, a snapshot came before a box's own copy",
        "in the end, every disk was rolled back",
        "in the end, a box started on an abandoned fork",
        "in the end, a wrong guess lost its box and its lane's leader",
        "in the end, one log was rolled back",
    ] {
        let is_reached = totals.situations.contains_key(situation);
        assert!(is_reached, "{totals}\nnever reached: {situation}");
    }
}

#[test]
#[ignore = "slow"]
fn amendments_and_retired_chips_keep_the_promises_under_every_fault() {
    let totals = seeds(
        0..400,
        Options {
            amendments: true,
            ..FIVE
        },
    );
    assert_passes(&totals);
    for situation in [
        "a seat got a new chip",
        epochs::ERASED,
        "the allowance was refilled",
        "an order named retired chips",
        "retired custodians signed an order",
        "in the end, calls were held back until their issuer was retired",
    ] {
        assert!(totals.situations.contains_key(situation), "{totals}");
    }
    assert!(totals.results.contains_key("allowance_spent"), "{totals}");
}

#[test]
#[ignore = "slow"]
fn on_tpms_no_rollback_could_undo_an_amendment_or_more_than_its_bound() {
    for amendments in [false, true] {
        let options = Options {
            amendments,
            tpm: true,
            ..FIVE
        };
        let totals = seeds(0..200, options);
        assert_passes(&totals);
        for situation in [
            "a rollback could have come close to its bound",
            "a TPM lost power with no warning",
            "an order gave up exactness",
        ] {
            assert!(totals.situations.contains_key(situation), "{totals}");
        }
        let by_permit = "the vault reopened under the standing permit";
        assert_eq!(totals.situations.contains_key(by_permit), amendments);
    }
}

/// Every other test shortens the bound, and must then allow for leaders that wake late.
#[test]
#[ignore = "slow"]
fn on_tpms_an_idle_fleet_comes_close_to_25_minutes_and_never_passes_them() {
    let mut world = World::new(5, Options { tpm: true, ..FIVE });
    world.plan.tuning.rollback = hushvault_kernel::Tuning::default().rollback;
    // This seed's sweeps take seconds. A month must still be a month, since each rotation raises the floors.
    let month = agenda::seconds(30 * 24 * 3600);
    world.plan.tuning.sweeps_per_epoch = month.as_secs() / world.plan.tuning.sweep.as_secs();
    let idle = agenda::seconds(52 * 60);
    world.plan.idle = Some(idle);
    let outcome = world.run().and_then(|()| world.run_for(idle));
    let (totals, outcome) = world.into_totals(outcome);
    assert_eq!(outcome, Ok(()));
    let close = "a rollback could have come close to its bound";
    assert!(totals.situations.contains_key(close), "{totals}");
}

/// With eleven boxes, the five leaders are a minority.
#[test]
#[ignore = "slow"]
fn on_tpms_the_bound_holds_though_no_leader_serves() {
    let options = Options {
        boxes: 11,
        tpm: true,
        ..FIVE
    };
    let totals = seeds(0..16, options);
    assert_passes(&totals);
    let parted = "in the end, a majority served and no leader did";
    assert!(totals.situations.contains_key(parted), "{totals}");
}

#[test]
#[ignore = "slow"]
fn hostile_hosts_may_stop_the_service_and_break_no_other_promise() {
    let run = |count, amendments, tpm| {
        let options = Options {
            amendments,
            tpm,
            hostile: true,
            ..FIVE
        };
        seeds(0..count, options)
    };
    let totals = run(100, false, false)
        .merge(run(40, true, false))
        .merge(run(10, true, true));
    assert_passes(&totals);
    assert_eq!(totals.lies.len(), hostile::Lie::iter().count(), "{totals}");
    let staged = "in the end, a leader had missed a chip's retirement";
    assert!(totals.situations.contains_key(staged), "{totals}");
}

#[test]
#[ignore = "slow"]
fn a_worldwide_fleet_keeps_the_promises_under_every_fault() {
    let map = Some(&*Box::leak(Box::new(Map::world())));
    let totals = seeds(0..200, Options { map, ..FIVE });
    assert_passes(&totals);
    let on_one_link = faults::Fault::OneLink;
    assert!(totals.faults.contains_key(&on_one_link), "{totals}");
}

#[test]
#[ignore = "slow"]
fn forty_five_boxes_keep_the_promises() {
    assert_passes(&seeds(0..10, FORTY_FIVE));
}

#[test]
#[ignore = "slow"]
fn every_seed_that_once_failed_passes() {
    let lines: Vec<_> = ONCE_FAILED
        .lines()
        .filter(|line| !line.starts_with('#'))
        .collect();
    let runs = lines.into_par_iter().flat_map_iter(|line| {
        let hostile = line.strip_suffix(" hostile");
        let mut numbers = hostile
            .unwrap_or(line)
            .split_whitespace()
            .map(|number| number.parse::<u64>().unwrap());
        let options = Options {
            boxes: numbers.next().unwrap() as usize,
            hostile: hostile.is_some(),
            ..FIVE
        };
        numbers.map(move |number| seed(number, options))
    });
    assert_passes(&runs.reduce(Totals::default, Totals::merge));
}

#[test]
#[ignore = "slow"]
fn a_seed_replays_exactly() {
    assert_eq!(seeds(0..40, FIVE), seeds(0..40, FIVE));
    assert_ne!(seed(0, FIVE).fingerprint, seed(1, FIVE).fingerprint);
}
