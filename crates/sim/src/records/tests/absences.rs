//! Long absences, beside purges and rotations. See `journal/an-absence-costs-what-was-missed.md`.

use hushvault_kernel::amendment::Provision;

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
