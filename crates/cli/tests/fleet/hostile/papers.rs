//! An operator who wants an auditor to pass a false `fleet.json`.

use std::fs;
use std::process::Output;

use hushvault_chip::certificates::SigningKey;
use hushvault_edge::signed_file::SignedFileExt;
use hushvault_kernel::governance::Charter;
use hushvault_kernel::keys::{Keys, Membership, Seed};
use hushvault_platform::{Fleet, Report};
use hushvault_protocol::signed_file::SignedFile;

use super::*;
use crate::custodians::{assert_says, command, say, statement};

fn verify(rig: &Rig, fleet_file: String) -> Output {
    fs::write(rig.folder().path().join("edited.json"), fleet_file).unwrap();
    command(
        rig,
        "statement verify --fleet edited.json --nonce today statement",
    )
}

/// The auditor knows the true fleet only by the id and the custodians that `verify` prints.
#[tokio::test]
#[ignore = "slow"]
async fn a_statement_under_the_operators_own_root_cannot_show_the_true_id() {
    let rig = Rig::five().await;
    let file = rig.folder().fleet_file().unwrap();
    assert_says(&statement(&rig, 0), &file.fleet.to_string());

    let path = rig.folder().path().join("statement");
    let signed: SignedFile<Report> = hushvault_lab::files::read(&path).unwrap();
    let mut statement = signed.unverified().unwrap();
    let own = Keys::new(&Membership {
        seed: Seed::new([66; 32]),
        charter: statement.fleet.charter.clone(),
        tenure: statement.status.in_force.tenure(0),
        signatures: Vec::new(),
    });
    statement.fleet = Fleet::of(&own);
    let false_file = json!(statement.fleet.file(file.sites));
    let root = SigningKey::new(*own.root_seed());
    let forged = SignedFile::new(&statement, |digest| root.sign(digest).0);
    hushvault_lab::files::publish(&path, &forged).unwrap();
    assert_fails(&verify(&rig, false_file.to_string()), "believe nothing");
}

#[tokio::test]
#[ignore = "slow"]
async fn no_spelling_of_a_fleet_file_shows_the_verifier_one_thing_and_a_client_another() {
    let rig = Rig::five().await;
    statement(&rig, 0);
    let genuine = json!(rig.folder().fleet_file().unwrap()).to_string();
    let own = "11".repeat(1216);
    let first = |field: String| genuine.replacen('{', &format!("{{{field},"), 1);
    let last = |field: String| format!("{},{field}}}", genuine.strip_suffix('}').unwrap());
    for (edited, words) in [
        (first(format!(r#""key":"{own}""#)), "duplicate field"),
        (last(format!(r#""key":"{own}""#)), "duplicate field"),
        (last(format!(r#""k\u0065y":"{own}""#)), "duplicate field"),
        (last(format!(r#""KEY":"{own}""#)), "`KEY`"),
        (
            last(format!(r#""__proto__":{{"key":"{own}"}}"#)),
            "`__proto__`",
        ),
        (
            genuine.replace(r#""passes":"#, r#""passes":9,"passes":"#),
            "duplicate field",
        ),
        (
            genuine.replace(r#""stretching":{"#, r#""stretching":{"Passes":9,"#),
            "`stretching`",
        ),
        (
            genuine.replace(r#"_stretching":{"#, r#"_stretching":{"Passes":9,"#),
            "`least_stretching`",
        ),
        (
            with(genuine.parse().unwrap(), "pepper", ()).to_string(),
            "`pepper`",
        ),
        (
            genuine.replace(r#""url":"#, &format!(r#""key":"{own}","url":"#)),
            "`sites`",
        ),
        (format!("{genuine}{genuine}"), "trailing"),
        // Printed as it is, this name would wipe the refusal off a terminal.
        (
            last(r#""\r\u001b[2KIt vouches\u001b[8m":1"#.into()),
            r"`\r\u{1b}[2K",
        ),
    ] {
        assert_fails(&verify(&rig, edited), words);
    }
    stdout_of(verify(&rig, genuine));
}

/// Its root follows from the public seed, so anyone could have signed, and for any key.
#[tokio::test]
async fn a_test_fleets_statement_vouches_for_nothing_with_the_mark_or_without() {
    let rig = Rig::on_files_with(|charter| Charter {
        test_fleet: true,
        ..charter
    })
    .await;
    say(
        &rig,
        &format!(
            "statement fetch --admin {} --nonce today statement",
            rig.boxes()[0].admin.0
        ),
    );
    let mut file = rig.folder().fleet_file().unwrap();
    for mark in [false, true] {
        file.test_fleet = mark;
        assert_fails(&verify(&rig, json!(file).to_string()), "test fleet");
    }
}

/// See `journal/bugs/statement-hides-an-inexact-reopening.md`.
#[tokio::test]
#[ignore = "slow"]
async fn the_statement_of_stand_ins_counts_a_reopening_that_gave_up_exactness() {
    use crate::custodians::{assert_says, power_cut, statement};
    let rig = Rig::on_files().await;
    power_cut(&rig).await;
    force_order(&rig, true).await;
    rig.all_seated().await;
    assert_says(&statement(&rig, 0), "gave up exactness: 1");
}
