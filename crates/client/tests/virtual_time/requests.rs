//! Each request, through honest gateways.

use hushvault_client::machine::{AppRequest, Fleet, Session};
use hushvault_client::{
    BackupKey, BadFleet, FleetFile, Obstacle, Options, Outcome, Password, Stretching,
};
use hushvault_protocol::FleetId;

use crate::vault::{FLEET, KEY, PASSWORD, binding, pepper, record};
use crate::world::{NONE, World, at_home, credentials, fleet_file, honest, is_finish, ms, typed};

pub const DEARER: Stretching = Stretching {
    memory_kib: 16,
    passes: 2,
    lanes: 1,
};

pub fn enroll(password: &str) -> AppRequest {
    AppRequest::Enroll {
        password: typed(password),
        key: BackupKey::new(KEY),
    }
}

pub fn change_to(new: &str) -> AppRequest {
    AppRequest::ChangePassword {
        current: typed(PASSWORD),
        new: typed(new),
    }
}

pub fn key_of(outcome: Outcome) -> [u8; 32] {
    let Outcome::Key { key, .. } = outcome else {
        panic!("{outcome:?}")
    };
    *key.expose()
}

#[test]
fn an_account_lives_its_whole_life_by_either_way() {
    for https_only in [false, true] {
        let mut world = World::new(
            1,
            NONE,
            Options {
                https_only,
                ..at_home()
            },
        );
        let other_key = BackupKey::new([6; 32]);
        let reset = |key| AppRequest::ResetPassword {
            key: BackupKey::new(key),
            new: typed("medlar-row-9"),
        };
        for (request, result) in [
            (enroll("quince-hedge-7"), "exists"),
            (
                AppRequest::Erase {
                    password: typed(PASSWORD),
                },
                "erased",
            ),
            (AppRequest::Status, "no_account"),
            (enroll(PASSWORD), "enrolled"),
            (change_to("quince-hedge-7"), "changed"),
            (change_to("quince-hedge-8"), "wrong"),
            (
                AppRequest::ReplaceKey {
                    password: typed("quince-hedge-7"),
                    key: other_key,
                },
                "changed",
            ),
            (reset(KEY), "invalid"),
            (reset([6; 32]), "changed"),
        ] {
            assert_eq!(world.call(request).name(), result);
        }
        assert_eq!(key_of(world.recover("medlar-row-9")), [6; 32]);
        assert!(matches!(
            world.call(AppRequest::Status),
            Outcome::Active { guesses_left: 9 }
        ));
        assert_eq!(world.call(AppRequest::Delete).name(), "locked");
        assert_eq!(world.recover("medlar-row-9").name(), "locked");
    }
}

#[test]
fn one_ticket_serves_nine_typos_and_the_right_password_which_lists_them() {
    let mut world = World::usual();
    for left in (1..=9).rev() {
        assert!(
            matches!(world.recover(&format!("typo {left}")), Outcome::Wrong { guesses_left, .. } if guesses_left == left)
        );
    }
    assert_eq!(key_of(world.recover(PASSWORD)), KEY);
    assert_eq!((world.vault.opens, world.vault.shares().len()), (1, 10));
    let earlier = &world.vault.tries.last().unwrap().earlier;
    assert_eq!(world.vault.wrong, earlier.iter().copied().collect());

    assert!(matches!(
        world.recover("typo"),
        Outcome::Wrong {
            guesses_left: 0,
            ..
        }
    ));
    assert!(world.vault.tries.last().unwrap().earlier.is_empty());
}

#[test]
fn a_session_cannot_be_had_with_a_token_for_another_name_or_fleet() {
    let session = |file, name, options| {
        let fleet = Fleet::new(file).unwrap().into();
        Outcome::from(
            Session::new(fleet, name, credentials(), options, &mut rand::rng())
                .err()
                .unwrap(),
        )
        .name()
    };
    assert_eq!(session(fleet_file(), "someone else", at_home()), "denied");
    assert_eq!(
        session(
            FleetFile {
                fleet: FleetId([8; 32]),
                ..fleet_file()
            },
            "ana",
            at_home()
        ),
        "denied"
    );
    assert_eq!(
        session(
            fleet_file(),
            "ana",
            Options {
                site: Some(5),
                ..at_home()
            }
        ),
        "invalid"
    );

    let mut others = credentials();
    others.token = "a.e30.c".into();
    assert!(World::usual().session.renew(others).is_err());
    assert!(matches!(
        Fleet::new(FleetFile {
            test_fleet: true,
            ..fleet_file()
        }),
        Err(BadFleet::TestFleet)
    ));
}

#[test]
fn a_weak_new_password_or_an_empty_one_sends_nothing_but_a_weak_old_one_is_tried() {
    let mut world = World::usual();
    let reset = AppRequest::ResetPassword {
        key: BackupKey::new(KEY),
        new: typed("4821"),
    };
    for request in [
        enroll("123456"),
        change_to("x7"),
        reset,
        AppRequest::Recover {
            password: typed(""),
        },
    ] {
        assert_eq!(world.call(request).name(), "invalid");
    }
    assert!(world.seen.packets.is_empty() && world.seen.connections == 0);
    world
        .vault
        .write(Some(record("x7", Stretching::CHEAP, KEY)));
    assert_eq!(key_of(world.recover("x7")), KEY);
}

