//! The steps of a move by hand, as someone with tokens and no key would try them.

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use hushvault_client::pepper::Checks;
use hushvault_client::{Spelling, Stretching};
use hushvault_edge::envelope::TicketExt;
use hushvault_edge::password::NewRecordExt;
use hushvault_kernel::governance::budget::Budget;
use hushvault_protocol::Version;
use hushvault_protocol::exchange::Binding;
use hushvault_protocol::fleet::RootKey;
use hushvault_protocol::moving::{
    Destination, Move, Notice, Predecessor, RecordName, Voucher, Whereabouts,
};
use hushvault_protocol::wire::{Answer, Finish, NewRecord, Objection, Purpose};

use super::*;
use crate::by_hand::{Link, opening};

pub async fn take(rig: &Rig, step: Move) -> Result<Whereabouts, Objection> {
    take_with(rig, for_anything(rig), step).await
}

async fn take_with(rig: &Rig, token: String, step: Move) -> Result<Whereabouts, Objection> {
    match answer_to(rig, token, step).await {
        Answer::Whereabouts(whereabouts) => Ok(whereabouts),
        Answer::Invalid(objection) => Err(objection),
        other => panic!("{other:?}"),
    }
}

pub fn for_anything(rig: &Rig) -> String {
    let service = rig.folder().account_service().unwrap().scoped(Scope::ALL);
    service.credentials(&account(0)).token
}

pub async fn answer_to(rig: &Rig, token: String, step: Move) -> Answer {
    let mut link = Link::to(rig, 0).await;
    let Answer::Ticket(ticket) = link.ask(&opening(rig, token, Purpose::Move)).await else {
        panic!("there is no ticket")
    };
    let finish = ticket.seal(&Finish::Move(account(0), step), rand::random());
    link.ask(&finish).await
}

fn within(rig: &Rig, scope: &str) -> String {
    let mut token = hushvault(["token", account(0).as_str(), "--scope", scope, "--dir"]);
    stdout_of(run(token.arg(rig.folder().path()), ""))
}

async fn assert_spent(rig: &Rig, budget: Budget, amount: u64) {
    eventually("the budget shows what was spent", async || {
        let status = rig.boxes()[0].status().await;
        status.is_ok_and(|it| it.total(|log| log.spent[budget as usize]) == amount)
    })
    .await;
}

