//! What an app's engineers do: the examples, and rotating the token key.

#[allow(dead_code)]
#[path = "../../../client/examples/backup.rs"]
mod backup;
#[allow(dead_code)]
#[path = "../../../client/examples/issue_token.rs"]
mod issue_token;

use std::fs;
use std::path::Path;

use hushvault_client::{Options, Outcome, Password};
use serde_json::{Value, json};

use crate::rig::*;

const KEY_FILE: &str = "token-keys.json";

fn issue(rig: &Rig, keys: &Path) -> String {
    issue_token::issue(&rig.folder().fleet_path(), keys, account(0).as_str()).unwrap()
}

fn at_box(number: usize) -> Options {
    Options { only_box: Some(number), deadline: PATIENCE, ..Options::default() }
}

#[tokio::test]
async fn the_examples_restore_a_backup_on_a_new_phone_with_a_token_from_a_jwt_library() {
    let rig = Rig::five().await;
    let (token, phone) =
        (issue(&rig, &rig.folder().path().join(KEY_FILE)), || rig.folder().client().unwrap());
    let upload = backup::back_up(&phone(), &token, &password(0), b"lunch at one").await.unwrap();
    assert!(!upload.windows(5).any(|bytes| bytes == b"lunch"));
    assert!(backup::restore(&phone(), &token, ["a typo"], &upload).await.is_err());
    let chats = backup::restore(&phone(), &token, ["a typo", &password(0)], &upload).await.unwrap();
    assert_eq!(chats, b"lunch at one");
}

/// Follows `docs/apps.md`, one box at a time. After each step, every live token must work at every box.
#[tokio::test]
async fn the_token_key_rotates_and_no_live_token_is_ever_denied() {
    let rig = Rig::five().await;
    rig.people().enroll(0..1);
    let (client, service) = (rig.folder().client().unwrap(), rig.folder().path().join(KEY_FILE));
    let old_key = serde_json::from_slice::<Value>(&fs::read(&service).unwrap()).unwrap()[0].take();
    let new_key = json!({"kid": "2", "secret": key(7)});
    let old_token = issue(&rig, &service);
    fs::write(&service, json!([new_key]).to_string()).unwrap();
    let new_token = issue(&rig, &service);

    let is_denied =
        async |token: &str, at| matches!(client.status(token, &at_box(at)).await, Outcome::Denied { .. });
    let is_served_everywhere = async |token: &str| {
        for at in 0..5 {
            let outcome = client.recover(token, Password::new(&password(0)), &at_box(at)).await;
            assert!(matches!(outcome, Outcome::Key { .. }), "box {at}: {outcome}");
        }
    };
    for (keys, live, watched, denied) in [
        (json!([old_key, new_key]), &old_token, &new_token, false),
        (json!([new_key]), &new_token, &old_token, true),
    ] {
        for at in 0..5 {
            assert_ne!(is_denied(watched, at).await, denied);
            fs::write(rig.folder().home(at).join(KEY_FILE), keys.to_string()).unwrap();
            eventually("the box has read its keys", async || {
                let done = is_denied(watched, at).await == denied;
                is_served_everywhere(live).await;
                done
            })
            .await;
        }
    }
}