#[test]
fn a_record_of_another_cost_is_stretched_for_before_any_proof() {
    let mut world = World::usual();
    world.vault.write(Some(record(PASSWORD, DEARER, KEY)));
    assert_eq!(key_of(world.recover(PASSWORD)), KEY);
    assert_eq!((world.vault.tries.len(), world.vault.wrong.len()), (1, 0));
}

pub fn reset_to(new: &str) -> AppRequest {
    AppRequest::ResetPassword {
        key: BackupKey::new(KEY),
        new: typed(new),
    }
}

#[test]
fn a_new_password_gets_the_dearer_of_the_files_cost_and_the_records() {
    let cheap = Stretching::CHEAP;
    // Each of these two is higher in one respect.
    let long = Stretching { passes: 2, ..cheap };
    let wide = Stretching {
        memory_kib: 64,
        ..cheap
    };
    for (of_file, of_record, dearer) in [
        (cheap, DEARER, DEARER),
        (DEARER, cheap, DEARER),
        (long, wide, wide),
        (wide, long, wide),
    ] {
        for request in [change_to, reset_to] {
            let mut world = World::usual();
            world.restart(of_file);
            world.vault.write(Some(record(PASSWORD, of_record, KEY)));
            assert_eq!(world.call(request("quince-hedge-7")).name(), "changed");
            assert_eq!(key_of(world.recover("quince-hedge-7")), KEY);
            assert_eq!(world.vault.record.unwrap().cost, dearer);
        }
    }
}

#[test]
fn a_reset_that_is_sent_again_keeps_a_cost_that_was_raised_meanwhile() {
    let mut world = World::usual();
    let mut serve = honest();
    world.conduct = Box::new(move |vault, call| {
        if is_finish(call) && vault.version == 1 {
            vault.write(Some(record(PASSWORD, DEARER, KEY)));
        }
        serve(vault, call)
    });
    assert_eq!(world.call(reset_to("quince-hedge-7")).name(), "changed");
    assert_eq!(key_of(world.recover("quince-hedge-7")), KEY);
    assert_eq!(world.vault.record.unwrap().cost, DEARER);
}

#[test]
fn a_cost_that_the_app_cannot_meet_gets_no_proof() {
    let stretched = Password::new(PASSWORD)
        .stretch(
            &FLEET,
            &binding().account,
            Some(&pepper()),
            Stretching::CHEAP,
        )
        .unwrap();
    for (options, password) in [
        (
            Options {
                most_cost: Stretching::CHEAP,
                ..at_home()
            },
            typed(PASSWORD),
        ),
        (at_home(), stretched.into()),
    ] {
        let mut world = World::new(1, NONE, options);
        world.vault.write(Some(record(PASSWORD, DEARER, KEY)));
        let outcome = world.call(AppRequest::Recover { password });
        assert!(
            matches!(
                outcome,
                Outcome::Refused {
                    reason: Obstacle::Cost
                }
            ),
            "{outcome:?}"
        );
        assert!(world.vault.tries.is_empty());
    }
}

#[test]
fn no_account_heard_while_preparing_is_not_reported_for_a_later_try() {
    // The answer is still on its way after 50 ms, and has come after 3 s.
    for typing in [ms(50), ms(3000)] {
        let mut world = World::usual();
        world.vault.write(None);
        world.prepare(typing);
        world
            .vault
            .write(Some(record(PASSWORD, Stretching::CHEAP, KEY)));
        assert_eq!(key_of(world.recover(PASSWORD)), KEY);
    }
}

/// No real lock is ever lifted. This one is, to show which answer the try goes by.
#[test]
fn a_lock_heard_while_preparing_is_asked_for_again_by_a_later_try() {
    let mut world = World::usual();
    world.vault.locked = true;
    world.prepare(ms(50));
    world.vault.locked = false;
    assert_eq!(key_of(world.recover(PASSWORD)), KEY);
}

#[test]
fn a_ticket_that_went_out_of_date_while_the_person_typed_costs_no_guess() {
    let mut world = World::usual();
    world.prepare(ms(3000));
    world
        .vault
        .write(Some(record("quince-hedge-7", Stretching::CHEAP, [6; 32])));
    assert_eq!(key_of(world.recover("quince-hedge-7")), [6; 32]);
    assert_eq!(
        (
            world.vault.tries.len(),
            world.vault.shares().len(),
            world.vault.wrong.len()
        ),
        (2, 1, 0)
    );
}

#[test]
fn the_deadline_counts_from_the_end_of_stretching() {
    let mut world = World::new(
        1,
        NONE,
        Options {
            deadline: ms(200),
            ..at_home()
        },
    );
    world.stretching_takes = ms(3000);
    assert!(world.wait_for_key() < ms(3100));
    assert!(world.seen.obstacles.is_empty());
}
