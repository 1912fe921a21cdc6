//! A running box, as its operator meets it.

use hushvault_lab::admin::AdminError;
use rustix::process::{Pid, Signal, kill_process};

use crate::rig::*;

#[tokio::test]
async fn every_box_signs_for_the_same_key_and_none_founds_twice() {
    let rig = Rig::five().await;
    let (charter, pinned) = (
        rig.folder().charter().unwrap(),
        rig.folder().fleet_file().unwrap().key,
    );
    for (one, seat) in rig.boxes().iter().zip(&charter.seats) {
        one.admin.found(&charter).await.unwrap();
        let mut other = charter.clone();
        (other.seats[one.number].chip, other.seats[0].chip) = (charter.seats[0].chip, seat.chip);
        other.threshold = 1;
        let refusal = one.admin.found(&other).await;
        assert!(
            matches!(refusal, Err(AdminError::Refused(why)) if why.contains("another charter"))
        );

        let mut signed = one.admin.fleet().await.unwrap();
        assert_eq!(signed.clone().verify(&seat.chip).unwrap().key, pinned);
        signed.fleet.key.0[0] ^= 1;
        assert!(signed.verify(&seat.chip).is_err());
    }
}

#[tokio::test]
async fn metrics_count_what_happened_and_nothing_names_an_account() {
    let rig = Rig::five().await;
    rig.people().enroll(0..1);
    rig.people().recover(0..1, 10, Some(0));
    let metrics = rig.boxes()[0].admin.metrics().await.unwrap();
    for line in [
        r#"hushvault_responses_total{result="key"}"#,
        "hushvault_gateway_links 5",
    ] {
        assert!(metrics.contains(line), "{line} is not in {metrics}");
    }
    assert!(!(metrics + &rig.boxes()[0].log()).contains(account(0).as_str()));
}

#[tokio::test]
async fn sigterm_stops_a_box_with_success() {
    let rig = Rig::five().await;
    let first = &rig.boxes()[0];
    first.kill();
    let mut started = Started::quietly(
        crate::chips::by_hand(&rig.folder().home(0))
            .arg("--config")
            .arg(rig.folder().config(0)),
    );
    eventually("the box is ready", async || first.admin.is_ready().await).await;
    kill_process(Pid::from_child(&started.0), Signal::TERM).unwrap();
    assert!(started.0.wait().unwrap().success());
}
