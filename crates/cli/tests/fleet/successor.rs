//! Two fleets, and an app whose file names one as the other's predecessor.

mod doubts;
mod erasures;
pub mod forgeries;
mod rollbacks;

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use hushvault_client::backup::{Backup, SecureStore};
use hushvault_client::transport::System;
use hushvault_client::{
    Account, BackupKey, Client, Credentials, FleetFile, Options, Outcome, Password,
};
use hushvault_kernel::amendment::{Inheritance, Provision};
use hushvault_protocol::moving::Predecessor;
use hushvault_protocol::scope::Scope;
use hushvault_protocol::wire::Objection;
use serde_json::{Value, json};
use tokio::sync::Notify;

use crate::by_hand::relay;
use crate::rig::*;

pub struct Fleets {
    pub old: Rig,
    pub new: Rig,
}

#[derive(Clone, Default)]
pub struct Keychain(Arc<Mutex<HashMap<String, String>>>);

impl SecureStore for Keychain {
    fn get(&self, item: &str) -> io::Result<Option<String>> {
        Ok(self.0.lock().unwrap().get(item).cloned())
    }

    fn set(&self, item: &str, text: &str) -> io::Result<()> {
        self.0.lock().unwrap().insert(item.into(), text.into());
        Ok(())
    }

    fn lock_folder(&self) -> Option<std::path::PathBuf> {
        None
    }
}

impl Fleets {
    /// On stand-ins, where a move takes one call. `hostile/tpm/moves.rs` has those on TPMs.
    pub async fn start() -> Self {
        let (old, new) = Rig::two(false).await;
        Self { old, new }
    }

    /// The new fleet's custodians name that fleet.
    async fn name(&self, from: Predecessor, is_gone: bool) {
        let order = Provision::Predecessor(Inheritance { from, is_gone });
        self.new.folder().amend(order).await.unwrap();
    }

    pub fn phone(&self, person: usize) -> Account {
        self.phone_with(person, PATIENCE, |_| ())
    }

    pub fn backup(&self, person: usize, keychain: &Keychain) -> Backup {
        let (client, credentials, options) = self.app(person, PATIENCE, |_| ());
        let grant = move |_| std::future::ready(Ok(credentials.clone().into()));
        let backup = client.backup(account(person).as_str(), keychain.clone(), grant);
        backup.with_options(options).with_password_check()
    }

    fn phone_with(
        &self,
        person: usize,
        deadline: Duration,
        edit: impl Fn(&mut FleetFile),
    ) -> Account {
        let (client, credentials, options) = self.app(person, deadline, edit);
        let mut phone = client
            .account(account(person).as_str(), credentials, options)
            .unwrap();
        phone.on_receipt(|_| ());
        phone
    }

    fn app(
        &self,
        person: usize,
        deadline: Duration,
        edit: impl Fn(&mut FleetFile),
    ) -> (Client, Credentials, Options) {
        let mut files = [&self.old, &self.new].map(|it| it.folder().fleet_file().unwrap());
        files.iter_mut().for_each(edit);
        let [old, mut file] = files;
        file.predecessor = Some(old.into());
        let for_the_old = self
            .old
            .folder()
            .account_service()
            .unwrap()
            .scoped(Scope::ALL);
        let credentials = Credentials {
            predecessor: Some(for_the_old.credentials(&account(person)).into()),
            ..self.new.credentials(person)
        };
        let options = Options {
            site: Some(person % 5),
            deadline,
            ..Options::default()
        };
        let client = Client::allowing_test_fleets(file, System).unwrap();
        (client, credentials, options)
    }

    /// The phone dies as it sends the call after so many. Says whether it had finished by then.
    async fn move_and_die(&self, person: usize, calls: usize) -> bool {
        let (sent, died) = (Arc::new(Mutex::new(Vec::new())), Arc::new(Notify::new()));
        let mut phone = self.phone_with(person, PATIENCE, |file| {
            let (sent, died) = (sent.clone(), died.clone());
            let real = file.sites[person % 5][0].datagrams.take().unwrap();
            let gateway = relay(real, move |bytes, from_phone| {
                // A probe is shorter.
                let mut sent = sent.lock().unwrap();
                if from_phone && bytes.len() > 100 && !sent.contains(&bytes[17..25].to_vec()) {
                    sent.push(bytes[17..25].to_vec());
                }
                if sent.len() > calls {
                    died.notify_one();
                }
                sent.len() <= calls
            });
            file.sites = vec![vec![gateway]; 5];
        });
        tokio::select! {
            outcome = phone.move_to_successor(typed(person)) => {
                assert_eq!(outcome.name(), "active", "{outcome}");
                true
            }
            () = died.notified() => false,
        }
    }

