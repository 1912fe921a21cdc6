//! What an app's engineers do: the examples.

#[allow(dead_code)]
#[path = "../../../client/examples/backup.rs"]
mod backup;
#[allow(dead_code)]
#[path = "../../../client/examples/issue_token.rs"]
mod issue_token;

use hushvault_client::SignIn;

use crate::rig::*;

#[tokio::test]
async fn the_examples_restore_a_backup_on_a_new_phone_with_a_token_from_a_jwt_library() {
    let rig = Rig::five().await;
    let (folder, phone) = (rig.folder(), || rig.folder().client().unwrap());
    let token = issue_token::issue(&folder.fleet_path(), &folder.issuer_path(), account(0).as_str()).unwrap();
    let who = SignIn::new(account(0), token);
    let upload = backup::back_up(&phone(), &who, &password(0), b"lunch at one").await.unwrap();
    assert!(!upload.windows(5).any(|bytes| bytes == b"lunch"));
    assert!(backup::restore(&phone(), &who, ["a typo"], &upload).await.is_err());
    let chats = backup::restore(&phone(), &who, ["a typo", &password(0)], &upload).await.unwrap();
    assert_eq!(chats, b"lunch at one");
}
