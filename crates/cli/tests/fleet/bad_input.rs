//! Bad input gets a clear error, costs no guess and crashes no box.

use std::fs;
use std::time::{Duration, SystemTime};

use hushvault_client::pepper::Checks;
use hushvault_client::{BackupKey, Client, Password, Spelling};
use hushvault_edge::envelope::TicketExt;
use hushvault_edge::password::NewRecordExt;
use hushvault_edge::token::Issuer;
use hushvault_kernel::governance::Charter;
use hushvault_lab::local::{self, LocalFleet, Server};
use hushvault_link::ToGateway;
use hushvault_protocol::exchange::{Binding, Proof, Share};
use hushvault_protocol::wire::{
    Aim, Answer, Enroll, Finish, Hint, NewRecord, Objection, Purpose, Reply, Try,
};
use hushvault_protocol::{EnrollmentId, FleetId};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, UdpSocket};
use tokio::time::timeout;

use crate::by_hand::{Link, opening};
use crate::rig::*;

const HOUR: Duration = Duration::from_secs(3600);

async fn rig_with_one_person() -> Rig {
    let rig = Rig::five().await;
    rig.people().enroll(0..1);
    rig
}

fn assert_unharmed(rig: &Rig) {
    assert!(rig.servers().all(Server::is_alive));
    rig.people().recover(0..1, 10, Some(0));
}

#[track_caller]
fn assert_result(answer: &Value, result: &str, reason: &str) {
    assert_eq!(answer["result"], result, "{answer}");
    assert!(
        answer["reason"].as_str().unwrap().contains(reason),
        "{answer}"
    );
}

/// Every port of box 0 and of its gateway.
fn ports(rig: &Rig) -> [String; 5] {
    let (the_box, gateway) = (&rig.layout().boxes[0], &rig.layout().gateways[0]);
    [
        the_box.calls(),
        the_box.peers(),
        the_box.admin().0,
        gateway.calls(),
        gateway.admin().0,
    ]
}

#[tokio::test]
async fn a_malformed_call_is_unreadable_and_a_malformed_frame_ends_its_link() {
    let rig = rig_with_one_person().await;
    let (mut link, good) = (
        Link::to(&rig, 0).await,
        opening(&rig, rig.token(0), Purpose::Status),
    );
    let (cut, doubled) = (
        &good.bytes[..good.bytes.len() - 256],
        [&good.bytes[..], &[0; 256]].concat(),
    );
    for call in [
        &[],
        &b"\0\x01 nonsense"[..],
        &good.bytes[1..],
        cut,
        &doubled,
        &[2; 609],
    ] {
        eventually("the box has time for it", async || {
            link.send(call).await;
            let reply = link.reply().await;
            assert!(matches!(reply, Reply::Hint(_)), "{reply:?}");
            reply == Reply::Hint(Hint::Unreadable)
        })
        .await;
    }
    assert!(matches!(
        link.ask(&good).await,
        Answer::Active { guesses_left: 10 }
    ));

    for frame in [
        &[0, 1, 9][..],
        &[0, 0],
        &[255, 255],
        b"GET / HTTP/1.1\r\n\r\n",
    ] {
        let mut link = Link::to(&rig, 0).await;
        link.write_all(frame).await.unwrap();
        // A link that was still read would answer this.
        link.write_all(&[0, 2, 1, 7]).await.ok();
        while let Some(frame) = link.hear().await {
            assert!(
                matches!(frame, ToGateway::State { ping: None, .. }),
                "{frame:?}"
            );
        }
    }
    assert_unharmed(&rig);
}

