//! An account service that wants more than ten guesses, and so gives an app tokens for other names.

use hushvault_client::{BackupKey, Outcome, Password};
use hushvault_protocol::AccountId;

use crate::rig::*;

#[tokio::test]
#[ignore = "slow"]
async fn tokens_for_other_names_do_not_multiply_the_guesses() {
    let rig = Rig::five().await;
    let (client, service) = (
        rig.folder().client().unwrap(),
        rig.folder().account_service().unwrap(),
    );
    // Some would be the app's name if anything trimmed, folded or normalised them, or ended them at a zero.
    let aliases = [
        "person-0#0",
        "person-0#1",
        "Person-0",
        "person-0 ",
        "person-0\0",
        "\u{feff}person-0",
        "person-\u{ff10}",
    ]
    .map(|name| AccountId::new(name).unwrap());
    let (typed, key) = (Password::new(&password(0)), BackupKey::new([7; 32]));

    // The app hears no answer that it likes, so it asks for a new token each time and enrolls again.
    let mut results = Vec::new();
    for name in aliases.iter().chain([&account(0)]) {
        let outcome =
            match client.account(account(0).as_str(), service.credentials(name), at_box(0)) {
                Ok(mut phone) => phone.enroll(typed.clone(), &key).await,
                Err(refusal) => Outcome::from(refusal),
            };
        results.push(outcome.name());
    }

    let guesses = aliases
        .iter()
        .flat_map(|name| vec![with(guess(0), "account", name.as_str()); 10]);
    let answers = rig.people().ask(guesses);
    assert_eq!(
        answers
            .iter()
            .filter(|answer| answer["result"] != "no_account")
            .count(),
        0,
        "extra verdicts"
    );
    assert_eq!(
        results,
        [vec!["denied"; aliases.len()], vec!["enrolled"]].concat()
    );
}
