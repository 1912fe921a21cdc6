//! The pepper's rules, against an account service that errs and a box that is broken.

mod spelling;

use ed25519_dalek::{Signer, SigningKey};
use hushvault_client::later_file::{self, NotTaken};
use hushvault_client::machine::{AppRequest, Fleet, Session};
use hushvault_client::pepper::{Pepper, PepperFingerprint, check};
use hushvault_client::{
    BackupKey, BadAccount, Credentials, FleetFile, Obstacle, Outcome, Stretching,
};
use hushvault_protocol::fleet::RootKey;
use hushvault_protocol::signed_file::SignedFile;
use hushvault_protocol::wire::Purpose;
use serde_json::json;

use crate::requests::{DEARER, change_to, key_of};
use crate::vault::{FLEET, KEY, PASSWORD, Vault, binding, pepper, record, record_with};
use crate::world::{World, at_home, credentials, fleet_file, honest, is_finish, ms, typed};

const NEW: &str = "quince-hedge-7";

fn other_pepper() -> Pepper {
    Pepper::new([0xb8; 32])
}

fn session(file: FleetFile, credentials: Credentials) -> Result<Session, BadAccount> {
    let fleet = Fleet::new(file).unwrap().into();
    Session::new(fleet, "ana", credentials, at_home(), &mut rand::rng())
}

/// Every request that tries a password or replaces a record, but for the repair.
fn requests() -> [AppRequest; 5] {
    let password = || typed(PASSWORD);
    [
        AppRequest::Recover {
            password: password(),
        },
        change_to(NEW),
        AppRequest::ReplaceKey {
            password: password(),
            key: BackupKey::new([6; 32]),
        },
        AppRequest::Erase {
            password: password(),
        },
        AppRequest::ResetPassword {
            key: BackupKey::new(KEY),
            new: typed(NEW),
        },
    ]
}

#[test]
fn the_pepper_is_no_part_of_the_token() {
    let word = credentials().expose();
    let read: Credentials = word.parse().unwrap();
    assert_eq!(read.pepper.as_ref().unwrap().expose(), pepper().expose());
    // Clients from before the pepper send all that follows the `~` to a box.
    assert_eq!(word.split_once('~').unwrap().1, credentials().token);
}

/// As when a proxy adds a pass and a pepper of its own, or a file has a note after the credentials.
#[test]
fn credentials_with_a_pepper_after_the_first_tilde_are_never_sent() {
    let word = credentials().expose();
    let (head, _) = word.split_once('~').unwrap();
    let in_hex = hex::encode(pepper().expose());
    for garbled in [
        format!("{head}~{word}"),
        format!("{word}~{head}"),
        format!("{word}\n{head}"),
        format!("{word} # {in_hex}"),
    ] {
        let refusal = session(fleet_file(), garbled.parse().unwrap()).err();
        assert!(
            matches!(refusal, Some(BadAccount::Credentials(_))),
            "{garbled}"
        );
    }
}

#[test]
fn a_record_with_another_pepper_or_none_gets_no_finish() {
    for theirs in [Some(other_pepper()), None] {
        for is_prepared in [false, true] {
            for request in requests() {
                let mut world = World::usual();
                let record = record_with(theirs.as_ref(), PASSWORD, Stretching::CHEAP, KEY);
                world.vault.write(Some(record));
                if is_prepared {
                    world.prepare(ms(3000));
                }
                let outcome = world.call(request);
                assert!(outcome.is_other_pepper(), "{outcome:?}");
                assert_eq!(outcome.name(), "denied");
                assert!(!world.seen.calls.iter().any(|call| is_finish(call)));
            }
        }
    }
}

#[test]
fn a_retry_sends_no_finish_once_the_record_has_another_pepper() {
    for request in requests() {
        let mut world = World::usual();
        let mut serve = honest();
        world.conduct = Box::new(move |vault, call| {
            if is_finish(call) && vault.version == 1 {
                let pepper = other_pepper();
                let record = record_with(Some(&pepper), PASSWORD, Stretching::CHEAP, KEY);
                vault.write(Some(record));
            }
            serve(vault, call)
        });
        let outcome = world.call(request);
        assert!(outcome.is_other_pepper(), "{outcome}");
        assert_eq!(world.session.receipt(), None);
        assert_eq!((world.vault.version, world.vault.wrong.len()), (2, 0));
    }
}