#[tokio::test]
async fn a_bad_point_or_a_try_without_an_exchange_is_invalid() {
    let rig = rig_with_one_person().await;
    let mut link = Link::to(&rig, 0).await;
    let point = Share(curve25519_dalek::constants::RISTRETTO_BASEPOINT_COMPRESSED.0);
    for (purpose, share, objection) in [
        (Purpose::Exchange, Share([255; 32]), Objection::Share),
        (Purpose::Exchange, Share([0; 32]), Objection::Share),
        (Purpose::Write, point, Objection::OtherTicket),
    ] {
        let opened = link.ask(&opening(&rig, rig.token(0), purpose)).await;
        let (Answer::Exchange { ticket, .. } | Answer::Ticket(ticket)) = opened else {
            panic!("{opened:?}")
        };
        let proof = Proof::new([17; 32]);
        let guess = Try {
            account: account(0),
            share,
            proof,
            aim: Aim::Recover,
            earlier: Vec::new(),
        };
        let answer = link
            .ask(&ticket.seal(&Finish::Try(guess), rand::random()))
            .await;
        assert!(
            matches!(answer, Answer::Invalid(found) if found == objection),
            "{answer:?}"
        );
    }
    assert_unharmed(&rig);
}

#[tokio::test]
async fn forged_expired_and_other_fleets_tokens_are_denied() {
    let rig = rig_with_one_person().await;
    let (keys, fleet) = (
        rig.folder().issuer().unwrap(),
        rig.folder().fleet_file().unwrap().fleet,
    );
    let (victim, now) = (account(0), SystemTime::now());
    let signature_of = |token: &str| token.rsplit_once('.').unwrap().1.to_owned();
    let victims = rig.token(0);
    let tokens = [
        ("nonsense".into(), "not a JWT"),
        (
            Issuer::generate().mint(&fleet, &victim, now, HOUR),
            "no issuer",
        ),
        (keys.mint(&fleet, &victim, now, 25 * HOUR), "24 hours"),
        (keys.mint(&fleet, &victim, now - 2 * HOUR, HOUR), "expired"),
        (
            keys.mint(&FleetId([1; 32]), &victim, now, HOUR),
            "another fleet",
        ),
        (
            victims.replace(&signature_of(&victims), &signature_of(&rig.token(1))),
            "signature",
        ),
        (rig.token(1), "another account"),
    ];
    let mut link = Link::to(&rig, 0).await;
    for (token, reason) in tokens {
        for purpose in [
            Purpose::Exchange,
            Purpose::Write,
            Purpose::Status,
            Purpose::CurrentExchange,
        ] {
            let answer = link
                .ask(&opening(&rig, String::clone(&token), purpose))
                .await;
            assert!(
                matches!(answer, Answer::Denied(why) if why.to_string().contains(reason)),
                "{answer:?}"
            );
        }
    }
    assert_unharmed(&rig);
}

#[tokio::test]
async fn another_accounts_token_reaches_only_that_account() {
    let rig = rig_with_one_person().await;
    rig.people().enroll(1..2);
    let answer = rig
        .people()
        .ask_one(with(recover(1), "password", password(0)));
    assert_eq!(answer, json!({"result": "wrong", "guesses_left": 9}));
    assert_unharmed(&rig);
}

#[tokio::test]
#[ignore = "slow"]
async fn slow_and_silent_connections_are_closed_and_hold_nobody_up() {
    let rig = rig_with_one_person().await;
    let mut silent = Vec::new();
    for address in ports(&rig).iter().cycle().take(500) {
        silent.push(TcpStream::connect(address).await.unwrap());
    }
    let mut slow = Link::to(&rig, 0).await;
    slow.write_all(&[1, 0, 0]).await.unwrap();
    assert_unharmed(&rig);

    while slow.hear().await.is_some() {}
    for mut stream in silent {
        timeout(PATIENCE, stream.read_to_end(&mut Vec::new()))
            .await
            .unwrap()
            .ok();
    }
    assert_unharmed(&rig);
}

