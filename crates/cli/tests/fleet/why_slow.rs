//! `fleet status`, for whoever is asked why calls fail or wait.

use std::io::Write;
use std::time::Duration;

use hushvault_client::Client;
use hushvault_ops::operate::{Operator, Service};

use crate::custodians::{assert_says, command};
use crate::hostile::liars::host;
use crate::rig::*;

#[tokio::test]
async fn status_names_a_dead_gateway_and_fails_once_all_are_dead() {
    let rig = Rig::on_files().await;
    let shows = async |words: &str, code| {
        eventually(words, async || {
            let status = command(&rig, "fleet status --dir .");
            let said = String::from_utf8_lossy(&status.stdout);
            said.contains(words)
                && said.contains("more may be lost")
                && status.status.code() == Some(code)
        })
        .await
    };
    let [first, rest @ ..] = rig.gateways() else {
        panic!("the fleet has no gateway")
    };
    first.kill();
    shows(&format!("that answer: {} of", rest.len()), 0).await;
    rest.iter().for_each(|one| one.kill());
    shows("no gateway answers, so nobody can call", 1).await;
}

#[tokio::test]
async fn a_fleet_that_has_its_votes_and_is_too_slow_to_serve_is_told_so() {
    let rig = Rig::on_files().await;
    let operator = Operator::meet(rig.folder().admins().unwrap()).await;
    let operator = operator.unwrap();
    (0..5).for_each(|number| rig.cut(number).unwrap());
    eventually("the slow seats are blamed", async || {
        let mut standing = operator.look().await;
        let blames_the_network = standing.to_string().contains("Mend the network");
        standing.slow = vec![1, 2];
        blames_the_network && standing.to_string().contains("seats [1, 2] are slow")
    })
    .await;

    let mut admins = operator.admins.ports.clone();
    let mut hesitates = [true, false].into_iter().cycle();
    admins[1] = host(&admins[1], move |call, answer, caller| {
        if call.starts_with("GET /ready") && hesitates.next() == Some(true) {
            std::thread::sleep(Duration::from_millis(900));
        }
        caller.write_all(answer.as_bytes()).ok();
    });
    let admins = Vec::from_iter(admins.into_iter().map(|it| it.0)).join(",");
    eventually("a script can tell it from a dead fleet", async || {
        let status = command(&rig, &format!("fleet status --admins {admins}"));
        status.status.code() == Some(3)
    })
    .await;
}

/// Three hosts leave the first question unanswered, and keep every other glance waiting.
#[tokio::test]
async fn a_fleet_whose_majority_is_slow_is_not_called_dead_and_its_slow_boxes_are_named() {
    let rig = Rig::on_files().await;
    let mut operator = Operator::meet(rig.folder().admins().unwrap())
        .await
        .unwrap();
    for admin in &mut operator.admins.ports[..3] {
        let (mut unanswered, mut is_asleep) = (None, false);
        *admin = host(admin, move |call, answer, caller| {
            if call.starts_with("POST /report") && unanswered.is_none() {
                return unanswered = caller.try_clone().ok();
            }
            is_asleep ^= call.starts_with("GET /ready");
            if is_asleep {
                std::thread::sleep(Duration::from_millis(900));
            }
            caller.write_all(answer.as_bytes()).ok();
        });
    }
    let standing = operator.look_patiently().await;
    assert!(
        standing.serves && standing.faltering.starts_with(&[0, 1, 2]),
        "{standing}"
    );
    assert_says(&standing.to_string(), "they are slow");

    let phone = Client::new(rig.folder().fleet_file().unwrap()).unwrap();
    eventually("they are named", async || {
        let causes = Service::watch(&phone, &operator.admins.ports)
            .await
            .causes();
        (causes.iter()).any(|it| it.starts_with("at seats 0, 1, 2") && it.contains("box is slow"))
    })
    .await;
}