#[tokio::test]
#[ignore = "slow"]
async fn only_the_predecessors_own_voucher_brings_the_one_record_that_it_names_into_force() {
    use Whereabouts::{Arrived, Here, Left, Parked, Vacant};
    let fleets @ Fleets { old, new } = &Fleets::start().await;
    old.people().enroll(0..1);
    assert_eq!(guess_at(old, 0, 0, 7).await, 7);
    let [old_file, new_file] = [old, new].map(|it| it.folder().fleet_file().unwrap());
    let [in_old, in_new] = [old_file.fleet, new_file.fleet].map(|fleet| Binding {
        fleet,
        account: account(0),
    });
    let from = as_predecessor(old);
    let one_token = for_anything(new);
    let park = |person, version| {
        let (key, pepper, cost) = (key_of(person), new.credentials(0).pepper, Stretching::CHEAP);
        let stretched = typed(person).stretch(&in_new.fleet, &account(0), pepper.as_ref(), cost);
        let check = Checks::new(pepper.as_ref(), &in_new).of(Spelling::Folded);
        let record = NewRecord::new(&in_new, &stretched.unwrap(), cost, check, &key);
        let id = key.parking_id(&in_new, version);
        let park = Move::Park {
            id,
            from,
            version,
            record,
        };
        take_with(new, one_token.clone(), park)
    };
    let leave = |person: Option<usize>, version| {
        let to = Destination::new(
            &in_new.fleet,
            person
                .map(|it| key_of(it).parking_id(&in_new, version))
                .as_ref(),
        );
        let secret = person.map(|it| key_of(it).reset_secret(&in_old));
        take(
            old,
            Move::Leave {
                version,
                to,
                secret,
            },
        )
    };
    let arrive = |from, voucher| take(new, Move::Arrive { from, voucher });

    // A copy of another key gives way only to the old fleet's notice that it is out of date.
    assert_eq!(park(1, 0).await, Ok(Parked));
    assert!(matches!(park(0, 1).await, Ok(Vacant(_))));
    let Ok(Whereabouts::Stayed(notice)) = take(old, Move::Ask).await else {
        panic!("there is no notice")
    };
    let tell = |notice| take(new, Move::Tell { from, notice });
    for version in [None, Some(2)] {
        assert_eq!(
            tell(Notice { version, ..notice }).await,
            Err(Objection::Voucher)
        );
    }
    assert!(matches!(tell(notice).await, Ok(Vacant(_))));
    assert_eq!(park(0, 1).await, Ok(Parked));
    assert_eq!(park(0, 1).await, Ok(Parked));
    assert!(matches!(park(1, 0).await, Ok(Vacant(_))));
    assert!(matches!(park(1, 9).await, Ok(Vacant(_))));
    assert!(matches!(tell(notice).await, Ok(Vacant(_))));
    assert_spent(new, Budget::Deletions, 1).await;
    fleets.count([1, 0, 1]).await;

    // A name that had left for nowhere could never be deleted, nor start again.
    let sign_in = within(new, "enroll recover change erase reset");
    let token = sign_in.parse::<Credentials>().unwrap().token;
    let astray = Move::Leave {
        version: 3,
        to: Destination([0; _]),
        secret: None,
    };
    for token in [token, new.token(0)] {
        let answer = answer_to(new, token, astray.clone()).await;
        assert!(matches!(answer, Answer::Denied(_)), "{answer:?}");
    }

    assert_eq!(leave(None, 1).await, Err(Objection::OtherKey));
    assert_eq!(leave(Some(1), 1).await, Err(Objection::OtherKey));
    assert_eq!(leave(None, 0).await, Ok(Here(1)));
    assert_eq!(leave(Some(0), 2).await, Ok(Here(1)));
    let Ok(Left(voucher)) = leave(Some(0), 1).await else {
        panic!("the account has not left")
    };
    assert_eq!(leave(None, 2).await, Ok(Left(voucher)));
    // `locked` would say that the key is gone, and would strand it.
    let deleted = old.people().ask_one(with(status(0), "op", "delete"));
    assert_ne!(deleted["result"], "locked");
    assert_spent(old, Budget::Allowance, 7).await;

    let over_the_only_copy = with(enroll(0), "credentials", within(new, "enroll"));
    assert_eq!(new.people().ask_one(over_the_only_copy)["result"], "denied");
    let refused = new.people().ask_one(with(enroll(0), "key", key(1)));
    assert_eq!(refused["reason"], Objection::Parked.to_string());

    // Both fleets lose power while the key is in neither.
    for rig in [old, new] {
        futures_util::future::join_all(rig.boxes().iter().map(|it| it.stop())).await;
        rig.boxes().iter().for_each(|it| it.restart().unwrap());
        rig.reopen().await.unwrap();
        rig.all_seated().await;
    }
    fleets.count([0, 0, 1]).await;
    assert_eq!(leave(Some(0), 1).await, Ok(Left(voucher)));

    let generous = Voucher {
        guesses_left: 10,
        ..voucher
    };
    assert_eq!(arrive(from, generous).await, Err(Objection::Voucher));
    let forger = Ed25519KeyPair::generate().unwrap();
    let root = RootKey(forger.public_key().as_ref().try_into().unwrap());
    let signature = forger.sign(&Voucher::digest(&from.fleet, &account(0), voucher.to, 10));
    let signature = signature.as_ref().try_into().unwrap();
    let forged = arrive(
        Predecessor { root, ..from },
        Voucher {
            signature,
            ..generous
        },
    );
    assert!(matches!(forged.await, Ok(Vacant(_))));
    assert_eq!(guess_everywhere(new, 0, 1).await, 0);

    for _ in 0..2 {
        assert_eq!(arrive(from, voucher).await, Ok(Arrived));
        new.people().recover(0..1, 3, None);
    }
    // No replay brings back a record that has been erased since.
    assert_eq!(fleets.phone(0).erase(typed(0)).await.name(), "erased");
    assert!(matches!(park(0, 1).await, Ok(Vacant(_))));
    assert_eq!(arrive(from, voucher).await, Ok(Arrived));
    assert_eq!(fleets.phone(0).status().await.name(), "no_account");
    fleets.count([0, 0, 0]).await;
}

/// As a released app does for person 0's first record. Says whether it may leave, or must come again later.
pub async fn park_by_version(fleets: &Fleets) -> bool {
    match answer_to(
        &fleets.new,
        for_anything(&fleets.new),
        parking(typed(0), 0, 1, fleets),
    )
    .await
    {
        Answer::Whereabouts(Whereabouts::Parked) => true,
        Answer::AllowanceSpent => false,
        other => panic!("{other:?}"),
    }
}

async fn park_a_copy_under(
    password: Password,
    person: usize,
    version: Version,
    fleets: &Fleets,
) -> Whereabouts {
    take(&fleets.new, parking(password, person, version, fleets))
        .await
        .unwrap()
}

/// With the pepper of this person, and as a copy of this version.
fn parking(
    password: Password,
    person: usize,
    version: Version,
    Fleets { old, new }: &Fleets,
) -> Move {
    let pepper = new.credentials(person).pepper;
    let binding = Binding {
        fleet: new.folder().fleet_file().unwrap().fleet,
        account: account(0),
    };
    let (from, key, cost) = (as_predecessor(old), key_of(0), Stretching::CHEAP);
    let stretched = password.stretch(&binding.fleet, &account(0), pepper.as_ref(), cost);
    let check = Checks::new(pepper.as_ref(), &binding).of(Spelling::Folded);
    Move::Park {
        id: key.parking_id(&binding, version),
        from,
        version,
        record: NewRecord::new(&binding, &stretched.unwrap(), cost, check, &key),
    }
}

