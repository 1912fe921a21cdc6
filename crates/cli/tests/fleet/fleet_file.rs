//! The fleet's file on its way from the custodians to a phone, past operators who own every port and gateway.

use std::fs;
use std::pin::pin;

use hushvault_chip::certificates::SigningKey;
use hushvault_client::{
    BackupKey, Client, FleetFile, Gateway, Options, Outcome, Password, Stretching,
};
use hushvault_edge::signed_file;
use hushvault_lab::files;
use hushvault_lab::folder::Member;
use hushvault_lab::local::{Lease, Server};
use hushvault_protocol::fleet::RootKey;
use hushvault_protocol::signed_file::SignedFile;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::custodians::{FOUNDERS, assert_says, command, order, power_cut, say, statement};
use crate::rig::*;

const DEARER: Stretching = Stretching {
    memory_kib: 64,
    passes: 2,
    lanes: 1,
};

fn shipped(rig: &Rig) -> FleetFile {
    rig.folder().fleet_file().unwrap()
}

fn only(gateway: Gateway) -> Vec<Vec<Gateway>> {
    vec![vec![gateway], vec![], vec![], vec![], vec![]]
}

/// Has the custodians order a file, and gives it as the fleet signs it. The plain one is in `plain.json`.
async fn issue(rig: &Rig, like: FleetFile) -> Vec<u8> {
    files::publish(&rig.folder().path().join("like.json"), &like).unwrap();
    let before = rig.boxes()[0].admin.fleet_file().await.ok();
    stdout_of(order(rig, "fleet-file --like like.json", &FOUNDERS));
    let admin = &rig.boxes()[0].admin;
    eventually("box 0 has heard", async || {
        admin.fleet_file().await.is_ok_and(|it| Some(it) != before)
    })
    .await;
    say(
        rig,
        &format!(
            "fleet-file --admin {} --out signed.json --plain plain.json",
            admin.0
        ),
    );
    fs::read(rig.folder().path().join("signed.json")).unwrap()
}

/// Returns once each of these gateways serves the bytes.
async fn serve(rig: &Rig, gateways: std::ops::Range<usize>, signed: &[u8]) {
    for number in gateways.clone() {
        fs::write(
            rig.folder()
                .home_of(Member::Gateway(number))
                .join("signed-fleet.json"),
            signed,
        )
        .unwrap();
    }
    for place in &rig.layout().gateways[gateways] {
        eventually("the gateway serves it", async || {
            let (mut stream, mut answer) =
                (TcpStream::connect(place.peers()).await.unwrap(), Vec::new());
            let request = format!("GET {} HTTP/1.0\r\n\r\n", signed_file::PATH);
            stream.write_all(request.as_bytes()).await.unwrap();
            stream.read_to_end(&mut answer).await.is_ok() && answer.ends_with(signed)
        })
        .await;
    }
}

async fn serve_everywhere(rig: &Rig, signed: &[u8]) {
    serve(rig, 0..rig.gateways().len(), signed).await;
}

/// A fetch has 5 s, which a busy machine may not meet.
async fn refreshed(app: &Client) -> Vec<u8> {
    let mut kept = None;
    eventually("the app has the new file", async || {
        kept = app.refresh().await;
        kept.is_some()
    })
    .await;
    kept.unwrap()
}

fn phone(rig: &Rig, app: &Client, person: usize, options: Options) -> hushvault_client::Account {
    let options = Options {
        deadline: PATIENCE,
        ..options
    };
    let mut phone = app
        .account(account(person).as_str(), rig.credentials(person), options)
        .unwrap();
    phone.on_receipt(|_| ());
    phone
}

async fn assert_recovers(rig: &Rig, app: &Client, person: usize) {
    let outcome = phone(rig, app, person, Options::default())
        .recover(Password::new(&password(person)))
        .await;
    assert_eq!(outcome.to_json(), key_answer(person, 10));
}

#[tokio::test]
async fn an_app_follows_a_gateway_that_has_moved_and_still_knows_the_way_after_a_restart() {
    let rig = Rig::five().await;
    rig.people().enroll(0..1);
    let app = Client::new(shipped(&rig)).unwrap();
    assert_eq!(app.refresh().await, None);

    let (mut layout, lease) = (rig.layout().clone(), Lease::take(0).unwrap());
    layout.gateways[0].port = lease.port;
    let moved = FleetFile {
        sites: only(layout.gateways[0].gateway()),
        ..shipped(&rig)
    };
    let signed = issue(&rig, moved).await;
    serve_everywhere(&rig, &signed).await;
    assert_eq!(
        (app.refresh().await, app.fleet().serial),
        (None, 0),
        "nothing answers at the new address yet"
    );

    rig.gateways()[0].kill();
    let _moved = start_gateway(rig.folder(), &layout, 0);
    let kept = refreshed(&app).await;
    rig.gateways().iter().for_each(Server::kill);
    assert_recovers(&rig, &app, 0).await;

    let restarted = Client::new(shipped(&rig)).unwrap();
    restarted.adopt(&kept).unwrap();
    assert_recovers(&rig, &restarted, 0).await;
}