    /// Waits for these counts of the old fleet's accounts, the new fleet's, and the records parked there.
    pub async fn count(&self, expected: [u64; 3]) {
        let standing = |rig: &Rig| -> Value {
            let mut status = hushvault(["fleet", "status", "--json", "--dir"]);
            serde_json::from_slice(&run(status.arg(rig.folder().path()), "").stdout)
                .unwrap_or_default()
        };
        eventually(&format!("the fleets count {expected:?}"), async || {
            let (old, new) = (standing(&self.old), standing(&self.new));
            json!([old["accounts"], new["accounts"], new["parked"]]) == json!(expected)
        })
        .await;
    }
}

pub fn as_predecessor(rig: &Rig) -> Predecessor {
    let file = rig.folder().fleet_file().unwrap();
    Predecessor {
        fleet: file.fleet,
        root: file.root.unwrap(),
    }
}

pub fn typed(person: usize) -> Password {
    Password::new(&password(person))
}

pub fn key_of(person: usize) -> BackupKey {
    BackupKey::new(hex::FromHex::from_hex(key(person)).unwrap())
}

#[track_caller]
fn assert_is(outcome: Outcome, result: &str, guesses_left: u8) {
    assert_eq!(
        outcome.to_json(),
        json!({"result": result, "guesses_left": guesses_left})
    );
}

/// How many verdicts these guesses get from one box.
pub async fn guess_at(rig: &Rig, person: usize, only_box: usize, guesses: usize) -> usize {
    let mut verdicts = 0;
    for _ in 0..guesses {
        let mut phone = rig.phone(person, rig.token(person), only_box);
        let outcome = phone.recover(Password::new("a guess")).await;
        assert_ne!(outcome.name(), "unknown", "{outcome}");
        verdicts += usize::from(outcome.name() == "wrong");
    }
    verdicts
}

async fn guess_everywhere(rig: &Rig, person: usize, guesses: usize) -> usize {
    let at_each = (0..5).map(|number| guess_at(rig, person, number, guesses));
    futures_util::future::join_all(at_each)
        .await
        .into_iter()
        .sum()
}

#[tokio::test]
#[ignore = "slow"]
async fn an_account_is_served_by_whichever_fleet_has_it_and_keeps_its_count() {
    let fleets @ Fleets { old, new } = &Fleets::start().await;
    old.people().enroll(0..6);
    old.people().mistype(0..2, 9);
    old.people().lock(2);
    fleets.count([5, 0, 0]).await;

    // A second device has found the account in the old fleet, and holds a ticket there.
    let (mut phone, mut tablet) = (fleets.phone(0), fleets.phone(0));
    tablet.prepare().await;
    assert_eq!(phone.recover(typed(0)).await.to_json(), key_answer(0, 9));
    assert_eq!(phone.enroll(typed(0), &key_of(1)).await.name(), "exists");
    assert_is(phone.move_to_successor(typed(1)).await, "wrong", 8);
    assert!(phone.should_move() && tablet.should_move());
    assert_is(phone.move_to_successor(typed(0)).await, "active", 8);
    assert_eq!(tablet.recover(typed(0)).await.to_json(), key_answer(0, 8));
    assert!(!phone.should_move() && !tablet.should_move());
    for answer in old.people().ask([recover(0), status(0), enroll(0)]) {
        assert!(answer["reason"].as_str().unwrap().contains("has moved"));
    }

    // A token with no scope moves nothing, and that costs no guess.
    let (mut phone, mut unscoped) = (fleets.phone(1), new.credentials(1));
    unscoped.predecessor = Some(old.credentials(1).into());
    phone.renew(unscoped).unwrap();
    for password in [typed(0), typed(1)] {
        assert_eq!(phone.move_to_successor(password).await.name(), "denied");
    }

    // An erasure and a lockout outlive the old fleet.
    assert_eq!(fleets.phone(1).erase(typed(1)).await.name(), "erased");
    assert_eq!(fleets.phone(1).status().await.name(), "no_account");
    // That holds even if a stranger's record has come and gone in the new one.
    let mut phone = fleets.phone(1);
    new.people().enroll(1..2);
    phone.prepare().await;
    assert_eq!(phone.enroll(typed(1), &key_of(1)).await.name(), "exists");
    let erased = new.people().ask_one(with(recover(1), "op", "erase"));
    assert_eq!(erased["result"], "erased");
    assert_is(phone.enroll(typed(1), &key_of(1)).await, "enrolled", 9);
    assert_eq!(
        fleets.phone(2).enroll(typed(2), &key_of(2)).await.name(),
        "locked"
    );

    // A new name goes to the new fleet, and no older app gets it ten more guesses.
    assert_is(
        fleets.phone(9).enroll(typed(9), &key_of(9)).await,
        "enrolled",
        10,
    );
    assert_eq!(old.people().ask_one(enroll(9))["result"], "invalid");

    assert_eq!(fleets.phone(3).delete().await.name(), "locked");
    for rig in [old, new] {
        assert_eq!(rig.people().ask_one(status(3))["result"], "locked");
    }

    // A stranger's record in the new fleet is never tried, and takes nothing from the old.
    let squat = with(enroll(4), "password", "a-stranger's-guess");
    assert_eq!(new.people().ask_one(squat)["result"], "enrolled");
    let blocked = fleets.phone(4).move_to_successor(typed(4)).await;
    assert!(
        blocked.to_string().contains("stays in the old"),
        "{blocked}"
    );
    assert_eq!(
        fleets.phone(4).recover(typed(4)).await.to_json(),
        key_answer(4, 10)
    );

    // No voucher would fit a copy that was parked for another root.
    let root = new.folder().fleet_file().unwrap().root;
    let mut misled = fleets.phone_with(5, PATIENCE, |file| file.root = root);
    assert_eq!(misled.move_to_successor(typed(5)).await.name(), "invalid");

    let (mut phone, mut tablet) = (fleets.phone(5), fleets.phone(5));
    let both = tokio::join!(
        phone.move_to_successor(typed(5)),
        tablet.move_to_successor(typed(5))
    );
    assert_is(both.0, "active", 10);
    assert_is(both.1, "active", 10);
    fleets.count([1, 5, 0]).await;

    // Who has moved needs no old fleet. For anyone else, its silence is no evidence.
    old.servers().for_each(|it| it.kill());
    assert_eq!(
        fleets.phone(0).recover(typed(0)).await.to_json(),
        key_answer(0, 8)
    );
    assert_eq!(
        fleets.phone(9).recover(typed(9)).await.to_json(),
        key_answer(9, 10)
    );
    let brief = |person| fleets.phone_with(person, Duration::from_millis(500), |_| ());
    assert_eq!(brief(4).recover(typed(4)).await.name(), "refused");
    assert_eq!(
        brief(8).enroll(typed(8), &key_of(8)).await.name(),
        "refused"
    );
    assert_eq!(new.people().ask_one(status(4))["guesses_left"], 10);
}