#[tokio::test]
async fn random_bytes_on_any_port_harm_nothing() {
    let rig = rig_with_one_person().await;
    let noise: Vec<u8> = (0..1_u32 << 16)
        .map(|n| (n.wrapping_mul(0x9e37_79b9) >> 13) as u8)
        .collect();
    for address in ports(&rig) {
        for start in 0..50 {
            // The box may hang up at any byte.
            TcpStream::connect(&address)
                .await
                .unwrap()
                .write_all(&noise[start * 1000..])
                .await
                .ok();
        }
    }
    let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    for start in 0..50 {
        let (mut tagged, mut bare) = (Link::to(&rig, 0).await, Link::to(&rig, 0).await);
        tagged.write_all(&noise[start * 1000..]).await.ok();
        bare.stream.write_all(&noise[start * 1000..]).await.ok();
        socket
            .send_to(
                &noise[start..][..start * 40],
                rig.layout().gateways[0].calls(),
            )
            .await
            .unwrap();
    }
    assert_unharmed(&rig);
}

#[tokio::test]
async fn batch_answers_every_bad_line_with_invalid_and_goes_on() {
    let rig = rig_with_one_person().await;
    let bad = [
        with(status(0), "op", "export"),
        with(status(0), "account", ""),
        with(status(0), "site", 5),
        with(status(0), "box", 5),
        with(recover(0), "password", Value::Null),
        with(enroll(1), "key", "abc"),
        with(enroll(1), "password", "password"),
    ];
    for answer in rig.people().ask(bad) {
        assert_result(&answer, "invalid", " ");
    }
    let last = with(status(0), "id", "last");
    let mut answers = rig.people().batch(&format!(
        "not json\n\n[1]\n\"{}\"\n{last}",
        "a".repeat(1 << 20)
    ));
    answers.sort_by_key(|answer| answer["id"].is_string());
    assert_eq!(
        answers.pop(),
        Some(json!({"id": "last", "result": "active", "guesses_left": 10}))
    );
    assert_eq!(
        answers
            .iter()
            .map(|answer| &answer["result"])
            .collect::<Vec<_>>(),
        ["invalid"; 3]
    );
}

#[tokio::test]
async fn batch_says_why_it_cannot_take_an_overlong_line_or_a_huge_id_and_goes_on() {
    let rig = rig_with_one_person().await;
    let last = with(status(0), "id", u64::MAX).to_string();
    let (huge, spaces) = ("18446744073709551617", " ".repeat(64 << 10));
    for (line, why) in [
        (last.replace(&u64::MAX.to_string(), huge), "64 bits"),
        (format!("{last}{spaces}"), "64 KiB"),
        (format!("{spaces} {last}"), "64 KiB"),
    ] {
        let mut answers = rig.people().batch(&format!("{line}\n{last}"));
        answers.sort_by_key(|answer| answer["id"].is_null());
        assert_eq!(answers.len(), 2);
        assert_eq!(answers[0]["id"], u64::MAX);
        assert_eq!(answers[0]["result"], "active");
        assert_result(&answers[1], "invalid", why);
    }
}

#[tokio::test]
async fn a_false_fleet_can_read_nothing_and_the_person_is_told() {
    let rig = rig_with_one_person().await;
    let mut file = rig.folder().fleet_file().unwrap();
    file.key = {
        let dir = tempfile::tempdir().unwrap();
        let options = local::Options {
            sites: 1,
            boxes_per_site: 1,
            ..local::Options::new(PROGRAM, dir.path())
        };
        LocalFleet::start(&options)
            .await
            .unwrap()
            .folder()
            .fleet_file()
            .unwrap()
            .key
    };
    let client = Client::new(file).unwrap();
    let options = hushvault_client::Options {
        deadline: PATIENCE,
        ..Default::default()
    };
    let mut phone = client
        .account(account(0).as_str(), rig.credentials(0), options)
        .unwrap();
    assert_result(
        &phone.recover(Password::new("a guess")).await.to_json(),
        "refused",
        "fleet file",
    );
    assert_unharmed(&rig);
}