/// This one passed when the check had three bytes.
#[test]
fn a_pepper_chosen_to_pass_the_check_costs_no_guess() {
    let mut chosen = [0; 32];
    chosen[..4].copy_from_slice(&26_074_240_u32.to_be_bytes());
    let false_credentials = Credentials {
        pepper: Some(Pepper::new(chosen)),
        ..credentials()
    };
    let mut world = World::usual();
    world.session.renew(false_credentials).unwrap();
    assert!(world.recover(PASSWORD).is_other_pepper());
    world.session.renew(credentials()).unwrap();
    assert_eq!(key_of(world.recover(PASSWORD)), KEY);
    assert!(world.vault.wrong.is_empty());
}

#[test]
fn each_of_the_checks_sixteen_bytes_counts() {
    for at in 0..16 {
        let mut world = World::usual();
        let check = &mut world.vault.record.as_mut().unwrap().pepper_check;
        check.as_mut().unwrap().0[at] ^= 1;
        assert!(world.recover(PASSWORD).is_other_pepper());
    }
}

#[test]
fn a_wrong_pepper_between_two_tries_does_not_make_a_doubted_typo_cost_twice() {
    let mut world = World::usual();
    world.conduct = Box::new(|vault, call| {
        Vec::from_iter(Some(vault.serve(call)).filter(|_| !is_finish(call)))
    });
    assert_eq!(world.recover("typo").name(), "unknown");
    world.conduct = honest();
    let false_credentials = Credentials {
        pepper: Some(other_pepper()),
        ..credentials()
    };
    world.session.renew(false_credentials).unwrap();
    assert!(world.recover("typo").is_other_pepper());
    world.session.renew(credentials()).unwrap();
    assert_eq!(world.recover("typo").name(), "wrong");
    assert_eq!(world.vault.wrong.len(), 1);
}

#[test]
fn only_a_repair_with_the_key_replaces_such_a_record() {
    let mut world = World::usual();
    let stranded = record_with(Some(&other_pepper()), PASSWORD, Stretching::CHEAP, KEY);
    world.vault.write(Some(stranded));
    let repair = |key| AppRequest::Repair {
        key: BackupKey::new(key),
        new: typed(NEW),
    };
    assert_eq!(world.call(repair([6; 32])).name(), "invalid");
    assert_eq!(world.call(repair(KEY)).name(), "changed");
    assert_eq!(key_of(world.recover(NEW)), KEY);
    let repaired = world.vault.record.unwrap();
    assert_eq!(
        repaired.pepper_check,
        Some(check(&pepper(), &FLEET, &binding().account))
    );
}

#[test]
fn a_token_that_says_nothing_of_its_pepper_replaces_no_record() {
    let mut world = World::usual();
    let issuer = hushvault_edge::token::Issuer::from_seed([9; 32]);
    let token = issuer.mint_with_id(&FLEET, &binding().account, ms(0)..ms(1 << 40), [0; 12]);
    let untagged = Credentials {
        token,
        ..credentials()
    };
    world.session.renew(untagged).unwrap();
    let (key, new) = (BackupKey::new(KEY), typed(NEW));
    assert_eq!(world.call(AppRequest::Repair { key, new }).name(), "denied");
    assert_eq!(world.vault.opens, 0);
    let (key, password) = (BackupKey::new(KEY), typed(NEW));
    assert_eq!(
        world.call(AppRequest::Enroll { password, key }).name(),
        "exists"
    );
    assert_eq!(key_of(world.recover(PASSWORD)), KEY);
}

#[test]
fn a_ticket_from_before_a_repair_denies_nobody() {
    let mut world = World::usual();
    let stranded = record_with(Some(&other_pepper()), PASSWORD, Stretching::CHEAP, KEY);
    world.vault.write(Some(stranded));
    world.prepare(ms(3000));
    let repaired = record(PASSWORD, Stretching::CHEAP, KEY);
    world.vault.write(Some(repaired));
    assert_eq!(key_of(world.recover(PASSWORD)), KEY);
}

