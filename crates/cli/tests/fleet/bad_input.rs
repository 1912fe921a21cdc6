//! Bad input gets a clear error, costs no guess and crashes no box.

use std::fs;
use std::time::{Duration, SystemTime};

use hushvault_client::{Client, Connection, Options, Password};
use hushvault_lab::local::{self, LocalBox, LocalFleet};
use hushvault_protocol::FleetId;
use hushvault_protocol::token::Issuer;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::rig::*;

const PROOF_BYTES: usize = size_of::<hushvault_protocol::exchange::Proof>();
/// The base point of ristretto255.
const POINT: &str = "e2f2ae0a6abc4e71a884a961c500515f58e30b6aa582dd8db6a65945e08d2d76";
const HOUR: Duration = Duration::from_secs(3600);

async fn rig_with_one_person() -> Rig {
    let rig = Rig::five().await;
    rig.people().enroll(0..1);
    rig
}

fn assert_unharmed(rig: &Rig) {
    assert!(rig.boxes().iter().all(LocalBox::is_alive));
    rig.people().recover(0..1, 10, Some(0));
}

async fn connect(rig: &Rig) -> Connection {
    rig.folder().client().unwrap().connect(0, 0).await.unwrap()
}

fn post(call: &str, token: &str, body: impl ToString) -> String {
    let body = body.to_string();
    format!(
        "POST /v1/{call} HTTP/1.1\r\nAuthorization: Bearer {token}\r\nContent-Length: {}\r\n\r\n{body}",
        body.len()
    )
}

async fn send(connection: &mut Connection, request: &str) -> Value {
    connection.send_bytes(request.as_bytes()).await.unwrap();
    json!(timeout(PATIENCE, connection.receive()).await.unwrap().unwrap())
}

#[track_caller]
fn assert_result(answer: &Value, result: &str, reason: &str) {
    assert_eq!(answer["result"], result, "{answer}");
    assert!(answer["reason"].as_str().unwrap().contains(reason), "{answer}");
}

async fn begin(rig: &Rig, share: &str) -> (Connection, Value) {
    let (mut connection, mut answer) = (connect(rig).await, Value::Null);
    let begin = post("begin", &rig.token(0), json!({"share": share}));
    eventually("the box takes the share up", async || {
        answer = send(&mut connection, &begin).await;
        answer["result"] != "refused"
    })
    .await;
    (connection, answer)
}

#[tokio::test]
async fn malformed_and_oversized_requests_are_invalid() {
    let rig = rig_with_one_person().await;
    let token = rig.token(0);
    let requests = [
        ("\0\x01 nonsense\r\n\r\n".into(), "not an HTTP"),
        (post("export", &token, ""), "the calls are"),
        (post("begin", &token, "{"), "JSON"),
        (post("begin", &token, json!({"share": "too short"})), "hex digits"),
        (post("begin", &token, "[".repeat(3000)), "JSON"),
        (post("enroll", &token, " ".repeat(100_000)), "larger than"),
        (post("status", &"a".repeat(10_000), ""), "larger than"),
        ("POST /v2/status HTTP/1.1\r\n\r\n".into(), "/v1/"),
        ("POST /v1/status HTTP/1.1\r\nContent-Length: -1\r\n\r\n".into(), "Content-Length"),
    ];
    for (request, reason) in requests {
        assert_result(&send(&mut connect(&rig).await, &request).await, "invalid", reason);
    }
    assert_unharmed(&rig);
}

#[tokio::test]
async fn a_bad_point_or_a_finish_without_a_begin_is_invalid() {
    let rig = rig_with_one_person().await;
    for not_a_share in ["ff".repeat(32), "00".repeat(32)] {
        assert_result(&begin(&rig, &not_a_share).await.1, "invalid", "share");
    }
    assert_eq!(begin(&rig, POINT).await.1["result"], "share");
    let finish = post("finish", "", json!({"proof": "11".repeat(PROOF_BYTES)}));
    assert_result(&send(&mut connect(&rig).await, &finish).await, "invalid", "begin");
    assert_unharmed(&rig);
}

/// Otherwise exchanges could be kept alive past their tokens' expiry, and all finished at once, unranked.
#[tokio::test]
async fn a_request_that_never_reaches_the_vault_still_ends_an_exchange() {
    let rig = rig_with_one_person().await;
    let finish = post("finish", "", json!({"proof": "11".repeat(PROOF_BYTES)}));
    for interruption in [post("export", "", ""), post("finish", "", "{"), post("status", "nonsense", "")] {
        let (mut connection, answer) = begin(&rig, POINT).await;
        assert_eq!(answer["result"], "share");
        send(&mut connection, &interruption).await;
        let answer = send(&mut connection, &finish).await;
        assert_result(&answer, "invalid", "begin");
    }
    assert_unharmed(&rig);
}

