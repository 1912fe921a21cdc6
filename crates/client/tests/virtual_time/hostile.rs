//! Gateways that replay, splice, delay, reorder, drop and lie.

use std::sync::Arc;

use hushvault_client::machine::{AppRequest, Fleet, Session};
use hushvault_client::{BackupKey, Obstacle, Options, Outcome, Stretching};
use hushvault_protocol::envelope::SealedAnswer;
use hushvault_protocol::wire::{Answer, Hint, Objection, Purpose, Reply};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::requests::{DEARER, change_to, enroll, key_of};
use crate::vault::{KEY, PASSWORD, Vault, WRONG, denied, record, unsealer};
use crate::world::{
    Conduct, GOOD, HOME, Mood, World, at_home, credentials, fleet_file, honest, is_finish, ms,
    typed,
};

const HINTS: [(Hint, Obstacle); 8] = [
    (Hint::Working, Obstacle::NoAnswer),
    (Hint::NoMajority, Obstacle::NoMajority),
    (Hint::Overload, Obstacle::Overload),
    (Hint::GaveUp, Obstacle::NoAnswer),
    (Hint::Unreadable, Obstacle::FalseFleet),
    (Hint::BadPass, Obstacle::BadPass),
    (Hint::ExpiredPass, Obstacle::Credentials),
    (Hint::NoBox, Obstacle::NoAnswer),
];

/// Opens are served. `finish` is told how many finishes came before, and gives the reply, if any.
pub fn at_finish(
    mut finish: impl FnMut(&mut Vault, &[u8], usize) -> Option<Reply> + 'static,
) -> Conduct {
    let mut count = 0..;
    Box::new(move |vault, call| {
        if !is_finish(call) {
            return vec![vault.serve(call)];
        }
        finish(vault, call, count.next().unwrap())
            .map(|reply| (ms(1), reply))
            .into_iter()
            .collect()
    })
}

fn loses_verdicts() -> Conduct {
    Box::new(|vault, call| {
        let served = vault.serve(call);
        Vec::from_iter((!is_finish(call) && served.0 != WRONG).then_some(served))
    })
}

/// The gateway delivers all that it has ever carried.
pub fn deliver_everything(world: &mut World) {
    world
        .seen
        .calls
        .iter()
        .for_each(|call| drop(world.vault.serve(call)));
}

pub fn is_unknown(outcome: &Outcome, expected: Obstacle) -> bool {
    matches!(outcome, Outcome::Unknown { reason } if *reason == expected)
}

#[test]
fn a_second_ticket_spliced_into_the_finish_does_not_make_a_right_password_wrong() {
    let mut other = World::new(2, GOOD, at_home());
    let _ = other.recover(PASSWORD);
    let ticket = other.seen.calls.last().unwrap()[1..321].to_vec();
    let mut world = World::usual();
    world.conduct = at_finish(move |vault, call, earlier| {
        let spliced = [&call[..1], &ticket, &call[321..]].concat();
        Some(vault.serve(if earlier == 0 { &spliced } else { call }).1)
    });
    assert_eq!(key_of(world.recover(PASSWORD)), KEY);
    assert!(world.vault.wrong.is_empty());
}

#[test]
fn the_tenth_wrong_try_hears_wrong_though_another_box_said_again_and_the_next_open_finds_it_locked()
{
    let mut world = World::usual();
    (0..9).for_each(|typo| assert_eq!(world.recover(&format!("typo {typo}")).name(), "wrong"));
    world.conduct = at_finish(|vault, call, earlier| {
        let counted = vault.serve(call).1;
        vault.say = (earlier == 0).then_some(Answer::Again);
        let reply = if earlier == 0 {
            vault.serve(call).1
        } else {
            counted
        };
        vault.say = None;
        Some(reply)
    });
    assert!(matches!(
        world.recover("the tenth"),
        Outcome::Wrong {
            guesses_left: 0,
            ..
        }
    ));
}