/// See journal/bugs/stale-copy-arrives.md. Only a rollback of the old fleet gives one version two passwords.
#[tokio::test]
#[ignore = "slow"]
async fn a_move_brings_its_own_copy_into_force_and_not_an_abandoned_one_of_the_same_version() {
    let fleets = &Fleets::start().await;
    fleets.old.people().enroll(0..1);
    let heard = park_a_copy_under(typed(1), 0, 1, fleets).await;
    assert_eq!(heard, Whereabouts::Parked);
    let mut phone = fleets.phone(0);
    assert_is(phone.move_to_successor(typed(0)).await, "active", 10);
    assert_eq!(phone.recover(typed(0)).await.to_json(), key_answer(0, 10));
    assert_spent(&fleets.new, Budget::Deletions, 1).await;
}

#[tokio::test]
#[ignore = "slow"]
async fn no_move_leaves_for_a_copy_under_another_pepper() {
    let fleets = &Fleets::start().await;
    fleets.old.people().enroll(0..1);
    let heard = park_a_copy_under(typed(0), 1, 1, fleets).await;
    assert_eq!(heard, Whereabouts::Parked);
    let mut phone = fleets.phone(0);
    assert_eq!(phone.move_to_successor(typed(0)).await.name(), "invalid");
    assert_eq!(phone.recover(typed(0)).await.to_json(), key_answer(0, 10));
    let reset = phone.reset_password(&key_of(0), typed(0)).await;
    assert_eq!(reset.name(), "changed");
    assert_is(phone.move_to_successor(typed(0)).await, "active", 10);
    assert_eq!(phone.recover(typed(0)).await.to_json(), key_answer(0, 10));
}

/// See journal/bugs/copy-blocks-a-move.md. The copy is of a version that a rollback of the old fleet has undone.
#[tokio::test]
#[ignore = "slow"]
async fn a_copy_from_before_a_rollback_of_the_old_fleet_blocks_no_move() {
    let fleets = &Fleets::start().await;
    fleets.old.people().enroll(0..1);
    let heard = park_a_copy_under(typed(1), 0, 2, fleets).await;
    assert_eq!(heard, Whereabouts::Parked);
    let mut phone = fleets.phone(0);
    let moved = phone.move_to_successor(typed(0)).await;
    assert_eq!(phone.recover(typed(0)).await.to_json(), key_answer(0, 10));
    assert_eq!(moved.name(), "active", "{moved}");
}

/// As a released app does for person 0's first record. Says whether it has left.
pub async fn leave_by_version(fleets: &Fleets) -> bool {
    leave_as(None, fleets).await.is_some()
}

/// Person 0's first record leaves, by this name or else by its version.
pub async fn leave_as(record: Option<RecordName>, Fleets { old, new }: &Fleets) -> Option<Voucher> {
    let [in_old, in_new] = [old, new].map(|it| Binding {
        fleet: it.folder().fleet_file().unwrap().fleet,
        account: account(0),
    });
    let to = Destination::new(&in_new.fleet, Some(&key_of(0).parking_id(&in_new, 1)));
    let (version, secret) = (1, key_of(0).reset_secret(&in_old));
    let leave = match record {
        Some(record) => Move::LeaveAs {
            version,
            record,
            to,
            secret,
        },
        None => Move::Leave {
            version,
            to,
            secret: Some(secret),
        },
    };
    match take(old, leave).await {
        Ok(Whereabouts::Left(voucher)) => Some(voucher),
        _ => None,
    }
}

/// See journal/bugs/stale-copy-arrives.md. The copy is of a record that restored stand-ins have undone.
#[tokio::test]
#[ignore = "slow"]
async fn an_older_apps_move_after_restored_stand_ins_undoes_no_later_change() {
    let fleets = &Fleets::start().await;
    fleets.old.people().enroll(0..1);
    let heard = park_a_copy_under(typed(1), 0, 1, fleets).await;
    assert_eq!(heard, Whereabouts::Parked);
    assert!(park_by_version(fleets).await && leave_by_version(fleets).await);
    let heard = fleets.phone(0).recover(typed(0)).await;
    assert_eq!(heard.name(), "key", "{heard}");
}

/// See journal/bugs/successor-is-rolled-back.md. The name leaves for a copy that is not there, as after such a rollback.
#[tokio::test]
#[ignore = "slow"]
#[should_panic(expected = "known issue")]
async fn a_name_that_is_stranded_between_the_fleets_is_deleted_while_the_old_one_counts() {
    let fleets @ Fleets { old, new } = &Fleets::start().await;
    old.people().enroll(0..1);
    fleets.name(as_predecessor(old), false).await;
    assert!(leave_by_version(fleets).await);
    let alone = || new.people().ask_one(with(status(0), "op", "delete"))["result"].take();
    let before = [fleets.phone(0).delete().await.name().into(), alone()];
    fleets.name(as_predecessor(old), true).await;
    eventually("the order lets it be deleted", async || alone() == "locked").await;
    assert!(before.contains(&"locked".into()), "known issue: {before:?}");
}