#[tokio::test]
async fn a_new_cost_is_for_new_records_and_no_right_password_costs_a_guess_with_either_file() {
    let rig = Rig::five().await;
    rig.people().enroll(0..2);
    let (old_app, app) = (
        Client::new(shipped(&rig)).unwrap(),
        Client::new(shipped(&rig)).unwrap(),
    );
    let mut mid_screen = phone(&rig, &app, 0, Options::default());
    mid_screen.prepare().await;
    serve_everywhere(
        &rig,
        &issue(
            &rig,
            FleetFile {
                stretching: DEARER,
                ..shipped(&rig)
            },
        )
        .await,
    )
    .await;
    refreshed(&app).await;
    assert_eq!(
        mid_screen
            .recover(Password::new(&password(0)))
            .await
            .to_json(),
        key_answer(0, 10)
    );

    let typed = |person| Password::new(&password(person));
    // An account keeps its file. Were a reset's cost to rise in mid-call, a dearer rival could count as before it.
    let held = BackupKey::new(hex::decode(key(0)).unwrap().try_into().unwrap());
    let reset = mid_screen.reset_password(&held, typed(0)).await;
    assert!(matches!(reset, Outcome::Changed), "{reset}");
    let key = BackupKey::new(hex::decode(key(2)).unwrap().try_into().unwrap());
    assert!(matches!(
        phone(&rig, &app, 2, Options::default())
            .enroll(typed(2), &key)
            .await,
        Outcome::Enrolled { .. }
    ));
    let changed = phone(&rig, &app, 1, Options::default())
        .change_password(typed(1), typed(1))
        .await;
    assert!(matches!(changed, Outcome::Changed), "{changed}");

    // An app that affords only the old cost shows which records have the new one.
    for (person, result) in [(0, "key"), (1, "refused"), (2, "refused")] {
        let frugal = Options {
            most_cost: Stretching::CHEAP,
            ..Options::default()
        };
        assert_eq!(
            phone(&rig, &old_app, person, frugal)
                .recover(typed(person))
                .await
                .to_json()["result"],
            result
        );
        assert_recovers(&rig, &old_app, person).await;
        assert_recovers(&rig, &app, person).await;
    }
    rig.people().recover(0..3, 10, None);
}

