//! A fleet around a seat of the operator's own. Whoever makes the seed has every key.

use std::io::Write;

use hushvault_ops::ceremony::{KeyKind, found};

use super::*;
use crate::hostile::liars::host;

#[tokio::test]
async fn no_fleet_is_founded_unless_seat_0_proves_that_it_made_the_secrets() {
    let rig = Rig::five().await;
    let (folder, one) = (rig.folder(), &rig.boxes()[4]);
    for (maker, is_genuine) in [("forger", false), ("tpm-maker", true)] {
        one.wipe().unwrap();
        fs::remove_file(folder.chip(4)).unwrap();
        new_tpm(folder, 4, maker);
        let earlier = one.log().len();
        one.restart().unwrap();
        eventually("the box waits", async || {
            one.log()[earlier..].contains("chip=")
        })
        .await;

        // The charter names the true maker, and an identity that the founder took from the host's log.
        let mut charter = folder.charter().unwrap();
        let chip = one.log().rsplit_once("chip=").unwrap().1[..64].to_owned();
        charter.seats[0].chip = serde_json::from_value(chip.into()).unwrap();
        let charter = sign(charter, &folder.custodians().unwrap());
        // Each custodian repeats it for themselves.
        for _ in 0..2 {
            match found(&charter, &one.admin, rig.layout().gateways_by_site(), None).await {
                Ok(_) => assert!(
                    is_genuine,
                    "the operator's own TPM made the fleet's secrets"
                ),
                Err(error) => assert!(
                    !is_genuine && format!("{error:#}").contains("no maker"),
                    "{error:#}"
                ),
            }
        }
    }
}

/// A box that has just been founded uses its TPM itself, and turns a challenge away meanwhile.
#[tokio::test]
async fn a_founding_waits_for_a_tpm_that_is_busy() {
    let rig = Rig::five().await;
    let mut refusals = 3;
    let busy = host(&rig.boxes()[0].admin, move |call, mut answer, caller| {
        if call.starts_with("POST /challenge") && refusals > 0 {
            refusals -= 1;
            answer = "HTTP/1.1 503 Service Unavailable\r\n\r\nit is busy; try again".into();
        }
        caller.write_all(answer.as_bytes()).ok();
    });
    let folder = rig.folder();
    let charter = sign(folder.charter().unwrap(), &folder.custodians().unwrap());
    let founded = found(&charter, &busy, rig.layout().gateways_by_site(), None).await;
    assert_eq!(founded.unwrap().fleet, folder.admins().unwrap().fleet);
}

#[tokio::test]
async fn a_custodian_signs_only_for_chips_that_prove_themselves() {
    let rig = Rig::five().await;
    let run = |line: &str| crate::custodians::command(&rig, line);
    let mut chips = Vec::new();
    for number in [3, 4] {
        rig.boxes()[number].wipe().unwrap();
        chips.push(start_on_a_new_chip(&rig, number).await);
    }
    let admins = Vec::from_iter(rig.boxes().iter().map(|it| it.admin.0.as_str()));
    let release = say(&rig, "tpm measure hushvault-box");
    let terms =
        format!("--tpm-maker tpm-maker/swtpm-localca-rootca-cert.pem --release 1:{release}");
    let attest =
        |admins: &[&str]| run(&format!("tpm attest --admins {} {terms}", admins.join(",")));
    assert_eq!(
        Vec::from_iter(stdout_of(attest(&admins[3..])).lines()),
        chips
    );
    assert_fails(&attest(&admins[2..]), admins[2]);

    let sign = |more: &str| {
        run(&format!(
            "order sign --yes --fleet fleet.json --key custodians/0.key order{more}"
        ))
    };
    let with_all = format!(" --admins {}", admins.join(","));
    let propose = |chip: &str| {
        let terms = format!("seats --replace 3:{},4:{chip}", chips[0]);
        say(
            &rig,
            &format!("order propose --dir . --out order --despite-warnings {terms}"),
        )
    };
    assert!(!propose(&KeyKind::Chip.print(&[7; 32])).contains("factory"));
    assert_fails(&sign(&with_all), "seat 4 has not proved itself");
    assert_fails(&sign(""), "give --admins");
    assert_says(&say(&rig, "order inspect order"), "Signatures so far: 0");
    propose(&chips[1]);
    assert_says(&stdout_of(sign(&with_all)), "All 2 new chips have proved");
    assert!(!stdout_of(sign(" --attested")).contains("have proved"));
}
