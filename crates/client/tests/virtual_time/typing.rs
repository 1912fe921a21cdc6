//! What the network and the fleet see of a person who types. The clock is virtual, and the stretching real.

use std::time::Duration;

use hushvault_client::{Account, Client, Field, FleetFile, Options, Outcome, Password, Stretching};
use tokio::time::{Instant, sleep, sleep_until};

use crate::addresses::{ALL_WAYS, HEALTHY, Host, Network, V4, V6, Ways};
use crate::requests::key_of;
use crate::vault::{KEY, PASSWORD, record};
use crate::world::{at_home, credentials, fleet_file, ms};

/// Enough to be stretched ahead, on a thread.
const COST: Stretching = Stretching {
    memory_kib: 256,
    passes: 1,
    lanes: 1,
};
const TAP: Duration = Duration::from_secs(4);

/// The field, the text that is typed key by key, and the ms between keys.
type Person = (Field, &'static str, u64);

fn phone(
    ways: Ways,
    hosts: &[(&'static str, Host)],
    record_cost: Stretching,
) -> (Account, Network) {
    let network = Network::new(ways, &[V6, V4], hosts);
    network.vault.lock().unwrap().record = Some(record(PASSWORD, record_cost, KEY));
    let fleet = FleetFile {
        stretching: COST,
        ..fleet_file()
    };
    let options = Options {
        https_only: ways == Ways::HttpsOnly,
        ..at_home()
    };
    let client = Client::with_transport(fleet, network.clone())
        .unwrap()
        .for_many_devices();
    (
        client.account("ana", credentials(), options).unwrap(),
        network,
    )
}

/// Shows the password screen until the tap. With nobody, the app never asks for a `Typing`.
async fn show_screen(account: &mut Account, people: &[Person]) {
    let tap = Instant::now() + TAP;
    let typing = (!people.is_empty()).then(|| account.typing());
    let person = async {
        for (field, text, pause) in people {
            for length in 1..=text.len() {
                sleep(ms(*pause)).await;
                typing.as_ref().unwrap().typed(*field, &text[..length]);
                // So that some stretches end before the next key, and others do not.
                std::thread::sleep(ms(length as u64 % 3));
            }
        }
        sleep_until(tap).await;
    };
    tokio::select! {
        biased;
        () = async { account.stand_by().await; std::future::pending().await } => {}
        () = person => {}
    }
}

#[tokio::test(start_paused = true)]
async fn no_packet_before_the_tap_depends_on_the_text_or_on_its_timing() {
    // Where nothing answers, the phone's timers fire among the keys.
    let silent = &[(V6, Host::Silent), (V4, Host::Silent)][..];
    for ways in ALL_WAYS {
        for hosts in [HEALTHY, silent] {
            let mut seen = Vec::new();
            for people in [
                &[][..],
                &[(Field::Current, PASSWORD, 150)],
                &[(Field::Current, "4821", 7)],
                &[(Field::New, "correct horse battery staple", 33)],
                &[
                    (Field::Current, PASSWORD, 1),
                    (Field::New, "pear-bush-52", 270),
                ],
            ] {
                let (mut account, network) = phone(ways, hosts, COST);
                show_screen(&mut account, people).await;
                assert!(network.vault.lock().unwrap().tries.is_empty());
                seen.push(network.sent.lock().unwrap().clone());
            }
            assert!(!seen[0].is_empty());
            for other in &seen[1..] {
                assert_eq!(*other, seen[0], "{ways:?} {hosts:?}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn only_the_text_of_the_tap_is_tried_and_at_the_cost_of_the_record() {
    for record_cost in [COST, Stretching { passes: 2, ..COST }] {
        let (mut account, network) = phone(Ways::Both, HEALTHY, record_cost);
        show_screen(&mut account, &[(Field::Current, PASSWORD, 5)]).await;
        let outcome = account.recover(Password::new("plum-tree-4")).await;
        assert!(matches!(
            outcome,
            Outcome::Wrong {
                guesses_left: 9,
                ..
            }
        ));
        for typed in ["plum-tree-14", PASSWORD] {
            show_screen(&mut account, &[(Field::Current, typed, 5)]).await;
            assert_eq!(key_of(account.recover(Password::new(PASSWORD)).await), KEY);
        }
        // Each tap has an `x` of its own, though two have one text.
        let vault = network.vault.lock().unwrap();
        assert_eq!((vault.shares().len(), vault.wrong.len()), (3, 1));
    }
}

#[tokio::test(start_paused = true)]
async fn a_change_takes_both_fields_at_the_cost_of_a_dearer_record() {
    const NEW: &str = "pear-bush-52";
    let dearer = Stretching { passes: 2, ..COST };
    let (mut account, network) = phone(Ways::Both, HEALTHY, dearer);
    account.on_receipt(|_| ());
    show_screen(
        &mut account,
        &[(Field::Current, PASSWORD, 20), (Field::New, NEW, 20)],
    )
    .await;
    let outcome = account
        .change_password(Password::new(PASSWORD), Password::new(NEW))
        .await;
    assert!(matches!(outcome, Outcome::Changed));
    assert_eq!(
        network.vault.lock().unwrap().record.as_ref().unwrap().cost,
        dearer
    );
    assert_eq!(key_of(account.recover(Password::new(NEW)).await), KEY);
}
