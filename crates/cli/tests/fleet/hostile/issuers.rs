//! A host that wants to mint tokens, and so spend other people's guesses.

use std::fs;
use std::path::Path;
use std::time::SystemTime;

use hushvault_client::{Outcome, Password};
use hushvault_edge::envelope::TicketExt;
use hushvault_edge::token::Issuer;
use hushvault_kernel::governance::Charter;
use hushvault_protocol::exchange::{Proof, Share};
use hushvault_protocol::wire::{Aim, Answer, Finish, Purpose, Try};

use crate::by_hand::{Link, opening};
use crate::custodians::{FOUNDERS, order, say};
use crate::rig::*;

fn holds(path: &Path, secret: &[u8]) -> bool {
    if path.is_dir() {
        return fs::read_dir(path)
            .unwrap()
            .any(|entry| holds(&entry.unwrap().path(), secret));
    }
    fs::read(path)
        .unwrap_or_default()
        .windows(secret.len())
        .any(|bytes| bytes == secret)
}

#[tokio::test]
#[ignore = "slow"]
async fn no_file_of_a_box_has_the_key_that_signs_tokens_and_none_can_add_an_issuer() {
    let rig = Rig::five().await;
    rig.people().enroll(0..1);
    let seed: String = hushvault_lab::files::read(&rig.folder().issuer_path()).unwrap();
    assert!(holds(rig.folder().path(), seed.as_bytes()));
    for spelling in [hex::decode(&seed).unwrap(), seed.into_bytes()] {
        assert!(!holds(&rig.folder().home(0), &spelling));
    }

    // The host's own issuer, in the charter that its box is offered and in every file that has one.
    let own = Issuer::generate();
    let charter = Charter {
        issuers: (&own).into(),
        ..rig.folder().charter().unwrap()
    };
    rig.folder().write_charter(charter.clone()).unwrap();
    let charter = hushvault_lab::ceremony::sign(charter, &rig.folder().custodians().unwrap());
    let first = &rig.boxes()[0];
    first.kill();
    first.restart().unwrap();
    rig.all_seated().await;
    assert!(first.admin.found(&charter).await.is_err());

    let client = rig.folder().client().unwrap();
    let token = own.mint(
        &client.fleet().fleet,
        &account(0),
        SystemTime::now(),
        10 * PATIENCE,
    );
    for _ in 0..10 {
        let outcome = rig
            .phone(0, token.clone(), 0)
            .recover(Password::new("a guess"))
            .await;
        assert!(matches!(outcome, Outcome::Denied { .. }), "{outcome}");
    }
    rig.people().recover(0..1, 10, Some(0));
}

/// Whoever has the issuer's key can save up a ticket for every account, and a host can stop the clock that ends them.
#[tokio::test]
#[ignore = "slow"]
async fn tickets_that_were_saved_up_are_worthless_once_their_issuer_is_retired() {
    let rig = Rig::five().await;
    rig.people().enroll(0..1);
    let open = async |token, purpose| {
        Link::to(&rig, 0)
            .await
            .ask(&opening(&rig, token, purpose))
            .await
    };
    let Answer::Exchange { ticket, .. } = open(rig.token(0), Purpose::Exchange).await else {
        panic!("the token is good")
    };
    let Answer::Ticket(for_a_write) = open(rig.token(0), Purpose::Write).await else {
        panic!("the token is good")
    };

    let new_key = say(&rig, "make issuer new.key");
    stdout_of(order(&rig, &format!("issuers --keys {new_key}"), &FOUNDERS));
    eventually("the old issuer is denied", async || {
        matches!(
            open(rig.token(0), Purpose::Exchange).await,
            Answer::Denied(_)
        )
    })
    .await;

    let share = Share(curve25519_dalek::constants::RISTRETTO_BASEPOINT_COMPRESSED.0);
    let proof = Proof::new([17; 32]);
    let guess = Try {
        account: account(0),
        share,
        proof,
        aim: Aim::Recover,
        earlier: Vec::new(),
    };
    for (ticket, finish) in [(for_a_write, Finish::Delete), (ticket, Finish::Try(guess))] {
        let answer = Link::to(&rig, 0)
            .await
            .ask(&ticket.seal(&finish, rand::random()))
            .await;
        assert!(matches!(answer, Answer::Again), "{answer:?}");
    }
    fs::rename(
        rig.folder().path().join("new.key"),
        rig.folder().issuer_path(),
    )
    .unwrap();
    rig.people().recover(0..1, 10, Some(0));
}