#[test]
fn an_open_that_is_answered_twice_gets_one_proof() {
    let mut world = World::usual();
    world.conduct =
        Box::new(|vault, call| vec![(ms(9), vault.serve(call).1), (ms(3), vault.serve(call).1)]);
    assert_eq!(key_of(world.recover(PASSWORD)), KEY);
    assert_eq!(world.seen.calls.len(), 2);
}

#[test]
fn the_answer_to_one_call_is_not_believed_for_another() {
    let status = |_| AppRequest::Status;
    let typo = |text| AppRequest::Recover {
        password: typed(text),
    };
    for (request, first, second) in [
        (status as fn(&'static str) -> _, "active", "refused"),
        (typo, "wrong", "unknown"),
    ] {
        let mut world = World::usual();
        world.prepare(ms(100));
        let mut recorded = None;
        world.conduct = Box::new(move |vault, call| {
            vec![recorded.get_or_insert_with(|| vault.serve(call)).clone()]
        });
        assert_eq!(world.call(request("typo")).name(), first);
        assert_eq!(world.call(request("another")).name(), second);
    }
}

#[test]
fn no_hint_clears_the_doubt_and_the_reason_is_kept() {
    let reset = || AppRequest::ResetPassword {
        key: BackupKey::new(KEY),
        new: typed("medlar-row-9"),
    };
    for (hint, obstacle) in HINTS {
        for request in [
            AppRequest::Recover {
                password: typed("typo"),
            },
            enroll(PASSWORD),
            reset(),
            AppRequest::Delete,
        ] {
            let mut world = World::usual();
            world.conduct = at_finish(move |_, _, _| Some(Reply::Hint(hint)));
            let outcome = world.call(request);
            assert!(is_unknown(&outcome, obstacle), "{hint:?}: {outcome:?}");
        }
    }
}

#[test]
fn before_any_finish_every_hint_is_a_refusal_and_nothing_can_be_delivered_later() {
    for (hint, obstacle) in HINTS {
        let mut world = World::usual();
        world.conduct = Box::new(move |_, _| vec![(ms(1), Reply::Hint(hint))]);
        match world.recover("typo") {
            Outcome::Refused { reason } => assert_eq!(reason, obstacle),
            other => panic!("{hint:?}: {other:?}"),
        }
        deliver_everything(&mut world);
        assert!(world.vault.tries.is_empty());
    }
}

#[test]
fn the_nearest_gateway_is_no_third_site_to_deny_a_call() {
    let mut file = fleet_file();
    file.nearest = Some(file.sites[0][0].clone());
    let fleet = Arc::new(Fleet::new(file).unwrap());
    for honest_from in [2, 5] {
        for seed in 0..100 {
            let mut world = World::usual();
            let options = Options {
                https_only: seed % 2 == 0,
                ..Options::default()
            };
            let random = &mut StdRng::seed_from_u64(seed);
            world.session =
                Session::new(fleet.clone(), "ana", credentials(), options, random).unwrap();
            world.mood =
                Box::new(
                    move |gateway, _| match (honest_from..5).contains(&gateway.site) {
                        true => Mood::Serving,
                        false => Mood::Says(Hint::BadPass),
                    },
                );
            let result = if honest_from < 5 { "key" } else { "refused" };
            assert_eq!(world.recover(PASSWORD).name(), result);
        }
    }
}

#[test]
fn every_gateway_together_denies_a_call_only_if_the_phones_clock_agrees() {
    let expiry = credentials().pass.expiry_unix_s();
    for (hint, now, result) in [
        (Hint::ExpiredPass, expiry - 1, "refused"),
        (Hint::ExpiredPass, expiry, "denied"),
        (Hint::BadPass, expiry - 24 * 3600, "refused"),
        (Hint::BadPass, expiry, "denied"),
        (Hint::BadPass, expiry - 25 * 3600, "denied"),
    ] {
        let mut world = World::usual();
        (world.date, world.mood) = (now * 1000, Box::new(move |_, _| Mood::Says(hint)));
        let outcome = world.recover(PASSWORD);
        assert_eq!(outcome.name(), result, "{hint:?}");
        assert_eq!(
            outcome.to_string().contains("expired"),
            hint == Hint::ExpiredPass
        );
    }
}

#[test]
fn one_site_cannot_have_a_call_denied_while_the_others_are_silent() {
    for hint in [Hint::BadPass, Hint::ExpiredPass] {
        let mut world = World::usual();
        world.mood = Box::new(move |gateway, _| match gateway.site == HOME {
            true => Mood::Says(hint),
            false => Mood::Paused,
        });
        assert_eq!(world.recover(PASSWORD).name(), "refused");
    }
}

#[test]
fn a_sealed_refusal_from_one_box_does_not_speak_for_a_copy_at_another() {
    for (answer, obstacle) in [
        (denied(), Obstacle::Credentials),
        (Answer::AllowanceSpent, Obstacle::AllowanceSpent),
    ] {
        let mut world = World::usual();
        world.prepare(ms(100));
        world.vault.say = Some(answer);
        assert!(is_unknown(&world.recover("typo"), obstacle));
        deliver_everything(&mut world);
        assert_eq!(world.vault.wrong.len(), 1);
    }
}

#[test]
fn a_reset_that_finds_the_allowance_spent_opens_a_current_exchange() {
    for (refuses_both, result) in [(false, "changed"), (true, "refused")] {
        let mut world = World::usual();
        world.vault.refuses = match refuses_both {
            true => &[Purpose::Exchange, Purpose::CurrentExchange],
            false => &[Purpose::Exchange],
        };
        assert_eq!(world.recover(PASSWORD).name(), "refused");
        let reset = AppRequest::ResetPassword {
            key: BackupKey::new(KEY),
            new: typed("medlar-row-9"),
        };
        assert_eq!(world.call(reset).name(), result);
    }
}

#[test]
fn a_reset_with_another_key_is_invalid_even_if_it_had_to_open_again() {
    let mut world = World::usual();
    world.conduct = at_finish(|vault, call, earlier| {
        vault.say = (earlier == 0).then_some(Answer::Again);
        Some(vault.serve(call).1)
    });
    let reset = AppRequest::ResetPassword {
        key: BackupKey::new([6; 32]),
        new: typed("medlar-row-9"),
    };
    assert_eq!(world.call(reset).name(), "invalid");
}

#[test]
fn a_reset_outlasts_more_than_four_other_writes_and_ends_at_its_deadline() {
    let reset = || AppRequest::ResetPassword {
        key: BackupKey::new(KEY),
        new: typed("medlar-row-9"),
    };
    let mut world = World::usual();
    world.conduct = at_finish(|vault, call, earlier| {
        vault.say = (earlier < 6).then_some(Answer::Again);
        Some(vault.serve(call).1)
    });
    assert_eq!(world.call(reset()).name(), "changed");

    let mut world = World::usual();
    world.conduct = at_finish(|vault, call, _| {
        vault.say = Some(Answer::Again);
        Some(vault.serve(call).1)
    });
    assert_eq!(world.call(reset()).name(), "unknown");
}

#[test]
fn an_erasure_hidden_behind_another_boxs_again_is_not_reported_as_no_account() {
    let mut world = World::usual();
    world.conduct = at_finish(|vault, call, _| {
        vault.serve(call);
        vault.say = Some(Answer::Again);
        Some(vault.serve(call).1)
    });
    let password = typed(PASSWORD);
    assert_eq!(world.call(AppRequest::Erase { password }).name(), "erased");
}

#[test]
fn the_same_password_typed_again_after_unknown_is_the_same_guess() {
    let mut world = World::usual();
    world.conduct = loses_verdicts();
    for password in ["typo", "another", "typo"] {
        assert_eq!(world.recover(password).name(), "unknown");
    }
    world.run(
        AppRequest::Recover {
            password: typed("another"),
        },
        world.now + ms(50),
    );
    assert!(world.session.is_in_doubt());
    world.session.renew(credentials()).unwrap();
    world.conduct = honest();
    assert!(matches!(
        world.recover("another"),
        Outcome::Wrong {
            guesses_left: 8,
            ..
        }
    ));
    assert!(matches!(
        world.recover("typo"),
        Outcome::Wrong {
            guesses_left: 8,
            ..
        }
    ));
    // It is settled now, and still the same guess.
    assert!(matches!(
        world.recover("typo"),
        Outcome::Wrong {
            guesses_left: 8,
            ..
        }
    ));
}

#[test]
fn one_x_is_never_put_to_two_purposes() {
    let mut world = World::usual();
    world.conduct = at_finish(|_, _, _| None);
    let replace = |key| AppRequest::ReplaceKey {
        password: typed(PASSWORD),
        key: BackupKey::new([key; 32]),
    };
    let recover = AppRequest::Recover {
        password: typed(PASSWORD),
    };
    for request in [
        recover,
        AppRequest::Erase {
            password: typed(PASSWORD),
        },
        replace(1),
        replace(2),
        replace(1),
    ] {
        assert_eq!(world.call(request).name(), "unknown");
    }
    deliver_everything(&mut world);
    assert_eq!(world.vault.shares().len(), 4);
}

#[test]
fn a_write_repeated_after_unknown_learns_that_it_took_effect() {
    let mut world = World::usual();
    let erase = || AppRequest::Erase {
        password: typed(PASSWORD),
    };
    for (request, result) in [
        (erase as fn() -> _, "erased"),
        (|| enroll(PASSWORD), "enrolled"),
    ] {
        let version = world.vault.version;
        world.conduct = at_finish(move |vault, call, _| {
            Some(vault.serve(call).1).filter(|_| vault.version == version)
        });
        assert_eq!(world.call(request()).name(), "unknown");
        world.conduct = honest();
        assert_eq!(world.call(request()).name(), result);
    }
    world.conduct =
        at_finish(|vault, call, earlier| Some(vault.serve(call).1).filter(|_| earlier == 0));
    assert_eq!(world.call(change_to("quince-hedge-7")).name(), "unknown");
    world.conduct = honest();
    assert_eq!(world.call(change_to("quince-hedge-7")).name(), "changed");
    assert!(world.vault.wrong.is_empty());
}

#[test]
fn a_try_answers_four_shares_with_one_x_and_no_more() {
    let mut world = World::usual();
    world.conduct = at_finish(|vault, call, _| {
        vault.era += 1;
        Some(vault.serve(call).1)
    });
    assert_eq!(world.recover(PASSWORD).name(), "unknown");
    assert_eq!(
        (world.vault.tries.len(), world.vault.shares().len()),
        (4, 1)
    );
}

#[test]
fn a_try_whose_proof_has_left_takes_no_second_x_for_another_cost_until_it_is_known_to_be_dead() {
    let mut world = World::usual();
    world.prepare(ms(100));
    world.vault.write(Some(record(PASSWORD, DEARER, KEY)));
    world.conduct = Box::new(|vault, call| match vault.purpose_of(call) {
        Some(Purpose::Recall(_)) => Vec::new(),
        _ => vec![vault.serve(call)],
    });
    assert_eq!(world.recover(PASSWORD).name(), "unknown");
    assert_eq!(world.vault.tries.len(), 1);
    world.conduct = honest();
    assert_eq!(key_of(world.recover(PASSWORD)), KEY);
    assert!(world.vault.wrong.is_empty());
}

#[test]
fn a_share_for_an_older_record_than_one_already_seen_gets_no_proof() {
    let mut world = World::usual();
    world
        .vault
        .write(Some(record("quince-hedge-7", Stretching::CHEAP, KEY)));
    world.prepare(ms(100));
    world.vault.era += 1;
    let mut lagging = Vault::enrolled(9);
    world.conduct = Box::new(move |vault, call| {
        let lags = vault.purpose_of(call) == Some(Purpose::Exchange);
        vec![if lags {
            lagging.serve(call)
        } else {
            vault.serve(call)
        }]
    });
    assert_eq!(key_of(world.recover("quince-hedge-7")), KEY);
    assert_eq!(world.vault.tries.len(), 2);
}

#[test]
fn a_change_of_password_never_puts_an_outdated_key_over_a_newer_record() {
    let mut world = World::usual();
    world.conduct = at_finish(|vault, call, earlier| {
        let reply = vault.serve(call).1;
        if earlier == 0 {
            vault.write(Some(record(PASSWORD, Stretching::CHEAP, [6; 32])));
        }
        Some(reply)
    });
    assert_eq!(world.call(change_to("quince-hedge-7")).name(), "changed");
    deliver_everything(&mut world);
    assert_eq!(key_of(world.recover("quince-hedge-7")), [6; 32]);
}

/// See journal/bugs/change-outlives-a-rollback.md.
#[test]
fn nor_does_it_if_a_rollback_gives_that_record_the_same_version() {
    let mut world = World::usual();
    world.conduct = at_finish(|vault, call, earlier| {
        let reply = vault.serve(call).1;
        if earlier == 0 {
            (vault.era, vault.version) = (vault.era + 1, vault.version - 1);
            vault.write(Some(record(PASSWORD, Stretching::CHEAP, [6; 32])));
        }
        Some(reply)
    });
    assert_eq!(world.call(change_to("quince-hedge-7")).name(), "changed");
    deliver_everything(&mut world);
    assert_eq!(key_of(world.recover("quince-hedge-7")), [6; 32]);
    assert!(world.vault.wrong.is_empty());
}

#[test]
fn nor_does_its_repeat_which_costs_one_guess_only_if_that_record_has_another_password() {
    for (password, result, wrong) in [(PASSWORD, "changed", 0), ("medlar-row-9", "wrong", 1)] {
        let mut world = World::usual();
        world.conduct =
            at_finish(|vault, call, earlier| (earlier == 0).then(|| vault.serve(call).1));
        assert_eq!(world.call(change_to("quince-hedge-7")).name(), "unknown");
        (world.vault.era, world.vault.version) = (1, 0);
        (world.vault).write(Some(record(password, Stretching::CHEAP, [6; 32])));
        world.conduct = honest();
        assert_eq!(world.call(change_to("quince-hedge-7")).name(), result);
        deliver_everything(&mut world);
        let in_force = ["quince-hedge-7", password][wrong];
        assert_eq!(key_of(world.recover(in_force)), [6; 32]);
        assert_eq!(world.vault.wrong.len(), wrong);
    }
}

#[test]
fn a_change_that_lands_while_its_key_is_read_again_is_reported_and_costs_no_guess() {
    let (mut world, mut withheld) = (World::usual(), Vec::new());
    world.conduct = at_finish(move |vault, call, earlier| {
        match earlier {
            1 => (withheld, vault.say) = (call.to_vec(), Some(Answer::Again)),
            2 => drop(vault.serve(&withheld)),
            _ => {}
        }
        Some(vault.serve(call).1)
    });
    assert_eq!(world.call(change_to("quince-hedge-7")).name(), "changed");
    deliver_everything(&mut world);
    assert_eq!(key_of(world.recover("quince-hedge-7")), KEY);
    assert_eq!((world.vault.version, world.vault.wrong.len()), (2, 0));
}

#[test]
fn a_false_fleet_gets_no_proof_and_is_named_at_once() {
    let forges: Conduct =
        Box::new(|_, _| vec![(ms(1), Reply::Answer(SealedAnswer([1; 432]).into()))]);
    for conduct in [honest(), forges] {
        let mut world = World::usual();
        (world.vault.unsealer, world.conduct) = (unsealer(2), conduct);
        assert!(matches!(
            world.recover(PASSWORD),
            Outcome::Refused {
                reason: Obstacle::FalseFleet
            }
        ));
        assert!(world.now < ms(1000) && !world.seen.calls.iter().any(|call| is_finish(call)));
    }
}

#[test]
fn two_lying_sites_cannot_end_a_call() {
    for (hint, _) in HINTS {
        let mut world = World::usual();
        world.mood = Box::new(move |gateway, _| {
            if gateway.site / 2 == 1 {
                Mood::Says(hint)
            } else {
                Mood::Serving
            }
        });
        assert_eq!(key_of(world.recover(PASSWORD)), KEY, "{hint:?}");
    }
}

#[test]
fn neither_the_token_nor_the_key_of_the_pass_is_ever_on_the_wire() {
    let (mut world, credentials) = (World::usual(), credentials());
    let _ = world.recover(PASSWORD);
    for secret in [
        &credentials.token.as_bytes()[..16],
        &credentials.key.expose()[..16],
    ] {
        assert!(
            world
                .seen
                .packets
                .iter()
                .all(|(_, _, packet)| packet.windows(16).all(|bytes| bytes != secret))
        );
    }
}

#[test]
fn whatever_a_gateway_does_the_outcome_is_true_and_a_typo_costs_one_guess() {
    let mut results = std::collections::HashSet::new();
    for seed in 0..300 {
        let (mut world, mut random) = (
            World::new(seed, GOOD, at_home()),
            StdRng::seed_from_u64(seed),
        );
        let (mut calls, mut replies) = (Vec::<Vec<u8>>::new(), vec![Reply::Hint(Hint::Working)]);
        world.conduct = Box::new(move |vault, call| {
            calls.push(call.to_vec());
            vault.era += u8::from(random.random_ratio(1, 12));
            let mut deed = |_| {
                let reply = match random.random_range(0..5) {
                    0 => vault.serve(call).1,
                    1 => vault.serve(calls.choose(&mut random).unwrap()).1,
                    2 => replies.choose(&mut random).unwrap().clone(),
                    _ => Reply::Hint(HINTS.choose(&mut random).unwrap().0),
                };
                replies.push(reply.clone());
                (ms(random.random_range(0..600)), reply)
            };
            (0..seed % 4).map(&mut deed).collect()
        });
        let is_right = seed % 8 < 4;
        let outcome = world.recover(if is_right { PASSWORD } else { "typo" });
        deliver_everything(&mut world);
        let (counted, sent) = (world.vault.wrong.len(), world.vault.shares().len());
        match &outcome {
            Outcome::Key { key, .. } => assert!(is_right && *key.expose() == KEY),
            Outcome::Wrong { guesses_left, .. } => assert_eq!((*guesses_left, counted), (9, 1)),
            Outcome::Refused { .. } | Outcome::Denied { .. } => assert_eq!(sent, 0, "seed {seed}"),
            Outcome::Unknown { .. } => {}
            other => panic!("seed {seed}: {other:?}"),
        }
        assert!(
            sent <= 1 && counted <= usize::from(!is_right),
            "seed {seed}"
        );
        results.insert(outcome.name());
    }
    assert!(
        ["key", "wrong", "refused", "unknown"]
            .iter()
            .all(|result| results.contains(result))
    );
}

#[test]
fn a_write_taken_up_again_does_not_claim_a_record_that_a_later_write_may_have_replaced() {
    let mut world = World::usual();
    let replace = |key| AppRequest::ReplaceKey {
        password: typed(PASSWORD),
        key: BackupKey::new([key; 32]),
    };
    for key in [1, 2] {
        let version = world.vault.version;
        world.conduct = at_finish(move |vault, call, _| {
            Some(vault.serve(call).1).filter(|_| vault.version == version)
        });
        assert_eq!(world.call(replace(key)).name(), "unknown");
    }
    world.conduct = honest();
    // The vault holds key 2. An app that heard `changed` would encrypt its backups under key 1.
    assert!(is_unknown(&world.call(replace(1)), Obstacle::OwnChange));
    assert_eq!(world.call(replace(1)).name(), "changed");
    assert_eq!(key_of(world.recover(PASSWORD)), [1; 32]);
    assert!(world.vault.wrong.is_empty());
}

#[test]
fn a_request_that_takes_up_a_doubt_is_unknown_whatever_its_open_hears() {
    let refusals = [
        denied(),
        Answer::NoAccount,
        Answer::AllowanceSpent,
        Answer::Invalid(Objection::Malformed),
    ];
    for (answer, stretching) in refusals
        .iter()
        .flat_map(|answer| [(answer, 0), (answer, 500)])
    {
        let mut world = World::usual();
        world.conduct = at_finish(|_, _, _| None);
        assert_eq!(world.recover("typo").name(), "unknown");
        world.session.renew(credentials()).unwrap();
        (world.vault.say, world.stretching_takes) = (Some(answer.clone()), ms(stretching));
        assert_eq!(world.recover("typo").name(), "unknown", "{answer:?}");
        deliver_everything(&mut world);
        assert_eq!(world.vault.wrong.len(), 1);
    }
}

#[test]
fn no_refusal_of_a_later_open_or_finish_speaks_for_the_first_finish() {
    for answer in [
        denied(),
        Answer::NoAccount,
        Answer::Invalid(Objection::Malformed),
    ] {
        for (refused_call, enrolls) in [(2, false), (3, false), (2, true), (3, true)] {
            let (mut world, answer, mut count) = (World::usual(), answer.clone(), 0..);
            world.conduct = Box::new(move |vault, call| {
                let number = count.next().unwrap();
                vault.say = (number == 1).then_some(Answer::Again);
                if number == refused_call {
                    vault.say = Some(answer.clone());
                }
                vec![vault.serve(call)]
            });
            let outcome = if enrolls {
                world.call(enroll(PASSWORD))
            } else {
                world.recover(PASSWORD)
            };
            assert_eq!(outcome.name(), "unknown");
        }
    }
}

#[test]
fn a_key_without_the_boxs_proof_is_not_accepted() {
    let mut world = World::usual();
    world.vault.forges_its_proof = true;
    assert!(is_unknown(&world.recover(PASSWORD), Obstacle::FalseFleet));
}

#[test]
fn every_finish_of_an_enrollment_is_the_same_enrollment() {
    let mut world = World::usual();
    (world.vault.record, world.vault.version) = (None, 0);
    world.conduct = at_finish(|vault, call, earlier| {
        vault.serve(call);
        vault.say = (earlier < 2).then_some(Answer::Again);
        Some(vault.serve(call).1)
    });
    // Under another id it would hear `exists`.
    assert_eq!(world.call(enroll(PASSWORD)).name(), "enrolled");
    assert_eq!(world.vault.opens, 3);
}

#[test]
fn a_password_that_was_given_up_before_its_finish_is_never_sent() {
    for (stretching, given_up_at) in [(0, 50), (200, 50), (200, 150)] {
        let mut world = World::new(1, GOOD, at_home());
        world.stretching_takes = ms(stretching);
        let password = typed("plum-tree-4");
        world.run(AppRequest::Recover { password }, ms(given_up_at));
        assert!(!world.session.is_in_doubt());
        // The old request's ticket and stretch arrive during the next.
        assert_eq!(key_of(world.recover(PASSWORD)), KEY);
        assert_eq!(world.vault.shares().len(), 1);
    }
}

/// See `journal/bugs/busy-site-hides-a-bad-pass.md`.
#[test]
fn one_busy_site_does_not_hide_that_the_others_turn_the_pass_down() {
    for (hint, expected) in [
        (Hint::BadPass, Obstacle::BadPass),
        (Hint::ExpiredPass, Obstacle::Credentials),
    ] {
        let mut world = World::usual();
        world.mood = Box::new(move |gateway, _| match gateway.site {
            HOME => Mood::Says(Hint::Overload),
            _ => Mood::Says(hint),
        });
        let outcome = world.recover(PASSWORD);
        let is_told = matches!(outcome, Outcome::Refused { reason } if reason == expected);
        assert!(is_told, "{outcome}");
    }
}
