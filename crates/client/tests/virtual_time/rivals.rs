//! Another device writes while a request is under way.

use hushvault_client::machine::AppRequest;
use hushvault_client::{BackupKey, Outcome, Stretching};
use hushvault_protocol::wire::{Aim, Answer, NewRecord, Objection, Purpose};

use crate::hostile::{at_finish, deliver_everything};
use crate::requests::{DEARER, change_to, key_of};
use crate::vault::{KEY, PASSWORD, record};
use crate::world::{World, ms, typed};

const NEW: &str = "quince-hedge-7";

fn reset(new: &str) -> AppRequest {
    let (key, new) = (BackupKey::new(KEY), typed(new));
    AppRequest::ResetPassword { key, new }
}

fn recover() -> AppRequest {
    let password = typed(PASSWORD);
    AppRequest::Recover { password }
}

fn usual() -> Option<NewRecord> {
    Some(record(PASSWORD, Stretching::CHEAP, KEY))
}

/// The rival writes each of these just before one `Finish`, from the first on.
fn with_rival(writes: Vec<Option<Option<NewRecord>>>) -> World {
    let mut world = World::usual();
    world.conduct = at_finish(move |vault, call, earlier| {
        if let Some(Some(write)) = writes.get(earlier) {
            vault.write(write.clone());
        }
        Some(vault.serve(call).1)
    });
    world
}

#[test]
fn the_loser_of_two_changes_of_password_hears_that_its_password_is_wrong_by_now() {
    let rivals = record("medlar-row-9", Stretching::CHEAP, KEY);
    let mut world = with_rival(vec![None, Some(Some(rivals))]);
    let outcome = world.call(change_to(NEW));
    assert!(matches!(
        outcome,
        Outcome::Wrong {
            guesses_left: 9,
            ..
        }
    ));
    deliver_everything(&mut world);
    assert_eq!((world.vault.version, world.vault.wrong.len()), (2, 1));
    assert_eq!(world.session.receipt(), None);
}

#[test]
fn a_recovery_goes_on_at_the_cost_of_its_rivals_record() {
    let mut world = with_rival(vec![Some(Some(record(PASSWORD, DEARER, KEY)))]);
    assert_eq!(key_of(world.call(recover())), KEY);
    assert_eq!(world.vault.wrong.len(), 0);
}

#[test]
fn a_request_that_a_write_and_then_an_erasure_overtake_hears_that_there_is_no_account() {
    for request in [recover, || change_to(NEW), || reset(NEW)] {
        let mut world = with_rival(vec![Some(usual()), Some(None)]);
        assert_eq!(world.call(request()).name(), "no_account");

        let mut world = World::usual();
        world.conduct = at_finish(|vault, call, earlier| {
            if earlier == 0 {
                vault.write(None);
                vault.say = Some(Answer::Again);
            }
            Some(vault.serve(call).1)
        });
        assert_eq!(world.call(request()).name(), "no_account");
    }
}

/// Each round begins with a key, by which the box has proved that it knows all that a share could tell it.
#[test]
fn a_change_of_password_outlasts_more_than_four_rivals() {
    let each_second_half = [None, Some(usual())].into_iter().cycle().take(12);
    let mut world = with_rival(each_second_half.collect());
    assert_eq!(world.call(change_to(NEW)).name(), "changed");
}

/// Rivals write these just before one `Finish`, which waits in line meanwhile and is answered with the next ticket.
fn waiting_at(finish: usize, writes: Vec<Option<NewRecord>>, is_same_key: bool) -> World {
    let mut world = World::usual();
    world.conduct = at_finish(move |vault, call, earlier| {
        if earlier == finish {
            writes.iter().for_each(|it| vault.write(it.clone()));
            vault.say = Some(match vault.open(Purpose::Exchange) {
                Answer::Exchange {
                    ticket,
                    share,
                    version,
                    cost,
                } if is_same_key => Answer::SameKey {
                    ticket,
                    share,
                    version,
                    cost,
                },
                other => other,
            });
        }
        Some(vault.serve(call).1)
    });
    world
}

/// The kernel's test of this name shows that a box lets it wait so.
#[test]
fn a_new_key_outlasts_four_rivals() {
    let mut world = waiting_at(0, vec![usual(); 4], false);
    let (password, key) = (typed(PASSWORD), BackupKey::new([6; 32]));
    let outcome = world.call(AppRequest::ReplaceKey { password, key });
    assert_eq!(outcome.name(), "changed");
    assert_eq!((world.vault.opens, world.vault.tries.len()), (1, 2));
    assert_eq!(key_of(world.call(recover())), [6; 32]);
    assert!(world.vault.wrong.is_empty());
}

/// As when its line is full or lost. It has answered four shares by then.
#[test]
fn a_new_key_that_loses_four_races_all_the_same_is_refused_and_costs_nothing() {
    let mut world = with_rival(vec![Some(usual()); 4]);
    let (password, key) = (typed(PASSWORD), BackupKey::new([6; 32]));
    let outcome = world.call(AppRequest::ReplaceKey { password, key });
    assert_eq!((outcome.name(), world.vault.tries.len()), ("refused", 4));
    deliver_everything(&mut world);
    assert_eq!(key_of(world.call(recover())), KEY);
    assert!(world.vault.wrong.is_empty());
}

