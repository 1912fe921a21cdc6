//! `docs/vectors.json` was computed by a separate implementation, in JavaScript. Never regenerate it to make
//! a test pass: whatever changed would make enrolled people's passwords wrong.

use hushvault_client::pepper::{Checks, PepperSecret};
use hushvault_client::{AccountId, Password, Spelling, Stretching};
use hushvault_edge::exchange::Prover;
use hushvault_protocol::exchange::{Binding, BoxExchange};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use sha2::{Digest, Sha256};

fn vectors() -> Value {
    serde_json::from_str(include_str!("../../../docs/vectors.json")).unwrap()
}

fn field<T: DeserializeOwned>(vector: &Value, name: &str) -> T {
    serde_json::from_value(vector[name].clone()).unwrap()
}

fn entropy(vector: &Value, name: &str) -> [u8; 64] {
    hex::FromHex::from_hex(field::<String>(vector, name)).unwrap()
}

#[test]
fn every_step_from_password_to_key_matches_the_published_vectors() {
    for vector in &field::<Vec<Value>>(&vectors(), "exchanges") {
        let account = AccountId::new(field::<String>(vector, "account")).unwrap();
        let binding = Binding {
            fleet: field(vector, "fleet"),
            account,
        };
        let typed = Password::new(&field::<String>(vector, "password"));
        let pepper = field::<Option<PepperSecret>>(vector, "pepper_secret").map(|secret| {
            assert_eq!(secret.fingerprint(), field(vector, "fingerprint"));
            secret.pepper_of(&binding.fleet, &binding.account)
        });
        let password = typed
            .stretch_as(
                Spelling::Nfkc,
                &binding.fleet,
                &binding.account,
                pepper.as_ref(),
                field(vector, "stretching"),
            )
            .unwrap();
        let (verifier, wrapped) = (
            password.verifier(),
            password.wrap(&field(vector, "backup_key")),
        );

        let attempt = Prover::new(password.clone(), &entropy(vector, "client_entropy"));
        let share = attempt.share();
        let at_box = BoxExchange::open(verifier.clone(), &entropy(vector, "box_entropy"));
        let box_share = at_box.share();
        let (at_client, proof) = attempt.prove(&binding, &box_share).unwrap();
        let (expected, reply) = at_box.finish(&binding, &share).unwrap();
        let (box_proof, parcel) = reply.release(&wrapped);
        let key = password
            .unwrap(&at_client.open(&box_proof, &parcel).unwrap())
            .unwrap();

        for (name, computed) in [
            (
                "normalised",
                json!(hex::encode(typed.spelt(Spelling::Nfkc))),
            ),
            ("pepper", json!(pepper)),
            (
                "pepper_check",
                json!(Checks::new(pepper.as_ref(), &binding).of(Spelling::Nfkc)),
            ),
            ("verifier", json!(verifier)),
            ("wrapped_key", json!(wrapped)),
            ("box_share", json!(box_share)),
            ("client_share", json!(share)),
            ("client_proof", json!(proof)),
            ("client_proof", json!(expected)),
            ("box_proof", json!(box_proof)),
            ("parcel", json!(parcel)),
            ("backup_key", json!(key)),
        ] {
            assert_eq!(computed, vector[name], "{name}");
        }
    }
}

#[test]
fn the_standard_and_cheap_costs_are_frozen() {
    let exchanges = &vectors()["exchanges"];
    assert_eq!(Stretching::STANDARD, field(&exchanges[0], "stretching"));
    assert_eq!(Stretching::CHEAP, field(&exchanges[1], "stretching"));
}

#[test]
fn every_character_is_normalised_as_in_unicode_14() {
    let vectors = &vectors()["normalisation"];
    for vector in &field::<Vec<Value>>(vectors, "texts") {
        let password = Password::new(&field::<String>(vector, "typed"));
        assert_eq!(
            hex::encode(password.spelt(Spelling::Nfkc)),
            vector["normalised"]
        );
    }
    let mut hash = Sha256::new();
    for character in char::MIN..=char::MAX {
        hash.update(Password::new(&format!("a{character}\u{323}\u{307}")).spelt(Spelling::Nfkc));
    }
    assert_eq!(hex::encode(hash.finalize()), vectors["every_character"]);
}

#[test]
fn what_keyboards_vary_is_folded_as_published() {
    let vectors = &vectors()["folding"];
    for vector in &field::<Vec<Value>>(vectors, "texts") {
        let password = Password::new(&field::<String>(vector, "typed"));
        assert_eq!(password.expose(), vector["folded"]);
    }
}

#[test]
#[ignore = "slow"]
fn every_character_is_folded_as_published_and_folding_again_changes_nothing() {
    let vectors = &vectors()["folding"];
    let mut hash = Sha256::new();
    for character in char::MIN..=char::MAX {
        let password = Password::new(&format!("{character}a{character}\u{323}{character}"));
        assert_eq!(Password::new(password.expose()).expose(), password.expose());
        hash.update(password.expose());
    }
    assert_eq!(hex::encode(hash.finalize()), vectors["every_character"]);
}

#[test]
fn a_folded_record_has_the_published_check() {
    let (vector, checks) = (&vectors()["exchanges"][3], &vectors()["folding"]["checks"]);
    let binding = Binding {
        fleet: field(vector, "fleet"),
        account: field(vector, "account"),
    };
    for (name, pepper) in [("peppered", Some(field(vector, "pepper"))), ("plain", None)] {
        let check = Checks::new(pepper.as_ref(), &binding).of(Spelling::Folded);
        assert_eq!(json!(check), checks[name]);
    }
}
