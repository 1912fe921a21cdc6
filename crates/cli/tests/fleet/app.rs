//! What an app's engineers do: the examples, and the first contact.

#[allow(dead_code)]
#[path = "../../../client/examples/account.rs"]
mod backup;
#[allow(dead_code)]
#[path = "../../../client/examples/issue_token.rs"]
mod issue_token;

use hushvault_client::transport::System;
use hushvault_client::{Client, Gateway, Options, Outcome, Password};

use crate::rig::*;

#[tokio::test]
async fn the_examples_restore_a_backup_on_a_new_phone_with_a_token_from_a_jwt_library() {
    let rig = Rig::five().await;
    let (folder, name) = (rig.folder(), account(0));
    let storage = folder.path().join("phone");
    let phone = || {
        let credentials = issue_token::issue(folder.path(), name.as_str()).unwrap();
        let client = folder.client().unwrap();
        client
            .account(
                name.as_str(),
                credentials.parse().unwrap(),
                Options::default(),
            )
            .unwrap()
    };
    let old_phone = || {
        let mut account = phone();
        account
            .keep_receipts_in(&storage)
            .map(|()| account)
            .unwrap()
    };
    let back_up = async || {
        backup::back_up(old_phone(), &storage, &password(1), b"lunch at one")
            .await
            .unwrap()
    };
    let upload = back_up().await;
    // The app ends before it has shown the result of a change, and is run again.
    let [current, new] = [1, 2].map(|it| Password::new(&password(it)));
    drop(old_phone().change_password(current, new).await);
    assert!(old_phone().receipt().is_some());
    back_up().await;
    backup::change_password(old_phone(), &password(1), &password(0))
        .await
        .unwrap();
    assert!(old_phone().receipt().is_none());
    assert!(matches!(
        phone().status().await,
        Outcome::Active {
            guesses_left: 10,
            ..
        }
    ));

    assert!(!upload.windows(5).any(|bytes| bytes == b"lunch"));
    assert!(backup::restore(phone(), ["a typo"], &upload).await.is_err());
    let chats = backup::restore(phone(), ["a typo", &password(0)], &upload)
        .await
        .unwrap();
    assert_eq!(chats, b"lunch at one");
}

/// The name resolves nowhere, and the first address swallows whatever it is sent.
#[tokio::test]
async fn a_phone_finds_its_gateway_by_the_one_address_in_the_fleet_file_that_works() {
    let rig = Rig::five().await;
    rig.people().enroll(0..1);
    let port = rig.layout().gateways[0].port;
    let _silent = std::net::UdpSocket::bind(("127.0.0.2", port)).unwrap();
    let mut fleet = rig.folder().fleet_file().unwrap();
    fleet.sites = vec![vec![Gateway {
        url: "https://vault.invalid:1".into(),
        datagrams: Some(format!("vault.invalid:{port}")),
        addresses: vec![[127, 0, 0, 2].into(), [127, 0, 0, 1].into()],
    }]];
    let options = Options {
        deadline: PATIENCE,
        ..Options::default()
    };
    let client = Client::allowing_test_fleets(fleet, System).unwrap();
    let mut phone = client
        .account(account(0).as_str(), rig.credentials(0), options)
        .unwrap();
    let outcome = phone.recover(Password::new(&password(0))).await;
    assert_eq!(outcome.to_json()["key"], key(0));
}
