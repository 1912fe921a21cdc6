//! Long absences, beside purges and rotations. See `journal/an-absence-costs-what-was-missed.md`.

use hushvault_kernel::amendment::Provision;

use super::wholeness::offer;
use super::*;

const AWAY: usize = 4;
const ERASED: usize = 200;

#[derive(Clone, Copy, PartialEq, Debug)]
enum Meanwhile {
    Nothing,
    APeerRestarts,
    ARotation,
    DisksFill,
}

fn reloads(world: &World) -> u64 {
    world
        .totals
        .notices
        .get("reloaded")
        .map_or(0, |it| it.times)
}

/// Each log writes over twice the blocks that it would keep if no box were away. Says whether the box was loaded anew.
fn is_reloaded_after(seed: u64, meanwhile: Meanwhile) -> Checked<bool> {
    let mut world = crate::ailments::tests::calm_with(seed, 5, |plan| {
        plan.block_facts = 1;
        plan.tuning = Tuning {
            kept_bytes_per_account: 1 << 30,
            memory_log_bytes: 500,
            backlog_bytes: 8_000,
            ..Tuning::default()
        };
    });
    let enroll = |world: &mut World, accounts: Range<usize>| {
        (accounts.into_iter()).try_for_each(|it| world.call_each(vec![(it, Op::Enroll, 0)], true))
    };
    enroll(&mut world, 170..ERASED + 1)?;
    world.run_for(seconds(12))?;
    let (ways, before) = (world.ways_around(&[AWAY]), reloads(&world));
    world.network.cut(&ways);
    enroll(&mut world, ERASED + 1..ERASED + 400)?;
    world.run_for(seconds(12))?;
    let copies = [0, 1, 2, 3, AWAY].map(|index| world.copies_of_the_record(index, ERASED));
    // Those that stayed have it in a kept block and in a segment.
    assert!(
        copies[..AWAY].iter().all(|it| *it > 1) && copies[AWAY] > 0,
        "{copies:?}"
    );

    match meanwhile {
        Meanwhile::Nothing => {}
        Meanwhile::APeerRestarts => {
            world.kill(1);
            world.start(1)?;
        }
        Meanwhile::ARotation => {
            world.sign_amendment(Provision::Rotate);
            world.demand("the kept blocks stall a rotation", |it| {
                says(it, 0).in_force.epochs.dropped > 0
            })?;
        }
        Meanwhile::DisksFill => (0..AWAY).for_each(|index| {
            world.drive(index, |it| {
                it.handle(hushvault_box::policy::Event::Room(Some(0)))
            });
        }),
    }
    for _ in 0..10 {
        world.call_each(vec![(ERASED, Op::Try(Guess::Wrong), 0)], true)?;
    }
    world.run_for(seconds(25))?;
    assert!((0..AWAY).all(|index| world.copies_of_the_record(index, ERASED) == 0));

    world.heal(&ways);
    if seed % 2 == 1 {
        let files = |world: &World| world.machines[AWAY].hardware.list().unwrap().len();
        let had = files(&world);
        while files(&world) < had + 20 {
            world.run_for(millis(5))?;
        }
        world.kill(AWAY);
        world.machines[AWAY].hardware.cut_power(&mut world.dice);
        world.start(AWAY)?;
    }
    world.run_for(seconds(25))?;
    world.demand("it never catches up", World::all_ready)?;
    assert_eq!(world.copies_of_the_record(AWAY, ERASED), 0);
    let tries = (ERASED + 1..ERASED + 400).step_by(7);
    world.call_each(
        tries.map(|it| (it, Op::Try(Guess::Right), AWAY)).collect(),
        true,
    )?;
    world.check_history()?;
    Ok(reloads(&world) > before)
}

#[test]
#[ignore = "slow"]
fn a_box_goes_on_from_the_blocks_that_were_kept_for_it_unless_a_rotation_or_room_has_taken_them() {
    use Meanwhile::*;
    let cases = [Nothing, APeerRestarts, ARotation, DisksFill];
    (0..8).into_par_iter().for_each(|seed| {
        let meanwhile = cases[seed as usize / 2];
        let are_gone = matches!(meanwhile, ARotation | DisksFill);
        let got = is_reloaded_after(seed, meanwhile);
        assert_eq!(got, Ok(are_gone), "seed {seed}, {meanwhile:?}");
    });
}