#[tokio::test]
async fn forged_expired_and_other_fleets_tokens_are_denied() {
    let rig = rig_with_one_person().await;
    let (keys, fleet) = (rig.folder().issuer().unwrap(), rig.folder().fleet_file().unwrap().fleet);
    let (victim, now) = (account(0), SystemTime::now());
    let signature_of = |token: &str| token.rsplit_once('.').unwrap().1.to_owned();
    let victims = rig.token(0);
    let tokens = [
        ("nonsense".into(), "not a JWT"),
        (Issuer::generate().mint(&fleet, &victim, now, HOUR), "no issuer"),
        (keys.mint(&fleet, &victim, now, 25 * HOUR), "24 hours"),
        (keys.mint(&fleet, &victim, now - 2 * HOUR, HOUR), "expired"),
        (keys.mint(&FleetId([1; 32]), &victim, now, HOUR), "another fleet"),
        (victims.replace(&signature_of(&victims), &signature_of(&rig.token(1))), "signature"),
    ];
    let mut connection = connect(&rig).await;
    for (token, reason) in tokens {
        for request in [post("begin", &token, json!({"share": POINT})), post("status", &token, "")] {
            assert_result(&send(&mut connection, &request).await, "denied", reason);
        }
    }
    assert_unharmed(&rig);
}

#[tokio::test]
async fn another_accounts_token_reaches_only_that_account() {
    let rig = rig_with_one_person().await;
    rig.people().enroll(1..2);
    let answer = rig.people().ask_one(with(recover(1), "password", password(0)));
    assert_eq!(answer, json!({"result": "wrong", "guesses_left": 9}));
    assert_unharmed(&rig);
}

#[tokio::test]
async fn slow_and_silent_connections_are_closed_and_hold_nobody_up() {
    let rig = rig_with_one_person().await;
    let place = &rig.layout().boxes[0];
    let mut silent = Vec::new();
    for address in [place.clients(), place.peers(), place.admin().0].iter().cycle().take(300) {
        silent.push(TcpStream::connect(address).await.unwrap());
    }
    let mut slow = connect(&rig).await;
    slow.send_bytes(b"POST /v1/begin HTTP/1.1\r\n").await.unwrap();
    let (mut abandoned, answer) = begin(&rig, POINT).await;
    assert_eq!(answer["result"], "share");
    assert_unharmed(&rig);

    assert_result(&send(&mut slow, "").await, "invalid", "too slowly");
    assert!(timeout(PATIENCE, abandoned.receive()).await.unwrap().is_err());
    for mut stream in silent {
        timeout(PATIENCE, stream.read_to_end(&mut Vec::new())).await.unwrap().ok();
    }
    assert_unharmed(&rig);
}

#[tokio::test]
async fn random_bytes_on_any_port_harm_nothing() {
    let rig = rig_with_one_person().await;
    let place = &rig.layout().boxes[0];
    let noise: Vec<u8> = (0..1_u32 << 16).map(|n| (n.wrapping_mul(0x9e37_79b9) >> 13) as u8).collect();
    for address in [place.clients(), place.peers(), place.admin().0] {
        for start in 0..50 {
            // The box may hang up at any byte.
            TcpStream::connect(&address).await.unwrap().write_all(&noise[start * 1000..]).await.ok();
        }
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
    let mut answers = rig.people().batch(&format!("not json\n\n[1]\n\"{}\"\n{last}", "a".repeat(1 << 20)));
    answers.sort_by_key(|answer| answer["id"].is_string());
    assert_eq!(answers.pop(), Some(json!({"id": "last", "result": "active", "guesses_left": 10})));
    assert_eq!(answers.iter().map(|answer| &answer["result"]).collect::<Vec<_>>(), ["invalid"; 3]);
}

#[tokio::test]
async fn a_false_fleet_is_sent_nothing() {
    let rig = rig_with_one_person().await;
    let mut file = rig.folder().fleet_file().unwrap();
    file.root = {
        let dir = tempfile::tempdir().unwrap();
        let options =
            local::Options { sites: 1, boxes_per_site: 1, ..local::Options::new(PROGRAM, dir.path()) };
        LocalFleet::start(&options).await.unwrap().folder().fleet_file().unwrap().root
    };
    let client = Client::new(file).unwrap();
    let options = Options { deadline: PATIENCE, ..Default::default() };
    let outcome = client.recover(&rig.sign_in(0), Password::new("a guess"), &options).await;
    assert_result(&outcome.to_json(), "refused", "certificate");
    assert_unharmed(&rig);
}

#[tokio::test]
async fn a_wrong_config_is_explained_and_the_right_one_still_works() {
    let rig = rig_with_one_person().await;
    let path = rig.folder().config(0);
    let right = fs::read_to_string(&path).unwrap();
    let start = || run(hushvault_box(["--config"]).arg(&path), "");
    assert_fails(&start(), "another process holds the chip");

    rig.boxes()[0].kill();
    let wrongs = [
        ("guesses = 11\n".to_owned() + &right, "unknown field `guesses`"),
        (right.replace("\"chip\"", "\"config.toml\""), "not a chip"),
        ("token_keys = \"mine.json\"\n".to_owned() + &right, "unknown field `token_keys`"),
        (right.replace("peers = [", "peers = [\"127.0.0.1:1\", "), "5 seats"),
    ];
    for (wrong, words) in wrongs {
        fs::write(&path, wrong).unwrap();
        assert_fails(&start(), words);
    }
    fs::write(&path, right).unwrap();
    rig.boxes()[0].restart().unwrap();
    assert_unharmed(&rig);
}