#[tokio::test]
#[ignore = "slow"]
async fn a_false_or_older_file_is_refused_from_a_gateway_and_from_the_apps_own_storage() {
    let rig = Rig::five().await;
    let app = Client::new(shipped(&rig)).unwrap();
    let older = issue(&rig, shipped(&rig)).await;
    let latest = issue(
        &rig,
        FleetFile {
            stretching: DEARER,
            ..shipped(&rig)
        },
    )
    .await;
    app.adopt(&latest).unwrap();
    let in_use = app.fleet();
    assert_eq!((in_use.serial, in_use.stretching), (2, DEARER));

    let own = SigningKey::generate();
    let forged = |root| {
        let file = FleetFile {
            root,
            serial: u32::MAX,
            ..shipped(&rig)
        };
        serde_json::to_vec(&SignedFile::new(&file, |digest| own.sign(digest).0)).unwrap()
    };
    let renumbered = String::from_utf8(older.clone())
        .unwrap()
        .replace(r#"serial\":1"#, r#"serial\":3"#);
    for (bad, why) in [
        (older, "older"),
        (renumbered.into_bytes(), "did not sign"),
        (forged(in_use.root), "did not sign"),
        (forged(Some(RootKey(own.public().0))), "did not sign"),
    ] {
        assert_says(&app.adopt(&bad).unwrap_err().to_string(), why);
        serve_everywhere(&rig, &bad).await;
        assert_eq!((app.refresh().await, app.fleet()), (None, in_use.clone()));
    }

    // One honest gateway among the liars is enough.
    serve(&rig, 3..4, &latest).await;
    assert_eq!(
        refreshed(&Client::new(shipped(&rig)).unwrap()).await,
        latest
    );
}

#[tokio::test]
#[ignore = "slow"]
async fn a_recovery_does_not_wait_for_a_gateway_that_never_answers_the_fetch() {
    let rig = Rig::five().await;
    rig.people().enroll(0..1);
    let silent = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", silent.local_addr().unwrap());
    let sites = only(Gateway {
        url,
        ..rig.layout().gateways[0].gateway()
    });
    let app = Client::new(FleetFile {
        sites,
        ..shipped(&rig)
    })
    .unwrap();

    let mut refresh = pin!(app.refresh());
    let _unanswered = tokio::select! {
        biased;
        accepted = silent.accept() => accepted.unwrap(),
        _ = &mut refresh => panic!("nobody has answered"),
    };
    // Nothing polls the fetch meanwhile, so a call that waited for it would wait for ever.
    tokio::time::timeout(PATIENCE, assert_recovers(&rig, &app, 0))
        .await
        .unwrap();
    assert_eq!(refresh.await, None);
}

#[tokio::test]
async fn the_fleet_signs_only_what_its_custodians_ordered_and_a_statement_vouches_for_every_field_of_it()
 {
    let rig = Rig::with_charter(|charter| hushvault_kernel::governance::Charter {
        stretching: DEARER,
        ..charter
    })
    .await;
    let write = |name: &str, file: &serde_json::Value| {
        files::publish(&rig.folder().path().join(name), file).unwrap()
    };
    write(
        "like.json",
        &json!(FleetFile {
            stretching: Stretching::CHEAP,
            ..shipped(&rig)
        }),
    );
    assert_fails(
        &command(
            &rig,
            "order propose --dir . --out cheap fleet-file --like like.json",
        ),
        "its cost",
    );

    write("like.json", &json!(shipped(&rig)));
    assert_fails(
        &order(&rig, "fleet-file --like like.json", &FOUNDERS[..2]),
        "3 different custodians",
    );
    // All the custodians, but an order that was edited after `propose` had looked at it.
    let mut cheap: serde_json::Value = files::read(&rig.folder().path().join("order")).unwrap();
    cheap["amendment"]["order"]["change"]["fleet_file"]["stretching"] = json!(Stretching::CHEAP);
    write("cheap", &cheap);
    for custodian in 0..5 {
        let words = say(
            &rig,
            &format!("order sign --yes --fleet fleet.json --key custodians/{custodian}.key cheap"),
        );
        assert_says(&words, "8 KiB, 1 passes");
    }
    assert_fails(&command(&rig, "order submit --dir . cheap"), "its cost");
    for one in rig.boxes() {
        assert_says(
            &one.admin.fleet_file().await.unwrap_err().to_string(),
            "ordered no fleet file",
        );
    }

    // Whatever else the operator has put into the model is left out.
    let mut model = FleetFile {
        serial: u32::MAX,
        root: Some(RootKey([7; 32])),
        ..shipped(&rig)
    };
    model.key.0[1200] ^= 1;
    let signed = signed_file::parse(&issue(&rig, model).await).unwrap();
    let genuine = json!(FleetFile {
        serial: 1,
        ..shipped(&rig)
    });
    assert_eq!(
        files::read::<serde_json::Value>(&rig.folder().path().join("plain.json")).unwrap(),
        genuine
    );

    assert_says(&statement(&rig, 0), "Amendment 1 has replaced that file");
    let verify = |file| {
        write("edited.json", &file);
        command(&rig, "statement verify --fleet edited.json statement")
    };
    assert!(stdout_of(verify(genuine.clone())).ends_with("vouches for all of the fleet file."));
    let elsewhere = json!({"url": "https://operator.example"});
    for (name, value) in [
        ("serial", json!(u32::MAX)),
        ("root", json!(RootKey([7; 32]))),
        ("stretching", json!(Stretching::CHEAP)),
        ("sites", json!([[elsewhere], [], [], [], []])),
        ("nearest", elsewhere),
        ("gateway_roots", json!("the operator's")),
    ] {
        assert_fails(
            &verify(with(genuine.clone(), name, value)),
            &format!("`{name}`"),
        );
    }

    power_cut(&rig).await;
    stdout_of(rig.run_reopen());
    rig.all_seated().await;
    for one in rig.boxes() {
        assert_eq!(one.admin.fleet_file().await.unwrap(), signed);
    }
}

#[tokio::test]
async fn founding_again_does_not_replace_a_later_file() {
    let rig = Rig::on_files().await;
    let later = FleetFile {
        stretching: DEARER,
        ..shipped(&rig)
    };
    issue(&rig, later).await;
    let (admin, sites) = (&rig.boxes()[0].admin.0, " --site https://a".repeat(5));
    let found = format!("found --charter charter.json --admin {admin}{sites} --out plain.json");
    assert_fails(&command(&rig, &found), "amendment 1");
    let kept: FleetFile = files::read(&rig.folder().path().join("plain.json")).unwrap();
    assert_eq!(kept.stretching, DEARER);

    files::publish(&rig.folder().fleet_path(), &kept).unwrap();
    say(&rig, "found --dir .");
    assert_eq!(rig.folder().fleet_file().unwrap(), kept);
}