#[tokio::test]
#[ignore = "slow"]
async fn a_wrong_config_is_explained_and_the_right_one_still_works() {
    let rig = Rig::on_files().await;
    rig.people().enroll(0..1);
    let path = rig.folder().config(0);
    let right = fs::read_to_string(&path).unwrap();
    let start = || run(hushvault_box(["--config"]).arg(&path), "");
    assert_fails(&start(), "another process holds the chip");

    rig.boxes()[0].kill();
    // A longer list is no mistake, since seats can be added.
    let first_peer = format!("\"{}\", ", rig.layout().boxes[0].peers());
    let wrongs = [
        (
            "guesses = 11\n".to_owned() + &right,
            "unknown field `guesses`",
        ),
        (right.replace("\"chip\"", "\"config.toml\""), "not a chip"),
        (
            "token_keys = \"mine.json\"\n".to_owned() + &right,
            "unknown field `token_keys`",
        ),
        (right.replace(&first_peer, ""), "5 seats"),
    ];
    for (wrong, words) in wrongs {
        fs::write(&path, wrong).unwrap();
        assert_fails(&start(), words);
    }
    fs::write(&path, right).unwrap();
    rig.boxes()[0].restart().unwrap();
    assert_unharmed(&rig);
}

fn piped(rig: &Rig, command: &str, input: &str) -> Value {
    let line = format!("{command} --account person-0 --password-stdin --json --dir");
    let mut command = hushvault(line.split(' '));
    serde_json::from_slice(&run(command.arg(rig.folder().path()), input).stdout).unwrap()
}

#[tokio::test]
async fn a_fleet_without_a_pepper_folds_passwords_and_takes_files_as_windows_saves_them() {
    let rig = Rig::with_charter(|charter| Charter {
        pepper: None,
        ..charter
    })
    .await;
    assert_eq!(
        piped(&rig, "enroll", "\u{feff}۸۳۰۲۹۱۷\r\n")["result"],
        "enrolled"
    );
    for input in ["8302917\n", "\u{feff}٨٣٠٢٩١٧\r\n"] {
        let answer = piped(&rig, "recover", input);
        assert!(
            answer["result"] == "key" && answer["guesses_left"] == 10,
            "{answer}"
        );
    }

    let answers = rig.people().batch(&format!("\u{feff}{}\r\n", enroll(1)));
    assert_eq!(answers[0]["result"], "enrolled");
    let in_utf_16: String = (recover(1).to_string().chars())
        .flat_map(|it| [it, '\0'])
        .collect();
    let answers = rig.people().batch(&in_utf_16);
    assert!(answers[0]["reason"].as_str().unwrap().contains("UTF-16"));
}

#[tokio::test]
async fn a_byte_order_mark_that_may_have_been_enrolled_is_tried_only_verbatim() {
    const MARKED: &str = "\u{feff}plum-tree-41";
    let rig = Rig::five().await;
    let (file, pepper) = (
        rig.folder().fleet_file().unwrap(),
        rig.credentials(0).pepper,
    );
    let (pepper, cost) = (pepper.as_ref(), file.stretching);
    let binding = Binding {
        fleet: file.fleet,
        account: account(0),
    };
    let password = Password::new(MARKED)
        .stretch_as(Spelling::Nfkc, &file.fleet, &account(0), pepper, cost)
        .unwrap();
    let check = Checks::new(pepper, &binding).of(Spelling::Nfkc);
    let enroll = Finish::Enroll(Enroll {
        id: EnrollmentId([1; _]),
        version: 0,
        record: NewRecord::new(&binding, &password, cost, check, &BackupKey::new([5; _])),
    });
    let mut link = Link::to(&rig, 0).await;
    let Answer::Ticket(ticket) = link.ask(&opening(&rig, rig.token(0), Purpose::Write)).await
    else {
        panic!("there is no ticket")
    };
    link.ask(&ticket.seal(&enroll, rand::random())).await;

    let refusal = piped(&rig, "recover", MARKED);
    assert!(
        refusal["reason"]
            .as_str()
            .unwrap()
            .contains("byte order mark")
    );
    let answer = piped(&rig, "recover --verbatim", MARKED);
    assert!(
        answer["result"] == "key" && answer["guesses_left"] == 10,
        "{answer}"
    );
}