/// See journal/bugs/a-fleet-that-is-left-out.md.
#[tokio::test]
#[ignore = "slow"]
async fn a_name_keeps_its_count_though_the_app_leaves_its_fleet_out() {
    let fleets = Fleets::start().await;
    let Fleets { old, new } = &fleets;
    let objects = |answer: Value, why: Objection| assert_eq!(answer["reason"], why.to_string());
    old.people().enroll(0..3);
    old.people().mistype(0..1, 9);
    old.people().lock(1);
    assert_is(
        fleets.phone(2).move_to_successor(typed(2)).await,
        "active",
        10,
    );

    // An app that names another predecessor moves nobody, and still serves those who came before the order.
    let (from, root) = (as_predecessor(old), as_predecessor(new).root);
    fleets.name(Predecessor { root, ..from }, false).await;
    objects(
        fleets.phone(0).move_to_successor(typed(0)).await.to_json(),
        Objection::Voucher,
    );
    objects(
        fleets.phone(5).enroll(typed(5), &key_of(5)).await.to_json(),
        Objection::Voucher,
    );
    assert_eq!(old.people().ask_one(status(5))["result"], "no_account");
    for (person, left) in [(0, 9), (2, 10)] {
        assert_eq!(
            fleets.phone(person).recover(typed(person)).await.to_json(),
            key_answer(person, left)
        );
    }

    fleets.name(from, false).await;
    for answer in new
        .people()
        .ask([status(0), recover(0), enroll(0), enroll(1)])
    {
        objects(answer, Objection::Parked);
    }
    assert_is(
        fleets.phone(0).move_to_successor(typed(0)).await,
        "active",
        9,
    );
    assert_is(
        fleets.phone(5).enroll(typed(5), &key_of(5)).await,
        "enrolled",
        10,
    );

    // A named predecessor's lock comes with any token.
    let for_the_status = |rig: &Rig| {
        let service = rig.folder().account_service().unwrap();
        service
            .scoped("status".parse().unwrap())
            .credentials(&account(1))
    };
    let (mut phone, mut credentials) = (fleets.phone(1), for_the_status(new));
    credentials.predecessor = Some(for_the_status(old).into());
    phone.renew(credentials).unwrap();
    eventually("the lock has come", async || {
        assert_eq!(phone.status().await.name(), "locked");
        new.people().ask_one(status(1))["result"] == "locked"
    })
    .await;

    // No name goes on to a third fleet past the first, which plays that part too.
    let onwards = Fleets {
        old: fleets.new,
        new: fleets.old,
    };
    objects(
        onwards
            .phone(6)
            .enroll(typed(6), &key_of(6))
            .await
            .to_json(),
        Objection::Parked,
    );

    let fleets = Fleets {
        old: onwards.new,
        new: onwards.old,
    };
    fleets.name(from, true).await;
    fleets.new.people().enroll(6..7);
    assert_eq!(fleets.new.people().ask_one(enroll(1))["result"], "locked");
}

