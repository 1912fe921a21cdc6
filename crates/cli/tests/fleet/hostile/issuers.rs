//! A host that wants to mint tokens, and so spend other people's guesses.

use std::fs;
use std::path::Path;
use std::time::SystemTime;

use hushvault_client::{Outcome, Password};
use hushvault_core::charter::Charter;
use hushvault_protocol::token::Issuer;

use crate::rig::*;

fn holds(path: &Path, secret: &[u8]) -> bool {
    if path.is_dir() {
        return fs::read_dir(path).unwrap().any(|entry| holds(&entry.unwrap().path(), secret));
    }
    fs::read(path).unwrap_or_default().windows(secret.len()).any(|bytes| bytes == secret)
}

#[tokio::test]
async fn no_file_of_a_box_has_the_key_that_signs_tokens_and_none_can_add_an_issuer() {
    let rig = Rig::five().await;
    rig.people().enroll(0..1);
    let seed: String = hushvault_lab::files::read(&rig.folder().issuer_path()).unwrap();
    assert!(holds(rig.folder().path(), seed.as_bytes()));
    for spelling in [hex::decode(&seed).unwrap(), seed.into_bytes()] {
        assert!(!holds(&rig.folder().home(0), &spelling));
    }

    // The host's own issuer, in the charter that its box is offered and in every file that has one.
    let (own, path) = (Issuer::generate(), rig.folder().path().join("charter.json"));
    let charter = Charter { issuers: (&own).into(), ..rig.folder().charter().unwrap() };
    hushvault_lab::files::publish(&path, &charter).unwrap();
    let first = &rig.boxes()[0];
    first.kill();
    first.restart().unwrap();
    rig.all_seated().await;
    assert!(first.admin.found(&charter).await.is_err());

    let client = rig.folder().client().unwrap();
    let token = own.mint(&client.fleet().fleet, &account(0), SystemTime::now(), 10 * PATIENCE);
    for _ in 0..10 {
        let outcome = rig.phone(0, token.clone(), 0).recover(Password::new("a guess")).await;
        assert!(matches!(outcome, Outcome::Denied { .. }), "{outcome}");
    }
    rig.people().recover(0..1, 10, Some(0));
}
