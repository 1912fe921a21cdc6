//! A bare majority reopens with ledgers that differ, and commits nothing until one box has filled its holes. See
//! `journal/bugs/lender-lags-behind-a-hole.md`.

use super::*;

/// Only boxes 0 to 2 will return. Those that are `early` lose their power first, and that one's segments are `spoiled`.
fn lose_power_unevenly(world: &mut World, early: &[usize], spoiled: usize) -> Checked<Vec<usize>> {
    let mut accounts = world.enroll_and_age()?;
    early.iter().for_each(|index| world.kill(*index));
    accounts.extend(0..60);
    // The first rows leave memory, and then their blocks go.
    for (op, calls) in [
        (Op::Enroll, 0..60),
        (Op::Status, 0..340),
        (Op::Enroll, 60..80),
    ] {
        for call in calls {
            world.call_each(vec![(call % 80, op, 3)], true)?;
        }
    }
    world.run_for(seconds(15))?;
    world.cut_all_power();
    (3..5).for_each(|index| world.machines[index].retired = true);
    world.edit_disk(spoiled, |image| {
        for (_, file) in image.iter_mut().filter(|it| it.0.starts_with("segment")) {
            file.get_mut(PAGE).into_iter().for_each(|byte| *byte ^= 1);
        }
    });
    Ok(accounts)
}

fn demand_service(world: &mut World, accounts: &[usize]) -> Checked {
    world.start_and_order()?;
    let serve = |world: &World| (0..3).all(|it| says(world, it).ready);
    world.demand("the vault stays closed", serve)?;
    let tries = accounts
        .iter()
        .map(|it| (*it, Op::Try(Guess::Right), it % 3));
    world.call_each(tries.collect(), true)
}

#[test]
#[ignore = "slow"]
fn boxes_that_lost_their_power_first_fill_the_holes_of_the_freshest() {
    in_calm_fleets(1, |world| {
        let accounts = lose_power_unevenly(world, &[1, 2], 0)?;
        demand_service(world, &accounts)
    });
}

#[test]
#[ignore = "slow"]
fn a_box_that_lost_its_power_first_fills_its_holes_from_peers_that_send_no_inventory() {
    in_calm_fleets(1, |world| {
        let accounts = lose_power_unevenly(world, &[1], 1)?;
        world.network.drops_inventories = true;
        demand_service(world, &accounts)
    });
}