/// See journal/bugs/a-fleet-that-is-left-out.md.
#[tokio::test]
#[ignore = "slow"]
#[should_panic(expected = "known issue")]
async fn a_name_keeps_its_count_though_neither_the_app_nor_the_custodians_name_its_fleet() {
    let Fleets { old, new } = &Fleets::start().await;
    old.people().enroll(0..1);
    old.people().mistype(0..1, 9);
    let enrolled = new.people().ask_one(enroll(0));
    assert_ne!(
        enrolled["guesses_left"], 10,
        "known issue: fleets never talk"
    );
}

/// See journal/bugs/prepared-app-hears-no-account.md.
#[tokio::test]
#[ignore = "slow"]
async fn an_old_app_that_was_prepared_before_a_move_hears_that_the_account_has_moved() {
    let fleets @ Fleets { old, .. } = &Fleets::start().await;
    old.people().enroll(0..1);
    let mut apps = [0, 1].map(|number| old.phone(0, old.token(0), number));
    for app in &mut apps {
        app.on_receipt(|_| ());
        app.prepare().await;
    }
    let moved = fleets.phone(0).move_to_successor(typed(0)).await;
    assert_is(moved, "active", 10);
    for outcome in [
        apps[0].recover(typed(0)).await,
        apps[1].erase(typed(0)).await,
    ] {
        assert_eq!(
            outcome.to_json()["reason"],
            Objection::Moved.to_string(),
            "{outcome}"
        );
    }
}

#[tokio::test]
#[ignore = "slow"]
async fn a_phone_that_dies_at_any_step_of_a_move_loses_no_key_and_leaves_ten_guesses() {
    let fleets @ Fleets { old, new } = &Fleets::start().await;
    let (mut found_in_old, mut found_between) = (0, 0);
    for person in 0.. {
        old.people().enroll(person..person + 1);
        let mut verdicts = guess_at(old, person, person % 5, person % 9).await;
        let has_finished = fleets.move_and_die(person, person + 1).await;
        let is_nowhere = |rig: &Rig| rig.people().ask_one(status(person))["result"] != "active";
        found_between += usize::from(is_nowhere(old) && is_nowhere(new));
        verdicts += guess_at(old, person, 0, 1).await + guess_at(new, person, 0, 1).await;

        let (mut phone, left) = (fleets.phone(person), 10 - verdicts as u8);
        assert_eq!(
            phone.recover(typed(person)).await.to_json(),
            key_answer(person, left)
        );
        found_in_old += usize::from(phone.should_move());
        // A copy that is parked by now must not come back.
        let other = || Password::new("fig-orchard-77");
        assert_eq!(
            phone.change_password(typed(person), other()).await.name(),
            "changed"
        );
        assert_is(phone.move_to_successor(other()).await, "active", left);
        assert_eq!(
            phone.recover(other()).await.to_json(),
            key_answer(person, left)
        );
        assert_eq!(verdicts + guess_everywhere(new, person, 3).await, 10);
        if has_finished {
            break;
        }
    }
    assert!(
        found_in_old >= 5 && found_between >= 2,
        "{found_in_old}, {found_between}"
    );
    fleets.count([0, 0, 0]).await;
}

#[tokio::test]
#[ignore = "slow"]
async fn attackers_who_guess_at_both_fleets_during_a_move_get_ten_verdicts_in_all() {
    let fleets @ Fleets { old, new } = &Fleets::start().await;
    old.people().enroll(0..16);
    let race = async |person: usize| {
        let attack = async |rig| {
            tokio::time::sleep(Duration::from_millis(60) * person as u32).await;
            guess_everywhere(rig, person, 1).await
        };
        let mut phone = fleets.phone(person);
        let (moved, at_old, at_new) = tokio::join!(
            phone.move_to_successor(typed(person)),
            attack(old),
            attack(new)
        );
        let left = 10 - (at_old + at_new) as u8;
        if left > 0 {
            assert_eq!(moved.name(), "active", "{moved}");
            assert_eq!(
                phone.recover(typed(person)).await.to_json(),
                key_answer(person, left)
            );
        }
        assert_eq!(guess_everywhere(old, person, 1).await, 0);
        assert_eq!(guess_everywhere(new, person, 3).await, usize::from(left));
    };
    futures_util::future::join_all((0..16).map(race)).await;
}
