//! What an app's engineers do: the examples, and the first contact.

#[allow(dead_code)]
#[path = "../../../client/examples/backup.rs"]
mod backup;
#[allow(dead_code)]
#[path = "../../../client/examples/issue_token.rs"]
mod issue_token;

use hushvault_client::transport::System;
use hushvault_client::{Client, Gateway, Options, Password};

use crate::rig::*;

#[tokio::test]
async fn the_examples_restore_a_backup_on_a_new_phone_with_a_token_from_a_jwt_library() {
    let rig = Rig::five().await;
    let (folder, name) = (rig.folder(), account(0));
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
    let upload = backup::back_up(phone(), &password(0), b"lunch at one")
        .await
        .unwrap();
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
