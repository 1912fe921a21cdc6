//! A try that is held while its account's row is on no disk. See `journal/bugs/tally-of-a-lost-row.md`.

use super::*;

/// Its box dies as soon as the attempt has left it, so whoever tallies it must read the account.
fn orphan_a_guess(world: &mut World, account: usize) -> Checked {
    world.call(
        account,
        Op::Try(Guess::Wrong),
        Manner::only_at(0),
        seconds(2),
    );
    let (limit, before) = (
        world.now() + seconds(2),
        world.wiretap.carried(account).count(),
    );
    while world.wiretap.carried(account).count() == before {
        assert!(world.now() < limit, "no log has the attempt");
        world.run_for(Duration::from_micros(100))?;
    }
    world.kill(0);
    Ok(())
}

/// Returns that account, and the segments that box 4 had.
fn lose_the_row_of_a_held_try(world: &mut World) -> Checked<(usize, Image)> {
    let account = world.enroll_some()?[0];
    world.call_each(vec![(account, Op::Try(Guess::Wrong), 0)], true)?;
    world.enroll_and_age()?;
    orphan_a_guess(world, account)?;
    world.operator.may_have_lost_records = true;
    let mut segments = world.machines[4].hardware.image();
    segments.retain(|name, _| name.starts_with("segment"));
    for index in 1..5 {
        assert!(!world.is_unreadable_everywhere(account), "box 4 has it");
        world.process(index).holes.are_excused = true;
        world.edit_disk(index, spoil_old_segments);
    }
    assert!(world.is_unreadable_everywhere(account));
    world.run_for(seconds(10))?;
    assert!(world.wiretap.comparisons().eq([(account, 2)]));
    assert_eq!(world.untallied(account), 1, "the first is on the count");
    Ok((account, segments))
}

#[test]
#[ignore = "slow"]
fn a_held_try_is_tallied_with_no_call_once_its_lost_row_is_back() {
    in_calm_fleets(1, |world| {
        let (account, segments) = lose_the_row_of_a_held_try(world)?;
        world.demand_tallies()?;
        assert!(!world.has_tallied(|_| 0));

        world.edit_disk(4, |image| image.extend(segments));
        assert!(!world.is_unreadable_everywhere(account));
        world.demand_tallies()?;
        assert!(world.has_tallied(|_| 0));
        Ok(())
    });
}

/// The count stands still here since two boxes are no majority.
#[test]
#[ignore = "slow"]
fn a_missing_tally_is_not_excused_while_one_disk_has_the_row() {
    in_calm_fleets(1, |world| {
        let (_, segments) = lose_the_row_of_a_held_try(world)?;
        world.operator.may_have_lost_records = false;
        assert!(world.demand_tallies().is_err());
        world.operator.may_have_lost_records = true;
        (1..3).for_each(|index| world.kill(index));
        world.demand_tallies()?;

        world.edit_disk(4, |image| image.extend(segments));
        let verdict = world.demand_tallies();
        assert!(verdict.is_err_and(|it| it.contains("never put on the count")));
        Ok(())
    });
}