/// A box opens a plain exchange without a barrier, so the pepper that it names may be out of date.
#[test]
fn a_box_that_has_missed_a_repair_denies_nobody() {
    let mut world = World::usual();
    let stranded = record_with(Some(&other_pepper()), PASSWORD, Stretching::CHEAP, KEY);
    let mut lagging = Vault::enrolled(1);
    lagging.record = Some(stranded);
    world.vault.version += 1;
    world.conduct = Box::new(move |vault, call| match vault.purpose_of(call) {
        Some(Purpose::Exchange) => vec![lagging.serve(call)],
        _ => vec![vault.serve(call)],
    });
    assert_eq!(key_of(world.recover(PASSWORD)), KEY);
    assert_eq!((world.vault.tries.len(), world.vault.wrong.len()), (1, 0));
}

#[test]
fn the_apps_own_file_says_whether_credentials_need_a_pepper() {
    let bare = || Credentials {
        pepper: None,
        ..credentials()
    };
    let plain = || FleetFile {
        pepper: None,
        ..fleet_file()
    };
    for refusal in [
        session(fleet_file(), bare()).err(),
        session(plain(), credentials()).err(),
        World::usual().session.renew(bare()).err(),
    ] {
        assert!(matches!(refusal, Some(BadAccount::Pepper)));
    }
    assert!(session(plain(), bare()).is_ok());

    let file = json!(fleet_file());
    assert_eq!(file["version"], 4, "older clients must refuse it");
    for field in ["pepper", "least_stretching"] {
        let mut silent = file.clone();
        silent.as_object_mut().unwrap().remove(field);
        assert!(serde_json::from_value::<FleetFile>(silent).is_err());
    }
}

#[test]
fn a_cost_below_the_founders_gets_no_proof() {
    let more_lanes = Stretching { lanes: 2, ..DEARER };
    for cheaper in [Stretching::CHEAP, more_lanes] {
        let mut world = World::usual();
        let file = FleetFile {
            stretching: DEARER,
            least_stretching: DEARER,
            ..fleet_file()
        };
        world.session = session(file, credentials()).unwrap();
        world.vault.write(Some(record(PASSWORD, cheaper, KEY)));
        let Outcome::Refused { reason } = world.recover(PASSWORD) else {
            panic!("the phone took the cost")
        };
        assert_eq!((reason, world.vault.tries.len()), (Obstacle::Cost, 0));
    }
}

#[test]
fn no_file_that_a_broken_box_signs_lowers_the_pepper_or_the_cost() {
    let root = SigningKey::from_bytes(&[8; 32]);
    let shipped = FleetFile {
        root: Some(RootKey(root.verifying_key().to_bytes())),
        stretching: DEARER,
        least_stretching: DEARER,
        ..fleet_file()
    };
    let later = |change: fn(&mut FleetFile)| {
        let mut file = shipped.clone();
        file.serial += 1;
        change(&mut file);
        let signed = SignedFile::new(&file, |digest| root.sign(digest).to_bytes());
        later_file::verify(&signed, &shipped).err()
    };
    assert_eq!(later(|file| file.stretching.passes += 1), None);
    for refusal in [
        later(|file| file.pepper = None),
        later(|file| file.pepper = Some(PepperFingerprint([5; 32]))),
        later(|file| file.stretching.passes -= 1),
        later(|file| file.stretching.memory_kib -= 1),
        later(|file| file.stretching.lanes += 1),
        later(|file| file.least_stretching = Stretching::CHEAP),
    ] {
        assert_eq!(refusal, Some(NotTaken::Weaker));
    }
}

#[test]
fn no_signed_file_names_a_predecessor_or_drops_the_apps() {
    let root = SigningKey::from_bytes(&[8; 32]);
    let plain = FleetFile {
        root: Some(RootKey(root.verifying_key().to_bytes())),
        ..fleet_file()
    };
    let successor = FleetFile {
        predecessor: Some(fleet_file().into()),
        ..plain.clone()
    };
    let verify = |file, in_use| {
        let signed = SignedFile::new(file, |digest| root.sign(digest).to_bytes());
        later_file::verify(&signed, in_use)
    };
    assert_eq!(verify(&successor, &plain), Err(NotTaken::Predecessor));
    assert_eq!(verify(&plain, &successor), Ok(successor.clone()));
}