#[test]
fn a_change_of_password_recovers_the_key_anew_under_the_ticket_that_it_is_given_unless_the_key_is_the_same()
 {
    for (key, tries) in [(KEY, 3), ([6; 32], 4)] {
        let rivals = record(PASSWORD, Stretching::CHEAP, key);
        let mut world = waiting_at(1, vec![Some(rivals)], key == KEY);
        assert_eq!(world.call(change_to(NEW)).name(), "changed");
        assert_eq!((world.vault.opens, world.vault.tries.len()), (1, tries));
        deliver_everything(&mut world);
        let password = typed(NEW);
        assert_eq!(key_of(world.call(AppRequest::Recover { password })), key);
        assert!(world.vault.wrong.is_empty());
    }
}

#[test]
fn a_recovery_says_so_when_it_has_lost_before() {
    let mut world = with_rival(vec![Some(usual()); 2]);
    assert_eq!(key_of(world.call(recover())), KEY);
    let again = (world.vault.tries.iter()).map(|it| matches!(it.aim, Aim::RecoverAgain));
    assert_eq!(Vec::from_iter(again), [false, true, true]);
}

#[test]
fn a_fresh_x_earns_a_false_box_no_more_shares() {
    let costs = [DEARER, Stretching::CHEAP].into_iter().cycle().take(9);
    let mut world = with_rival(
        costs
            .map(|it| Some(Some(record(PASSWORD, it, KEY))))
            .collect(),
    );
    assert_eq!(world.call(recover()).name(), "refused");
    assert_eq!(world.vault.tries.len(), 4);
}

#[test]
fn a_reset_that_loses_race_after_race_does_not_back_off() {
    let mut world = with_rival(vec![Some(usual()); 12]);
    let began = world.now;
    assert_eq!(world.call(reset(NEW)).name(), "changed");
    assert!(world.now - began < ms(13 * 150));
}

#[test]
fn a_reset_takes_the_ticket_that_answers_its_finish() {
    let mut world = waiting_at(0, vec![usual()], false);
    assert_eq!(world.call(reset(NEW)).name(), "changed");
    assert_eq!(world.vault.opens, 1);
}

/// Under the same ticket it could count as before the first, whose password would then stay.
#[test]
fn a_reset_that_follows_one_in_doubt_opens_anew() {
    let mut world = World::usual();
    world.conduct = at_finish(|_, _, _| None);
    assert_eq!(world.call(reset(NEW)).name(), "unknown");
    let opens = world.vault.opens;
    world.conduct = crate::world::honest();
    assert_eq!(world.call(reset("medlar-row-9")).name(), "changed");
    assert_eq!(world.vault.opens, opens + 1);
}

/// Under an older ticket it could count as before a reset that another device has made since, whose password would then stay.
#[test]
fn a_reset_takes_no_ticket_that_was_asked_for_before_it() {
    for typing in [ms(1), ms(3000)] {
        let mut world = World::usual();
        world.prepare(typing);
        assert_eq!(world.call(reset(NEW)).name(), "changed");
        assert_eq!(world.vault.opens, 2, "{typing:?}");
    }
}

/// A recall has the present count, which the later try has been told.
#[test]
fn a_wrong_try_that_is_recalled_within_its_call_reports_the_count_that_it_left() {
    let mut world = World::usual();
    world.conduct = at_finish(|vault, call, earlier| {
        if earlier == 0 {
            vault.serve(call);
            vault.count(hushvault_protocol::exchange::Share([1; 32]));
            vault.write(None);
            vault.say = Some(Answer::Again);
        }
        Some(vault.serve(call).1)
    });
    let outcome = world.recover(NEW);
    assert!(matches!(
        outcome,
        Outcome::Wrong {
            guesses_left: 9,
            ..
        }
    ));
    assert_eq!(world.vault.wrong.len(), 2);
}

#[test]
fn a_write_that_loses_the_last_version_to_a_rival_is_invalid_unless_it_made_that_version() {
    let ends = [(false, "invalid"), (true, "changed")];
    for ((has_won, result), resets) in ends.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut world = World::usual();
        world.conduct = at_finish(move |vault, call, earlier| {
            match (earlier, has_won) {
                (0, true) => drop(vault.serve(call)),
                (0, false) => vault.write(usual()),
                _ => {}
            }
            vault.say = Some(match earlier {
                0 => Answer::Again,
                _ => Answer::Invalid(Objection::TooManyChanges),
            });
            Some(vault.serve(call).1)
        });
        let (password, key) = (typed(PASSWORD), BackupKey::new([6; 32]));
        let outcome = world.call(match resets {
            true => crate::repeats::reset(),
            false => AppRequest::ReplaceKey { password, key },
        });
        assert_eq!((outcome.name(), world.session.receipt()), (result, None));
    }
}