/// Returns whether the old key has been erased, and every box is whole again.
fn rotate(world: &mut World) -> Checked<bool> {
    let before = says(world, 0).in_force.epochs.current.number();
    assert!(offer(world, Provision::Rotate));
    let is_erased = |world: &World| says(world, 0).in_force.epochs.gone > before;
    Ok(world.run_until(seconds(240), is_erased)? && world.run_until(seconds(120), are_whole)?)
}

fn are_whole(world: &World) -> bool {
    world.statuses().iter().all(|it| it.whole)
}

/// Each box lacks other blocks beneath the lost page, and all lack the last. So each rescue leaves other holes.
fn rescue_unevenly(seed: u64, is_old: bool) -> Checked {
    let mut world = crate::ailments::tests::calm_with(seed, 3, |it| {
        (it.block_facts, it.tuning) = (1, Tuning::default())
    });
    let accounts = world.enroll_and_age()?;
    assert!(rotate(&mut world)?);
    (200..500).try_for_each(|it| world.call_each(vec![(it, Op::Enroll, 0)], true))?;
    for _ in 0..3 {
        let tries = accounts.iter().map(|it| (*it, Op::Try(Guess::Wrong), 0));
        world.call_each(tries.collect(), true)?;
    }
    world.run_for(seconds(15))?;

    let files = |world: &World| {
        let image = world.machines[0].hardware.image();
        Vec::from_iter(image.keys().filter_map(|it| Name::parse(it)))
    };
    let beneath = |files: &[Name], segment: &Name| {
        let blocks = (files.iter()).filter(|it| (it.partition, it.log) == (None, segment.log));
        let blocks = blocks.filter(|it| it.after < segment.cut && segment.after < it.cut);
        std::collections::BTreeSet::from_iter(blocks.copied())
    };
    let all = files(&world);
    let segments = (all.iter()).filter(|it| it.partition.is_some() && it.is_old() == is_old);
    let lost = *segments.max_by_key(|it| beneath(&all, it).len()).unwrap();
    // Or the boxes would agree on the hole, and rescue the blocks while all still have them.
    world.hold_checks(0..3, seconds(3600));
    for index in 0..3 {
        world.process(index).holes.are_excused = true;
        world.edit_disk(index, |image| {
            image.get_mut(&lost.to_string()).unwrap()[PAGE] ^= 1
        });
    }
    let call_each = |world: &mut World, accounts: Range<usize>, op| {
        (accounts.into_iter())
            .try_for_each(|it| world.call_alone(it, op, Manner::default()).map(drop))
    };
    call_each(&mut world, 200..300, Op::Status)?;
    call_each(&mut world, 600..900, Op::Enroll)?;
    world.run_for(seconds(30))?;
    let blocks = beneath(&files(&world), &lost);
    for index in 0..3 {
        let gone = blocks.iter().skip(index).step_by(5).chain(blocks.last());
        let gone = Vec::from_iter(gone.map(Name::to_string));
        world.edit_disk(index, |image| image.retain(|it, _| !gone.contains(it)));
    }

    world.release_checks();
    assert!(world.run_until(seconds(120), are_whole)? && rotate(&mut world)?);
    let is_rescued = |it: &&Name| {
        (it.log, it.partition) == (lost.log, lost.partition)
            && (lost.after < it.cut && it.cut < lost.cut)
    };
    assert!(files(&world).iter().filter(is_rescued).count() > 1);
    for index in 0..3 {
        world.kill(index);
        world.start(index)?;
        world.process(index).holes.are_excused = true;
        world.run_for(seconds(5))?;
        assert!(world.run_until(seconds(120), are_whole)?);
    }
    world.run_for(seconds(5))?;
    assert!(rotate(&mut world)?);
    call_each(&mut world, 200..300, Op::Try(Guess::Right))?;
    world.check_history()
}

/// See `journal/bugs/lost-page-keeps-every-key.md`.
#[test]
#[ignore = "slow"]
fn boxes_whose_rescues_differ_agree_on_their_holes_again() {
    [(2, false), (5, true)]
        .into_par_iter()
        .for_each(|(seed, is_old)| {
            assert_eq!(rescue_unevenly(seed, is_old), Ok(()));
        });
}
