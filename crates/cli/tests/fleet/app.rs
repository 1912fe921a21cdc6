//! What an app's engineers do: the examples.

#[allow(dead_code)]
#[path = "../../../client/examples/backup.rs"]
mod backup;
#[allow(dead_code)]
#[path = "../../../client/examples/issue_token.rs"]
mod issue_token;

use hushvault_client::Options;

use crate::rig::*;

#[tokio::test]
async fn the_examples_restore_a_backup_on_a_new_phone_with_a_token_from_a_jwt_library() {
    let rig = Rig::five().await;
    let (folder, name) = (rig.folder(), account(0));
    let (fleet, passes) = (folder.fleet_path(), folder.path().join("passes.json"));
    let phone = || {
        let credentials =
            issue_token::issue(&fleet, &folder.issuer_path(), &passes, name.as_str()).unwrap();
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
